package main

import (
	"math"
	"slices"
	"strings"

	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

// The field emits one product or carry after another, and passes their results through the stack. A carry is one
// long chain of dependent instructions, and a processor looks too few instructions ahead to fill that time
// with the next product. So the IFMA ladder's loop goes through a compiler's usual last steps:
//
//	trace     turns it into a graph of values, without the moves
//	schedule  orders them by list scheduling, so that the multipliers stay busy
//	allocate  gives them registers, and spills the one that is needed last
//
// All of this happens when the assembly is generated, so no order or address depends on a secret.

// A value is the result of one instruction, or something that the loop begins with.
type value struct {
	by     *ir.Instruction // nil if the loop begins with it, or if it is zero
	inputs []*value        // for each operand of by; nil unless that is a vector and is read
	after  []*value        // must come first too, because by overwrites what they read
	zero   bool
	home   operand.Op // a copy in memory, or nil
}

// reorder is an avo pass.
func reorder(fn *ir.Function) error {
	if fn.Name != "ladderIFMA" {
		return nil
	}
	from := slices.Index(fn.Nodes, ir.Node(ir.Label("step")))
	to := slices.IndexFunc(fn.Nodes, func(n ir.Node) bool {
		i, ok := n.(*ir.Instruction)
		return ok && i.Opcode == "DECQ"
	})
	end := to + 2 // after the jump

	l := trace(fn.Nodes[from+1:to], fn.Nodes[to:])
	body := allocate(schedule(byUrgency(l.steps)), l.spare)
	fn.Nodes = slices.Concat(fn.Nodes[:from], l.before, fn.Nodes[from:from+1], l.scalar, body, fn.Nodes[to:end], l.after, fn.Nodes[end:])
	return nil
}

// A loop is what trace finds.
type loop struct {
	before []ir.Node    // save the constants that were in registers
	after  []ir.Node    // and restore them
	scalar []ir.Node    // the instructions that write no vector
	steps  []*value     // the others, and the stores that outlast an iteration
	spare  []operand.Op // the stack's vectors that nothing needs any more
}

func trace(body, rest []ir.Node) (l loop) {
	current := map[operand.Op]*value{}
	initial := map[operand.Op]*value{}
	var constants, written []operand.Op
	read := func(op operand.Op) *value {
		if current[op] == nil {
			current[op] = &value{home: op}
			initial[op] = current[op]
			if operand.IsZMM(op) {
				constants = append(constants, op)
			}
		}
		return current[op]
	}

	for _, node := range body {
		i := node.(*ir.Instruction)
		last := i.Operands[len(i.Operands)-1]
		switch {
		case !strings.HasPrefix(i.Opcode, "V"):
			l.scalar = append(l.scalar, i)
		case i.Opcode == "VXORPS":
			current[last] = &value{zero: true}
		case i.Opcode == "VMOVDQU64":
			current[last] = read(i.Operands[0])
			if operand.IsMem(last) && !slices.Contains(written, last) {
				written = append(written, last)
			}
		default:
			v := &value{by: i, inputs: make([]*value, len(i.Operands))}
			for k, op := range i.Operands {
				isRead := k < len(i.Operands)-1 || accumulates(i)
				if isRead && (operand.IsZMM(op) || operand.IsMem(op)) {
					v.inputs[k] = read(op)
				}
			}
			current[last] = v
			l.steps = append(l.steps, v)
		}
	}

	for _, slot := range written {
		readLater := slices.ContainsFunc(rest, func(n ir.Node) bool { return slices.Contains(n.(*ir.Instruction).Inputs, slot) })
		if initial[slot] == nil && !readLater {
			l.spare = append(l.spare, slot)
			continue
		}
		store := &value{by: move(reg.Z0, slot), inputs: []*value{current[slot], nil}}
		for _, v := range l.steps {
			if initial[slot] != nil && slices.Contains(v.inputs, initial[slot]) {
				store.after = append(store.after, v)
			}
		}
		l.steps = slices.Insert(l.steps, slices.Index(l.steps, current[slot])+1, store)
	}

	for _, r := range constants {
		initial[r].home, l.spare = l.spare[0], l.spare[1:]
		l.before = append(l.before, move(r, initial[r].home))
		l.after = append(l.after, move(initial[r].home, r))
	}
	return l
}

// accumulates reports whether an instruction also reads its last operand.
func accumulates(i *ir.Instruction) bool { return multiplies(i) || i.Opcode == "VMOVDQA64" }

func multiplies(i *ir.Instruction) bool { return strings.HasPrefix(i.Opcode, "VPMADD52") }

func move(from, to operand.Op) *ir.Instruction { return must(x86.VMOVDQU64(from, to)) }

func must(i *ir.Instruction, err error) *ir.Instruction {
	if err != nil {
		panic(err)
	}
	return i
}

// The schedule is for a processor like Zen 5. In each cycle it begins two multiplications and two other instructions.
const perCycle = 2

func latency(v *value) int {
	if multiplies(v.by) {
		return 4
	}
	return 2
}

// byUrgency puts first the steps that the longest chains depend on. Their present order counts too,
// since it keeps few values alive at once.
func byUrgency(steps []*value) []*value {
	chain := map[*value]int{} // in cycles
	rank := map[*value]int{}
	for k, v := range slices.Backward(steps) {
		chain[v] += latency(v)
		rank[v] = k - 2*chain[v]
		for _, input := range v.inputs {
			chain[input] = max(chain[input], chain[v])
		}
	}
	return slices.SortedStableFunc(slices.Values(steps), func(a, b *value) int { return rank[a] - rank[b] })
}

// schedule takes, in each cycle, the first steps whose inputs are ready.
func schedule(steps []*value) (order []*value) {
	const never = math.MaxInt
	ready := map[*value]int{}
	for _, v := range steps {
		ready[v] = never
	}

	for cycle := 0; len(steps) > 0; cycle++ {
		begun := map[bool]int{}
		isLate := func(input *value) bool { return ready[input] > cycle }
		for _, v := range steps {
			if begun[multiplies(v.by)] == perCycle || slices.ContainsFunc(v.inputs, isLate) || slices.ContainsFunc(v.after, isLate) {
				continue
			}
			begun[multiplies(v.by)]++
			ready[v] = cycle + latency(v)
			order = append(order, v)
		}
		steps = slices.DeleteFunc(steps, func(v *value) bool { return ready[v] != never })
	}
	return order
}

// An allocator holds the state of the registers while allocate emits the steps.
type allocator struct {
	code      []ir.Node
	left      []*value // the steps after the present one
	registers []reg.Physical
	holds     []*value // for each register
	spare     []operand.Op
	spilled   []*value
}

func allocate(steps []*value, spare []operand.Op) []ir.Node {
	a := allocator{spare: spare}
	for _, r := range reg.Vector.Registers() {
		if operand.IsZMM(r) {
			a.registers = append(a.registers, r)
		}
	}
	a.holds = make([]*value, len(a.registers))
	for k, v := range steps {
		a.left = steps[k+1:]
		a.emit(v)
	}
	return a.code
}

// nextUse is the number of steps until one reads v, or math.MaxInt if none does.
func (a *allocator) nextUse(v *value) int {
	k := slices.IndexFunc(a.left, func(step *value) bool { return slices.Contains(step.inputs, v) })
	if v == nil || k < 0 {
		return math.MaxInt
	}
	return k
}

// free returns a register that holds none of the given values, and saves what it held if that is needed again.
func (a *allocator) free(kept []*value) int {
	best, farthest := 0, -1
	for r, v := range a.holds {
		if use := a.nextUse(v); use > farthest && (v == nil || !slices.Contains(kept, v)) {
			best, farthest = r, use
		}
	}

	if v := a.holds[best]; farthest < math.MaxInt && v.home == nil {
		dead := slices.IndexFunc(a.spilled, func(old *value) bool { return a.nextUse(old) == math.MaxInt && !slices.Contains(kept, old) })
		if dead >= 0 {
			a.spare = append(a.spare, a.spilled[dead].home)
			a.spilled = slices.Delete(a.spilled, dead, dead+1)
		}
		v.home, a.spare = a.spare[0], a.spare[1:]
		a.spilled = append(a.spilled, v)
		a.code = append(a.code, move(a.registers[best], v.home))
	}
	return best
}

// fetch returns a new register with a copy of v.
func (a *allocator) fetch(v *value, kept []*value) int {
	r := a.free(kept)
	to := a.registers[r]
	switch held := slices.Index(a.holds, v); {
	case v.zero:
		a.code = append(a.code, must(x86.VXORPS(to, to, to)))
	case held >= 0:
		a.code = append(a.code, move(a.registers[held], to))
	default:
		a.code = append(a.code, move(v.home, to))
	}
	a.holds[r] = v
	return r
}

func (a *allocator) emit(v *value) {
	operands := slices.Clone(v.by.Operands)
	last := len(operands) - 1
	for k, input := range v.inputs[:last] {
		if input == nil {
			continue
		}
		r := slices.Index(a.holds, input)
		if r < 0 {
			r = a.fetch(input, v.inputs)
		}
		operands[k] = a.registers[r]
	}

	if operand.IsZMM(operands[last]) {
		sum := v.inputs[last]
		r := slices.Index(a.holds, sum)
		switch {
		case sum == nil:
			r = a.free(v.inputs)
		case r < 0, a.nextUse(sum) < math.MaxInt: // the instruction overwrites it
			r = a.fetch(sum, v.inputs)
		}
		a.holds[r] = v
		operands[last] = a.registers[r]
	}
	a.code = append(a.code, must(opcodes[v.by.Opcode](operands...)))
}

var opcodes = map[string]func(...operand.Op) (*ir.Instruction, error){
	"VMOVDQA64": x86.VMOVDQA64, "VMOVDQU64": x86.VMOVDQU64, "VPADDQ": x86.VPADDQ, "VPANDQ": x86.VPANDQ,
	"VPMADD52HUQ": x86.VPMADD52HUQ, "VPMADD52LUQ": x86.VPMADD52LUQ, "VPSRLQ": x86.VPSRLQ, "VPSUBQ": x86.VPSUBQ,
}

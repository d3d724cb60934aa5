package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// An element is eight numbers modulo p = 2^255-19, one in each 64-bit lane, as
// five limbs in radix 2^52. The limbs are registers or memory.
//
// IFMA multiplies the low 52 bits of two lanes, and adds the low or the high 52
// bits of the product to a third. So an element is in one of three states:
//
//	tight  Limbs 0 to 3 count modulo 2^52: their upper bits are junk that has
//	       been carried already. Limb 4 < 2^47 + 2^8. Fit only to be multiplied.
//	loose  Every limb < 11 × 2^52 < 2^56. What mul and square return.
//	sum    Every limb < 2^58: up to three loose elements, and the bias of sub.
//	       Fit only for carry, which takes limbs < 2^59 and makes them tight.
type element [5]operand.Op

// A field emits the arithmetic of one function.
type field struct {
	frame       reg.Register // aligned to 64 bytes
	slots, used int

	nineteen, wrap, low47 reg.VecVirtual
	bias                  element
}

const vector = 64 // bytes

// newField makes room for so many elements in the frame.
func newField(slots int) *field {
	f := &field{frame: build.GP64(), slots: slots}
	build.LEAQ(build.AllocLocal((5*slots+1)*vector).Offset(vector-1), f.frame)
	build.ANDQ(operand.I8(-vector), f.frame)
	f.nineteen, f.wrap = broadcast(19), broadcast(19<<5) // 2^255 and 2^260, modulo p
	f.low47 = broadcast(1<<47 - 1)
	rest := broadcast(1<<57 - 32)
	f.bias = element{broadcast(1<<57 - 19*1024), rest, rest, rest, rest}
	return f
}

// slot returns an unused element of the frame.
func (f *field) slot() element {
	if f.used++; f.used > f.slots {
		panic("the frame is too small")
	}
	return at(f.frame, f.used-1)
}

// at is the i'th of the elements that a register points to.
func at(pointer reg.Register, i int) (e element) {
	for k := range e {
		e[k] = operand.Mem{Base: pointer, Disp: (5*i + k) * vector}
	}
	return e
}

func constant(c uint64) reg.Register {
	r := build.GP64()
	build.MOVQ(operand.U64(c), r)
	return r
}

func broadcast(c uint64) reg.VecVirtual {
	z := build.ZMM()
	build.VPBROADCASTQ(constant(c), z)
	return z
}

func zero() reg.VecVirtual {
	z := build.ZMM()
	build.VXORPS(z, z, z) // avo takes VPXORQ to read z
	return z
}

func load(a element) element {
	for i := range a {
		if operand.IsMem(a[i]) {
			z := build.ZMM()
			build.VMOVDQU64(a[i], z)
			a[i] = z
		}
	}
	return a
}

func store(dst, a element) element {
	for i, limb := range load(a) {
		build.VMOVDQU64(limb, dst[i])
	}
	return dst
}

// keep moves an element to the frame, since avo spills nothing.
func (f *field) keep(a element) element { return store(f.slot(), a) }

// each applies an instruction limb by limb, as in "a op b".
func each(op func(...operand.Op), a, b element) (r element) {
	for i, limb := range load(a) {
		r[i] = build.ZMM()
		op(b[i], limb, r[i])
	}
	return r
}

func add(a, b element) element { return each(build.VPADDQ, a, b) }

// choose is b in the lanes of the mask, and a in the others, of two elements in
// memory. Both are read whole: a masked load might skip what it does not need.
func choose(mask operand.Op, a, b element) element {
	a = load(a)
	for i, limb := range load(b) {
		build.VMOVDQA64(limb, mask, a[i])
	}
	return a
}

// sub takes a loose b. It adds 1024p, written with limbs just under 2^57, so
// that none goes negative.
func (f *field) sub(a, b element) element {
	return each(build.VPSUBQ, add(a, f.bias), b)
}

// ripple adds each limb's bits from 52 up to the next, and leaves them as junk.
func ripple(limbs []operand.Op) {
	for i := range len(limbs) - 1 {
		c := build.ZMM()
		build.VPSRLQ(operand.U8(52), limbs[i], c)
		build.VPADDQ(c, limbs[i+1], limbs[i+1])
	}
}

// carry makes an element tight. It uses up a's registers.
func (f *field) carry(a element) element {
	a = load(a)
	c := build.ZMM()
	build.VPSRLQ(operand.U8(47), a[4], c) // < 2^12
	build.VPANDQ(f.low47, a[4], a[4])
	build.VPMADD52LUQ(f.nineteen, c, a[0])
	ripple(a[:]) // limb 4 gains less than 2^8
	return a
}

// columns are the ten limbs of a product. Each is the sum of at most nine
// halves of 52 bits.
type columns [10]operand.Op

// accumulate adds those halves of the wanted a[i]×b[j] that fall in the five
// columns starting at from.
func (z *columns) accumulate(a, b element, from int, want func(i, j int) bool) {
	for i := range a {
		for j := range b {
			for half, madd := range []func(...operand.Op){build.VPMADD52LUQ, build.VPMADD52HUQ} {
				if k := i + j + half; want(i, j) && from <= k && k < from+5 {
					if z[k] == nil {
						z[k] = zero()
					}
					madd(a[i], b[j], z[k])
				}
			}
		}
	}
}

// product fills the upper columns first, so that their carries ripple while the
// lower ones are multiplied. Then it folds them in, two more halves a column.
// Column 9 is under 2^42 + 2^5, so 608 times it has no high half.
func (f *field) product(fill func(z *columns, from int)) element {
	var z columns
	fill(&z, 5)
	ripple(z[5:])
	fill(&z, 0)
	for k := range 5 {
		build.VPMADD52LUQ(f.wrap, z[k+5], z[k])
		if k < 4 {
			build.VPMADD52HUQ(f.wrap, z[k+5], z[k+1])
		}
	}
	return element(z[:5])
}

func (f *field) mul(a, b element) element {
	a, b = load(a), load(b)
	return f.product(func(z *columns, from int) {
		z.accumulate(a, b, from, func(i, j int) bool { return true })
	})
}

func (f *field) square(a element) element {
	a = load(a)
	return f.product(func(z *columns, from int) {
		z.accumulate(a, a, from, func(i, j int) bool { return i < j })
		for _, column := range z[from : from+5] {
			if column != nil {
				build.VPADDQ(column, column, column)
			}
		}
		z.accumulate(a, a, from, func(i, j int) bool { return i == j })
	})
}

// addScaled is a + small × b, a sum, for a loose a, a tight b and small < 2^17.
func (f *field) addScaled(a, b element, small operand.Op) element {
	a, b = load(a), load(b)
	over := zero()
	for i, next := range append(a[1:], over) {
		build.VPMADD52LUQ(small, b[i], a[i])
		build.VPMADD52HUQ(small, b[i], next)
	}
	build.VPMADD52LUQ(f.wrap, over, a[0]) // over < 2^13
	return a
}

// finish clears the frame, whose contents follow from secret scalars.
func (f *field) finish() {
	z := zero()
	for i := range f.used {
		store(at(f.frame, i), element{z, z, z, z, z})
	}
	build.VZEROUPPER()
	build.RET()
}

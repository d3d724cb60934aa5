// Command x25519 generates the assembly of internal/crypto/x25519: a Montgomery ladder
// and a fixed-base comb, each for IFMA, for the rest of AVX-512, and for AVX2. No branch or
// address in that code depends on a scalar or a point.
package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/pass"
	"github.com/mmcloughlin/avo/reg"
)

// A field emits the arithmetic of one function. Products take tight elements and
// return loose ones; up to three of those make a sum, which carry makes tight
// again. ifma.go and floats.go give the bounds of these three states.
type field interface {
	// The frame type provides these methods.
	slot() element
	at(pointer reg.Register, i int) element
	zero() operand.Op
	fill(first, rest operand.Op) element
	store(dst, a element) element
	keep(a element) element
	finish()

	number(c uint64) operand.Op // as a first limb, in every lane
	add(a, b element) element
	sub(a, b element) element
	carry(a element) element
	mul(a, b element) element
	square(a element) element
	// addScaled returns a + small × b in the sum state. It needs a loose a, a tight b and
	// small < 2^17.
	addScaled(a, b element, small operand.Op) element
	// mask spreads 16 equal bits over all lanes.
	mask(word operand.Mem) operand.Op
	// choose returns b in the lanes of the mask, and a in the others. Both must be in
	// memory.
	choose(mask operand.Op, a, b element) element
	// windows loads a word of digits. Each call of the returned function consumes the
	// lowest six bits, and says which lanes' digits are negative and how to find their
	// table entries.
	windows(digits operand.Mem) func() (negative operand.Op, pick lookup)
}

// A lookup reads one limb of all 32 entries of a row, and picks each lane's in registers.
type lookup func(entries operand.Mem) operand.Op

func main() {
	build.ConstraintExpr("!purego")
	emit("IFMA", "[5][8]uint64", "[6][8]uint64", "[5][32]uint64", 20, newIFMA)
	emit("AVX512", "float64", "uint64", "[6][32]float64", 25, newAVX512)
	emit("AVX2", "float64", "uint64", "[6][32]float64", 25, newAVX2)
	pass.Compile = pass.Concat(pass.FunctionPass(reorder), pass.Compile)
	build.Generate()
}

// emit takes the Go types to which the arguments point.
func emit(suffix, vector, digits, entries string, slots int, newField func(slots int) field) {
	text := func(name, signature string) {
		build.TEXT(name+suffix, 0, fmt.Sprintf(signature, vector, digits, entries))
	}
	text("mul", "func(dst, a, b *%[1]s)")
	multiply(newField(0))
	text("ladder", "func(x, z, u *%[1]s, swaps *[255]uint16)")
	ladder(newField(slots))
	text("comb", "func(num, den *%s, digits *%s, start *%[1]s, rows *[42][3]%[3]s)")
	comb(newField(slots))
}

func constant(c uint64) reg.Register {
	r := build.GP64()
	build.MOVQ(operand.U64(c), r)
	return r
}

func pointer(name string) reg.Register { return build.Load(build.Param(name), build.GP64()) }

// repeat emits a loop of n iterations.
func repeat(label string, n uint64, body func()) {
	left := constant(n)
	build.Label(label)
	body()
	build.DECQ(left)
	build.JNZ(operand.LabelRef(label))
}

func multiply(f field) {
	f.store(f.at(pointer("dst"), 0), f.carry(f.mul(f.at(pointer("a"), 0), f.at(pointer("b"), 0))))
	f.finish()
}

// ladder emits the Montgomery ladder of RFC 7748, with the RFC's variable names.
// Adding two points is commutative, so the swap only chooses which point to double. To
// hide latency, an unrelated multiplication separates each carry from the result that
// it needs.
func ladder(f field) {
	swaps, a24 := pointer("swaps"), f.number(121665)
	nought := f.zero()
	one := f.fill(f.number(1), nought)
	x1, a, b := f.keep(f.at(pointer("u"), 0)), f.keep(one), f.keep(one)
	c, d := f.keep(f.carry(f.add(x1, one))), f.keep(f.carry(f.sub(x1, one)))
	x2, z2 := f.slot(), f.slot()
	repeat("step", 255, func() {
		swap := f.mask(operand.Mem{Base: swaps})
		build.ADDQ(operand.U8(2), swaps)
		cb := f.keep(f.mul(c, b))
		aa := f.keep(f.square(f.choose(swap, a, c)))
		da := f.keep(f.mul(d, a))
		tightAA := f.keep(f.carry(aa))
		bb := f.keep(f.square(f.choose(swap, b, d)))
		minus := f.keep(f.carry(f.sub(da, cb)))
		plus := f.keep(f.carry(f.add(da, cb)))
		minus = f.keep(f.square(minus))
		e := f.keep(f.carry(f.sub(aa, bb)))
		f.store(bb, f.carry(bb))
		x3 := f.keep(f.square(plus))
		f.store(aa, f.carry(f.addScaled(aa, e, a24)))
		f.store(x2, f.mul(tightAA, bb))
		f.store(minus, f.carry(minus))
		f.store(z2, f.mul(e, aa))
		z3 := f.keep(f.mul(x1, minus))
		f.store(b, f.carry(f.sub(x2, z2)))
		f.store(a, f.carry(f.add(x2, z2)))
		f.store(c, f.carry(f.add(x3, z3)))
		f.store(d, f.carry(f.sub(x3, z3)))
	})
	f.store(f.at(pointer("x"), 0), f.carry(x2))
	f.store(f.at(pointer("z"), 0), f.carry(z2))
	f.finish()
}

// comb adds one table entry for each window of six bits, on the Edwards curve,
// with the complete formulas of Hisil, Wong, Carter and Dawson. It returns the
// Montgomery u as the fraction (Z+Y)/(Z-Y).
func comb(f field) {
	const entries = 32 * 8 // bytes
	digits, start, row := pointer("digits"), pointer("start"), pointer("rows")
	x, y, z, t := f.keep(f.at(start, 0)), f.keep(f.at(start, 1)), f.keep(f.at(start, 2)), f.keep(f.at(start, 3))
	repeat("word", 6, func() {
		window := f.windows(operand.Mem{Base: digits})
		build.ADDQ(operand.U8(8*argumentLanes), digits)
		repeat("window", 7, func() {
			negative, pick := window()
			coordinate := func(i int) (e element) {
				for k := range x {
					e = append(e, pick(operand.Mem{Base: row, Disp: (i*len(x) + k) * entries}))
				}
				return e
			}
			plus, minus := f.keep(coordinate(0)), f.keep(coordinate(1))
			f.store(t, f.carry(t))
			c := f.keep(f.mul(t, coordinate(2)))
			difference, sum := f.keep(f.carry(f.sub(y, x))), f.keep(f.carry(f.add(y, x)))
			a := f.keep(f.mul(difference, f.choose(negative, minus, plus)))
			f.store(z, f.add(z, z))
			less, more := f.keep(f.carry(f.sub(z, c))), f.keep(f.carry(f.add(z, c)))
			b := f.keep(f.mul(sum, f.choose(negative, plus, minus)))
			f.store(z, f.mul(less, more))
			e, h := f.keep(f.carry(f.sub(b, a))), f.keep(f.carry(f.add(b, a)))
			f.store(t, f.mul(e, h))
			f.store(x, f.mul(e, f.choose(negative, less, more)))
			f.store(y, f.mul(h, f.choose(negative, more, less)))
			build.ADDQ(operand.U32(3*len(x)*entries), row)
		})
	})
	f.store(f.at(pointer("num"), 0), f.carry(f.add(z, y)))
	f.store(f.at(pointer("den"), 0), f.carry(f.sub(z, y)))
	f.finish()
}

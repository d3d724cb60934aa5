// Command x25519 writes the AVX-512 IFMA assembly of internal/x25519. No branch
// and no address in it depends on a scalar or a point.
package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func main() {
	build.ConstraintExpr("!purego")
	multiply()
	ladder()
	comb()
	build.Generate()
}

func pointer(name string) reg.Register { return build.Load(build.Param(name), build.GP64()) }

// repeat emits a loop of n turns.
func repeat(label string, n uint64, body func()) {
	left := constant(n)
	build.Label(label)
	body()
	build.DECQ(left)
	build.JNZ(operand.LabelRef(label))
}

func multiply() {
	build.TEXT("mul8", 0, "func(dst, a, b *[5][8]uint64)")
	f := newField(0)
	store(at(pointer("dst"), 0), f.carry(f.mul(at(pointer("a"), 0), at(pointer("b"), 0))))
	f.finish()
}

// ladder is that of RFC 7748, with its names. Adding the two points does not
// care for their order, so the swap only chooses which one to double. Each carry
// stands a product away from what it waits for.
func ladder() {
	build.TEXT("ladder8", 0, "func(x, z, u *[5][8]uint64, swaps *[255]uint16)")
	f := newField(20)
	swaps, swap, a24 := pointer("swaps"), build.K(), broadcast(121665)
	nought := zero()
	one := element{broadcast(1), nought, nought, nought, nought}
	x1, a, b := f.keep(at(pointer("u"), 0)), f.keep(one), f.keep(one)
	c, d := f.keep(f.carry(add(x1, one))), f.keep(f.carry(f.sub(x1, one)))
	x2, z2 := f.slot(), f.slot()
	repeat("step", 255, func() {
		build.KMOVW(operand.Mem{Base: swaps}, swap)
		build.ADDQ(operand.U8(2), swaps)
		cb := f.keep(f.mul(c, b))
		aa := f.keep(f.square(choose(swap, a, c)))
		da := f.keep(f.mul(d, a))
		tightAA := f.keep(f.carry(aa))
		bb := f.keep(f.square(choose(swap, b, d)))
		minus := f.keep(f.carry(f.sub(da, cb)))
		plus := f.keep(f.carry(add(da, cb)))
		minus = f.keep(f.square(minus))
		e := f.keep(f.carry(f.sub(aa, bb)))
		store(bb, f.carry(bb))
		x3 := f.keep(f.square(plus))
		store(aa, f.carry(f.addScaled(aa, e, a24)))
		store(x2, f.mul(tightAA, bb))
		store(minus, f.carry(minus))
		store(z2, f.mul(e, aa))
		z3 := f.keep(f.mul(x1, minus))
		store(b, f.carry(f.sub(x2, z2)))
		store(a, f.carry(add(x2, z2)))
		store(c, f.carry(add(x3, z3)))
		store(d, f.carry(f.sub(x3, z3)))
	})
	store(at(pointer("x"), 0), f.carry(x2))
	store(at(pointer("z"), 0), f.carry(z2))
	f.finish()
}

// comb adds one table entry for each window of six bits, on the Edwards curve,
// with the complete formulas of Hisil, Wong, Carter and Dawson. It returns the
// Montgomery u as the fraction (Z+Y)/(Z-Y).
func comb() {
	build.TEXT("comb8", 0, "func(num, den *[5][8]uint64, digits *[6][8]uint64, start *[4][5][8]uint64, rows *[42][3][5][32]uint64)")
	f := newField(20)
	digits, start, row := pointer("digits"), pointer("start"), pointer("rows")
	x, y, z, t := f.keep(at(start, 0)), f.keep(at(start, 1)), f.keep(at(start, 2)), f.keep(at(start, 3))
	word, bit4, bit5 := build.ZMM(), broadcast(16), broadcast(32)
	repeat("word", 6, func() {
		build.VMOVDQU64(operand.Mem{Base: digits}, word)
		build.ADDQ(operand.U8(vector), digits)
		repeat("window", 7, func() {
			index, negative, upper := build.ZMM(), build.K(), build.K()
			build.VPTESTNMQ(bit5, word, negative)
			build.VMOVDQA64(word, index)
			build.VPTERNLOGQ(operand.U8(0x55), word, word, negative, index) // not
			build.VPTESTMQ(bit4, index, upper)
			build.VPSRLQ(operand.U8(6), word, word)

			plus, minus := f.keep(lookup(row, 0, index, upper)), f.keep(lookup(row, 1, index, upper))
			store(t, f.carry(t))
			c := f.keep(f.mul(t, lookup(row, 2, index, upper)))
			difference, sum := f.keep(f.carry(f.sub(y, x))), f.keep(f.carry(add(y, x)))
			a := f.keep(f.mul(difference, choose(negative, minus, plus)))
			store(z, add(z, z))
			less, more := f.keep(f.carry(f.sub(z, c))), f.keep(f.carry(add(z, c)))
			b := f.keep(f.mul(sum, choose(negative, plus, minus)))
			store(z, f.mul(less, more))
			e, h := f.keep(f.carry(f.sub(b, a))), f.keep(f.carry(add(b, a)))
			store(t, f.mul(e, h))
			store(x, f.mul(e, choose(negative, less, more)))
			store(y, f.mul(h, choose(negative, more, less)))
			build.ADDQ(operand.U32(3*5*4*vector), row)
		})
	})
	store(at(pointer("num"), 0), f.carry(add(z, y)))
	store(at(pointer("den"), 0), f.carry(f.sub(z, y)))
	f.finish()
}

// lookup reads one coordinate of all 32 entries of a row, and picks each lane's
// entry in registers, by the low four bits of index and by upper.
func lookup(row reg.Register, coordinate int, index, upper operand.Op) (e element) {
	for i := range e {
		var halves [2]operand.Op
		for h := range halves {
			entries := operand.Mem{Base: row, Disp: ((5*coordinate+i)*4 + 2*h) * vector}
			halves[h] = build.ZMM()
			build.VMOVDQU64(entries, halves[h])
			build.VPERMT2Q(entries.Offset(vector), index, halves[h])
		}
		build.VMOVDQA64(halves[1], upper, halves[0])
		e[i] = halves[0]
	}
	return e
}

package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// ifma is the field on AVX-512: eight lanes, and five limbs in radix 2^52.
//
// IFMA multiplies the low 52 bits of two lanes, and adds the low or the high 52
// bits of the product to a third. So an element is in one of three states:
//
//	tight  Limbs 0 to 3 count modulo 2^52: their upper bits are junk that has
//	       been carried already. Limb 4 < 2^47 + 2^8. Fit only to be multiplied.
//	loose  Every limb < 11 × 2^52 < 2^56. What mul and square return.
//	sum    Every limb < 2^58: up to three loose elements, and the bias of sub.
//	       Fit only for carry, which takes limbs < 2^59 and makes them tight.
type ifma struct {
	*frame
	masks
	nineteen, wrap, low47 operand.Op
	bias                  element
}

func newIFMA(slots int) field {
	f := &ifma{frame: &frame{limbs: 5, lanes: 8, register: build.ZMM, move: build.VMOVDQU64}}
	f.masks = masks{f.frame}
	f.open(slots)
	f.nineteen, f.wrap = f.number(19), f.number(19<<5) // 2^255 and 2^260, modulo p
	f.low47 = f.number(1<<47 - 1)
	rest := f.number(1<<57 - 32)
	f.bias = f.fill(f.number(1<<57-19*1024), rest)
	return f
}

func (f *ifma) number(c uint64) operand.Op { return f.apply(build.VPBROADCASTQ, constant(c)) }

func (f *ifma) add(a, b element) element { return f.each(build.VPADDQ, a, b) }

// sub takes a loose b. It adds 1024p, written with limbs just under 2^57, so
// that none goes negative.
func (f *ifma) sub(a, b element) element {
	return f.each(build.VPSUBQ, f.add(a, f.bias), b)
}

// ripple adds each limb's bits from 52 up to the next, and leaves them as junk.
func ripple(limbs []operand.Op) {
	for i := range len(limbs) - 1 {
		c := build.ZMM()
		build.VPSRLQ(operand.U8(52), limbs[i], c)
		build.VPADDQ(c, limbs[i+1], limbs[i+1])
	}
}

// carry makes an element tight. It overwrites a's registers.
func (f *ifma) carry(a element) element {
	a = f.load(a)
	c := build.ZMM()
	build.VPSRLQ(operand.U8(47), a[4], c) // < 2^12
	build.VPANDQ(f.low47, a[4], a[4])
	build.VPMADD52LUQ(f.nineteen, c, a[0])
	ripple(a) // limb 4 gains less than 2^8
	return a
}

// columns are the ten limbs of a product. Each is the sum of at most nine
// halves of 52 bits.
type columns [10]operand.Op

// accumulate adds those halves of the wanted a[i]×b[j] that fall in the five
// columns starting at from.
func (f *ifma) accumulate(z *columns, a, b element, from int, want func(i, j int) bool) {
	for i := range a {
		for j := range b {
			for half, madd := range []func(...operand.Op){build.VPMADD52LUQ, build.VPMADD52HUQ} {
				if k := i + j + half; want(i, j) && from <= k && k < from+5 {
					if z[k] == nil {
						z[k] = f.zero()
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
func (f *ifma) product(fill func(z *columns, from int)) element {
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

func (f *ifma) mul(a, b element) element {
	a, b = f.load(a), f.load(b)
	return f.product(func(z *columns, from int) {
		f.accumulate(z, a, b, from, func(i, j int) bool { return true })
	})
}

func (f *ifma) square(a element) element {
	a = f.load(a)
	return f.product(func(z *columns, from int) {
		f.accumulate(z, a, a, from, func(i, j int) bool { return i < j })
		for _, column := range z[from : from+5] {
			if column != nil {
				build.VPADDQ(column, column, column)
			}
		}
		f.accumulate(z, a, a, from, func(i, j int) bool { return i == j })
	})
}

func (f *ifma) addScaled(a, b element, small operand.Op) element {
	a, b = f.load(a), f.load(b)
	over := f.zero()
	for i, next := range append(a[1:5:5], over) {
		build.VPMADD52LUQ(small, b[i], a[i])
		build.VPMADD52HUQ(small, b[i], next)
	}
	build.VPMADD52LUQ(f.wrap, over, a[0]) // over < 2^13
	return a
}

package main

import (
	"fmt"
	"math"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// floats is the field on fused multiplications, for processors without IFMA: six signed
// limbs in radix 2^42.5. A limb is a float64 that includes its place: limb k is a whole number
// of unit(k), and the element is the plain sum of the six.
//
// Nothing is lost to rounding. A column's high part starts as rounder(k), whose last
// bit is worth unit(k+1), so adding a product to it rounds at just that place. A
// second fused multiplication recovers the remainder exactly, for the low part.
// That holds while the column is under 2^51 unit(k+1). The states are:
//
//	tight  |limb k| <= unit(k+1). carry gives half of that, and under 2^16 units more.
//	loose  |limb k| < 2^51 unit(k). join checks this, and its columns, for the
//	       worst tight factors, and writes no assembly if it fails.
//	sum    |limb k| < 3 × 2^51 unit(k), which a float64 still holds exactly.
//
// Every value is zero, or between 2^-255 and 2^570 in size. So none is subnormal,
// infinite or NaN, the only operands that slow these instructions down. Go's ABI
// fixes the rounding to nearest.
type floats struct {
	*frame
	spare element // for a factor that comes in registers
	wraps element // a square's factor, times wrap
}

func newFloats(f *frame, slots int) *floats {
	f.limbs, f.move = 6, build.VMOVUPD
	f.open(slots + 2)
	return &floats{f, f.slot(), f.slot()}
}

const wrap = 19 * 0x1p-255 // 1, modulo p

func unit(k int) float64 { return math.Ldexp(1, (85*k+1)/2) }

func rounder(k int) operand.Op { return float(3 << 51 * unit(k+1)) }

var constants = map[uint64]operand.Mem{}

// bits is a constant in memory, the same in every lane.
func bits(c uint64) operand.Op {
	if _, ok := constants[c]; !ok {
		constants[c] = build.GLOBL(fmt.Sprintf("c%x", c), attr.RODATA|attr.NOPTR)
		for lane := range argumentLanes {
			build.DATA(8*lane, operand.U64(c))
		}
	}
	return constants[c]
}

func float(c float64) operand.Op { return bits(math.Float64bits(c)) }

func (f *floats) number(c uint64) operand.Op { return float(float64(c)) }

func (f *floats) add(a, b element) element { return f.each(build.VADDPD, a, b) }

func (f *floats) sub(a, b element) element { return f.each(build.VSUBPD, a, b) }

// raise adds what overflowed limb k to the next.
func (f *floats) raise(a element, k int, over operand.Op) {
	if k == 5 {
		build.VFMADD231PD(float(wrap), over, a[0])
	} else {
		build.VADDPD(over, a[k+1], a[k+1])
	}
}

// carry rounds all limbs at once. It overwrites a's registers.
func (f *floats) carry(a element) element {
	var over element
	a = f.load(a)
	for k := range a {
		r := f.apply(f.move, rounder(k))
		over = append(over, f.apply(build.VADDPD, r, a[k]))
		build.VSUBPD(r, over[k], over[k])
		build.VSUBPD(over[k], a[k], a[k])
	}
	for k := range a {
		f.raise(a, k, over[k])
	}
	return a
}

// A column is the sum of the products that fall on one limb.
type column struct {
	high, low operand.Op
	bound     float64
}

// accumulate adds x × y, which is at most bound in size. x is a register.
func (f *floats) accumulate(z *[6]column, k int, x, y operand.Op, bound float64) {
	c := &z[k%6]
	if c.bound += bound; c.high == nil {
		c.high = f.apply(f.move, rounder(k%6))
		build.VFMADD231PD(y, x, c.high)
		c.low = f.apply(build.VSUBPD, rounder(k%6), c.high)
		build.VFMSUB231PD(y, x, c.low)
		return
	}
	high := f.apply(build.VMOVAPD, x)
	build.VFMADD132PD(y, c.high, high)
	rest := f.apply(build.VSUBPD, high, c.high)
	build.VFMADD231PD(y, x, rest)
	c.high = high
	c.low = f.apply(build.VADDPD, c.low, rest)
}

// tight is the largest amount that the product of tight limbs i and j can add to its
// column.
func tight(i, j int) float64 {
	if i+j >= 6 {
		return unit(i+1) * unit(j+1) * wrap
	}
	return unit(i+1) * unit(j+1)
}

// join adds the high parts of some columns to the low parts of those after them.
func (f *floats) join(z *[6]column, from, to int) (r element) {
	for _, c := range z {
		r = append(r, c.low)
	}
	for k := from; k < to; k++ {
		high := z[k].bound/unit(k+1) + 3
		if k == 5 {
			high *= 19
		}
		if high+6<<42 >= 1<<51 { // and six remainders
			panic("a product is not loose")
		}
		f.raise(r, k, f.apply(build.VSUBPD, rounder(k), z[k].high))
	}
	return r
}

func (f *floats) inMemory(a element) element {
	if operand.IsMem(a[0]) {
		return a
	}
	return f.store(f.spare, a)
}

// mul takes an a in memory. It fills three columns at a time, which leaves
// registers for the three limbs of b that each limb of a meets there.
func (f *floats) mul(a, b element) element {
	var z [6]column
	b = f.inMemory(b)
	for _, from := range []int{0, 3} {
		held := map[int]operand.Op{}
		for i := range a {
			x := f.apply(f.move, a[i])
			for k := from + 2; k >= from; k-- {
				j := (k - i + 6) % 6
				if held[k-i] == nil {
					if held[k-i] = f.apply(f.move, b[j]); k < i {
						build.VMULPD(float(wrap), held[k-i], held[k-i])
					}
				}
				f.accumulate(&z, k, x, held[k-i], tight(i, j))
			}
		}
		if from == 0 {
			f.join(&z, 0, 2) // frees two registers
		}
	}
	return f.join(&z, 2, 6)
}

func (f *floats) square(a element) element {
	var z [6]column
	loaded := f.load(a)
	for j := 3; j < 6; j++ {
		f.move(f.apply(build.VMULPD, float(wrap), loaded[j]), f.wraps[j])
	}
	a = f.inMemory(a)
	for i := range a {
		x, times := f.apply(f.move, a[i]), 1.0
		for j := i; j < 6; j++ {
			if j == i+1 {
				x, times = f.apply(build.VADDPD, x, x), 2
			}
			y := a[j]
			if i+j >= 6 {
				y = f.wraps[j]
			}
			f.accumulate(&z, i+j, x, y, times*tight(i, j))
		}
	}
	return f.join(&z, 0, 6)
}

func (f *floats) addScaled(a, b element, small operand.Op) element {
	var z [6]column
	small = f.apply(f.move, small)
	for k := range b {
		f.accumulate(&z, k, small, b[k], 1<<17*unit(k+1))
	}
	return f.add(f.join(&z, 0, 6), a)
}

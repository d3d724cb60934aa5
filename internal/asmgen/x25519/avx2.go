package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// avx2 is the field on AVX2: four lanes, and ten limbs in radix 2^25.5. A tight limb
// is just over its width, a loose one under 2^60, and a sum's under 2^63.
type avx2 struct {
	*frame
	spare, wraps element
}

func newAVX2(slots int) field {
	f := &avx2{frame: &frame{limbs: 10, lanes: 4, register: build.YMM, move: build.VMOVUPD}}
	f.open(slots + 2)
	f.spare, f.wraps = f.slot(), f.slot()
	return f
}

func width(k int) int { return 26 - k%2 }

var constants = map[uint64]operand.Mem{}

func bits(c uint64) operand.Op {
	if _, ok := constants[c]; !ok {
		constants[c] = build.GLOBL(fmt.Sprintf("c%x", c), attr.RODATA|attr.NOPTR)
		for lane := range 4 {
			build.DATA(8*lane, operand.U64(c))
		}
	}
	return constants[c]
}

func and(o ...operand.Op) { build.VPAND(o[0], o[1], o[2]) }

func (f *avx2) number(c uint64) operand.Op { return bits(c) }

func (f *avx2) add(a, b element) element { return f.each(build.VPADDQ, a, b) }

func (f *avx2) sub(a, b element) element {
	var bias element
	for k := range a {
		bias = append(bias, bits((1<<width(k)-1)<<35))
	}
	bias[0] = bits((1<<26 - 19) << 35)
	return f.each(build.VPSUBQ, f.add(a, bias), b)
}

func (f *avx2) spill(r operand.Op) operand.Op { return f.keep(element{r})[0] }

func (f *avx2) mask(word operand.Mem) operand.Op { return f.spill(f.apply(build.VPBROADCASTW, word)) }

func (f *avx2) choose(mask operand.Op, a, b element) element {
	mask, a = f.apply(f.move, mask), f.load(a)
	for k := range a {
		build.VBLENDVPD(mask, b[k], a[k], a[k])
	}
	return a
}

func (f *avx2) carry(a element) element {
	a = f.load(a)
	low := f.load(element{bits(1<<26 - 1), bits(1<<25 - 1)})
	for _, k := range []int{0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0} {
		c := f.apply(build.VPSRLQ, operand.U8(width(k)), a[k])
		and(low[k%2], a[k], a[k])
		if k == 9 {
			build.VPADDQ(f.apply(build.VPSLLQ, operand.U8(4), c), a[0], a[0])
			build.VPADDQ(f.apply(build.VPADDQ, c, c), c, c)
		}
		build.VPADDQ(c, a[(k+1)%10], a[(k+1)%10])
	}
	return a
}

// product multiplies a[i] by b[j] where times(i, j) is not zero, and by that.
func (f *avx2) product(a, b element, firstWrap int, times func(i, j int) int) element {
	loaded := f.load(b)
	nineteen := f.apply(f.move, bits(19))
	for j := firstWrap; j < 10; j++ {
		f.move(f.apply(build.VPMULUDQ, nineteen, loaded[j]), f.wraps[j])
	}
	if !operand.IsMem(b[0]) {
		b = f.store(f.spare, b)
	}
	if a == nil {
		a = b
	}
	z := make(element, 10)
	for i := range a {
		x := map[int]operand.Op{1: f.apply(f.move, a[i])}
		for j, y := range b {
			n := times(i, j) << (i & j & 1)
			if n == 0 {
				continue
			} else if x[n] == nil {
				x[n] = f.apply(build.VPSLLQ, operand.U8(n/2), x[1])
			}
			if i+j >= 10 {
				y = f.wraps[j]
			}
			if k, p := (i+j)%10, f.apply(build.VPMULUDQ, y, x[n]); z[k] == nil {
				z[k] = p
			} else {
				build.VPADDQ(p, z[k], z[k])
			}
		}
	}
	return z
}

func (f *avx2) mul(a, b element) element { return f.product(a, b, 1, func(i, j int) int { return 1 }) }

func (f *avx2) square(a element) element {
	return f.product(nil, a, 5, func(i, j int) int { return min(max(j-i+1, 0), 2) })
}

func (f *avx2) addScaled(a, b element, small operand.Op) element {
	small = f.apply(f.move, small)
	return f.add(f.each(build.VPMULUDQ, b, f.fill(small, small)), a)
}

func (f *avx2) windows(digits operand.Mem) func() (operand.Op, lookup) {
	saved := f.spill(digits)
	return func() (operand.Op, lookup) {
		word := f.apply(f.move, saved)
		f.move(f.apply(build.VPSRLQ, operand.U8(6), word), saved)
		negative := f.apply(build.VPCMPEQQ, bits(0), f.apply(and, bits(32), word))
		index := f.apply(build.VXORPD, negative, word)
		eight, masks := f.apply(and, bits(24), index), f.slot()[:4]
		for g, mask := range masks {
			f.move(f.apply(build.VPCMPEQQ, bits(uint64(8*g)), eight), mask)
		}
		index = f.spill(index)
		return f.spill(negative), func(entries operand.Mem) operand.Op {
			order, sum := f.apply(f.move, index), f.zero()
			for g, mask := range masks {
				build.VPOR(f.apply(and, mask, f.apply(build.VPERMD, entries.Offset(g*f.vector()), order)), sum, sum)
			}
			return sum
		}
	}
}

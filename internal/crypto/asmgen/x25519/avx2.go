package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// avx2 is floats in four lanes.
type avx2 struct{ *floats }

func newAVX2(slots int) field { return &avx2{newFloats(&frame{lanes: 4, register: build.YMM}, slots)} }

// spill frees a register, since a product needs nearly all.
func (f *avx2) spill(r operand.Op) operand.Op { return f.keep(element{r})[0] }

func (f *avx2) mask(word operand.Mem) operand.Op { return f.spill(f.apply(build.VPBROADCASTW, word)) }

func (f *avx2) choose(mask operand.Op, a, b element) element {
	mask, a = f.apply(f.move, mask), f.load(a)
	for k := range a {
		build.VBLENDVPD(mask, b[k], a[k], a[k])
	}
	return a
}

// windows finds an entry in two steps: a permutation picks one of each four, and
// then one of those eight is multiplied by 1 and the others by 0.
func (f *avx2) windows(digits operand.Mem) func() (operand.Op, lookup) {
	saved := f.spill(digits)
	return func() (operand.Op, lookup) {
		word := f.apply(f.move, saved)
		f.move(f.apply(build.VPSRLQ, operand.U8(6), word), saved)
		negative := f.apply(build.VPCMPEQQ, bits(0), f.apply(build.VANDPD, bits(32), word))
		index := f.apply(build.VXORPD, negative, word)
		four, weights := f.apply(build.VANDPD, bits(28), index), append(f.slot(), f.slot()...)[:8]
		for g, weight := range weights {
			f.move(f.apply(build.VANDPD, float(1), f.apply(build.VPCMPEQQ, bits(uint64(4*g)), four)), weight)
		}
		index = f.apply(build.VPSHUFD, operand.U8(0xa0), f.apply(build.VPADDD, index, index))
		halves := f.spill(f.apply(build.VORPD, bits(1<<32), index))
		return f.spill(negative), func(entries operand.Mem) operand.Op {
			order, sum := f.apply(f.move, halves), f.zero()
			for g, weight := range weights {
				build.VFMADD231PD(weight, f.apply(build.VPERMPS, entries.Offset(g*f.vector()), order), sum)
			}
			return sum
		}
	}
}

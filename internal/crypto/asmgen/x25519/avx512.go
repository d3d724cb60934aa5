package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// avx512 is floats in eight lanes.
type avx512 struct {
	*floats
	masks
}

func newAVX512(slots int) field {
	f := newFloats(&frame{lanes: 8, register: build.ZMM}, slots)
	return avx512{f, masks{f.frame}}
}

// masks selects limbs of either kind with the mask registers of AVX-512.
type masks struct{ f *frame }

func (m masks) mask(word operand.Mem) operand.Op {
	k := build.K()
	build.KMOVW(word, k)
	return k
}

// choose reads both elements in full, because a masked load might skip memory that it
// does not need and so leak the mask.
func (m masks) choose(mask operand.Op, a, b element) element {
	a = m.f.load(a)
	for i, limb := range m.f.load(b) {
		build.VMOVDQA64(limb, mask, a[i])
	}
	return a
}

func (m masks) windows(digits operand.Mem) func() (operand.Op, lookup) {
	word, bit4, bit5 := m.f.apply(m.f.move, digits), m.f.apply(build.VPBROADCASTQ, constant(16)), m.f.apply(build.VPBROADCASTQ, constant(32))
	return func() (operand.Op, lookup) {
		index, negative, upper := build.ZMM(), build.K(), build.K()
		build.VPTESTNMQ(bit5, word, negative)
		build.VMOVDQA64(word, index)
		build.VPTERNLOGQ(operand.U8(0x55), word, word, negative, index) // not
		build.VPTESTMQ(bit4, index, upper)
		build.VPSRLQ(operand.U8(6), word, word)
		return negative, func(entries operand.Mem) operand.Op {
			var halves [2]operand.Op
			for h := range halves {
				halves[h] = m.f.apply(m.f.move, entries.Offset(2*h*m.f.vector()))
				build.VPERMT2Q(entries.Offset((2*h+1)*m.f.vector()), index, halves[h])
			}
			build.VMOVDQA64(halves[1], upper, halves[0])
			return halves[0]
		}
	}
}

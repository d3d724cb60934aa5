// Package words emits AVX-512 code for sixteen lanes of 32-bit words.
package words

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// Param loads an argument of the function.
func Param(name string) reg.Register { return build.Load(build.Param(name), build.GP64()) }

// Apply emits an instruction into a new register.
func Apply(op func(...operand.Op), in ...operand.Op) reg.VecVirtual {
	out := build.ZMM()
	op(append(in, out)...)
	return out
}

// Fetch loads the i'th of the vectors at base.
func Fetch(base reg.Register, i int) reg.VecVirtual {
	return Apply(build.VMOVDQU32, operand.Mem{Base: base, Disp: 64 * i})
}

// Transpose exchanges the rows and columns of 16 × 16 words.
func Transpose(w *[16]reg.VecVirtual) {
	for i := 0; i < 16; i += 4 { // each 4 × 4 square within itself
		a, b := Apply(build.VPUNPCKLDQ, w[i+1], w[i]), Apply(build.VPUNPCKHDQ, w[i+1], w[i])
		c, d := Apply(build.VPUNPCKLDQ, w[i+3], w[i+2]), Apply(build.VPUNPCKHDQ, w[i+3], w[i+2])
		w[i], w[i+1] = Apply(build.VPUNPCKLQDQ, c, a), Apply(build.VPUNPCKHQDQ, c, a)
		w[i+2], w[i+3] = Apply(build.VPUNPCKLQDQ, d, b), Apply(build.VPUNPCKHQDQ, d, b)
	}
	for _, gap := range []int{4, 8} { // then the squares among each other
		for i := range w {
			if j := i + gap; i&gap == 0 {
				w[i], w[j] = Apply(build.VSHUFI32X4, operand.U8(0x88), w[j], w[i]), Apply(build.VSHUFI32X4, operand.U8(0xdd), w[j], w[i])
			}
		}
	}
}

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

// TransposeSquares transposes each square of 4 × 4 words within itself. apply chooses the registers' width.
func TransposeSquares(w []reg.VecVirtual, apply func(func(...operand.Op), ...operand.Op) reg.VecVirtual) {
	for i := 0; i < len(w); i += 4 {
		a, b := apply(build.VPUNPCKLDQ, w[i+1], w[i]), apply(build.VPUNPCKHDQ, w[i+1], w[i])
		c, d := apply(build.VPUNPCKLDQ, w[i+3], w[i+2]), apply(build.VPUNPCKHDQ, w[i+3], w[i+2])
		w[i], w[i+1] = apply(build.VPUNPCKLQDQ, c, a), apply(build.VPUNPCKHQDQ, c, a)
		w[i+2], w[i+3] = apply(build.VPUNPCKLQDQ, d, b), apply(build.VPUNPCKHQDQ, d, b)
	}
}

// Transpose exchanges the rows and columns of 16 × 16 words.
func Transpose(w *[16]reg.VecVirtual) {
	TransposeSquares(w[:], Apply)
	for _, gap := range []int{4, 8} { // then the squares among each other
		for i := range w {
			if j := i + gap; i&gap == 0 {
				w[i], w[j] = Apply(build.VSHUFI32X4, operand.U8(0x88), w[j], w[i]), Apply(build.VSHUFI32X4, operand.U8(0xdd), w[j], w[i])
			}
		}
	}
}

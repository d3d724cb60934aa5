// Command chacha20 writes the AVX-512 assembly of internal/crypto/aead16: the block
// function of RFC 8439, with one key in each of sixteen 32-bit lanes.
package main

import (
	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/harborline/deaddrop/internal/crypto/asmgen/words"
)

func main() {
	build.ConstraintExpr("!purego")
	build.TEXT("streams16", attr.NOSPLIT, "func(dst *byte, stride int, states *[16][64]byte, blocks int)")
	dst, stride, states, blocks := words.Param("dst"), words.Param("stride"), words.Param("states"), words.Param("blocks")
	state := func(i int) operand.Mem { return operand.Mem{Base: states, Disp: 64 * i} }
	fetch := func() (x [16]reg.VecVirtual) {
		for i := range x {
			x[i] = words.Fetch(states, i)
		}
		return x
	}
	x := fetch()
	words.Transpose(&x)
	for i := range x {
		build.VMOVDQU32(x[i], state(i))
	}
	one, count := build.GP32(), build.GP32()
	build.MOVL(operand.U32(1), one)
	step := words.Apply(build.VPBROADCASTD, one)

	build.Label("block")
	x = fetch()
	build.MOVL(operand.U32(10), count)
	build.Label("rounds")
	round(&x, 0)
	round(&x, 1)
	build.DECL(count)
	build.JNZ(operand.LabelRef("rounds"))
	for i := range x {
		build.VPADDD(state(i), x[i], x[i])
	}
	build.VMOVDQU32(words.Apply(build.VPADDD, state(12), step), state(12))
	words.Transpose(&x)
	row := build.GP64()
	build.MOVQ(dst, row)
	for i := range x {
		build.VMOVDQU32(x[i], operand.Mem{Base: row})
		build.ADDQ(stride, row)
	}
	build.ADDQ(operand.U8(64), dst)
	build.DECQ(blocks)
	build.JNZ(operand.LabelRef("block"))
	build.VZEROUPPER()
	build.RET()
	build.Generate()
}

// round emits a column round or, if slant is 1, a diagonal round.
func round(x *[16]reg.VecVirtual, slant int) {
	for k, rotation := range []operand.U8{16, 12, 8, 7} {
		for i := range 4 {
			a, b, c, d := x[i], x[4+(i+slant)%4], x[8+(i+2*slant)%4], x[12+(i+3*slant)%4]
			if k%2 == 1 {
				a, b, d = c, d, b
			}
			build.VPADDD(b, a, a)
			build.VPXORD(a, d, d)
			build.VPROLD(rotation, d, d)
		}
	}
}

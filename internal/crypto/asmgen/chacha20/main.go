// Command chacha20 writes the assembly of internal/crypto/aead16: the block function of
// RFC 8439, with one key in each 32-bit lane. AVX-512 has sixteen lanes, and AVX2 eight.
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
	streams16()
	streams8()
	build.Generate()
}

func streams16() {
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
	one := build.GP32()
	build.MOVL(operand.U32(1), one)
	next := words.Apply(build.VPBROADCASTD, one)

	build.Label("block")
	x = fetch()
	rounds(func(a, b, d int, rotation operand.U8) {
		build.VPADDD(x[b], x[a], x[a])
		build.VPXORD(x[a], x[d], x[d])
		build.VPROLD(rotation, x[d], x[d])
	})
	for i := range x {
		build.VPADDD(state(i), x[i], x[i])
	}
	build.VMOVDQU32(words.Apply(build.VPADDD, state(12), next), state(12))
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
}

// round emits a column round or, if slant is 1, a diagonal round. A quarter round has four steps of
// the form "a += b; d = (d ^ a) <<< rotation", and step emits one for the words with those indexes.
func round(slant int, step func(a, b, d int, rotation operand.U8)) {
	for k, rotation := range []operand.U8{16, 12, 8, 7} {
		for i := range 4 {
			a, b, c, d := i, 4+(i+slant)%4, 8+(i+2*slant)%4, 12+(i+3*slant)%4
			if k%2 == 1 {
				a, b, d = c, d, b
			}
			step(a, b, d, rotation)
		}
	}
}

// rounds emits all twenty.
func rounds(step func(a, b, d int, rotation operand.U8)) {
	count := build.GP32()
	build.MOVL(operand.U32(10), count)
	build.Label("rounds")
	round(0, step)
	round(1, step)
	build.DECL(count)
	build.JNZ(operand.LabelRef("rounds"))
}

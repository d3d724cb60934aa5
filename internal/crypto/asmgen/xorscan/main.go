// Command xorscan writes the assembly of internal/crypto/xorscan, whose wide_amd64.go explains the functions.
// affine.go has those for GFNI, and shuffle.go those for AVX2.
package main

import (
	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/harborline/deaddrop/internal/crypto/asmgen/words"
)

const (
	rowSize   = 8192
	tileRows  = 64
	tileWidth = 256
	octet     = 8 // rows or sums that share a byte
	cacheLine = 64
)

type eight = [octet]reg.VecVirtual

func main() {
	build.ConstraintExpr("!purego")
	emit("GFNI", transposeGFNI, multiplyGFNI, separateGFNI)
	emit("AVX2", transposeAVX2, multiplyAVX2, separateAVX2)
	build.Generate()
}

func emit(suffix string, transpose func(to, rows, next reg.Register), multiply func(sums, transposed, groups, next reg.Register), separate func(rows, sums reg.Register)) {
	function := func(name, signature string, body func()) {
		build.TEXT(name+suffix, attr.NOSPLIT, signature)
		body()
		build.VZEROUPPER()
		build.RET()
	}
	param := words.Param
	function("transpose", "func(to, rows, next *byte)", func() { transpose(param("to"), param("rows"), param("next")) })
	function("multiply", "func(sums, transposed, selections *byte, groups int, next *byte)", func() {
		multiply(param("sums"), param("transposed"), param("groups"), param("next"))
	})
	function("separate", "func(rows, sums *byte)", func() { separate(param("rows"), param("sums")) })
}

// repeat emits a loop. times is a register or a constant.
func repeat(label string, times operand.Op, body func()) {
	left := build.GP64()
	build.MOVQ(times, left)
	build.Label(label)
	body()
	build.DECQ(left)
	build.JNZ(operand.LabelRef(label))
}

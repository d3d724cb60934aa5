// Command xorscan writes the assembly of internal/crypto/xorscan: for each row of a tile and
// each of four sums, "sum ^= row & mask". That is one instruction with AVX-512, and two with AVX2.
// affine.go has the functions for GFNI.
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
	lanes     = 4
)

func main() {
	build.ConstraintExpr("!purego")
	kernel("add256", build.ZMM, 4, func(row, mask, sum reg.VecVirtual) {
		const xorAnd = 0x78 // the truth table of a ^ (b & c)
		build.VPTERNLOGD(operand.U8(xorAnd), row, mask, sum)
	})
	kernel("add64", build.YMM, 2, func(row, mask, sum reg.VecVirtual) {
		selected := build.YMM()
		build.VPAND(row, mask, selected)
		build.VPXOR(selected, sum, sum)
	})
	transposeTile()
	multiplyTile()
	separateSums()
	build.Generate()
}

// kernel emits a function that keeps each sum in the given number of registers.
func kernel(name string, register func() reg.VecVirtual, width int, add func(row, mask, sum reg.VecVirtual)) {
	build.TEXT(name, attr.NOSPLIT, "func(sums, rows *byte, masks *int32)")
	out, rows, masks := words.Param("sums"), words.Param("rows"), words.Param("masks")
	load := func(from operand.Mem) (list []reg.VecVirtual) {
		for i := range width {
			r := register()
			build.VMOVUPS(from.Offset(i*int(r.Size())), r)
			list = append(list, r)
		}
		return list
	}
	var sums [lanes][]reg.VecVirtual
	for lane := range sums {
		sums[lane] = load(operand.Mem{Base: out, Disp: lane * rowSize})
	}
	left := build.GP32()
	build.MOVL(operand.U32(tileRows), left)

	build.Label("row")
	row := load(operand.Mem{Base: rows})
	for lane, sum := range sums {
		mask := register()
		build.VPBROADCASTD(operand.Mem{Base: masks, Disp: 4 * lane}, mask)
		for i := range sum {
			add(row[i], mask, sum[i])
		}
	}
	build.ADDQ(operand.U32(tileWidth), rows)
	build.ADDQ(operand.U8(4*lanes), masks)
	build.DECL(left)
	build.JNZ(operand.LabelRef("row"))

	for lane, sum := range sums {
		for i, r := range sum {
			build.VMOVUPS(r, operand.Mem{Base: out, Disp: lane*rowSize + i*int(r.Size())})
		}
	}
	build.VZEROUPPER()
	build.RET()
}

package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/harborline/deaddrop/internal/crypto/asmgen/words"
)

// streams8 has only sixteen registers, so words 8 to 11 stay in the stack frame. The frame holds
// the eight states transposed, and then a working copy.
func streams8() {
	byteRotations := map[operand.U8]operand.Mem{8: byteRotation(8), 16: byteRotation(16)}
	build.TEXT("streams8", 0, "func(dst *byte, stride int, states *[8][64]byte, blocks int)")
	dst, stride, states, blocks := words.Param("dst"), words.Param("stride"), words.Param("states"), words.Param("blocks")
	frame := build.GP64()
	build.LEAQ(build.AllocLocal(33*32).Offset(31), frame)
	build.ANDQ(operand.I8(-32), frame)
	state := func(i int) operand.Mem { return operand.Mem{Base: frame, Disp: 32 * i} }
	work := func(i int) operand.Mem { return state(16 + i) }

	for half := range 2 {
		rows := transpose(func(lane int) reg.VecVirtual {
			return apply(load, operand.Mem{Base: states, Disp: 64*lane + 32*half})
		})
		for i, row := range rows {
			build.VMOVDQU(row, state(8*half+i))
		}
	}

	build.Label("block")
	var x [16]operand.Op
	for i := range x {
		x[i] = apply(load, state(i))
		if i/4 == 2 {
			build.VMOVDQU(x[i], work(i))
			x[i] = work(i)
		}
	}
	rounds(func(a, b, d int, rotation operand.U8) {
		sum := x[a]
		if operand.IsMem(sum) {
			sum = apply(build.VPADDD, x[a], x[b])
			build.VMOVDQU(sum, x[a])
		} else {
			build.VPADDD(x[b], sum, sum)
		}
		build.VPXOR(sum, x[d], x[d])

		if shuffle, ok := byteRotations[rotation]; ok {
			build.VPSHUFB(shuffle, x[d], x[d])
			return
		}
		high := apply(build.VPSLLD, rotation, x[d])
		build.VPSRLD(32-rotation, x[d], x[d])
		build.VPOR(high, x[d], x[d])
	})
	for i := range x {
		if !operand.IsMem(x[i]) {
			build.VMOVDQU(x[i], work(i))
		}
	}

	for half := range 2 {
		lanes := transpose(func(i int) reg.VecVirtual {
			return apply(build.VPADDD, state(8*half+i), apply(load, work(8*half+i)))
		})
		row := build.GP64()
		build.MOVQ(dst, row)
		for _, lane := range lanes {
			build.VMOVDQU(lane, operand.Mem{Base: row})
			build.ADDQ(stride, row)
		}
		build.ADDQ(operand.U8(32), dst)
	}
	counter := apply(load, state(12))
	build.VMOVDQU(apply(build.VPSUBD, apply(build.VPCMPEQD, counter, counter), counter), state(12))
	build.DECQ(blocks)
	build.JNZ(operand.LabelRef("block"))

	zero := apply(xor, counter, counter)
	for i := range 32 {
		build.VMOVDQU(zero, state(i))
	}
	build.VZEROUPPER()
	build.RET()
}

// byteRotation is the shuffle that rotates each word left by a whole number of bytes.
func byteRotation(n int) operand.Mem {
	m := build.GLOBL(fmt.Sprint("rotate", n), attr.RODATA|attr.NOPTR)
	for word := range 8 {
		build.DATA(4*word, operand.U32(bits.RotateLeft32(0x03020100+0x04040404*uint32(word%4), n)))
	}
	return m
}

// avo gives these two instructions a fixed number of arguments.
func load(op ...operand.Op) { build.VMOVDQU(op[0], op[1]) }
func xor(op ...operand.Op)  { build.VPXOR(op[0], op[1], op[2]) }

// apply emits an instruction into a new register.
func apply(op func(...operand.Op), in ...operand.Op) reg.VecVirtual {
	out := build.YMM()
	op(append(in, out)...)
	return out
}

// transpose returns the columns of 8 × 8 words.
func transpose(row func(i int) reg.VecVirtual) (w [8]reg.VecVirtual) {
	for i := range w {
		w[i] = row(i)
	}
	words.TransposeSquares(w[:], apply)
	permute := func(op ...operand.Op) { build.VPERM2I128(op[0], op[1], op[2], op[3]) }
	for i := range 4 {
		w[i], w[i+4] = apply(permute, operand.U8(0x20), w[i+4], w[i]), apply(permute, operand.U8(0x31), w[i+4], w[i])
	}
	return w
}

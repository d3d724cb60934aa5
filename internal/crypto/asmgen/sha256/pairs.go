package main

import (
	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/harborline/deaddrop/internal/crypto/asmgen/words"
)

// This file emits the same functions for the SHA extensions. One message leaves those
// instructions idle half of the time, so two messages are interleaved. A state is 32
// bytes for each lane, with the words in the instructions' order: FEBA, HGDC.

// A hash is one message's state and its last sixteen words.
type hash struct {
	s [2]operand.Op
	w [4]operand.Op
}

func xmm(op func(...operand.Op), in ...operand.Op) operand.Op {
	out := build.XMM()
	op(append(in, out)...)
	return out
}

func fetch(base reg.Register, i int) operand.Op {
	return xmm(build.VMOVUPS, operand.Mem{Base: base, Disp: 16 * i})
}

// byPairs emits a loop over sixteen lanes. It compresses the block that begin returns
// into the state at src, and passes the result to end.
func byPairs(src reg.Register, constants operand.Mem, begin func() [4]operand.Op, end func(s [2]operand.Op)) {
	left := build.GP32()
	build.MOVL(operand.U32(8), left)
	build.Label("pair")
	var pair [2]hash
	for i := range pair {
		pair[i] = hash{[2]operand.Op{fetch(src, 2*i), fetch(src, 2*i+1)}, begin()}
	}
	for t := range 16 {
		for _, h := range pair {
			w := h.w[t%4]
			if t >= 4 {
				build.SHA256MSG1(h.w[(t+1)%4], w)
				build.VPADDD(xmm(build.VPALIGNR, operand.U8(4), h.w[(t+2)%4], h.w[(t+3)%4]), w, w)
				build.SHA256MSG2(h.w[(t+3)%4], w)
			}
			build.VPADDD(constants.Offset(16*t), w, reg.X0)
			build.SHA256RNDS2(reg.X0, h.s[0], h.s[1])
			build.VPSHUFD(operand.U8(0x0e), reg.X0, reg.X0)
			build.SHA256RNDS2(reg.X0, h.s[1], h.s[0])
		}
	}
	for _, h := range pair {
		for i, s := range h.s {
			build.VPADDD(operand.Mem{Base: src, Disp: 16 * i}, s, s)
		}
		build.ADDQ(operand.U8(32), src)
		end(h.s)
	}
	build.DECL(left)
	build.JNZ(operand.LabelRef("pair"))
	build.RET()
}

// inOrder turns a state into ABCD and EFGH.
func inOrder(s [2]operand.Op) (abcd, efgh operand.Op) {
	return xmm(build.VSHUFPS, operand.U8(0xbb), s[1], s[0]), xmm(build.VSHUFPS, operand.U8(0x11), s[1], s[0])
}

func compressPairs(swap, constants operand.Mem) {
	build.TEXT("compressPairs", attr.NOSPLIT, "func(dst, src *[8][16]uint32, block *byte, stride int)")
	dst, src, block, stride := words.Param("dst"), words.Param("src"), words.Param("block"), words.Param("stride")
	byPairs(src, constants, func() (w [4]operand.Op) {
		for i := range w {
			w[i] = xmm(build.VPSHUFB, swap, fetch(block, i))
		}
		build.ADDQ(stride, block)
		return w
	}, func(s [2]operand.Op) {
		build.VMOVUPS(s[0], operand.Mem{Base: dst})
		build.VMOVUPS(s[1], operand.Mem{Base: dst, Disp: 16})
		build.ADDQ(operand.U8(32), dst)
	})
}

func finishPairs(swap, constants operand.Mem) {
	padding := build.GLOBL("padding", attr.RODATA|attr.NOPTR)
	for i, word := range outerPadding {
		build.DATA(4*i, word)
	}
	build.TEXT("finishPairs", attr.NOSPLIT, "func(dst *byte, stride int, outer, inner *[8][16]uint32)")
	dst, stride, outer, inner := words.Param("dst"), words.Param("stride"), words.Param("outer"), words.Param("inner")
	byPairs(outer, constants, func() [4]operand.Op {
		abcd, efgh := inOrder([2]operand.Op{fetch(inner, 0), fetch(inner, 1)})
		build.ADDQ(operand.U8(32), inner)
		return [4]operand.Op{abcd, efgh, xmm(build.VMOVUPS, padding), xmm(build.VMOVUPS, padding.Offset(16))}
	}, func(s [2]operand.Op) {
		abcd, efgh := inOrder(s)
		build.VMOVUPS(xmm(build.VPSHUFB, swap, abcd), operand.Mem{Base: dst})
		build.VMOVUPS(xmm(build.VPSHUFB, swap, efgh), operand.Mem{Base: dst, Disp: 16})
		build.ADDQ(stride, dst)
	})
}

// features is needed because x/sys/cpu does not report the SHA extensions.
func features() {
	build.TEXT("features", attr.NOSPLIT, "func() uint32")
	build.MOVL(operand.U32(7), reg.EAX)
	build.MOVL(operand.U32(0), reg.ECX)
	build.CPUID()
	build.Store(reg.EBX, build.ReturnIndex(0))
	build.RET()
}

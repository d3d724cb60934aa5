package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/harborline/deaddrop/internal/crypto/asmgen/words"
)

const (
	ymm     = 32 // bytes
	nibble  = 4  // rows that share a byte
	nibbles = tileRows / nibble
	// A strip is one register's width of a tile. Transposed, it has a register for each nibble of rows and each bit of a byte.
	transposedStrip = nibbles * octet * ymm
)

func apply(op func(...operand.Op), in ...operand.Op) reg.VecVirtual {
	out := build.YMM()
	op(append(in, out)...)
	return out
}

// lowBits returns, for each distance of 1, 2 and 4, the bits of every byte that are the lower of two that far apart.
func lowBits() map[int]reg.VecVirtual {
	masks := map[int]reg.VecVirtual{}
	for k, bits := range []uint64{0x55, 0x33, 0x0f} {
		word, x := build.GP64(), build.XMM()
		build.MOVQ(operand.U64(bits), word)
		build.VMOVQ(word, x)
		masks[1<<k] = apply(build.VPBROADCASTB, x)
	}
	return masks
}

// transposeBits exchanges bit j of register i with bit i of register j, in each byte or nibble. It takes eight registers or four.
func transposeBits(w []reg.VecVirtual, low map[int]reg.VecVirtual) {
	for gap := 1; gap < len(w); gap *= 2 {
		for i := range w {
			if i&gap != 0 {
				continue
			}
			differ := apply(build.VPSRLW, operand.U8(gap), w[i])
			build.VPXOR(w[i+gap], differ, differ)
			build.VPAND(low[gap], differ, differ)
			build.VPXOR(differ, w[i+gap], w[i+gap])
			build.VPXOR(apply(build.VPSLLW, operand.U8(gap), differ), w[i], w[i])
		}
	}
}

func load(from reg.Register, n, stride int) (w []reg.VecVirtual) {
	for i := range n {
		w = append(w, apply(build.VMOVUPS, operand.Mem{Base: from, Disp: i * stride}))
	}
	return w
}

func store(w []reg.VecVirtual, to reg.Register, stride int) {
	for i, r := range w {
		build.VMOVUPS(r, operand.Mem{Base: to, Disp: i * stride})
	}
}

func transposeAVX2(to, rows, next reg.Register) {
	low := lowBits()
	repeat("strip", operand.U32(tileWidth/ymm), func() {
		repeat("rows", operand.U32(nibbles), func() {
			build.PREFETCHT1(operand.Mem{Base: next})
			w := load(rows, nibble, tileWidth)
			transposeBits(w, low)
			for i := range nibble {
				w = append(w, apply(build.VPSRLW, operand.U8(nibble), w[i]))
			}
			for _, r := range w {
				build.VPAND(low[nibble], r, r)
			}
			store(w, to, ymm)

			build.ADDQ(operand.U32(nibble*tileWidth), rows)
			build.ADDQ(operand.U32(octet*ymm), to)
			build.ADDQ(operand.U32(cacheLine), next)
		})
		build.SUBQ(operand.U32(tileRows*tileWidth-ymm), rows)
	})
}

func multiplyAVX2(sums, transposed, groups, next reg.Register) {
	const tableSize = 1 << nibble
	repeat("strip", operand.U32(tileWidth/ymm), func() {
		for i := range nibbles {
			build.PREFETCHT1(operand.Mem{Base: next, Disp: i * cacheLine})
		}

		selections := words.Param("selections")
		repeat("group", groups, func() {
			sum := load(sums, octet, ymm)
			for k := range nibbles {
				table := build.YMM()
				build.VBROADCASTI128(operand.Mem{Base: selections, Disp: k * tableSize}, table)
				for i := range sum {
					build.VPXOR(apply(build.VPSHUFB, operand.Mem{Base: transposed, Disp: (k*octet + i) * ymm}, table), sum[i], sum[i])
				}
			}
			store(sum, sums, ymm)
			build.ADDQ(operand.U32(octet*ymm), sums)
			build.ADDQ(operand.U32(nibbles*tableSize), selections)
		})
		build.ADDQ(operand.U32(transposedStrip), transposed)
		build.ADDQ(operand.U32(nibbles*cacheLine), next)
	})
}

func separateAVX2(rows, sums reg.Register) {
	low := lowBits()
	repeat("strip", operand.U32(tileWidth/ymm), func() {
		w := load(sums, octet, ymm)
		transposeBits(w, low)
		store(w, rows, rowSize)
		build.ADDQ(operand.U32(octet*ymm), sums)
		build.ADDQ(operand.U32(ymm), rows)
	})
}

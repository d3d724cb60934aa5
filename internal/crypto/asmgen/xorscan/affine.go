package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/harborline/deaddrop/internal/crypto/asmgen/words"
)

const vector = 64 // bytes

// interleave is a perfect shuffle of the 128 bytes that eight registers have in each lane. Three of them
// put the registers' bytes of one column side by side, and four more undo that.
func interleave(w eight, times int) eight {
	for range times {
		var next eight
		for i := range octet / 2 {
			next[2*i] = words.Apply(build.VPUNPCKLBW, w[i+octet/2], w[i])
			next[2*i+1] = words.Apply(build.VPUNPCKHBW, w[i+octet/2], w[i])
		}
		w = next
	}
	return w
}

// affine multiplies each byte of x by the matrix of 8 × 8 bits in the same 64-bit word of m.
func affine(m, x reg.VecVirtual) reg.VecVirtual {
	return words.Apply(build.VGF2P8AFFINEQB, operand.U8(0), m, x)
}

// unitVectors is the x for which affine transposes m.
func unitVectors() reg.VecVirtual {
	word := build.GP64()
	build.MOVQ(operand.U64(0x0102040810204080), word)
	return words.Apply(build.VPBROADCASTQ, word)
}

func transposeGFNI(to, rows, next reg.Register) {
	units := unitVectors()
	repeat("rows", operand.U32(tileRows/octet), func() {
		for column := range tileWidth / vector {
			var w eight
			for i := range w {
				w[i] = words.Fetch(rows, (octet-1-i)*tileWidth/vector+column)
			}
			for i, bytes := range interleave(w, 3) {
				if i%2 == 0 {
					build.PREFETCHT1(operand.Mem{Base: next, Disp: (column*octet + i) / 2 * vector})
				}
				build.VMOVDQU32(affine(bytes, units), operand.Mem{Base: to, Disp: (column*octet + i) * tileRows / octet * vector})
			}
		}
		build.ADDQ(operand.U32(octet*tileWidth), rows)
		build.ADDQ(operand.U32(octet*tileWidth/2), next)
		build.ADDQ(operand.U32(vector), to)
	})
}

func multiplyGFNI(sums, transposed, groups, next reg.Register) {
	const strips, depth = tileWidth * octet / vector / 2, tileRows / octet
	repeat("strip", operand.U32(strips), func() {
		var strip [2][depth]reg.VecVirtual
		for i := range 2 * depth {
			strip[i/depth][i%depth] = words.Fetch(transposed, i)
		}
		for i := range depth {
			build.PREFETCHT1(operand.Mem{Base: next, Disp: i * vector})
		}

		selections := words.Param("selections")
		repeat("group", groups, func() {
			sum := [2]reg.VecVirtual{words.Fetch(sums, 0), words.Fetch(sums, 1)}
			for k := 0; k < depth; k += 2 {
				first := words.Apply(build.VPBROADCASTQ, operand.Mem{Base: selections, Disp: octet * k})
				second := words.Apply(build.VPBROADCASTQ, operand.Mem{Base: selections, Disp: octet * (k + 1)})
				for i := range sum {
					const xorXor = 0x96 // the truth table of a ^ b ^ c
					build.VPTERNLOGD(operand.U8(xorXor), affine(first, strip[i][k]), affine(second, strip[i][k+1]), sum[i])
				}
			}
			for i := range sum {
				build.VMOVDQU32(sum[i], operand.Mem{Base: sums, Disp: i * vector})
			}
			build.ADDQ(operand.U32(2*vector), sums)
			build.ADDQ(operand.U32(depth*octet), selections)
		})
		build.ADDQ(operand.U32(2*depth*vector), transposed)
		build.ADDQ(operand.U32(depth*vector), next)
	})
}

func separateGFNI(rows, sums reg.Register) {
	units := unitVectors()
	repeat("column", operand.U32(tileWidth/vector), func() {
		var w eight
		for i := range w {
			w[i] = affine(words.Fetch(sums, i), units)
		}
		for i, row := range interleave(w, 4) {
			build.VMOVDQU32(row, operand.Mem{Base: rows, Disp: i * rowSize})
		}
		build.ADDQ(operand.U32(octet*vector), sums)
		build.ADDQ(operand.U32(vector), rows)
	})
}

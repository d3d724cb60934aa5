// Command sha256 writes the assembly of internal/crypto/hmac16: the compression function
// of FIPS 180-4, with one message in each of the sixteen 32-bit lanes of AVX-512.
package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/harborline/deaddrop/internal/crypto/asmgen/words"
)

// Truth tables for VPTERNLOGD.
const (
	xor      = operand.U8(0x96)
	choice   = operand.U8(0xca)
	majority = operand.U8(0xe8)
)

func main() {
	build.ConstraintExpr("!purego")
	swap := build.GLOBL("byteSwap", attr.RODATA|attr.NOPTR)
	build.DATA(0, operand.U64(0x0405060700010203))
	build.DATA(8, operand.U64(0x0c0d0e0f08090a0b))
	constants := roundConstants()
	compress(swap, constants)
	finish(swap, constants)
	compressPairs(swap, constants)
	finishPairs(swap, constants)
	features()
	build.Generate()
}

// roundConstants are the first 32 bits of the fractions of the cube roots of
// the first 64 primes.
func roundConstants() operand.Mem {
	table := build.GLOBL("roundConstants", attr.RODATA|attr.NOPTR)
	for i, p := 0, int64(2); i < 64; p++ {
		if !big.NewInt(p).ProbablyPrime(0) {
			continue
		}
		cube, root := new(big.Int).Lsh(big.NewInt(p), 96), int64(0)
		for bit := int64(1) << 35; bit > 0; bit >>= 1 {
			if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(3), nil).Cmp(cube) <= 0 {
				root |= bit
			}
		}
		build.DATA(4*i, operand.U32(root))
		i++
	}
	return table
}

func bigEndian(all []reg.VecVirtual, swap operand.Mem) {
	order := words.Apply(build.VBROADCASTI32X4, swap)
	for _, w := range all {
		build.VPSHUFB(order, w, w)
	}
}

// sigma is the XOR of two rotations and a third rotation or shift.
func sigma(x reg.VecVirtual, r1, r2 operand.U8, third func(...operand.Op), r3 operand.U8) reg.VecVirtual {
	out := words.Apply(build.VPRORD, r1, x)
	build.VPTERNLOGD(xor, words.Apply(build.VPRORD, r2, x), words.Apply(third, r3, x), out)
	return out
}

func logic(table operand.U8, a, b, c reg.VecVirtual) reg.VecVirtual {
	out := words.Apply(build.VMOVDQA32, a)
	build.VPTERNLOGD(table, c, b, out)
	return out
}

func addTo(sum reg.VecVirtual, terms ...operand.Op) {
	for _, term := range terms {
		build.VPADDD(term, sum, sum)
	}
}

func compress(swap, constants operand.Mem) {
	build.TEXT("compress16", attr.NOSPLIT, "func(dst, src *[8][16]uint32, block *byte, stride int)")
	dst, src, block, stride := words.Param("dst"), words.Param("src"), words.Param("block"), words.Param("stride")
	var w [16]reg.VecVirtual
	for i := range w {
		w[i] = words.Fetch(block, 0)
		build.ADDQ(stride, block)
	}
	bigEndian(w[:], swap)
	words.Transpose(&w)
	for i, word := range rounds(src, w, constants) {
		build.VMOVDQU32(word, operand.Mem{Base: dst, Disp: 64 * i})
	}
	build.VZEROUPPER()
	build.RET()
}

// rounds returns the state that follows the one at src, after the block w.
func rounds(src reg.Register, w [16]reg.VecVirtual, constants operand.Mem) (s [8]reg.VecVirtual) {
	for i := range s {
		s[i] = words.Fetch(src, i)
	}
	for t := range 64 {
		if t >= 16 {
			addTo(w[t%16], sigma(w[(t-15)%16], 7, 18, build.VPSRLD, 3), w[(t-7)%16], sigma(w[(t-2)%16], 17, 19, build.VPSRLD, 10))
		}
		a, b, c, d, e, f, g, h := s[0], s[1], s[2], s[3], s[4], s[5], s[6], s[7]
		build.VPADDD_BCST(constants.Offset(4*t), h, h)
		addTo(h, w[t%16], logic(choice, e, f, g), sigma(e, 6, 11, build.VPRORD, 25))
		addTo(d, h)
		addTo(h, logic(majority, a, b, c), sigma(a, 2, 13, build.VPRORD, 22))
		s = [8]reg.VecVirtual{h, a, b, c, d, e, f, g}
	}
	for i := range s {
		addTo(s[i], operand.Mem{Base: src, Disp: 64 * i})
	}
	return s
}

var outerPadding = [8]operand.U32{0: 1 << 31, 7: (64 + 32) * 8}

// finish is HMAC's outer hash, whose one block is the inner state and padding.
func finish(swap, constants operand.Mem) {
	build.TEXT("finish16", attr.NOSPLIT, "func(dst *byte, stride int, outer, inner *[8][16]uint32)")
	dst, stride, outer, inner := words.Param("dst"), words.Param("stride"), words.Param("outer"), words.Param("inner")
	var w [16]reg.VecVirtual
	for i, padding := range outerPadding {
		word := build.GP32()
		build.MOVL(padding, word)
		w[i], w[i+8] = words.Fetch(inner, i), words.Apply(build.VPBROADCASTD, word)
	}
	s := rounds(outer, w, constants)
	bigEndian(s[:], swap)
	copy(w[:], s[:])
	copy(w[8:], s[:]) // fills the half that is not stored
	words.Transpose(&w)
	for _, row := range w {
		build.VMOVDQU32(row.AsY(), operand.Mem{Base: dst})
		build.ADDQ(stride, dst)
	}
	build.VZEROUPPER()
	build.RET()
}

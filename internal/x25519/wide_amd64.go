//go:build !purego

package x25519

import "golang.org/x/sys/cpu"

var hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

//go:noescape
func mul8(dst, a, b *vector)

// ladder8 needs a u without junk in its limbs' upper bits, as set leaves it.
//
//go:noescape
func ladder8(x, z, u *vector, swaps *[255]uint16)

//go:noescape
func comb8(num, den *vector, digits *[6][lanes]uint64, start *[4]vector, rows *[windows][3][5][perRow]uint64)

//go:build !purego

package x25519

import "golang.org/x/sys/cpu"

var fastest = func() path {
	switch x := &cpu.X86; {
	case !x.HasAVX2 || !x.HasFMA:
		return portable
	case !x.HasAVX512F || !x.HasAVX512DQ || !x.HasAVX512IFMA:
		return avx2
	}
	return ifma
}()

//go:noescape
func mul8(dst, a, b *vector)

// ladder8 requires that the upper bits of u's limbs are zero, as set leaves them.
//
//go:noescape
func ladder8(x, z, u *vector, swaps *[255]uint16)

//go:noescape
func comb8(num, den *vector, digits *[6][lanes]uint64, start *[4]vector, rows *[windows][3][5][perRow]uint64)

// mul4 lets the tests reach the limb bounds.
//
//go:noescape
func mul4(dst, a, b *quad)

//go:noescape
func ladder4(x, z, u *quad, swaps *[255]uint16)

//go:noescape
func comb4(num, den *quad, digits *[6][4]uint64, start *[4]quad, rows *[windows][3][6][perRow]float64)

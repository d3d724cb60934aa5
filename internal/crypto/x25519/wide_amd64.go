//go:build !purego

package x25519

import "golang.org/x/sys/cpu"

var fastest = func() path {
	switch x := &cpu.X86; {
	case !x.HasAVX2 || !x.HasFMA:
		return portable
	case !x.HasAVX512F || !x.HasAVX512DQ:
		return avx2
	case !x.HasAVX512IFMA:
		return avx512
	}
	return ifma
}()

//go:noescape
func mulIFMA(dst, a, b *vector)

// ladderIFMA requires that the upper bits of u's limbs are zero, as set leaves them.
//
//go:noescape
func ladderIFMA(x, z, u *vector, swaps *[255]uint16)

//go:noescape
func combIFMA(num, den *vector, digits *[6][lanes]uint64, start *vector, rows *[windows][3][5][perRow]uint64)

// These take pointers to the first lane that they are to use. The tests reach the limb bounds with mul.
//
//go:noescape
func mulAVX512(dst, a, b *float64)

//go:noescape
func ladderAVX512(x, z, u *float64, swaps *[255]uint16)

//go:noescape
func combAVX512(num, den *float64, digits *uint64, start *float64, rows *[windows][3][6][perRow]float64)

//go:noescape
func mulAVX2(dst, a, b *float64)

//go:noescape
func ladderAVX2(x, z, u *float64, swaps *[255]uint16)

//go:noescape
func combAVX2(num, den *float64, digits *uint64, start *float64, rows *[windows][3][6][perRow]float64)

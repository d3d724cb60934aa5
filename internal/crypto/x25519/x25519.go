// Package x25519 computes the X25519 function of RFC 7748 in batches.
//
// It processes eight points at once with AVX-512, which is faster with its IFMA instructions, four with
// AVX2 and FMA, and otherwise one. GODEBUG=cpu.avx512ifma=off,cpu.avx512f=off,cpu.avx2=off selects
// the slower implementations. All four return the bytes that the RFC specifies for every input,
// so any machine can replay another's work. None branches on a scalar, uses one in an
// address, or allocates. internal/crypto/asmgen generates the assembly, and documents
// its limb bounds.
package x25519

import "filippo.io/edwards25519/field"

// Batch is the number of results that share one field inversion. Longer calls are no
// faster per point.
const Batch = 128

// A path is one of the implementations. A processor that supports one also supports
// the earlier ones.
type path int

const (
	portable path = iota
	avx2
	avx512
	ifma
)

// Mul sets each dst[i] to X25519(scalar, points[i]), which is all zeros for a point of
// small order. dst and points may be the same slice.
func Mul(dst, points [][32]byte, scalar *[32]byte) { mul(dst, points, scalar, fastest) }

func mul(dst, points [][32]byte, scalar *[32]byte, via path) {
	// swaps holds the masks for the ladder's conditional swaps. A mask is all ones if its
	// step's scalar bit differs from the previous step's.
	var swaps [255]uint16
	k, last := clamp(scalar), byte(0)
	for i := range swaps {
		bit := k[(254-i)/8] >> ((254 - i) % 8) & 1
		swaps[i], last = -uint16(bit^last), bit
	}
	for i := 0; i < len(points); i += Batch {
		switch j := min(i+Batch, len(points)); via {
		case ifma:
			mulWide(dst[i:j], points[i:j], &swaps)
		case avx2, avx512:
			mulFloats(dst[i:j], points[i:j], &swaps, via)
		default:
			mulPortable(dst[i:j], points[i:j], &swaps)
		}
	}
	clear(k[:])
	clear(swaps[:])
}

func clamp(scalar *[32]byte) [32]byte {
	k := *scalar
	k[0] &^= 7
	k[31] = k[31]&0x7f | 0x40
	return k
}

func mulPortable(dst, points [][32]byte, swaps *[255]uint16) {
	var x, z [Batch]field.Element
	for i := range points {
		x[i], z[i] = ladder(&points[i], swaps)
	}
	divide(dst, x[:], z[:])
}

// ladder is the Montgomery ladder, with the variable names of the RFC. A clamped
// scalar is even, so no final swap is needed.
func ladder(u *[32]byte, swaps *[255]uint16) (x2, z2 field.Element) {
	var x1, x3, z3, a, b, c, d, e field.Element
	x1.SetBytes(u[:])
	x2.One()
	x3.Set(&x1)
	z3.One()
	for _, swap := range swaps {
		x2.Swap(&x3, int(swap&1))
		z2.Swap(&z3, int(swap&1))
		a.Add(&x2, &z2)
		b.Subtract(&x2, &z2)
		c.Multiply(c.Add(&x3, &z3), &b)
		d.Multiply(d.Subtract(&x3, &z3), &a)
		e.Subtract(a.Square(&a), b.Square(&b))
		x3.Square(x3.Add(&d, &c))
		z3.Multiply(&x1, z3.Square(z3.Subtract(&d, &c)))
		x2.Multiply(&a, &b)
		z2.Multiply(&e, z2.Add(&a, z2.Mult32(&e, 121665)))
	}
	return x2, z2
}

// divide sets each dst[i] to num[i]/den[i], or to zero if den[i] is zero. It
// clears num and den.
func divide(dst [][32]byte, num, den []field.Element) {
	var zero, one field.Element
	one.One()
	for i := range dst {
		// A zero denominator would zero every result of the batch, and any client can cause
		// one.
		isZero := den[i].Equal(&zero)
		num[i].Select(&zero, &num[i], isZero)
		den[i].Select(&one, &den[i], isZero)
	}
	invert(den[:len(dst)])
	for i := range dst {
		copy(dst[i][:], num[i].Multiply(&num[i], &den[i]).Bytes())
	}
	clear(num)
	clear(den)
}

// invert inverts up to Batch nonzero elements with one inversion of their product
// (Montgomery's trick).
func invert(all []field.Element) {
	var before [Batch]field.Element
	product := new(field.Element).One()
	for i := range all {
		before[i] = *product
		product.Multiply(product, &all[i])
	}
	product.Invert(product)
	for i := len(all) - 1; i >= 0; i-- {
		before[i].Multiply(&before[i], product)
		product.Multiply(product, &all[i])
		all[i] = before[i]
	}
	clear(before[:len(all)])
}

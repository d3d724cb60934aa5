package x25519

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A clamped scalar is 8m, where m has 252 bits: 42 windows w[i] of six. So
//
//	8m × P = (2^252 - 1) × 4P + Σ (2w[i] - 63) × 64^i × 4P.
//
// The first term is the table's start. The digits 2w - 63 are odd, so none is
// zero, and row i needs only the 32 positive multiples of 64^i × 4P.
const (
	windows = 42
	perRow  = 32
	perWord = 7 // windows
)

// An entry is a point of the Edwards curve as y+x, y-x and 2dxy.
type entry [3]field.Element

// A Table is a precomputed table for multiplying one point by many scalars. It takes
// up to 190 KiB and about a millisecond to build, and is safe for concurrent use.
type Table struct {
	start [4]field.Element // X, Y, Z, T
	// Only one of these is set.
	rows   *[windows][perRow]entry
	floats *floatTable
	wide   *wideTable
}

// NewTable builds the table for a point, which must be public. It refuses a point on
// the twist, which has no Edwards form.
func NewTable(point *[32]byte) (*Table, error) { return newTable(point, fastest) }

func newTable(point *[32]byte, via path) (*Table, error) {
	var u, y, one field.Element
	u.SetBytes(point[:])
	y.Invert(y.Add(&u, one.One()))
	y.Multiply(&y, new(field.Element).Subtract(&u, &one))
	p, err := new(edwards25519.Point).SetBytes(y.Bytes())
	if err != nil || [32]byte(p.BytesMontgomery()) != [32]byte(u.Bytes()) {
		return nil, errors.New("the point is not on the curve")
	}
	p.Add(p, p).Add(p, p)
	t, start := &Table{rows: new([windows][perRow]entry)}, new(edwards25519.Point).Negate(p)
	for i := range t.rows {
		fillRow(&t.rows[i], p)
	}
	X, Y, Z, T := start.Add(start, p).ExtendedCoordinates()
	switch t.start = [4]field.Element{*X, *Y, *Z, *T}; via {
	case ifma:
		t.wide, t.rows = widen(t), nil
	case avx2, avx512:
		t.floats, t.rows = toFloats(t, via), nil
	}
	return t, nil
}

// fillRow lists p, 3p, ... 63p, and leaves 64p in p.
func fillRow(row *[perRow]entry, p *edwards25519.Point) {
	var x, y, z [perRow]field.Element
	twice, odd := new(edwards25519.Point).Add(p, p), new(edwards25519.Point).Set(p)
	for j := range row {
		if j > 0 {
			odd.Add(odd, twice)
		}
		X, Y, Z, _ := odd.ExtendedCoordinates()
		x[j], y[j], z[j] = *X, *Y, *Z
	}
	p.Add(p, odd)
	invert(z[:])
	for j := range row {
		x, y, e := x[j].Multiply(&x[j], &z[j]), y[j].Multiply(&y[j], &z[j]), &row[j]
		e[0].Add(y, x)
		e[1].Subtract(y, x)
		e[2].Multiply(e[2].Multiply(x, y), twoD)
	}
}

// twoD is twice the curve's constant, -121665/121666.
var twoD = func() *field.Element {
	d := new(field.Element).One()
	d.Invert(d.Mult32(d, 121666))
	return d.Negate(d.Mult32(d, 2*121665))
}()

// Mul sets each dst[i] to X25519(scalars[i], point). dst and scalars may be the same
// slice.
func (t *Table) Mul(dst, scalars [][32]byte) {
	for i := 0; i < len(scalars); i += Batch {
		switch j := min(i+Batch, len(scalars)); {
		case t.wide != nil:
			t.wide.mul(dst[i:j], scalars[i:j])
		case t.floats != nil:
			t.floats.mul(dst[i:j], scalars[i:j])
		default:
			t.mulPortable(dst[i:j], scalars[i:j])
		}
	}
}

// digits cuts m into words, each with perWord windows in its low bits.
func digits(scalar *[32]byte) (words [windows / perWord]uint64) {
	var k [40]byte
	*(*[32]byte)(k[:]) = clamp(scalar)
	for i := range words {
		bit := 3 + 6*perWord*i
		words[i] = binary.LittleEndian.Uint64(k[bit/8:]) >> (bit % 8)
	}
	return words
}

func (t *Table) mulPortable(dst, scalars [][32]byte) {
	var num, den [Batch]field.Element
	for i := range scalars {
		num[i], den[i] = t.comb(&scalars[i])
	}
	divide(dst, num[:], den[:])
}

// comb is fixed-base comb multiplication, with the complete addition formulas of
// Hisil, Wong, Carter and Dawson.
func (t *Table) comb(scalar *[32]byte) (num, den field.Element) {
	var a, b, c, e, f, g, h field.Element
	X, Y, Z, T := t.start[0], t.start[1], t.start[2], t.start[3]
	words := digits(scalar)
	for i := range t.rows {
		w := byte(words[i/perWord] >> (6 * (i % perWord)))
		negative := int(^w >> 5 & 1)
		var q entry
		for j, index := 0, (w^byte(-negative))%perRow; j < perRow; j++ {
			hit := subtle.ConstantTimeByteEq(byte(j), index)
			for k := range q {
				q[k].Select(&t.rows[i][j][k], &q[k], hit)
			}
		}
		q[0].Swap(&q[1], negative)
		a.Multiply(a.Subtract(&Y, &X), &q[1])
		b.Multiply(b.Add(&Y, &X), &q[0])
		c.Multiply(&T, &q[2])
		Z.Add(&Z, &Z)
		f.Subtract(&Z, &c).Swap(g.Add(&Z, &c), negative)
		T.Multiply(e.Subtract(&b, &a), h.Add(&b, &a))
		X.Multiply(&e, &f)
		Y.Multiply(&g, &h)
		Z.Multiply(&f, &g)
	}
	return *num.Add(&Z, &Y), *den.Subtract(&Z, &Y)
}

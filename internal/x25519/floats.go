package x25519

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

// A quad is four field elements for the AVX2 assembly, in radix 2^25.5.
type quad [10][4]uint64

func place(k int) int { return (51*k + 1) / 2 }

func floats(b *[32]byte) (limbs [10]uint64) {
	for k := range limbs {
		at := min(place(k)/8, 24)
		limbs[k] = binary.LittleEndian.Uint64(b[at:]) >> (place(k) - 8*at) & (1<<(26-k%2) - 1)
	}
	return limbs
}

func (q *quad) set(lane int, b *[32]byte) {
	for k, limb := range floats(b) {
		q[k][lane] = limb
	}
}

func (q *quad) get(lane int, e *field.Element) {
	var l [5]uint64
	for k := range l {
		l[k] = q[2*k][lane] + q[2*k+1][lane]<<26
	}
	for range 2 {
		for k := range 4 {
			l[k], l[k+1] = l[k]&(1<<51-1), l[k+1]+l[k]>>51
		}
		l[4], l[0] = l[4]&(1<<51-1), l[0]+l[4]>>51*19
	}
	var b [32]byte
	for i, word := range [4]uint64{l[0] | l[1]<<51, l[1]>>13 | l[2]<<38, l[2]>>26 | l[3]<<25, l[3]>>39 | l[4]<<12} {
		binary.LittleEndian.PutUint64(b[8*i:], uint64(word))
	}
	e.SetBytes(b[:])
}

// byFours has work make the fractions of four inputs at a time, and divides them.
func byFours(dst, in [][32]byte, work func(four [][32]byte) (num, den quad)) {
	var num, den [Batch]field.Element
	for i := 0; i < len(in); i += 4 {
		n, d := work(in[i:min(i+4, len(in))])
		for lane := range 4 {
			n.get(lane, &num[i+lane])
			d.get(lane, &den[i+lane])
		}
	}
	divide(dst, num[:], den[:])
}

func mulFloats(dst, points [][32]byte, swaps *[255]uint16) {
	byFours(dst, points, func(four [][32]byte) (x, z quad) {
		var u quad
		for lane := range four {
			u.set(lane, &four[lane])
		}
		ladder4(&x, &z, &u, swaps)
		return x, z
	})
}

// A floatTable is laid out as a wideTable is.
type floatTable struct {
	rows  [windows][3][10][2 * perRow]uint32
	start [4]quad
}

func toFloats(t *Table) *floatTable {
	f := new(floatTable)
	for k := range t.start {
		for lane := range 4 {
			f.start[k].set(lane, (*[32]byte)(t.start[k].Bytes()))
		}
	}
	for i := range t.rows {
		for j, e := range &t.rows[i] {
			for k := range e {
				for l, limb := range floats((*[32]byte)(e[k].Bytes())) {
					f.rows[i][k][l][j] = uint32(limb)
				}
			}
		}
	}
	return f
}

func (f *floatTable) mul(dst, scalars [][32]byte) {
	var words [windows / perWord][4]uint64
	byFours(dst, scalars, func(four [][32]byte) (num, den quad) {
		for lane := range four {
			for k, word := range digits(&four[lane]) {
				words[k][lane] = word
			}
		}
		comb4(&num, &den, &words, &f.start, &f.rows)
		return num, den
	})
	clear(words[:])
}

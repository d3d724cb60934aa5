package x25519

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

// A quad is four field elements for the AVX2 assembly. Each is the sum of its six
// limbs, and limb k is a whole multiple of 2^place[k].
type quad [6][4]float64

var (
	place   = [7]uint{0, 43, 85, 128, 170, 213, 255}
	unit    = [6]float64{1, 0x1p43, 0x1p85, 0x1p128, 0x1p170, 0x1p213}
	perUnit = [6]float64{1, 0x1p-43, 0x1p-85, 0x1p-128, 0x1p-170, 0x1p-213}
)

// floats ignores the top bit, as the RFC does.
func floats(b *[32]byte) (limbs [6]float64) {
	for k := range limbs {
		at := min(place[k]/8, 24)
		limb := binary.LittleEndian.Uint64(b[at:]) >> (place[k] - 8*at) & (1<<(place[k+1]-place[k]) - 1)
		limbs[k] = float64(int64(limb)) * unit[k]
	}
	return limbs
}

func (q *quad) set(lane int, b *[32]byte) {
	for k, limb := range floats(b) {
		q[k][lane] = limb
	}
}

// get takes a lane as the assembly leaves it, between -p and p.
func (q *quad) get(lane int, e *field.Element) {
	var l [6]int64
	for k := range l {
		l[k] = int64(q[k][lane] * perUnit[k])
	}
	// A negative value borrows 2^255, and then pays 19 back.
	for range 2 {
		for k := 0; k < 6; k += 2 {
			l[k+1] += l[k] >> 43
			over := l[k+1] >> 42
			if l[k], l[k+1] = l[k]&(1<<43-1), l[k+1]&(1<<42-1); k < 4 {
				l[k+2] += over
			} else {
				l[0] += 19 * over
			}
		}
	}
	var b [32]byte
	for i, word := range [4]int64{l[0] | l[1]<<43, l[1]>>21 | l[2]<<21, l[3] | l[4]<<42, l[4]>>22 | l[5]<<21} {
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
	rows  [windows][3][6][perRow]float64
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
					f.rows[i][k][l][j] = limb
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

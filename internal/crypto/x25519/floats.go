package x25519

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

// An octet is eight field elements for the floating-point assembly. Each is the sum of its six
// limbs, and limb k is a whole multiple of 2^place[k].
type octet [6][lanes]float64

// avx2Lanes is how many of an octet's lanes one call of the AVX2 assembly takes.
const avx2Lanes = 4

var (
	place   = [7]uint{0, 43, 85, 128, 170, 213, 255}
	unit    = [6]float64{1, 0x1p43, 0x1p85, 0x1p128, 0x1p170, 0x1p213}
	perUnit = [6]float64{1, 0x1p-43, 0x1p-85, 0x1p-128, 0x1p-170, 0x1p-213}
)

// floats converts an encoded element to limbs. It ignores the top bit, as the RFC
// requires.
func floats(b *[32]byte) (limbs [6]float64) {
	for k := range limbs {
		at := min(place[k]/8, 24)
		limb := binary.LittleEndian.Uint64(b[at:]) >> (place[k] - 8*at) & (1<<(place[k+1]-place[k]) - 1)
		limbs[k] = float64(int64(limb)) * unit[k]
	}
	return limbs
}

func (q *octet) set(lane int, b *[32]byte) {
	for k, limb := range floats(b) {
		q[k][lane] = limb
	}
}

// get reads one lane. The assembly leaves its value between -p and p.
func (q *octet) get(lane int, e *field.Element) {
	var l [6]int64
	for k := range l {
		l[k] = int64(q[k][lane] * perUnit[k])
	}
	// For a negative value, add p: first add 2^255, and then subtract 19.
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

// An eights collects a batch of results, eight at a time, for the portable division.
type eights struct {
	num, den   octet
	nums, dens [Batch]field.Element
}

// take moves num and den into the results, starting at index i.
func (f *eights) take(i int) {
	for lane := range lanes {
		f.num.get(lane, &f.nums[i+lane])
		f.den.get(lane, &f.dens[i+lane])
	}
	f.num, f.den = octet{}, octet{}
}

func mulFloats(dst, points [][32]byte, swaps *[255]uint16, via path) {
	var f eights
	for i := 0; i < len(points); i += lanes {
		var u octet
		for lane := range min(lanes, len(points)-i) {
			u.set(lane, &points[i+lane])
		}
		if via == avx512 {
			ladderAVX512(&f.num[0][0], &f.den[0][0], &u[0][0], swaps)
		} else {
			for at := 0; at < min(lanes, len(points)-i); at += avx2Lanes {
				ladderAVX2(&f.num[0][at], &f.den[0][at], &u[0][at], swaps)
			}
		}
		f.take(i)
	}
	divide(dst, f.nums[:], f.dens[:])
}

// A floatTable is laid out as a wideTable is.
type floatTable struct {
	rows  [windows][3][6][perRow]float64
	start [4]octet
	via   path
}

func toFloats(t *Table, via path) *floatTable {
	f := &floatTable{via: via}
	for k := range t.start {
		for lane := range lanes {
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

func (t *floatTable) mul(dst, scalars [][32]byte) {
	var f eights
	var words [windows / perWord][lanes]uint64
	for i := 0; i < len(scalars); i += lanes {
		for lane := range min(lanes, len(scalars)-i) {
			for k, word := range digits(&scalars[i+lane]) {
				words[k][lane] = word
			}
		}
		if t.via == avx512 {
			combAVX512(&f.num[0][0], &f.den[0][0], &words[0][0], &t.start[0][0][0], &t.rows)
		} else {
			for at := 0; at < min(lanes, len(scalars)-i); at += avx2Lanes {
				combAVX2(&f.num[0][at], &f.den[0][at], &words[0][at], &t.start[0][0][at], &t.rows)
			}
		}
		f.take(i)
	}
	clear(words[:])
	divide(dst, f.nums[:], f.dens[:])
}

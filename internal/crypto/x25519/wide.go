package x25519

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519/field"
)

const lanes = 8

// A vector is eight field elements, as five limbs in radix 2^52. Between calls
// to the assembly it is tight: only the low 52 bits of limbs 0 to 3 count, and
// limb 4 is under 2^47 + 2^8. So each value is under 2p.
type vector [5][lanes]uint64

const low52 = 1<<52 - 1

// limbs converts an encoded element to limbs. It ignores the top bit, as the RFC
// requires.
func limbs(b *[32]byte) [5]uint64 {
	le := binary.LittleEndian
	return [5]uint64{
		le.Uint64(b[0:]) & low52, le.Uint64(b[6:]) >> 4 & low52, le.Uint64(b[13:]) & low52,
		le.Uint64(b[19:]) >> 4 & low52, le.Uint64(b[24:]) << 1 >> 17,
	}
}

func (v *vector) set(lane int, b *[32]byte) {
	for i, limb := range limbs(b) {
		v[i][lane] = limb
	}
}

// get returns a lane's canonical encoding.
func (v *vector) get(lane int) (b [32]byte) {
	w := [4]uint64{
		v[0][lane]&low52 | v[1][lane]<<52, v[1][lane]&low52>>12 | v[2][lane]<<40,
		v[2][lane]&low52>>24 | v[3][lane]<<28, v[3][lane]&low52>>36 | v[4][lane]<<16,
	}
	// The value is p or more exactly if adding 19 reaches bit 255.
	sum, carry := uint64(0), uint64(19)
	for _, word := range w {
		sum, carry = bits.Add64(word, carry, 0)
	}
	carry = 19 * (sum >> 63)
	for i, word := range w {
		sum, carry = bits.Add64(word, carry, 0)
		binary.LittleEndian.PutUint64(b[8*i:], sum)
	}
	b[31] &= 0x7f
	return b
}

// fractions is a batch of results before their division.
type fractions struct{ num, den [Batch / lanes]vector }

// divide does the same as the portable divide, with a separate running product in each
// lane.
func (f *fractions) divide(dst [][32]byte) {
	var before [Batch / lanes]vector
	product := vector{{1, 1, 1, 1, 1, 1, 1, 1}}
	n := (len(dst) + lanes - 1) / lanes
	for i := range n {
		f.dropZeros(i)
		before[i] = product
		mulIFMA(&product, &product, &f.den[i])
	}
	var each [lanes]field.Element
	for lane := range each {
		b := product.get(lane)
		each[lane].SetBytes(b[:])
	}
	invert(each[:])
	for lane := range each {
		product.set(lane, (*[32]byte)(each[lane].Bytes()))
	}
	for i := n - 1; i >= 0; i-- {
		mulIFMA(&before[i], &before[i], &product)
		mulIFMA(&product, &product, &f.den[i])
		mulIFMA(&f.num[i], &f.num[i], &before[i])
	}
	for i := range dst {
		dst[i] = f.num[i/lanes].get(i % lanes)
	}
	*f = fractions{}
	clear(before[:n])
}

// dropZeros turns each x/0 of a vector into 0/1.
func (f *fractions) dropZeros(i int) {
	for lane := range lanes {
		b, le := f.den[i].get(lane), binary.LittleEndian
		_, isZero := bits.Sub64(le.Uint64(b[:])|le.Uint64(b[8:])|le.Uint64(b[16:])|le.Uint64(b[24:]), 1, 0)
		for k := range f.den[i] {
			f.num[i][k][lane] &= isZero - 1
			f.den[i][k][lane] &= isZero - 1
		}
		f.den[i][0][lane] |= isZero
	}
}

func mulWide(dst, points [][32]byte, swaps *[255]uint16) {
	var f fractions
	for i := 0; i < len(points); i += lanes {
		var u vector
		for lane := range min(lanes, len(points)-i) {
			u.set(lane, &points[i+lane])
		}
		ladderIFMA(&f.num[i/lanes], &f.den[i/lanes], &u, swaps)
	}
	f.divide(dst)
}

// A wideTable stores the same limb of all of a row's entries together, so that the
// assembly can load them all and select one in registers, in constant time.
type wideTable struct {
	rows  [windows][3][5][perRow]uint64
	start [4]vector
}

func widen(t *Table) *wideTable {
	w := new(wideTable)
	for k := range t.start {
		for lane := range lanes {
			w.start[k].set(lane, (*[32]byte)(t.start[k].Bytes()))
		}
	}
	for i := range t.rows {
		for j, e := range &t.rows[i] {
			for k := range e {
				for l, limb := range limbs((*[32]byte)(e[k].Bytes())) {
					w.rows[i][k][l][j] = limb
				}
			}
		}
	}
	return w
}

func (w *wideTable) mul(dst, scalars [][32]byte) {
	var f fractions
	var words [windows / perWord][lanes]uint64
	for i := 0; i < len(scalars); i += lanes {
		for lane := range min(lanes, len(scalars)-i) {
			for k, word := range digits(&scalars[i+lane]) {
				words[k][lane] = word
			}
		}
		combIFMA(&f.num[i/lanes], &f.den[i/lanes], &words, &w.start[0], &w.rows)
	}
	clear(words[:])
	f.divide(dst)
}

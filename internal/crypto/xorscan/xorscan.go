// Package xorscan computes the XOR of the rows that a bit vector selects, for many vectors in
// one pass over the rows. That is a matrix product over GF(2), and the server's work in XOR
// private information retrieval. No branch or address depends on a vector.
//
// It is blocked like any matrix product. The rows are stored in tiles that fit in the first-level
// cache, in the order in which they are read. The plain scan adds each row under a mask. With
// GFNI or AVX2, one instruction takes several rows for eight vectors (wide_amd64.go).
package xorscan

import "encoding/binary"

// RowSize is the length of a row, in bytes.
const RowSize = 8192

// The generator in asmgen/xorscan has the same constants.
const (
	tileRows  = 64
	tileWidth = 256 // bytes
)

type (
	tile [tileRows][tileWidth]byte
	// A band is tileRows whole rows.
	band [RowSize / tileWidth]tile
)

// A Matrix holds rows.
type Matrix []band

// NewMatrix returns rows of zeros. Their number must be a multiple of 64.
func NewMatrix(rows int) Matrix { return make(Matrix, rows/tileRows) }

// Put copies b into a row, from the given column on.
func (m Matrix) Put(row, column int, b []byte) {
	for len(b) > 0 {
		n := copy(m[row/tileRows][column/tileWidth][row%tileRows][column%tileWidth:], b)
		column += n
		b = b[n:]
	}
}

// Get copies a row out.
func (m Matrix) Get(row int, out *[RowSize]byte) {
	b := &m[row/tileRows]
	for i := range b {
		copy(out[i*tileWidth:], b[i][row%tileRows][:])
	}
}

// Scan returns each vector's sum. A vector has a bit for each row of each matrix, the lowest bit first.
func Scan(matrices []Matrix, vectors [][]byte) [][RowSize]byte {
	return scanners()[0].scan(matrices, vectors)
}

// A scanner is one implementation of Scan.
type scanner struct {
	name string
	scan func(matrices []Matrix, vectors [][]byte) [][RowSize]byte
}

var plain = scanner{"plain", scanPlain}

func bandsOf(matrices []Matrix) (bands []*band) {
	for _, m := range matrices {
		for b := range m {
			bands = append(bands, &m[b])
		}
	}
	return bands
}

// masks has all ones for the rows of a band that a vector selects, and zeros for the others.
type masks [tileRows]int32

func scanPlain(matrices []Matrix, vectors [][]byte) [][RowSize]byte {
	selected := make([]masks, len(vectors))
	defer clear(selected)
	sums := make([][RowSize]byte, len(vectors))
	for b, band := range bandsOf(matrices) {
		for v, vector := range vectors {
			bits := binary.LittleEndian.Uint64(vector[b*tileRows/8:])
			for row := range tileRows {
				selected[v][row] = -int32((bits >> row) & 1)
			}
		}

		for t := range band {
			for v := range vectors {
				addPlain((*[tileWidth]byte)(sums[v][t*tileWidth:]), &band[t], &selected[v])
			}
		}
	}
	return sums
}

func addPlain(sum *[tileWidth]byte, t *tile, m *masks) {
	order := binary.LittleEndian
	for at := 0; at <= tileWidth-32; at += 32 {
		var s0, s1, s2, s3 uint64
		for row := range t {
			mask := uint64(m[row])
			words := (*[32]byte)(t[row][at:])
			s0 ^= mask & order.Uint64(words[0:])
			s1 ^= mask & order.Uint64(words[8:])
			s2 ^= mask & order.Uint64(words[16:])
			s3 ^= mask & order.Uint64(words[24:])
		}
		for i, s := range [...]uint64{s0, s1, s2, s3} {
			word := sum[at+8*i:]
			order.PutUint64(word, order.Uint64(word)^s)
		}
	}
}

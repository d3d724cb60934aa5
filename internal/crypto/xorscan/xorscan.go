// Package xorscan computes the XOR of the rows that a bit vector selects, for many vectors in
// one pass over the rows. That is a matrix product over GF(2), and the server's work in XOR
// private information retrieval. No branch or address depends on a vector.
//
// It is blocked like any matrix product. The rows are stored in tiles that fit in the first-level
// cache, in the order in which they are read. A kernel adds one tile to the sums of four vectors,
// which it keeps in registers. There are kernels for AVX-512, for AVX2, and in plain Go. With GFNI, one
// instruction takes eight rows and eight vectors (affine_amd64.go).
package xorscan

import "encoding/binary"

// RowSize is the length of a row, in bytes.
const RowSize = 8192

// The generator in asmgen/xorscan has the same constants.
const (
	tileRows  = 64
	tileWidth = 256 // bytes
	lanes     = 4   // vectors that a kernel takes at once
)

type (
	tile [tileRows][tileWidth]byte
	// A band is tileRows whole rows.
	band [RowSize / tileWidth]tile
	// masks has all ones where a lane selects a row, and zeros elsewhere.
	masks [tileRows][lanes]int32
	// A kernel adds a tile's selected rows to the sums, from the given column on.
	kernel func(sums *[lanes][RowSize]byte, column int, t *tile, m *masks)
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

var plain = scanner{"plain", kernel(addPlain).scan}

func (add kernel) scan(matrices []Matrix, vectors [][]byte) [][RowSize]byte {
	groups := make([]masks, (len(vectors)+lanes-1)/lanes)
	sums := make([][RowSize]byte, len(groups)*lanes)
	offset := 0
	for _, m := range matrices {
		for b := range m {
			for v, vector := range vectors {
				bits := binary.LittleEndian.Uint64(vector[offset:])
				group := &groups[v/lanes]
				for row := range group {
					group[row][v%lanes] = -int32((bits >> row) & 1)
				}
			}
			offset += tileRows / 8

			for t := range m[b] {
				for g := range groups {
					add((*[lanes][RowSize]byte)(sums[g*lanes:]), t*tileWidth, &m[b][t], &groups[g])
				}
			}
		}
	}
	return sums[:len(vectors)]
}

func addPlain(sums *[lanes][RowSize]byte, column int, t *tile, m *masks) {
	order := binary.LittleEndian
	for lane := range sums {
		for at := 0; at <= tileWidth-32; at += 32 {
			var s0, s1, s2, s3 uint64
			for row := range t {
				mask := uint64(m[row][lane])
				words := (*[32]byte)(t[row][at:])
				s0 ^= mask & order.Uint64(words[0:])
				s1 ^= mask & order.Uint64(words[8:])
				s2 ^= mask & order.Uint64(words[16:])
				s3 ^= mask & order.Uint64(words[24:])
			}
			for i, s := range [...]uint64{s0, s1, s2, s3} {
				sum := sums[lane][column+at+8*i:]
				order.PutUint64(sum, order.Uint64(sum)^s)
			}
		}
	}
}

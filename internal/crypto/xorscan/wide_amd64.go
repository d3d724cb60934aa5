//go:build !purego

package xorscan

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

// These scans take vectors in groups of eight. Each tile is transposed, so that a byte holds the same bit of several
// rows. One instruction turns such bytes into bytes that hold that bit of a group's eight sums. The sums are
// transposed back at the end.
//
//   - GFNI's affine instruction takes eight rows, and a matrix of 8 × 8 bits that says which of them each vector selects.
//   - AVX2's byte shuffle takes four rows, and a table of the sixteen results. That is the method of the four Russians.
//     The table is in a register, so no address depends on it.
//
// A scan takes one column of tiles at a time, so that its part of the sums stays in the cache.

// octet is the number of vectors in a group.
const octet = 8

// A kernel is the part of such a scan that depends on the instructions.
type kernel struct {
	// encode appends a group's selection of eight rows. Byte v of bits is vector v's.
	encode func(selections []byte, bits uint64) []byte
	// transpose writes a tile in the form that multiply takes. Each of the two also prefetches half a tile, from next on.
	transpose func(to, rows, next *byte)
	// multiply adds a transposed tile to the sums, which are in order of strip and then of group.
	multiply func(sums, transposed, selections *byte, groups int, next *byte)
	// separate turns a group's strips into a tile's width of eight consecutive rows.
	separate func(rows, sums *byte)

	rowsPerByte int // of a transposed tile
	stripSize   int // bytes of a group's sums that are multiplied at once
}

// scanners lists those that this processor can run, the fastest first.
func scanners() (list []scanner) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512GFNI {
		list = append(list, scanner{"GFNI", kernel{binary.LittleEndian.AppendUint64, transposeGFNI, multiplyGFNI, separateGFNI, 8, 128}.scan})
	}
	if cpu.X86.HasAVX2 {
		list = append(list, scanner{"AVX2", kernel{appendTables, transposeAVX2, multiplyAVX2, separateAVX2, 4, 256}.scan})
	}
	return append(list, plain)
}

// appendTables appends a table for each four rows. Entry x is the sum of the columns that x selects, and a column
// has a bit for each vector that selects its row.
func appendTables(selections []byte, bits uint64) []byte {
	const everyByte = 0x0101010101010101
	column := func(row int) uint64 { return (bits >> row & everyByte) * 0x0102040810204080 >> 56 }
	for first := 0; first < 8; first += 4 {
		low := column(first)*0x0100010001000100 ^ column(first+1)*0x0101000001010000 ^ column(first+2)*0x0101010100000000
		selections = binary.LittleEndian.AppendUint64(selections, low)
		selections = binary.LittleEndian.AppendUint64(selections, low^column(first+3)*everyByte)
	}
	return selections
}

// selections encodes what the vectors select, in order of band and then of group.
func (k kernel) selections(vectors [][]byte, bands, groups int) []byte {
	const perBand = tileRows / 8
	all := make([]byte, 0, bands*groups*perBand*len(k.encode(nil, 0))) // growing would leave copies behind
	for b := range bands {
		for first := 0; first < len(vectors); first += octet {
			var words [perBand]uint64
			for v, vector := range vectors[first:min(first+octet, len(vectors))] {
				for i, bits := range [perBand]byte(vector[b*perBand:]) {
					words[i] |= uint64(bits) << (8 * v % 64)
				}
			}
			for _, bits := range words {
				all = k.encode(all, bits)
			}
		}
	}
	return all
}

func (k kernel) scan(matrices []Matrix, vectors [][]byte) [][RowSize]byte {
	if len(vectors) == 0 {
		return nil
	}
	bands := bandsOf(matrices)
	groups := (len(vectors) + octet - 1) / octet
	selections := k.selections(vectors, len(bands), groups)
	defer clear(selections)

	// The heap aligns a block of this size to the cache's lines, and the stack would not.
	const groupSize = octet * tileWidth
	tileSize := tileRows * tileWidth * 8 / k.rowsPerByte
	work := make([]byte, tileSize+(1+groups)*groupSize)
	transposed, own, sums := work[:tileSize], work[tileSize:][:groupSize], work[tileSize+groupSize:]

	rows := make([][RowSize]byte, groups*octet)
	for t := range RowSize / tileWidth {
		clear(sums)
		for b := range bands {
			next := &bands[(b+1)%len(bands)][t]
			k.transpose(&transposed[0], &bands[b][t][0][0], &next[0][0])
			k.multiply(&sums[0], &transposed[0], &selections[len(selections)/len(bands)*b], groups, &next[tileRows/2][0])
		}

		for g := range groups {
			for s := range groupSize / k.stripSize {
				copy(own[s*k.stripSize:], sums[(s*groups+g)*k.stripSize:][:k.stripSize])
			}
			k.separate(&rows[g*octet][t*tileWidth], &own[0])
		}
	}
	return rows[:len(vectors)]
}

func transposeGFNI(to, rows, next *byte)
func multiplyGFNI(sums, transposed, selections *byte, groups int, next *byte)
func separateGFNI(rows, sums *byte)

func transposeAVX2(to, rows, next *byte)
func multiplyAVX2(sums, transposed, selections *byte, groups int, next *byte)
func separateAVX2(rows, sums *byte)

//go:build !purego

package xorscan

// GFNI's affine instruction multiplies each of 64 bytes by a matrix of 8 × 8 bits. If a byte holds one bit of each
// of eight rows, and the matrix says which of those rows each of eight vectors selects, the result holds that bit of
// eight sums. That is eight times the work of a masked XOR. So each tile is transposed into such bytes, multiplied
// for every group of eight vectors, and the sums are transposed back at the end.
//
// The scan takes one column of tiles at a time, so that its part of the sums stays in the cache.

const (
	octet     = 8   // vectors in a group, and rows in a byte
	stripSize = 128 // bytes of a group's sums that are multiplied at once
	strips    = octet * tileWidth / stripSize
)

// A selection is what a group selects in a band. It has a matrix for every eight rows, with a byte for each vector.
type selection [tileRows / octet][octet]byte

func scanGFNI(matrices []Matrix, vectors [][]byte) [][RowSize]byte {
	if len(vectors) == 0 {
		return nil
	}
	var bands []*band
	for _, m := range matrices {
		for b := range m {
			bands = append(bands, &m[b])
		}
	}

	groups := (len(vectors) + octet - 1) / octet
	selections := make([]selection, len(bands)*groups)
	defer clear(selections)
	for v, vector := range vectors {
		for b := range bands {
			s := &selections[b*groups+v/octet]
			for k, bits := range [len(s)]byte(vector[b*len(s):]) {
				s[k][v%octet] = bits
			}
		}
	}

	// The heap aligns a block of this size to the cache's lines, and the stack would not.
	const tileStrips = tileRows * tileWidth / stripSize
	work := make([][stripSize]byte, tileStrips+strips*groups)
	transposed, sums := work[:tileStrips], work[tileStrips:]
	rows := make([][RowSize]byte, groups*octet)
	for t := range RowSize / tileWidth {
		clear(sums)
		for b := range bands {
			next := &bands[(b+1)%len(bands)][t]
			transposeTile(&transposed[0][0], &bands[b][t][0][0], &next[0][0])
			multiplyTile(&sums[0][0], &transposed[0][0], &selections[b*groups][0][0], groups, &next[tileRows/2][0])
		}

		for g := range groups {
			var own [strips][stripSize]byte
			for s := range own {
				own[s] = sums[s*groups+g]
			}
			separateSums(&rows[g*octet][t*tileWidth], &own[0][0])
		}
	}
	return rows[:len(vectors)]
}

// transposeTile writes a tile in the form that multiplyTile takes. Each of the two also prefetches half a tile, from next on.
//
//go:noescape
func transposeTile(to, rows, next *byte)

// multiplyTile adds a transposed tile to the sums, which are in order of strip and then of group.
//
//go:noescape
func multiplyTile(sums, transposed, selections *byte, groups int, next *byte)

// separateSums turns a group's strips into a tile's width of eight consecutive rows.
//
//go:noescape
func separateSums(rows, sums *byte)

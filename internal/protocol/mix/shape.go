package mix

import (
	"math/big"
	"math/bits"

	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A Shape is the public numbers that fix the size of every piece of a round.
//
// With more than four fields, the compiler would copy it through memory for each inlined method, in the innermost loops.
type Shape struct {
	Position int
	Shards   int
	// Buckets is the next position's Shards, or the last position's own.
	Buckets  int
	maxNoise int // the largest that one shard's part can be
}

// NewShape computes a position's shape from public values only.
func NewShape(position int, keys onion.KeySet, dist noise.Distribution) Shape {
	shards := int(keys.Offers[position-1].Shards)
	buckets := int(keys.Offers[min(position, onion.Positions-1)].Shards)
	return Shape{Position: position, Shards: shards, Buckets: buckets, maxNoise: 2 * ((dist.Max() + 2*shards - 1) / (2 * shards))}
}

// Last reports whether this is the last position, which matches mailboxes.
func (s Shape) Last() bool { return s.Position == onion.Positions }

func (s Shape) inputSize() int  { return onion.SizeAt(s.Position) }
func (s Shape) resultSize() int { return onion.SizeAt(s.Position + 1) }
func (s Shape) answerSize() int { return onion.ReplySizeAt(s.Position + 1) }

// rankSize is the size of a tag's rank.
const rankSize = 4

// keySize is the size of what a slot is sorted by. At positions 1 and 2 that is only the tag's rank, since
// the bucket can compute the tag in the few cases where it needs more.
func (s Shape) keySize() int {
	if s.Last() {
		return tagSize
	}
	return rankSize
}

// slotSize is the size of a key and a result. At the last position the tag identifies the
// mailbox, so a slot holds a tag, a body and a one-byte mark.
func (s Shape) slotSize() int {
	if s.Last() {
		return tagSize + onion.BodySize + 1
	}
	return rankSize + s.resultSize()
}

// CellSize is the length of every cell from a shard of n onions.
func (s Shape) CellSize(n int) int { return headerSize + s.Slots(n)*s.slotSize() }

// BackCellSize is the length of every back cell to a shard of n onions.
func (s Shape) BackCellSize(n int) int { return headerSize + s.Slots(n)*s.answerSize() }

// BackCellLimit bounds the back cells to a shard of up to n onions. Each may have the slots of two parts.
func (s Shape) BackCellLimit(n int) int {
	if s.Position == 1 {
		return 2 * s.Half().BackCellSize(n)
	}
	return s.BackCellSize(n)
}

// overflowBits sets the probability that any cell of a position overflows in a round
// to 2^-52, and so that of all three positions to under 2^-50.
const overflowBits = 52

// Slots is the number of slots in each cell of a shard of n onions.
//
// Equal results are deduplicated, so each remaining one picks its bucket independently,
// except that at the last position the two bodies of a mailbox go together. With groups
// of at most w, a cell's load X has mean at most m = total/Buckets and variance
// at most wm, and Bernstein's inequality gives P(X ≥ m + t) ≤ e^-λ for
//
//	t = wλ/3 + sqrt((wλ/3)² + 2λwm).
//
// It is all in integers, rounded up, because every processor must agree.
func (s Shape) Slots(n int) int {
	total := int64(n + s.maxNoise)
	w := int64(1)
	if s.Last() {
		w = 2
	}
	cells := uint(s.Shards * s.Buckets)
	if s.Position == 1 {
		cells *= 2 // its shards may have two parts
	}
	lambda := ceilDiv(int64(overflowBits+bits.Len(cells-1))*6932, 10000) // ln 2 < 0.6932
	m := ceilDiv(total, int64(s.Buckets))
	a := ceilDiv(w*lambda, 3)
	root := new(big.Int).Sqrt(big.NewInt(a*a+2*lambda*w*m)).Int64() + 1
	return int(min(total, m+a+root))
}

func ceilDiv(a, b int64) int64 { return (a + b - 1) / b }

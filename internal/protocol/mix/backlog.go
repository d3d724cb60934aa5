package mix

import (
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Most of the work of peeling is one X25519 multiplication for each onion, and any worker of the position can do that.
// So a shard's worker can share it out, as in work stealing. It opens its onions from the front, while helpers take
// chunks from the back. It never waits for a helper: if a chunk's products have not come, it multiplies that chunk too.
//
//	opened ─▶ │ not begun │ ◀─ taken by helpers
//
// The chunks' sizes follow from the number of onions, and X25519 takes the same time for every point.

const (
	// minBacklog is the fewest onions that are worth some calls.
	minBacklog = 16 * onion.Batch
	// A backlog has at least this many chunks, or else they are of the smallest size.
	backlogChunks = 16
	// MaxChunk is the most points in a chunk.
	MaxChunk = 128 * onion.Batch
)

// A Backlog is the onions that a shard is opening. It is safe for concurrent use.
type Backlog struct {
	sealed      []byte
	size, chunk int // of an onion in bytes, and of a chunk in onions

	front    atomic.Int64 // the chunk that the shard has reached
	back     atomic.Int64 // the first that has been taken
	products []atomic.Pointer[[]byte]
}

func newBacklog(sealed []byte, size int) *Backlog {
	onions := len(sealed) / size
	chunk := min(max(onions/backlogChunks/onion.Batch, 2)*onion.Batch, MaxChunk)
	b := &Backlog{sealed: sealed, size: size, chunk: chunk, products: make([]atomic.Pointer[[]byte], (onions+chunk-1)/chunk)}
	b.back.Store(int64(len(b.products)))
	return b
}

// Take returns the points of the last chunk that nobody has begun, or nil if the shard will soon reach that.
// The caller may pass Round.Multiply's result for them to put, and must then leave it unchanged until it is stopped.
func (b *Backlog) Take() (points []byte, put func(products []byte)) {
	k := int(b.back.Add(-1))
	if k <= int(b.front.Load())+1 {
		return nil, nil
	}

	onions := b.sealed[k*b.chunk*b.size : min((k+1)*b.chunk*b.size, len(b.sealed))]
	points = make([]byte, 0, b.chunk*onion.KeySize)
	for at := 0; at < len(onions); at += b.size {
		points = append(points, onions[at:at+onion.KeySize]...)
	}
	return points, func(products []byte) {
		if len(products) == len(points) {
			b.products[k].Store(&products)
		}
	}
}

// reach notes that the shard has come to a batch, and returns the batch's products, or nil if it must compute them.
func (b *Backlog) reach(from, to int) []byte {
	k := from / b.chunk
	b.front.Store(int64(k))
	products := b.products[k].Load()
	if products == nil {
		return nil
	}
	first := k * b.chunk
	return (*products)[(from-first)*onion.KeySize : (to-first)*onion.KeySize]
}

// Multiply sets products to those of some points and the round key, on all cores. They are as secret as that key.
// It gives up, and reports false, as soon as wanted does.
func (r *Round) Multiply(products, points []byte, wanted func() bool) bool {
	var gaveUp atomic.Bool
	parallel(len(points)/onion.KeySize, onion.Batch, func(from, to int) {
		if gaveUp.Load() || !wanted() {
			gaveUp.Store(true)
			return
		}
		r.opener.Multiply(products[from*onion.KeySize:], points[from*onion.KeySize:to*onion.KeySize])
	})
	return !gaveUp.Load()
}

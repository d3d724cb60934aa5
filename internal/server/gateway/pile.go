package gateway

import (
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// chunkLen is the number of values in a chunk, and so the most onions in a batch.
const chunkLen = 1024

// memory holds what earlier rounds have used and erased. The garbage collector takes
// whatever lies unused for long, such as the memory that a flood needed.
type memory struct {
	rows     chunks[row]
	entrants chunks[entrant]
	onions   chunks[onion.Onion]
}

type chunks[T any] struct{ pool sync.Pool }

// A pile is an array that grows by chunks, so a value never moves, and growing takes no pause and leaves no garbage.
type pile[T any] struct {
	from   *chunks[T]
	chunks []*[chunkLen]T
	len    int32
}

// add appends a value, and returns its index.
func (p *pile[T]) add(v *T) int32 {
	if p.len%chunkLen == 0 {
		chunk, _ := p.from.pool.Get().(*[chunkLen]T)
		if chunk == nil {
			chunk = new([chunkLen]T)
		}
		p.chunks = append(p.chunks, chunk)
	}
	p.len++
	*p.at(p.len - 1) = *v
	return p.len - 1
}

func (p *pile[T]) at(index int32) *T {
	return &p.chunks[uint32(index)/chunkLen][uint32(index)%chunkLen]
}

// last returns the last n values, which must be in one chunk.
func (p *pile[T]) last(n int) []T {
	end := int(p.len-1)%chunkLen + 1
	return p.chunks[len(p.chunks)-1][end-n : end]
}

// release erases the values, and gives their memory back. Nothing may point to them any more.
func (p *pile[T]) release() {
	for k, chunk := range p.chunks {
		clear(chunk[:min(chunkLen, int(p.len)-k*chunkLen)])
		p.from.pool.Put(chunk)
	}
	*p = pile[T]{from: p.from}
}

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

func (c *chunks[T]) get() *[chunkLen]T {
	if chunk, ok := c.pool.Get().(*[chunkLen]T); ok {
		return chunk
	}
	return new([chunkLen]T)
}

// put takes a chunk back, given the part of it that was used, and erases that.
func (c *chunks[T]) put(used []T) {
	clear(used)
	c.pool.Put((*[chunkLen]T)(used[:chunkLen]))
}

// A pile is an array that grows by chunks, so a value never moves, and growing takes no pause and leaves no garbage.
type pile[T any] struct {
	from   *chunks[T]
	chunks []*[chunkLen]T
	len    int32
}

// add appends a value, and returns its index.
func (p *pile[T]) add(v *T) int32 {
	if p.len%chunkLen == 0 {
		p.chunks = append(p.chunks, p.from.get())
	}
	p.len++
	*p.at(p.len - 1) = *v
	return p.len - 1
}

func (p *pile[T]) at(index int32) *T {
	return &p.chunks[uint32(index)/chunkLen][uint32(index)%chunkLen]
}

// release erases the values, and gives their memory back. Nothing may point to them any more.
func (p *pile[T]) release() {
	for k, chunk := range p.chunks {
		p.from.put(chunk[:min(chunkLen, int(p.len)-k*chunkLen)])
	}
	*p = pile[T]{from: p.from}
}

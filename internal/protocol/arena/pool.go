package arena

import (
	"slices"
	"sync"
)

const (
	// Blocks begin and end on cache lines, so that two cores never write to one.
	alignment = 64
	// heapRegion is the least that a Pool with no System takes from Go's heap at once.
	heapRegion = 256 << 10
)

// A System is where a Pool's memory comes from.
type System interface {
	// Reserve returns at least n zeros, which stay valid for good. It may return far more, if pages
	// cost nothing until they are written.
	Reserve(n int) []byte
	// Discard says that some zeros from Reserve will not be needed soon. They must still read as zeros.
	Discard([]byte)
	// PageSize is the unit in which to discard.
	PageSize() int
}

// A Pool is a first-fit allocator, whose free memory is all zeros. The gaps between its blocks would add
// a third to the memory in use. So before it writes to a page that it does not have, it discards one that lies
// in a gap, and the kernel hands the same page straight back.
//
// The zero value draws on Go's heap, and discards nothing. A Pool is safe for concurrent use.
type Pool struct {
	System System

	mu      sync.Mutex
	regions []*region
	// These count pages: those that have a block, the most that had one since the last Trim, and those that cost memory.
	used, peak, resident int
}

type region struct {
	memory []byte
	free   []span // in order, and never adjacent
	pages  []page // nil without a System
}

type page struct {
	blocks   int32
	resident bool
}

type span struct{ from, to int }

// A block is a span that is in use.
type block struct {
	region *region
	span
}

func (b block) bytes() []byte { return b.region.memory[b.from:b.to] }

// take returns a block of at least n bytes.
func (p *Pool) take(n int) block {
	n = (n + alignment - 1) / alignment * alignment
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.regions {
		if b, ok := r.take(n); ok {
			p.occupy(b)
			return b
		}
	}

	r := new(region)
	if p.System != nil {
		r.memory = p.System.Reserve(n)
		r.pages = make([]page, 1+len(r.memory)/p.System.PageSize())
	} else {
		r.memory = make([]byte, max(n, heapRegion))
	}
	r.free = []span{{0, len(r.memory)}}
	p.regions = append(p.regions, r)
	b, _ := r.take(n)
	p.occupy(b)
	return b
}

func (r *region) take(n int) (_ block, ok bool) {
	at := slices.IndexFunc(r.free, func(s span) bool { return s.to-s.from >= n })
	if at < 0 {
		return block{}, false
	}

	taken := span{r.free[at].from, r.free[at].from + n}
	r.free[at].from = taken.to
	if r.free[at].to == taken.to {
		r.free = slices.Delete(r.free, at, at+1)
	}
	return block{r, taken}, true
}

// give erases a block, and makes it free.
func (p *Pool) give(b block) {
	clear(b.bytes())

	p.mu.Lock()
	defer p.mu.Unlock()
	p.vacate(b)

	r, joined := b.region, b.span
	from, _ := slices.BinarySearchFunc(r.free, b.from, func(s span, offset int) int { return s.from - offset })
	to := from
	if from > 0 && r.free[from-1].to == b.from {
		from--
		joined.from = r.free[from].from
	}
	if to < len(r.free) && r.free[to].from == b.to {
		joined.to = r.free[to].to
		to++
	}
	r.free = slices.Replace(r.free, from, to, joined)
}

// Trim discards the pages beyond the most that have been in use since the last Trim.
func (p *Pool) Trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shrinkTo(p.peak)
	p.peak = p.used
}

// The caller of the remaining methods holds p.mu.

func (p *Pool) pagesOf(b block) []page {
	if p.System == nil {
		return nil
	}
	size := p.System.PageSize()
	return b.region.pages[b.from/size : (b.to-1)/size+1]
}

func (p *Pool) occupy(b block) {
	before := p.resident
	pages := p.pagesOf(b)
	for k := range pages {
		if pages[k].blocks == 0 {
			p.used++
		}
		if !pages[k].resident {
			p.resident++
		}
		pages[k] = page{pages[k].blocks + 1, true}
	}

	p.peak = max(p.peak, p.used)
	p.shrinkTo(max(before, p.used))
}

func (p *Pool) vacate(b block) {
	pages := p.pagesOf(b)
	for k := range pages {
		pages[k].blocks--
		if pages[k].blocks == 0 {
			p.used--
		}
	}
}

// shrinkTo discards unused pages, from the highest, until only so many are resident.
func (p *Pool) shrinkTo(resident int) {
	for _, r := range slices.Backward(p.regions) {
		for k := len(r.pages) - 1; k >= 0 && p.resident > resident; k-- {
			if r.pages[k] == (page{0, true}) {
				size := p.System.PageSize()
				p.System.Discard(r.memory[k*size : min((k+1)*size, len(r.memory))])
				r.pages[k].resident = false
				p.resident--
			}
		}
	}
}

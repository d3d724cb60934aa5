package worker

import (
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/mix"
)

// An arrival is an input shard on its way from upstream, which is peeled as it
// comes. That is only a head start: Scatter gets the bytes that won the race, and
// keeps no work that was done on others. Only the first answer to begin is
// followed, or two that differ could make the shard start over at every step.
type arrival struct {
	grown chan struct{}

	mu     sync.Mutex
	prefix []byte
	ended  bool
}

// grow is a link.Call's Arriving.
func (a *arrival) grow(prefix []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended || a.prefix != nil && &a.prefix[0] != &prefix[0] {
		return
	}
	a.prefix = prefix
	select {
	case a.grown <- struct{}{}:
	default:
	}
}

// peel opens onions of the given size until the input is whole, and returns how
// long it worked.
func (a *arrival) peel(shard *mix.Shard, size int, whole <-chan struct{}) (spent time.Duration) {
	for {
		select {
		case <-a.grown:
			a.mu.Lock()
			prefix, start := a.prefix, time.Now()
			a.mu.Unlock()
			shard.Reserve(cap(prefix) / size)
			shard.Peel(prefix)
			spent += time.Since(start)
		case <-whole:
			a.mu.Lock()
			defer a.mu.Unlock()
			a.prefix, a.ended = nil, true
			return spent
		}
	}
}

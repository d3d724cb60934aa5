package worker

import (
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/mix"
)

// An arrival is an input shard on its way from upstream, which is peeled as it
// comes. That is only a head start: Scatter gets the bytes that won the race, and
// keeps no work that was done on others. Only the first answer to begin is
// followed, or two that differ could make the shard start over at every step.
type arrival struct {
	grown chan struct{}

	mu       sync.Mutex
	onions   []byte // a prefix of the shard, until finished is set
	finished bool
}

// grow is a rpc.Call's Arriving.
func (a *arrival) grow(output []byte) {
	if len(output) <= mix.OutputHeaderSize {
		return
	}
	onions := output[mix.OutputHeaderSize:]

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.finished {
		return
	}
	if a.onions == nil || &a.onions[0] == &onions[0] {
		a.set(onions)
	}
}

// finish supplies the whole shard, from the answer that won.
func (a *arrival) finish(onions []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.set(onions)
	a.finished = true
}

func (a *arrival) set(onions []byte) {
	a.onions = onions
	select {
	case a.grown <- struct{}{}:
	default:
	}
}

// peel opens onions of the given size until done is closed. It returns the shard,
// which the arrival then no longer keeps in memory, and how long it worked.
func (a *arrival) peel(shard *mix.Shard, size int, done <-chan struct{}) (onions []byte, spent time.Duration) {
	for last := false; !last; {
		select {
		case <-a.grown:
		case <-done:
			last = true
		}

		a.mu.Lock()
		onions = a.onions
		if last {
			a.onions = nil
			a.finished = true
		}
		a.mu.Unlock()

		start := time.Now()
		shard.Reserve(cap(onions) / size)
		shard.Peel(onions)
		spent += time.Since(start)
	}
	return onions, spent
}

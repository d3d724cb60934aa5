package worker

import (
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/mix"
)

// An arrival is an input shard that is still being received from the previous position. It is
// peeled as it arrives, so that the transfer and the computation overlap.
//
// This is only a head start. Scatter is given the answer that finished first, and discards
// work that was done on other bytes. Only the first answer to begin is followed, because two
// different answers could otherwise make the shard start again at every step.
type arrival struct {
	grown    chan struct{}
	digester mix.Digester // shared with the shard that peels it
	memory   *arena.Arena
	free     func() // ends the round's hold on memory, and may be called again

	mu       sync.Mutex
	onions   []byte // a prefix of the shard, until finished is set
	finished bool
}

// grow is the Arriving function of the call that fetches the shard.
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

// peel opens onions of the given size as they arrive, until done is closed. It returns all the
// onions, which the arrival then no longer keeps in memory, and the time that it spent peeling.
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

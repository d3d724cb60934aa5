package worker

import (
	"context"
	"iter"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/mix"
)

// An Arrival is the answer to a hedged request while it is being received, so that the transfer and the work on it overlap.
//
// This is only a head start. The answer that finishes first counts, and work that was done on other bytes must be discarded.
// Only the first answer to begin is followed, because two different answers could otherwise make the work start again at every step.
type Arrival struct {
	grown chan struct{}

	mu       sync.Mutex
	answer   []byte // a prefix, until finished is set
	finished bool
}

// NewArrival returns an Arrival of which nothing has come.
func NewArrival() *Arrival { return &Arrival{grown: make(chan struct{}, 1)} }

// Grow is the Arriving function of the request's calls.
func (a *Arrival) Grow(prefix []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.finished && (a.answer == nil || &a.answer[0] == &prefix[0]) {
		a.set(prefix)
	}
}

// Finish supplies the answer that won, or nil if the request failed.
func (a *Arrival) Finish(answer []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.set(answer)
	a.finished = true
}

func (a *Arrival) set(answer []byte) {
	a.answer = answer
	select {
	case a.grown <- struct{}{}:
	default:
	}
}

// Prefixes yields what has arrived whenever that has grown, and last what Finish was given. It is for one
// user, and ends early if ctx does.
func (a *Arrival) Prefixes(ctx context.Context) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			select {
			case <-a.grown:
			case <-ctx.Done():
				return
			}

			a.mu.Lock()
			answer, finished := a.answer, a.finished
			if finished {
				a.answer = nil
			}
			a.mu.Unlock()
			if !yield(answer) || finished {
				return
			}
		}
	}
}

// An incoming is an input shard on its way from the previous position.
type incoming struct {
	*Arrival
	digester mix.Digester // shared with the shard that peels it
	memory   *arena.Arena
	free     func() // ends the round's hold on memory, and may be called again
}

// peel opens onions of the given size as they arrive. It returns the last that it saw.
func (in *incoming) peel(ctx context.Context, shard *mix.Shard, size int) (onions []byte) {
	sorted := true
	for output := range in.Prefixes(ctx) {
		if len(output) < mix.OutputHeaderSize {
			continue
		}
		onions = output[mix.OutputHeaderSize:]
		sorted = sorted && shard.CheckOrder(onions, mix.ShuffleKey(output)) == nil // Scatter has the last word
		shard.Reserve(cap(onions) / size)
		shard.Peel(onions)
	}
	return onions
}

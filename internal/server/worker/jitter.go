package worker

import (
	"crypto/rand"
	"crypto/sha256"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// The jitter is a sleep of up to maxJitter, and up to maxJitterHashes of computation. Timers wake
// in whole milliseconds, so a sleep alone would preserve the fraction of a millisecond.
// docs/privacy.md compares the jitter with the effects that it must cover.
const (
	maxJitter       = 80 * time.Millisecond
	maxJitterHashes = 40_000
)

// jittered is Mixing for a step that touches mailboxes if this is the last position. There, the
// step's result or error is held back for a random time. Two onions that share a mailbox change
// the step's duration by some nanoseconds. The previous position chooses which onions share a
// shard, so the noise does not cover that signal.
func jittered[T any](r *Round, s Step, compute func() (T, error)) *Future[T] {
	if r.Self.Position != onion.Positions {
		return Mixing(r, s, compute)
	}
	return Mixing(r, s, func() (T, error) {
		result, err := compute()
		jitter()
		// Otherwise the answer would show whether the step itself had ended before the round did.
		if ended := r.Ctx.Err(); ended != nil {
			return *new(T), ended
		}
		return result, err
	})
}

// jitter waits for a random time, whose distribution has the same shape as that of the noise.
// The end of the round does not cut it short, because the previous position can choose when a step ends.
func jitter() {
	var sum [sha256.Size]byte
	for range draw(maxJitterHashes) {
		sum = sha256.Sum256(sum[:])
	}
	time.Sleep(time.Duration(draw(int(maxJitter))))
}

func draw(n int) int {
	drawn, err := noise.Sample(rand.Reader, n)
	if err != nil {
		panic(err) // the system's random numbers never fail
	}
	return drawn
}

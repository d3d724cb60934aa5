package lookup

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// dialTimes runs a client from just after the start of an issue, and lists when it dials.
func (w *world) dialTimes(seed byte, hooks Hooks) (times []time.Duration) {
	w.skipIssue()
	ctx, stop := context.WithTimeout(w.t.Context(), w.times().ReadInterval())
	defer stop()
	start := time.Now()
	var mu sync.Mutex
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		mu.Lock()
		times = append(times, time.Since(start))
		mu.Unlock()
		return w.Dial(ctx, network, address)
	}

	hooks.Choose = idle
	New(Config{Net: w.Net, Dial: dial, Random: rand.NewChaCha8([32]byte{seed})}).Run(ctx, hooks)
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(times)
}

// Promise: a reader remembers its issue and a messenger stores its turn, and neither moves a read.
func TestAReaderAndAMessengerReadAtTheSameTimes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		twiceInAnIssue := 0
		for seed := range byte(effort.Pick(4, 16)) {
			var read sync.Map
			reader := w.dialTimes(seed, Hooks{
				Has: func(issue uint64) bool { _, has := read.Load(issue); return has },
				Got: func(r Result) { read.Store(r.Issue, true) },
			})
			messenger := w.dialTimes(seed, Hooks{Begin: func() { time.Sleep(20 * time.Millisecond) }, Got: func(Result) {}})

			if !slices.Equal(reader, messenger) {
				t.Errorf("with seed %d a reader dials at %v, and a messenger at %v", seed, reader, messenger)
			}
			if slices.Max(messenger) < w.times().ReadInterval()/5 {
				twiceInAnIssue++
			}
		}
		if twiceInAnIssue == 0 {
			t.Error("no second read fell in the issue of the first")
		}
	})
}

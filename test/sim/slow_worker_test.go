package sim

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// One worker of each position runs for only 2 ms in every 170 to 500, as on a machine that is thrashing. A round
// is promised to survive the loss of one machine in each position if it has about 5 s to spare.
func TestBugAStarvedWorkerCostsARoundAtMostFiveSeconds(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "and a round with no fault") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 5, 5}, shards: [3]int{5, 5, 5}})
		latency := func(round uint64) time.Duration {
			wantStatus(t, "the client", <-w.sendOne(ctx, round, true).outcome, wire.Replied)
			return time.Since(w.net.Deadline(round)).Round(100 * time.Millisecond)
		}
		healthy := latency(2)

		for position := 1; position <= 3; position++ {
			n := w.nodes[netconf.ID{Position: position, Role: netconf.Worker}]
			w.running.Go(func() {
				for sleep.For(ctx, 2*time.Millisecond) {
					var pause time.Duration
					w.change(func() {
						n.paused++
						pause = 170*time.Millisecond + w.upTo(330*time.Millisecond)
					})
					sleep.For(ctx, pause)
					w.change(func() { n.paused-- })
				}
			})
		}
		for round := uint64(3); round <= 5; round++ {
			if took := latency(round); took > healthy+5*time.Second {
				t.Errorf("round %d took %v, and a round with no fault %v", round, took, healthy)
			}
		}
		cancel()
		w.running.Wait()
	})
}

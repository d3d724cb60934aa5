package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// One worker of each position runs for only 2 ms in every 170 to 500, as on a machine that is thrashing. A round
// is promised to survive the loss of one machine in each position if it has about 5 s to spare.
func TestAStarvedWorkerCostsARoundAtMostFiveSeconds(t *testing.T) {
	effort.SkipUnlessFull(t)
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

// A starved worker's pieces are computed twice. So a worker must say that it is starved only while it is,
// and most others are not.
func TestOnlyAWorkerThatIsStarvedAloneSaysSo(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, c := range map[string]struct {
		slow     int // how many of position 2's five workers
		pause    time.Duration
		warnings int
	}{
		"one worker":     {slow: 1, pause: 200 * time.Millisecond, warnings: 1},
		"three workers":  {slow: 3, pause: 200 * time.Millisecond},
		"every worker":   {slow: 5, pause: 200 * time.Millisecond},
		"one long pause": {slow: 1, pause: period},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 5, 3}, shards: [3]int{3, 5, 3}})
				w.sendOne(ctx, 1, true)
				w.sleepUntil(period - 5*time.Second)

				workers := w.net.All(2, netconf.Worker)
				for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
					pause := func(by int) {
						for _, id := range workers[:c.slow] {
							w.nodes[id].paused += by
						}
					}
					w.change(func() { pause(1) })
					time.Sleep(c.pause)
					w.change(func() { pause(-1) })
				}
				time.Sleep(10 * time.Second)

				var caller *rpc.Client
				w.do(func() {
					caller = rpc.NewClient(w.nodes[workers[4]].process)
					warnings := slices.DeleteFunc(slices.Clone(w.trace), func(line string) bool {
						return !strings.Contains(line, "it needs more processor time")
					})
					if len(warnings) != c.warnings {
						t.Errorf("got the warnings %q, want %d", warnings, c.warnings)
					}
				})
				if _, err := caller.Do(ctx, rpc.Call{To: workers[0], Path: rpc.PingPath}); errors.Is(err, rpc.ErrImpaired) {
					t.Error("the worker is still impaired 10 s after the fault")
				}
				cancel()
				w.running.Wait()
				time.Sleep(period)
			})
		})
	}
}

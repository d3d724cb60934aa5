package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// A promisesFirewall drops a node's own calls once it is shut. Calls to the node still work.
type promisesFirewall struct {
	*process
	shut *atomic.Bool
}

func (f promisesFirewall) RoundTrip(req *http.Request) (*http.Response, error) {
	if f.shut.Load() {
		<-req.Context().Done()
		return nil, req.Context().Err()
	}
	return f.process.RoundTrip(req)
}

// promisesRestartBehindFirewall is world.start for a worker, with another transport.
func promisesRestartBehindFirewall(w *world, n *node, shut *atomic.Bool) {
	w.stop(n)
	p := &process{node: n, w: w}
	p.ctx, p.kill = context.WithCancel(w.ctx)
	n.process = p

	client := rpc.NewClient(promisesFirewall{p, shut})
	k := worker.New(worker.Config{
		Net: n.net, Self: n.id, Client: client, Log: slog.New(slog.NewTextHandler(w, nil)).With("node", n.id.String()), CatchUp: p.catchUp,
		OpenStore: entry.Config{Disk: diskOf{p}, Boot: w.random.Uint64()}.Open,
	})
	p.handler = k
	client.Shortcut(n.id, http.HandlerFunc(p.serveSelf))
	w.running.Go(func() { k.Run(p.ctx) })
}

// One worker of each position can no longer make calls, but still answers them, as when a
// firewall rule or a full table of connections stops only what is outgoing. A round is promised to
// survive the loss of one machine in each position if it has about 5 s to spare.
func TestAWorkerThatCannotCallCostsARoundAtMostFiveSeconds(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, machines := range []int{3, 5} {
		t.Run(fmt.Sprint(machines, " machines"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{machines, machines, machines}, shards: [3]int{machines, machines, machines}})
				shut := new(atomic.Bool)
				w.change(func() {
					for position := 1; position <= 3; position++ {
						promisesRestartBehindFirewall(w, w.nodes[netconf.ID{Position: position, Role: netconf.Worker}], shut)
					}
				})

				latency := func(round uint64, fault func()) time.Duration {
					client := w.sendOne(ctx, round, true)
					fault()
					wantStatus(t, fmt.Sprint("round ", round), <-client.outcome, wire.Replied)
					return time.Since(w.net.Deadline(round)).Round(100 * time.Millisecond)
				}
				healthy := latency(2, func() {})
				for round := uint64(3); round <= 5; round++ {
					if took := latency(round, func() { shut.Store(true) }); took > healthy+6*time.Second {
						t.Errorf("round %d took %v, and a round with no fault %v", round, took, healthy)
					}
				}
				cancel()
				w.running.Wait()
			})
		})
	}
}

// A round at a period of 5 s has under 4 s from the mixing to its cutoff, and its backups need part of that.
func TestAWorkerThatCannotCallSaysSoWithinThreeSeconds(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 3}})
		id := netconf.ID{Position: 2, Role: netconf.Worker}
		shut := new(atomic.Bool)
		var pinger *rpc.Client
		w.change(func() {
			promisesRestartBehindFirewall(w, w.nodes[id], shut)
			pinger = rpc.NewClient(w.nodes[netconf.ID{Position: 2, Role: netconf.Worker, Index: 1}].process)
		})
		// pingUntil returns how long it took until the worker said that it was impaired.
		pingUntil := func(limit time.Duration) time.Duration {
			start := time.Now()
			for ; time.Since(start) < limit; time.Sleep(20 * time.Millisecond) {
				if _, err := pinger.Do(ctx, rpc.Call{To: id, Path: rpc.PingPath}); shut.Load() && errors.Is(err, rpc.ErrImpaired) {
					break
				}
			}
			return time.Since(start)
		}

		w.sleepUntil(w.net.RollCall(1).Sub(w.net.Genesis) - 10*time.Second) // the replicas are then watching by the first fault
		for phase := time.Duration(0); phase < time.Second; phase += 200 * time.Millisecond {
			pingUntil(10*time.Second + phase)
			shut.Store(true)
			if took := pingUntil(10 * time.Second); took > 3*time.Second {
				t.Errorf("the worker needed %v", took)
			}
			shut.Store(false)
		}
		cancel()
		w.running.Wait()
	})
}

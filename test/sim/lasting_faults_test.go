package sim

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

type lifecycleTransport func(*http.Request) (*http.Response, error)

func (f lifecycleTransport) RoundTrip(req *http.Request) (*http.Response, error) { return f(req) }

// lifecycleRestart is world.start for a worker whose calls go through a filter.
func lifecycleRestart(w *world, id netconf.ID, filter func(*process, *http.Request) (*http.Response, error)) {
	n := w.nodes[id]
	w.stop(n)
	p := &process{node: n, w: w}
	p.ctx, p.kill = context.WithCancel(w.ctx)
	n.process = p

	client := rpc.NewClient(lifecycleTransport(func(req *http.Request) (*http.Response, error) { return filter(p, req) }))
	k := worker.New(worker.Config{
		Net: n.net, Self: id, Client: client, CatchUp: p.catchUp,
		Log:       slog.New(slog.NewTextHandler(w, nil)).With("node", id.String()),
		OpenStore: entry.Config{Disk: diskOf{p}, Boot: w.random.Uint64()}.Open,
	})
	p.handler = k
	client.Shortcut(id, http.HandlerFunc(p.serveSelf))
	w.running.Go(func() { k.Run(p.ctx) })
}

func lifecycleWorker(position, index int) netconf.ID {
	return netconf.ID{Position: position, Role: netconf.Worker, Index: index}
}

// One worker of each position can no longer open connections to the workers' port, as after a wrong
// firewall rule. It still reaches its replicas, and still answers. Each position has four healthy
// workers, and rounds commit in 1.3 s if the three are switched off. They must commit with them too.
func TestRoundsCommitWhileOneWorkerOfEachPositionCannotCallOtherWorkers(t *testing.T) {
	effort.SkipUnlessFull(t)
	dropCallsToWorkers := func(p *process, req *http.Request) (*http.Response, error) {
		if nt.Must(netconf.ParseID(req.Host)).Role == netconf.Worker {
			<-req.Context().Done()
			return nil, req.Context().Err()
		}
		return p.RoundTrip(req)
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, replicas: 5, machines: [3]int{5, 5, 5}, shards: [3]int{5, 5, 5}})
		w.change(func() {
			for position := 1; position <= 3; position++ {
				lifecycleRestart(w, lifecycleWorker(position, position-1), dropCallsToWorkers)
			}
		})
		for round := uint64(2); round <= 8; round += 2 {
			wantStatus(t, fmt.Sprint("round ", round), <-w.sendOne(ctx, round, true).outcome, wire.Replied)
		}
		w.finish(t, cancel)
	})
}

// One worker of each position receives no large packets, as behind a link whose MTU is too small.
// Pings and small calls pass. The test allows the first rounds to abort, but not all the later ones.
func TestRoundsResumeWhileOneWorkerOfEachPositionLosesLargePackets(t *testing.T) {
	effort.SkipUnlessFull(t)
	dropLargeAnswers := func(p *process, req *http.Request) (*http.Response, error) {
		resp, err := p.RoundTrip(req)
		if to := nt.Must(netconf.ParseID(req.Host)); err == nil && resp.ContentLength > 1200 && to.Role == netconf.Worker {
			<-req.Context().Done()
			return nil, req.Context().Err()
		}
		return resp, err
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, replicas: 5, machines: [3]int{5, 5, 5}, shards: [3]int{5, 5, 5}})
		w.change(func() {
			for position := 1; position <= 3; position++ {
				lifecycleRestart(w, lifecycleWorker(position, position-1), dropLargeAnswers)
			}
		})
		for round := uint64(4); round <= 10; round += 2 {
			wantStatus(t, fmt.Sprint("round ", round), <-w.sendOne(ctx, round, true).outcome, wire.Replied)
		}
		w.finish(t, cancel)
	})
}

// One worker of position 1 loses its links to the replicas while intake is open. Nothing else fails,
// so the round must commit.
func TestARoundCommitsWhenOneWorkerLosesItsReplicas(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, machines := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(machines, " machines"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{machines, 3, 3}, shards: [3]int{machines, 3, 3}})
				client := w.sendOne(ctx, 2, true)

				lost := lifecycleWorker(1, 2)
				w.change(func() {
					w.cuts[&cut{func(from, to netconf.ID) bool {
						return (from == lost && to.Role == netconf.Replica) || (to == lost && from.Role == netconf.Replica)
					}}] = true
				})
				wantStatus(t, "round 2", <-client.outcome, wire.Replied)
				w.finish(t, cancel)
			})
		})
	}
}

// otherFormatIn returns a filter under which the plans of some rounds name another format than the worker's own.
func otherFormatIn(chosen func(round uint64) bool) func(*process, *http.Request) (*http.Response, error) {
	return func(p *process, req *http.Request) (*http.Response, error) {
		resp, err := p.RoundTrip(req)
		if err != nil || resp.StatusCode != http.StatusOK || routeOf(req.URL.Path) != string(record.Plan) {
			return resp, err
		}
		if chosen(nt.Must(strconv.ParseUint(path.Base(req.URL.Path), 10, 64))) {
			plan := nt.Must(record.Plan.Decode(nt.Must(io.ReadAll(resp.Body))))
			plan.Format--
			body := record.Plan.Encode(plan)
			resp.Body, resp.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
		return resp, nil
	}
}

// docs/operating.md begins a change of mix.Format with "Upgrade half of the workers". Unless it says
// which half, an operator starts at worker0 and goes on in order. Rounds must commit throughout.
func TestRoundsCommitWhileHalfOfTheWorkersAreUpgraded(t *testing.T) {
	effort.SkipUnlessFull(t)
	const machines = 10
	step := regexp.MustCompile(`(?m)^1\. Upgrade .*`).Find(nt.Must(os.ReadFile("../../docs/operating.md")))
	stride := 1
	if regexp.MustCompile(`(?i)\b(even|every second|every other|alternate)\b`).Match(step) {
		stride = 2
	}

	// To an upgraded worker, every plan names another format than its own.
	otherFormat := otherFormatIn(func(uint64) bool { return true })
	for position := 1; position <= 3; position++ {
		t.Run(fmt.Sprint("position ", position), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				s := schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 3}}
				s.machines[position-1], s.shards[position-1] = machines, machines
				w := newWorld(ctx, s)
				for k := range machines / 2 {
					w.change(func() { lifecycleRestart(w, lifecycleWorker(position, k*stride), otherFormat) })
					time.Sleep(2 * period)
				}

				first := w.net.RoundAt(time.Now()) + 1
				for round := first; round <= first+4; round += 2 {
					wantStatus(t, fmt.Sprint("round ", round), <-w.sendOne(ctx, round, true).outcome, wire.Replied)
				}
				w.finish(t, cancel)
			})
		})
	}
}

// One worker of each position can no longer call the other positions. It reaches everyone in its own, and still
// answers. A round is promised to survive the loss of one machine in each position if it has about 5 s to spare.
func TestAWorkerThatCannotCallOtherPositionsCostsARoundAtMostFiveSeconds(t *testing.T) {
	effort.SkipUnlessFull(t)
	var shut atomic.Bool
	dropCallsToOtherPositions := func(p *process, req *http.Request) (*http.Response, error) {
		if shut.Load() && nt.Must(netconf.ParseID(req.Host)).Position != p.id.Position {
			<-req.Context().Done()
			return nil, req.Context().Err()
		}
		return p.RoundTrip(req)
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 3}})
		w.change(func() {
			for position := 1; position <= 3; position++ {
				lifecycleRestart(w, lifecycleWorker(position, position-1), dropCallsToOtherPositions)
			}
		})
		latency := func(round uint64) time.Duration {
			wantStatus(t, fmt.Sprint("round ", round), <-w.sendOne(ctx, round, true).outcome, wire.Replied)
			return time.Since(w.net.Deadline(round)).Round(100 * time.Millisecond)
		}

		healthy := latency(2)
		shut.Store(true)
		if took := latency(4); took > healthy+6*time.Second {
			t.Errorf("round 4 took %v, and a round with no fault %v", took, healthy)
		}
		w.finish(t, cancel)
	})
}

package sim

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// An operator restarts the next node once this one is ready. So a worker must not be ready while
// others do its work, and must be ready again when the fault is over.
func TestAWorkerThatCannotWorkIsNotReady(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	id := netconf.ID{Position: 1, Role: netconf.Worker}
	for want, unreachable := range map[string]int{"takes writes": 0, "its own position": 1, "another position": 2} {
		serversCase(t, want, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 3}})
			defer w.finish(t, cancel)
			n := w.nodes[id]
			recorder := health.NewRecorder(n.net, id)
			w.change(func() {
				w.stop(n)
				n.recorder = recorder
				w.start(n)
			})
			w.sleepUntil(period + period/2)
			if got := recorder.Report().Waiting; got != "" {
				t.Errorf("with no fault, it waits for %s", got)
			}

			firewall := &cut{blocks: func(from, to netconf.ID) bool {
				return from == id && to != id && to.Role == netconf.Worker && to.Position == unreachable
			}}
			w.change(func() {
				w.cuts[firewall] = true
				if unreachable == 0 {
					n.full++
				}
			})
			time.Sleep(period)
			if got := recorder.Report().Waiting; !strings.Contains(got, want) {
				t.Errorf("during the fault, it waits for %q", got)
			}

			w.change(func() {
				delete(w.cuts, firewall)
				n.full = 0
			})
			time.Sleep(period)
			if got := recorder.Report().Waiting; got != "" {
				t.Errorf("after the fault, it waits for %s", got)
			}
		})
	}
}

// A hangingDisk makes each Write wait while hung is set.
type hangingDisk struct {
	diskOf
	hung *atomic.Bool
}

func (d hangingDisk) Write(name string, data []byte) error {
	for d.hung.Load() && d.ctx.Err() == nil {
		time.Sleep(time.Second)
	}
	return d.diskOf.Write(name, data)
}

func (d hangingDisk) Stream(name string, fill func(io.Writer) error) error {
	return streamTo(d, name, fill)
}

// A worker's disk hangs, and later refuses writes. It is mended only once the worker has been drained.
func TestAWorkersReadinessFollowsItsDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{4, 3, 3}, shards: [3]int{3, 3, 3}})
		n := w.nodes[netconf.ID{Position: 1, Role: netconf.Worker}]
		recorder := health.NewRecorder(n.net, n.id)
		hung := new(atomic.Bool)
		w.change(func() {
			w.stop(n)
			p := &process{node: n, w: w}
			p.ctx, p.kill = context.WithCancel(w.ctx)
			n.process = p
			client := rpc.NewClient(p)
			k := worker.New(worker.Config{
				Net: n.net, Self: n.id, Client: client, Log: slog.New(slog.DiscardHandler), CatchUp: p.catchUp, Recorder: recorder,
				OpenStore: entry.Config{Disk: hangingDisk{diskOf{p}, hung}, Boot: w.random.Uint64()}.Open,
			})
			p.handler = k
			client.Shortcut(n.id, http.HandlerFunc(p.serveSelf))
			w.running.Go(func() { k.Run(p.ctx) })
		})
		wantFault := func(when string, want bool) {
			time.Sleep(3 * period)
			if got := recorder.Report().Waiting; strings.Contains(got, "takes writes") != want {
				t.Errorf("%s, it waits for %q", when, got)
			}
		}

		wantFault("with no fault", false)
		hung.Store(true)
		wantFault("while its disk hangs", true)
		hung.Store(false)
		wantFault("after that", false)

		w.change(func() { n.full++ })
		w.publish(w.net.RoundAt(time.Now())+5, func(c *netconf.Configuration) { c.Positions[0].Workers[0].Drained = true })
		w.each(w.inform)
		time.Sleep(4 * period)
		wantFault("while its disk is full", true)
		w.change(func() { n.full = 0 })
		wantFault("once it is drained and mended", false)
		hung.Store(true)
		wantFault("while it is drained and its disk hangs", true)
		cancel()
		w.running.Wait()
		time.Sleep(period)
	})
}

// The worker's own clock is ten minutes ahead of its position's.
func TestAWorkerWhoseClockWasFastAtItsStartBecomesReady(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{1, 2, 2}})
		defer w.finish(t, cancel)
		w.each(w.stop)
		time.Sleep(10 * time.Minute)

		n := w.nodes[netconf.ID{Position: 2, Role: netconf.Worker}]
		n.recorder = health.NewRecorder(n.net, n.id)
		w.each(func(n *node) { n.skew = -10 * time.Minute })
		w.each(w.start)
		time.Sleep(3 * period)
		if got := n.recorder.Report().Waiting; got != "" {
			t.Errorf("it waits for %s", got)
		}
	})
}

package sim

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/worker"
)

func serversNode(w *world, role netconf.Role, index int) *node {
	return w.nodes[netconf.ID{Position: 1, Role: role, Index: index}]
}

// Replica 0's clock jumps ahead, and its machine is switched off and put right. While it is off, replica 1's
// clock jumps ahead for a few seconds. No two clocks are ever wrong together, so rounds must go on and no board may expire.
func TestTwoClocksThatAreWrongInTurnHaveNoEffect(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		w.sleepUntil(period + period/2)
		first, second := serversNode(w, netconf.Replica, 0), serversNode(w, netconf.Replica, 1)
		w.do(func() { first.skew = 48 * time.Hour })
		time.Sleep(3 * time.Second)
		w.change(func() {
			w.stop(first)
			first.skew = 0
		})
		time.Sleep(4 * period)
		w.do(func() { second.skew = 48 * time.Hour })
		time.Sleep(3 * time.Second)
		w.do(func() { second.skew = 0 })
		w.change(func() { w.start(first) })

		time.Sleep(period)
		w.each(w.stop) // even a restart of every node does not help
		w.each(w.start)
		time.Sleep(6 * period)
		w.do(func() {
			last := w.net.RoundAt(time.Now()) - 2
			if committed, _ := w.committed(last); !committed {
				t.Errorf("round %d did not commit; the ledger refuses every round before %d", last, w.ledgers[0].firstOpen())
			}
			w.violations = nil
		})
		if _, err := w.newReader().Read(ctx, 1); err != nil {
			t.Errorf("a board that is six minutes old: %v", err)
		}
		w.finish(t, cancel)
	})
}

// One replica's clock is slow, and another replica is down. Two of three replicas run, so the ledger works.
// The workers are then restarted one at a time, and rounds must still commit.
func TestOneSlowClockHasNoEffectWhileAReplicaIsDown(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		w.sleepUntil(period / 3)
		w.change(func() {
			serversNode(w, netconf.Replica, 1).skew = -2 * time.Minute
			w.stop(serversNode(w, netconf.Replica, 0))
		})
		wantStatus(t, "before the restarts", <-w.sendOne(ctx, 2, true).outcome, wire.Replied)
		for index := range 3 {
			w.change(func() { w.stop(serversNode(w, netconf.Worker, index)) })
			w.change(func() { w.start(serversNode(w, netconf.Worker, index)) })
			time.Sleep(2 * period)
		}
		time.Sleep(4 * period)
		w.do(func() {
			last := w.net.RoundAt(time.Now()) - 2
			if committed, _ := w.committed(last); !committed {
				t.Errorf("round %d did not commit, three minutes after the last restart", last)
			}
		})
	})
}

// A worker starts with an empty disk while the workers that have the other copies are down. One replica's clock is
// slow, and another replica's first answer takes two seconds. The worker must not say that it has caught up.
func TestAWorkerIsNotReadyBeforeItsRepairDespiteOneSlowClock(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		w.sleepUntil(3*period + period/3)
		wiped, late := serversNode(w, netconf.Worker, 0), serversNode(w, netconf.Replica, 0)
		delay := &cut{func(from, to netconf.ID) bool { return from == late.id && to == wiped.id }}
		w.position1(netconf.Worker, w.stop)
		w.change(func() {
			serversNode(w, netconf.Replica, 1).skew = -time.Hour
			w.cuts[delay] = true
			clear(wiped.files)
			w.start(wiped)
		})
		time.Sleep(2 * time.Second)
		w.change(func() { delete(w.cuts, delay) })
		time.Sleep(2 * period)

		var k *worker.Worker
		var pages []string
		w.do(func() {
			k = wiped.process.handler.(*worker.Worker)
			for name := range wiped.files {
				pages = append(pages, name)
			}
		})
		if k.CaughtUp() {
			t.Errorf("the worker says that it has all its copies, and its files are %v", pages)
		}
	})
}

// One replica is down, and the one whose clock is slow restarts, so the ledger stalls. Every worker and gateway
// restarts in that stall. They must take the right time, and serve the boards that they have.
func TestOneSlowClockHasNoEffectOnNodesThatStartInAStall(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		w.sleepUntil(2*period + period/2)
		down, slow := serversNode(w, netconf.Replica, 0), serversNode(w, netconf.Replica, 1)
		w.change(func() {
			w.stop(down)
			w.stop(slow)
			slow.skew = -time.Hour
		})
		w.change(func() { w.start(slow) })
		for _, role := range []netconf.Role{netconf.Worker, netconf.Gateway} {
			w.position1(role, w.stop)
			w.position1(role, w.start)
		}
		time.Sleep(period / 2)

		var k *worker.Worker
		w.do(func() { k = serversNode(w, netconf.Worker, 0).process.handler.(*worker.Worker) })
		if behind := time.Since(k.Clock.Now()); behind.Abs() > time.Second {
			t.Errorf("a worker's time is %v behind", behind)
		}
		reading, stop := context.WithTimeout(ctx, period)
		defer stop()
		if _, err := w.newReader().Read(reading, 1); err != nil {
			t.Errorf("a board that the gateways have stored: %v", err)
		}

		w.change(func() { w.start(down) })
		time.Sleep(2 * period)
		wantStatus(t, "after the stall", <-w.sendOne(ctx, w.net.RoundAt(time.Now())+1, true).outcome, wire.Replied)
	})
}

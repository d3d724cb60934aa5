package sim

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry"
)

// The random schedules rarely produce the faults in this file, so they are staged.

// mustCommitDespite has one onion accepted into round 1, injects a fault, and
// requires that the onion still gets its reply.
func mustCommitDespite(t *testing.T, fault func(*world)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		sender := w.sendOne(ctx, 1, true)

		fault(w)

		w.sleepUntil(2 * period)
		wantStatus(t, "the accepted onion", sender.told(), wire.Replied)
		w.finish(t, cancel)
	})
}

// One worker restarts during intake, and later another dies. The failures do not
// overlap, as in a rolling upgrade. The logs that the two share can be frozen only if
// the first has caught up from the second in between.
func TestARestartedIntakeReplicaCatchesUp(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for restarted := range 3 {
		mustCommitDespite(t, func(w *world) {
			worker := func(index int) *node {
				return w.nodes[netconf.ID{Position: 1, Role: netconf.Worker, Index: index % 3}]
			}
			w.change(func() { w.stop(worker(restarted)) })
			w.change(func() { w.start(worker(restarted)) })
			time.Sleep(5 * time.Second)
			w.change(func() { w.stop(worker(restarted + 1)) })
		})
	}
}

// Every replica's first attempt to log the round's input is lost, so the round commits
// only if they try again.
func TestALostLedgerWriteIsRepeated(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	mustCommitDespite(t, func(w *world) {
		w.sleepUntil(period - time.Second)
		w.position1(netconf.Replica, func(n *node) { n.losesNextWrite = true })
	})
}

// sessionThatCountsHandshakes returns a datagram client. Each message that it writes to a connection counts too.
func (w *world) sessionThatCountsHandshakes() (*session.Session, *atomic.Int32) {
	handshakes := new(atomic.Int32)
	return w.newSession(session.Config{Sent: func(a core.Action) {
		if a.Message == core.Hello || a.Kind == core.Write {
			handshakes.Add(1)
		}
	}}, true), handshakes
}

// Promise P33: a stall that ends with a new ledger costs no handshake, even at gateways that have restarted.
func TestATicketOutlivesANewLedger(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		c, handshakes := w.sessionThatCountsHandshakes()
		w.sleepUntil(period / 3)
		w.running.Go(func() { c.Run(ctx) })
		w.sleepUntil(period + period/6)

		w.replaceLedgerKeepingCommits()
		w.wipeGateways()
		round := w.net.RoundAt(time.Now()) + 1
		time.Sleep(time.Until(w.net.Opens(round).Add(period / 2)))

		o := w.wrap(c, nt.Must(c.Route(ctx, round)), new(onion.Core), rand.Reader)
		if out, err := o.deliver(ctx, c, round); out.Status != wire.Replied || handshakes.Load() != 1 {
			t.Errorf("got %v, %v, after %d handshakes", out.Status, err, handshakes.Load())
		}
		w.finish(t, cancel)
	})
}

// Promise: a power cut at all of position 1's gateways and replicas costs a datagram client
// neither its place in the next round nor a handshake, which every client would make at once.
func TestATicketOutlivesARestartOfEveryGatewayAndReplica(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		c, handshakes := w.sessionThatCountsHandshakes()
		w.sleepUntil(period / 3)
		w.running.Go(func() { c.Run(ctx) })
		w.sleepUntil(period + period/6)

		w.position1(netconf.Gateway, w.stop)
		w.position1(netconf.Replica, w.stop)
		w.position1(netconf.Replica, w.start)
		w.position1(netconf.Gateway, w.start)
		w.sleepUntil(period + period/2)

		o := w.wrap(c, nt.Must(c.Route(ctx, 2)), new(onion.Core), rand.Reader)
		if out, err := o.deliver(ctx, c, 2); out.Status != wire.Replied || handshakes.Load() != 1 {
			t.Errorf("got %v, %v, after %d handshakes", out.Status, err, handshakes.Load())
		}
		w.finish(t, cancel)
	})
}

// Every worker of position 1 restarts during round 1, after the logs of both that round and
// the next have been assigned. None of those logs can accept another onion.
func TestIntakeSurvivesARestartOfAllWorkers(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for _, restartAt := range []time.Duration{period / 2, period * 7 / 8} {
		for _, datagrams := range []bool{true, false} {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
				before := w.sendOne(ctx, 1, datagrams)

				w.sleepUntil(restartAt)
				w.position1(netconf.Worker, w.stop)
				w.position1(netconf.Worker, w.start)
				after := w.sendOne(ctx, 1, datagrams)
				next := w.sendOne(ctx, 2, datagrams)

				w.sleepUntil(3 * period)
				wantStatus(t, "an onion from before the restart", before.told(), wire.Replied)
				wantStatus(t, "an onion from after it", after.told(), wire.Replied)
				wantStatus(t, "an onion in the next round", next.told(), wire.Replied)
				w.finish(t, cancel)
			})
		}
	}
}

// A worker comes back with a disk that is empty, and takes no writes at first. Its copies
// must return within seconds of the disk's recovery, and not at the end of the next round.
func TestRepairIsRepeatedSoonAfterAFullDisk(t *testing.T) {
	t.Parallel()
	mustCommitDespite(t, func(w *world) {
		n := w.nodes[netconf.ID{Position: 1, Role: netconf.Worker}]
		w.sleepUntil(period + 5*time.Second)
		w.change(func() {
			w.stop(n)
			clear(n.files)
			n.full++
			w.start(n)
		})
		time.Sleep(5 * time.Second)
		w.do(func() { n.full-- })

		time.Sleep(3 * time.Second)
		w.do(func() {
			ended, _ := record.Outcome.Decode(w.value(1, 1, string(record.Outcome)))
			for shard := range 3 {
				for _, id := range record.Workers(ended.ReplyReplicas[shard][:]...) {
					if !w.nodes[id].has(durable.Name(entry.RepliesFile, 1, shard)) {
						w.violate("%v lacks the reply table of shard %d", id, shard)
					}
				}
			}
		})
	})
}

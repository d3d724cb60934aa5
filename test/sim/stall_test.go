package sim

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A sender is a client that uploads one onion, and waits indefinitely for its outcome.
type sender struct {
	*parcel
	accepted chan struct{}
	outcome  chan wire.Status
}

// sendOne returns once an onion has been accepted into the round. The client stops with ctx.
func (w *world) sendOne(ctx context.Context, round uint64, datagrams bool) *sender {
	s := &sender{accepted: make(chan struct{}, 8), outcome: make(chan wire.Status, 1)}
	c := w.newSession(signalAccepted(s.accepted), datagrams)
	time.Sleep(time.Until(w.net.Opens(round).Add(period / 3)))
	w.running.Go(func() { c.Run(ctx) })

	var core onion.Core
	rand.Read(core[:])
	s.parcel = w.wrap(c, nt.Must(c.Route(ctx, round)), &core, rand.Reader)
	w.running.Go(func() {
		out, _ := s.deliver(ctx, c, round)
		s.outcome <- out.Status
	})
	<-s.accepted
	return s
}

// told returns the outcome that the sender has received so far, or 0.
func (s *sender) told() wire.Status {
	select {
	case status := <-s.outcome:
		return status
	default:
		return 0
	}
}

// claimAnew claims over a new connection, as a restarted client does. It returns 0 if
// no outcome comes within a period.
func (w *world) claimAnew(round uint64, p *parcel) wire.Status {
	return serversClaim(w, round, p).Status
}

// position1 applies f to position 1's nodes of one role.
func (w *world) position1(role netconf.Role, f func(*node)) {
	w.change(func() {
		for _, id := range w.net.All(1, role) {
			f(w.nodes[id])
		}
	})
}

// skip stops every node for a while. The simulator would take minutes to run a day.
func (w *world) skip(d time.Duration) {
	w.each(w.stop)
	time.Sleep(d)
	w.each(w.start)
}

// replaceLedger gives position 1 a new ledger. Its replicas must be stopped.
func (w *world) replaceLedger() {
	from := w.net.RoundAt(time.Now()) + 4
	w.do(func() { w.ledgers[0] = records{values: map[key][]byte{}, floor: from, keptFrom: from} })
}

func wantStatus(t *testing.T, what string, got, want wire.Status) {
	t.Helper()
	if got != want {
		t.Errorf("%s: told %v, want %v", what, got, want)
	}
}

// Promise: an onion that was accepted into a round that never committed is told
// "aborted", however long the stall, and for a day after it. "Expired" is only for a
// round that did or may have committed.
func TestLongStallIsReportedAsAborted(t *testing.T) {
	effort.SkipUnlessFull(t)
	const stallEnds = (netconf.RecentRounds + 10) * period

	// Round 1 commits. Then position 1 loses its majority, with round 2's onions accepted.
	type script func(t *testing.T, w *world, committed, stalled *sender)
	scenarioOn := func(name string, datagrams bool, play script) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2}})
				committed := w.sendOne(ctx, 1, datagrams)
				stalled := w.sendOne(ctx, 2, datagrams)
				wantStatus(t, "round 1", committed.told(), wire.Replied)
				w.position1(netconf.Replica, func(n *node) {
					if n.id.Index > 0 {
						w.stop(n)
					}
				})

				w.sleepUntil(stallEnds)
				wantStatus(t, "during the stall", stalled.told(), 0)
				wantStatus(t, "a new claim during the stall", w.claimAnew(2, stalled.parcel), 0)
				play(t, w, committed, stalled)
				w.finish(t, cancel)
			})
		})
	}
	scenario := func(name string, play script) {
		scenarioOn(name+", on a stream", false, play)
		scenarioOn(name+", by datagram", true, play)
	}

	scenarioOn("a desk asks for the stalled round's board", false, func(t *testing.T, w *world, _, _ *sender) {
		w.position1(netconf.Replica, w.start)
		time.Sleep(period)
		ctx, cancel := context.WithTimeout(t.Context(), 2*period)
		defer cancel()
		if boxes, err := w.newReader().Read(ctx, 2); err != nil || len(boxes) > 0 {
			t.Errorf("it got %d bytes and the error %v, want the empty board of an aborted round", len(boxes), err)
		}
	})

	scenario("the majority returns", func(t *testing.T, w *world, committed, stalled *sender) {
		w.position1(netconf.Replica, w.start)
		time.Sleep(period / 2)
		wantStatus(t, "the waiting client", stalled.told(), wire.Aborted)

		time.Sleep(4 * period)
		w.do(func() {
			if w.ledgers[0].floor <= 2 {
				t.Error("the ledger has not forgotten the stalled round, so the rest tests nothing")
			}
		})
		wantStatus(t, "the committed round, after a few more commits", w.claimAnew(1, committed.parcel), wire.Replied)

		w.commitOnions(w.ctx, netconf.RecentRounds)
		time.Sleep(period)
		wantStatus(t, "the committed round", w.claimAnew(1, committed.parcel), wire.Replied)
		w.position1(netconf.Worker, w.stop) // a claim for an aborted round must not need them
		wantStatus(t, "after later commits", w.claimAnew(2, stalled.parcel), wire.Aborted)

		w.skip(24 * time.Hour)
		wantStatus(t, "a day later", w.claimAnew(2, stalled.parcel), wire.Aborted)
		wantStatus(t, "the committed round, a day later", w.claimAnew(1, committed.parcel), wire.Replied)
	})

	scenario("the stall lasts for three days", func(t *testing.T, w *world, committed, stalled *sender) {
		w.position1(netconf.Gateway, w.stop)
		wantStatus(t, "with no gateway", stalled.told(), 0)
		w.skip(72 * time.Hour)
		time.Sleep(5 * period)
		wantStatus(t, "the waiting client", stalled.told(), wire.Aborted)

		w.skip(23 * time.Hour)
		wantStatus(t, "almost a day later", w.claimAnew(2, stalled.parcel), wire.Aborted)
		wantStatus(t, "the committed round", w.claimAnew(1, committed.parcel), wire.Replied)
	})

	// Nobody can then know what the lost ledger held.
	scenario("the ledger is replaced", func(t *testing.T, w *world, committed, stalled *sender) {
		w.position1(netconf.Replica, w.stop)
		w.replaceLedger()
		w.position1(netconf.Replica, w.start)
		time.Sleep(period / 2)
		wantStatus(t, "the waiting client", stalled.told(), wire.Expired)

		time.Sleep(8 * period)
		w.position1(netconf.Gateway, w.stop)
		w.position1(netconf.Gateway, w.start)
		wantStatus(t, "the committed round", w.claimAnew(1, committed.parcel), wire.Expired)
		wantStatus(t, "the stalled round", w.claimAnew(2, stalled.parcel), wire.Expired)
	})
}

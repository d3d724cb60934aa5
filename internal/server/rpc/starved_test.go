package rpc

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A node that is starved reads each answer late, when the request that watched the peer has ended.
func TestPingsThatOutlastTheirWatchersKeepTheirConnection(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.overTCP = true
		p.pingsTake.Store(int64(2 * time.Second))
		for range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			p.Watch(ctx, netconf.ID{Position: 1, Role: netconf.Worker})
			cancel()
		}
		if dials := p.dials.Load(); dials != 1 {
			t.Errorf("%d dials", dials)
		}
	})
}

func TestANodeThatIsStarvedGivesASilentPeerMoreTimeButNotForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		expired := make(chan struct{}, 1)
		timer := newIdleTimer(func() { expired <- struct{}{} })
		defer timer.stop()

		// A fake clock runs every timer on time, so the test runs it late by hand.
		runLate := func() { timer.check(time.Now().Add(idleTimeout + time.Second)) }
		runLate()
		timer.reset()
		for k := 1; k <= maxIdleTimeouts; k++ {
			runLate()
			if gaveUp := len(expired) > 0; gaveUp != (k == maxIdleTimeouts) {
				t.Fatalf("after %d late timeouts, gave up: %v", k, gaveUp)
			}
		}

		<-expired
		timer.reset()
		start := time.Now()
		<-expired
		if took := time.Since(start); took != idleTimeout {
			t.Errorf("a timer that ran on time gave up after %v", took)
		}
	})
}

func withStarvedClient(t *testing.T, test func(*testing.T, *dialledPeer)) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.overTCP = true
		p.SetStarved(func() bool { return true })
		test(t, p)
	})
}

func TestAStarvedNodesCallsOutlastTheirCallersAndKeepTheirConnection(t *testing.T) {
	withStarvedClient(t, func(t *testing.T, p *dialledPeer) {
		for range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			p.call(ctx, 3*time.Second)
			cancel()
		}
		if dials := p.dials.Load(); dials != 1 {
			t.Errorf("%d dials", dials)
		}

		p.SetStarved(func() bool { return false })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		if err := p.call(ctx, 3*time.Second); err == nil || time.Since(began) != time.Second {
			t.Errorf("once it was no longer starved, a call ended after %v with %v", time.Since(began), err)
		}
	})
}

func TestAStarvedNodesCallsShareFewConnections(t *testing.T) {
	withStarvedClient(t, func(t *testing.T, p *dialledPeer) {
		if _, failed := p.burst(50 * time.Millisecond); failed > 0 || p.dials.Load() != 1 {
			t.Errorf("%d calls failed, and there were %d dials", failed, p.dials.Load())
		}
	})
}

func TestAStarvedNodeAsksOneNodeAtATime(t *testing.T) {
	withStarvedClient(t, func(t *testing.T, p *dialledPeer) {
		var calls []Call
		for k := range 3 {
			calls = append(calls, Call{To: netconf.ID{Position: 1, Role: netconf.Replica, Index: k}, Path: "/4s"})
		}
		if _, err := p.Broadcast(t.Context(), Broadcast{Calls: calls}); err != nil || p.dials.Load() != 1 {
			t.Errorf("a slow answer took %d dials, and ended with %v", p.dials.Load(), err)
		}

		// Whichever node it begins with, it gets past those that are silent.
		calls[0].Path = "/6s"
		calls[2].Path = "/6s"
		for range 20 {
			if answers, err := p.Broadcast(t.Context(), Broadcast{Calls: calls}); err != nil || answers[0].Index != 1 {
				t.Fatalf("got %v, %v", answers, err)
			}
		}
	})
}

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

package rpc

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// withOverloadedPeer is withDialledPeer for a peer that divides its processor evenly among the
// handshakes under way. One alone takes cost, and the work on one that times out is wasted.
func withOverloadedPeer(t *testing.T, cost func() time.Duration, test func(p *dialledPeer, timeouts *atomic.Int64)) {
	bubble.Test(t, func(t *testing.T) {
		const slice = 50 * time.Millisecond
		p := &dialledPeer{t: t}
		var underWay, timeouts atomic.Int64
		dial := func(ctx context.Context, peer string) (net.Conn, error) {
			underWay.Add(1)
			defer underWay.Add(-1)
			began := time.Now()
			for done := time.Duration(0); done < cost(); done += slice / time.Duration(underWay.Load()) {
				if time.Since(began) >= idleTimeout {
					timeouts.Add(1)
					return nil, context.DeadlineExceeded
				}
				time.Sleep(slice)
			}
			return p.dial(ctx, peer)
		}

		transport := &http.Transport{MaxIdleConnsPerHost: 64}
		p.Client = NewClient(newPool(transport, func() bool { return false }, dial))
		test(p, &timeouts)
		time.Sleep(2 * idleTimeout)
		transport.CloseIdleConnections()
	})
}

func TestABacklogOfCallsDoesNotSwampAnOverloadedPeerWithHandshakes(t *testing.T) {
	cost := func() time.Duration { return 300 * time.Millisecond }
	withOverloadedPeer(t, cost, func(p *dialledPeer, timeouts *atomic.Int64) {
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() {
				for p.call(p.t.Context(), 200*time.Millisecond) != nil {
				}
			})
		}
		calls.Wait()
		time.Sleep(idleTimeout)
		if timeouts.Load() > 0 || p.dials.Load() > 25 {
			p.t.Errorf("%d handshakes timed out, and %d were completed", timeouts.Load(), p.dials.Load())
		}
	})
}

func TestABurstOfCallsIsNotHeldBackOnceHandshakesAreQuickAgain(t *testing.T) {
	var paused atomic.Bool
	paused.Store(true)
	cost := func() time.Duration {
		if paused.Load() {
			return time.Hour
		}
		return 0
	}
	withOverloadedPeer(t, cost, func(p *dialledPeer, _ *atomic.Int64) {
		const pause = 2200 * time.Millisecond
		time.AfterFunc(pause, func() { paused.Store(false) })
		if took, failed := p.burst(time.Second); took > pause+time.Second+4*handshakeTime || failed > 0 {
			p.t.Errorf("the calls took %v, and %d failed", took, failed)
		}
	})
}

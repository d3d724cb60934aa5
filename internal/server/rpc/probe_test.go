package rpc

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// After a partition a gateway has hundreds of lookups to make. Both workers are slow, so each lookup
// wants to probe the second. A ping that waits takes a connection, and so a handshake.
func TestManyHedgedRequestsShareTheirProbes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const overload = 20 * time.Second
		slow := peer{after: overload, roundTrip: func() time.Duration { return 4 * time.Second }}
		p := &peers{list: []peer{slow, slow}}
		client := NewClient(p)
		client.overTCP = true // as between real nodes, a ping outlasts the request that sent it

		var requests sync.WaitGroup
		for range 200 {
			requests.Go(func() {
				if _, err := client.First(t.Context(), Hedge{Calls: p.inOrder(), Eager: true}); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		requests.Wait()
		time.Sleep(2*linger + maxIdleTimeouts*idleTimeout) // until the last ping has ended

		p.mu.Lock()
		defer p.mu.Unlock()
		if most := 25; p.pings > most { // 23 are needed, and sharing for half as long makes 35
			t.Errorf("%d pings, want at most %d", p.pings, most)
		}
	})
}

func TestAProbeOutlastsTheOneWhosePingItShared(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: []peer{{roundTrip: func() time.Duration { return 100 * time.Millisecond }}}}
		client := NewClient(p)
		brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		go client.probe(brief, p.inOrder()[0])

		time.Sleep(time.Millisecond)
		if err := client.probe(t.Context(), p.inOrder()[0]); err != nil {
			t.Error(err)
		}
	})
}

func TestAProbeDoesNotWaitForAnOldPingThatWasLost(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		call := Call{To: netconf.ID{Position: 1, Role: netconf.Worker}}
		p.silent.Store(true)
		var lost sync.WaitGroup
		defer lost.Wait()
		lost.Go(func() { p.probe(t.Context(), call) })

		time.Sleep(shareProbeFor)
		p.silent.Store(false)
		began := time.Now()
		if err := p.probe(t.Context(), call); err != nil || time.Since(began) > handshakeTime {
			t.Errorf("the probe ended after %v with %v", time.Since(began), err)
		}
	})
}

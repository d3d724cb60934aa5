package rpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func TestCallsThatWaitShareOneHandshake(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		if took, failed := p.burst(time.Minute); took != time.Minute+dialTime || failed > 0 {
			t.Errorf("with no connection the calls took %v, and %d failed", took, failed)
		}
		time.Sleep(30 * time.Second)
		if took, failed := p.burst(time.Second); took != time.Second || failed > 0 {
			t.Errorf("with a connection the calls took %v, and %d failed", took, failed)
		}
		p.wantHandshakes(1)
	})
}

// The calls end before their first heartbeat, so for a long time no call gets anything from the peer.
func TestCancelledCallsCostNoHandshake(t *testing.T) {
	for _, pause := range []time.Duration{0, 30 * time.Second} {
		withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
			for range 200 {
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				if err := p.call(ctx, time.Hour); !errors.Is(err, context.DeadlineExceeded) {
					t.Fatal(err)
				}
				cancel()
				time.Sleep(pause)
			}
			p.wantHandshakes(1)
		})
	}
}

// After a partition a gateway has hundreds of lookups to make, and both workers are slow.
func TestHedgedRequestsCostNoHandshake(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		workers := someWorkers(2)
		defer p.KeepConnected(func() []netconf.ID { return workers })()
		time.Sleep(time.Second)
		p.wantHandshakes(4)

		call := answeredAfter(20 * time.Second)
		call.Bulk = true
		var requests sync.WaitGroup
		for range 200 {
			requests.Go(func() {
				if _, err := p.First(t.Context(), Hedge{Calls: call.Each(workers), Eager: true}); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		requests.Wait()
		p.wantHandshakes(4)
	})
}

func someWorkers(n int) (ids []netconf.ID) {
	for i := range n {
		ids = append(ids, netconf.ID{Position: 1, Role: netconf.Worker, Index: i})
	}
	return ids
}

func TestCallsToAPeerThatRefusesDialsFailAtOnce(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.refusing.Store(true)
		if took, failed := p.burst(0); took > roundTripTime || failed != 50 {
			t.Errorf("the calls took %v, and %d failed", took, failed)
		}
	})
}

func TestCallsThatAreRetriedDialASilentPeerSeldomAndFindItWhenItReturns(t *testing.T) {
	for name, connections := range map[string]int64{"never reached": 0, "its connection stays silent": 1} {
		t.Run(name, func(t *testing.T) {
			withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
				const outage = 31 * time.Second
				for range connections {
					p.call(t.Context(), 0)
				}
				p.cut.Store(true)
				p.lostBelow.Store(connections)
				var calls sync.WaitGroup
				for range 50 {
					calls.Go(func() {
						for p.call(t.Context(), time.Second) != nil && sleep.For(t.Context(), minBackoff) {
						}
					})
				}

				time.Sleep(outage)
				if connects := p.connects.Load(); connects > 4+int64(outage/reconnectInterval) {
					t.Errorf("%d attempts to connect in %v", connects, outage)
				}
				p.cut.Store(false)
				returned := time.Now()
				calls.Go(func() {
					time.Sleep(time.Millisecond)
					if took, failed := p.burst(0); took > reconnectInterval+dialTime || failed > 0 {
						t.Errorf("new calls took %v, and %d failed", took, failed)
					}
				})
				calls.Wait()
				if took := time.Since(returned); took > reconnectInterval+dialTime+time.Second {
					t.Errorf("the old calls ended %v after the peer's return", took)
				}
				p.wantHandshakes(connections + 1)
			})
		})
	}
}

func TestAConnectionThatWasOnlyDelayedIsKept(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.call(t.Context(), 0)
		p.cut.Store(true)
		time.AfterFunc(20*time.Second, func() { p.cut.Store(false) })
		for p.call(t.Context(), time.Minute) != nil {
		}
		p.wantHandshakes(1)
	})
}

// A node's readiness rests on IsConnected, and servers have calls under way for most of the time.
func TestAPeerCountsAsConnectedUntilItsAnswersAreOverdue(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.call(t.Context(), 0)
		go p.call(t.Context(), time.Hour)
		for began := time.Now(); time.Since(began) < 2*heartbeatInterval; time.Sleep(roundTripTime / 2) {
			if !p.IsConnected(worker0) {
				t.Fatalf("the peer does not count as connected %v into a call", time.Since(began))
			}
		}

		p.cut.Store(true)
		go p.call(t.Context(), 0)
		time.Sleep(quietAfter)
		for range 100 {
			time.Sleep(quietAfter / 7)
			if p.IsConnected(worker0) {
				t.Fatal("the peer counts as connected while it is cut off")
			}
		}

		p.cut.Store(false)
		time.Sleep(idleTimeout)
		go p.call(t.Context(), time.Hour)
		time.Sleep(roundTripTime / 2)
		if !p.IsConnected(worker0) || p.CannotReach(worker0) {
			t.Error("the peer does not count as connected after its return")
		}
	})
}

func TestCallsOnASilentConnectionFailOnceThePeerRefusesDials(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.call(t.Context(), 0)
		p.lostBelow.Store(1)
		p.refusing.Store(true)
		if took, failed := p.burst(0); took >= idleTimeout || failed != 50 {
			t.Errorf("the calls took %v, and %d failed", took, failed)
		}
	})
}

// The second handshake takes longer than any call waits for it.
func TestABacklogOfCallsDoesNotSwampAnOverloadedPeerWithHandshakes(t *testing.T) {
	for _, cost := range []time.Duration{300 * time.Millisecond, idleTimeout + 3*time.Second} {
		withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
			const answerAfter = 200 * time.Millisecond
			p.handshakeCost.Store(int64(cost))
			began := time.Now()
			var calls sync.WaitGroup
			for range 100 {
				calls.Go(func() {
					for p.call(t.Context(), answerAfter) != nil {
					}
				})
			}
			calls.Wait()
			if took := time.Since(began); took != dialTime+cost+answerAfter {
				t.Errorf("with a handshake of %v, the calls took %v", cost, took)
			}
			p.wantHandshakes(1)
		})
	}
}

func TestACallWhoseConnectionHadDiedIsSentAgain(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.call(t.Context(), 0)
		for _, body := range [][]byte{nil, []byte("a body")} {
			time.Sleep(time.Second)
			p.resetNext.Store(true)
			got, err := p.Do(t.Context(), Call{To: worker0, Path: "/after/0", Body: body, Limit: 100})
			if err != nil || string(got) != string(body) {
				t.Errorf("got %q, %v", got, err)
			}
		}
		p.wantHandshakes(3)
	})
}

func TestShortCallsDoNotWaitForBulkOnes(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		bulk := Call{To: worker0, Path: "/after/0", Bulk: true}
		p.Do(t.Context(), bulk)
		p.call(t.Context(), 0)

		p.lostBelow.Store(1)
		go p.Do(t.Context(), bulk)
		time.Sleep(time.Millisecond)
		if took, failed := p.burst(0); took > 0 || failed > 0 {
			t.Errorf("the calls took %v, and %d failed", took, failed)
		}
	})
}

func TestConnectionsAreOpenedAheadAndAgainAfterALoss(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		var listed atomic.Int64
		listed.Store(10)
		stop := p.KeepConnected(func() []netconf.ID { return someWorkers(int(listed.Load())) })
		defer stop()
		time.Sleep(time.Second)
		p.wantHandshakes(20)
		time.Sleep(20 * time.Minute) // idle ones stay open
		p.wantHandshakes(20)

		listed.Store(11) // as by an edition
		time.Sleep(time.Second)
		p.wantHandshakes(22)

		const outage = time.Minute
		p.refusing.Store(true)
		p.connects.Store(0)
		p.pool.link(route{to: worker0}).close()
		time.Sleep(outage)
		if connects := p.connects.Load(); connects > 5+int64(outage/(maxReopenPause/2)) {
			t.Errorf("%d attempts to connect in %v", connects, outage)
		}

		p.refusing.Store(false)
		time.Sleep(maxReopenPause + time.Second)
		p.wantHandshakes(23)
		if took, failed := p.burst(0); took > 0 || failed > 0 {
			t.Errorf("the first calls took %v, and %d failed", took, failed)
		}
	})
}

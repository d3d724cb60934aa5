package gateway

import (
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A tlsLoad plays the poller and the connections of a gateway that has no datagrams. The gateway must read
// 533 requests a second to be fast enough for its quota, and one over TLS counts as two.
type tlsLoad struct {
	*Gateway
	watch *streamWatch
	limit int
	used  time.Duration // of processor time
}

func newTLSLoad(t *testing.T) *tlsLoad {
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Period = 30 * time.Second
		d.Capacity = 1000
		d.Positions[0].Gateways = d.Positions[0].Gateways[:1]
	})
	l := &tlsLoad{limit: tcp.MaxPass}
	l.Gateway = newGateway(t.Context(), Config{
		Net: n, Relay: relay.New(n, rpc.NewClient(nil)), Log: slog.New(slog.DiscardHandler),
		ProcessorTime: func() time.Duration { return l.used },
	})
	l.watch = newStreamWatch(l.Gateway)
	return l
}

// backlog always has more input. Each connection that is woken takes so long, and brings so many frames.
// Meanwhile the gateway has so much of a core.
func (l *tlsLoad) backlog(lasts, each time.Duration, frames int, core float64) {
	l.watch.yield = func() {
		took := time.Duration(l.limit) * each
		time.Sleep(took)
		l.overload.streamReads.Add(int64(l.limit * frames * streamReads))
		l.used += time.Duration(float64(took) * core)
	}
	for began := time.Now(); time.Since(began) < lasts; {
		l.limit = l.watch.pace(l.limit, true)
	}
}

func (l *tlsLoad) calm(lasts time.Duration) {
	l.watch.yield = func() {}
	for began := time.Now(); time.Since(began) < lasts; {
		l.limit = l.watch.pace(1, false)
	}
}

func TestASlowGatewayWithOnlyTLSClientsShedsThemAndRecovers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newTLSLoad(t)
		l.backlog(3*l.Net.Period, 15*time.Millisecond, 1, 0)
		if share := l.overload.share(); share < 0.24 || share > 0.26 {
			t.Errorf("the share is %.2f, want a quarter", share)
		}
		if l.limit != minPass {
			t.Errorf("it wakes %d connections together, and its own calls would wait for them all", l.limit)
		}

		l.calm(l.Net.Period + time.Second)
		if l.overload.isBusy() || l.limit != tcp.MaxPass {
			t.Errorf("a period later the share is %.2f, and it wakes %d connections together", l.overload.share(), l.limit)
		}
	})
}

func TestNeitherAFloodOverTLSNorAPauseMakesAGatewayShedClients(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newTLSLoad(t)
		l.backlog(2*l.Net.Period, time.Millisecond, 1, 0)
		l.backlog(time.Second, 20*time.Millisecond, 1, 0) // one pass
		if l.overload.isBusy() {
			t.Error("a pause was taken for a lack of processor time")
		}
		l.backlog(2*l.Net.Period, time.Millisecond, 1, 0)
		if l.overload.isBusy() {
			t.Error("a flood made a gateway busy that is fast enough for its quota")
		}
	})
}

// Tiny TLS records, for example, cost time and complete no frame.
func TestWorkThatIsNoRequestDoesNotLowerTheFloor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newTLSLoad(t)
		l.backlog(3*l.Net.Period, time.Millisecond, 0, 1)
		if l.overload.isBusy() {
			t.Errorf("a gateway that has a whole core has a share of %.2f", l.overload.share())
		}
	})
}

// A call to a worker is a chain of short steps, each of which needs a turn.
func TestABusyGatewayGetsOnWithItsOwnWorkBeforeItReadsMore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	bubble.Test(t, func(t *testing.T) {
		l := newTLSLoad(t)
		l.backlog(l.Net.Period, 15*time.Millisecond, 1, 0)

		const batches = 100
		var steps atomic.Int64
		var done atomic.Bool
		go func() {
			for ; !done.Load(); steps.Add(1) {
				runtime.Gosched()
			}
		}()
		l.watch.yield = func() {}
		for range batches {
			l.watch.pace(minPass, true)
		}
		done.Store(true)
		if steps.Load() < 8*batches {
			t.Errorf("its own work had %d turns while it read %d batches", steps.Load(), batches)
		}
	})
}

// Connections that always have more input never go back to the poller. If they were all ready to run, each
// step of the gateway's own calls, and each pass of the poller, would wait for a request of every one.
func TestConnectionsWithABacklogDoNotHoldUpABusyGateway(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	t.Run("a flood", func(t *testing.T) { testBacklog(t, 15*time.Millisecond, usualFrames+1) })
	t.Run("ordinary clients of a starved gateway", func(t *testing.T) { testBacklog(t, 150*time.Millisecond, 2) })
}

// testBacklog takes how long a request takes, and its number among its connection's frames in the round.
func testBacklog(t *testing.T, takes time.Duration, number int) {
	bubble.Test(t, func(t *testing.T) {
		l := newTLSLoad(t)
		l.backlog(20*l.Net.Period, takes, 1, 0)

		const connections, each = 200, 20
		var steps atomic.Int64
		var done atomic.Bool
		go func() {
			for ; !done.Load(); steps.Add(1) {
				runtime.Gosched()
			}
		}()

		var reading sync.WaitGroup
		for range connections {
			reading.Go(func() {
				s := &stream{gateway: l.Gateway}
				for range each {
					s.handleInTurn(nil, number, 1)
				}
			})
		}
		reading.Wait()
		done.Store(true)
		if steps.Load() < connections*each/16 {
			t.Errorf("its own work had %d turns while it handled %d requests", steps.Load(), connections*each)
		}
	})
}

// After a silence, requests that the poller did not wake queue at the turnstile. The gateway reads them
// ten times as fast as its quota needs, so the silence must not make it seem slow.
func TestIdleTimeBeforeABacklogLowersNoShare(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newTLSLoad(t)
		l.calm(time.Second)
		for began := time.Now(); time.Since(began) < l.Net.Period*3/4; time.Sleep(10 * time.Millisecond) {
			l.watch.pace(0, false)
		}

		l.turnstile.waiting.Store(1)
		l.turnstile.lastLag.Store(int64(behindAfter))
		for began := time.Now(); time.Since(began) < 2*sampleTime; time.Sleep(10 * time.Millisecond) {
			l.overload.streamReads.Add(60)
			l.watch.pace(0, false)
			if share := l.overload.share(); share < 1 {
				t.Fatalf("the share is %.2f", share)
			}
		}
	})
}

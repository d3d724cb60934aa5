package rpc

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// handshakeTime is two round trips between positions.
const handshakeTime = 160 * time.Millisecond

// A dialledPeer answers over connections in memory. A call's path is how long its answer takes.
type dialledPeer struct {
	*Client
	t        *testing.T
	dials    atomic.Int64
	silent   atomic.Bool // dials that begin now are lost
	refusing atomic.Bool
	hangUp   atomic.Bool // the next request finds its connection stale

	pingsTake atomic.Int64 // a time.Duration
}

func withDialledPeer(t *testing.T, test func(*testing.T, *dialledPeer)) {
	bubble.Test(t, func(t *testing.T) {
		p := &dialledPeer{t: t}
		transport := &http.Transport{MaxIdleConnsPerHost: 64}
		p.Client = NewClient(newPool(transport, func() bool { return p.Starved() }, p.dial))
		test(t, p)
		time.Sleep(2 * idleTimeout)
		transport.CloseIdleConnections()
	})
}

func (p *dialledPeer) dial(context.Context, string) (net.Conn, error) {
	p.dials.Add(1)
	if p.silent.Load() {
		time.Sleep(idleTimeout)
		return nil, context.DeadlineExceeded
	}
	time.Sleep(handshakeTime)
	if p.refusing.Load() {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}

	client, server := net.Pipe()
	go func() {
		defer server.Close()
		for requests := bufio.NewReader(server); ; {
			req, err := http.ReadRequest(requests)
			if err != nil || p.hangUp.Swap(false) {
				return
			}
			delay, _ := time.ParseDuration(req.URL.Path[1:])
			if req.URL.Path == PingPath {
				delay = time.Duration(p.pingsTake.Load())
			}
			time.Sleep(delay)
			io.WriteString(server, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
		}
	}()
	return client, nil
}

func (p *dialledPeer) call(ctx context.Context, answerAfter time.Duration) error {
	_, err := p.Do(ctx, Call{To: netconf.ID{Position: 1, Role: netconf.Worker}, Path: "/" + answerAfter.String()})
	return err
}

// burst makes 50 calls at once.
func (p *dialledPeer) burst(answerAfter time.Duration) (took time.Duration, failed int64) {
	start := time.Now()
	var failures atomic.Int64
	var calls sync.WaitGroup
	for range 50 {
		calls.Go(func() {
			if p.call(p.t.Context(), answerAfter) != nil {
				failures.Add(1)
			}
		})
	}
	calls.Wait()
	return time.Since(start), failures.Load()
}

func TestTheLimitOnDialsCostsABurstOfCallsOneHandshakeAtMost(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		if took, failed := p.burst(time.Second); took > time.Second+2*handshakeTime || failed > 0 {
			t.Errorf("with no connection the calls took %v, and %d failed", took, failed)
		}
		time.Sleep(time.Second)
		if took, failed := p.burst(time.Second); took > time.Second || failed > 0 {
			t.Errorf("with connections the calls took %v, and %d failed", took, failed)
		}
	})
}

func TestCallsToAPeerThatRefusesDialsFailAtOnce(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.refusing.Store(true)
		if took, failed := p.burst(0); took > 2*handshakeTime || failed != 50 {
			t.Errorf("the calls took %v, and %d failed", took, failed)
		}
	})
}

func TestCallsThatAreRetriedDialASilentPeerSeldomAndFindItWhenItReturns(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		const outage = 31 * time.Second
		p.silent.Store(true)
		var calls sync.WaitGroup
		for range 50 {
			calls.Go(func() {
				for p.call(t.Context(), time.Second) != nil && sleep.For(t.Context(), minBackoff) {
				}
			})
		}

		time.Sleep(outage)
		if dials := p.dials.Load(); dials > maxUnansweredDials+int64(outage/redialInterval) {
			t.Errorf("%d dials in %v", dials, outage)
		}
		p.silent.Store(false)
		returned := time.Now()
		time.AfterFunc(time.Millisecond, func() {
			if took, failed := p.burst(0); took > redialInterval+2*handshakeTime || failed > 0 {
				t.Errorf("new calls took %v, and %d failed", took, failed)
			}
		})
		calls.Wait()
		if took := time.Since(returned); took > redialInterval+2*handshakeTime+time.Second {
			t.Errorf("the old calls ended %v after the peer's return", took)
		}
	})
}

func TestACallThatHasGotAConnectionOrHasEndedMakesNoDial(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.call(t.Context(), 0)
		p.silent.Store(true)
		if _, failed := p.burst(time.Millisecond); failed > 0 {
			t.Errorf("%d calls did not use the one connection", failed)
		}

		// This call takes the connection, and the next gives up waiting for another.
		go p.call(t.Context(), time.Second)
		time.Sleep(time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		p.call(ctx, 0)

		time.Sleep(time.Minute)
		if dials := p.dials.Load(); dials > 1+maxUnansweredDials {
			t.Errorf("%d dials", dials)
		}
	})
}

func TestACallWhoseConnectionWasStaleStillDials(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		p.call(t.Context(), 0)
		time.Sleep(time.Second)
		p.hangUp.Store(true)
		if err := p.call(t.Context(), 0); err != nil || p.dials.Load() != 2 {
			t.Errorf("after %d dials: %v", p.dials.Load(), err)
		}
	})
}

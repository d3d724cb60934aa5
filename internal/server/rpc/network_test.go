package rpc

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// roundTripTime is that between positions. A dial takes two of them.
const (
	roundTripTime = 80 * time.Millisecond
	dialTime      = 2 * roundTripTime
)

var worker0 = netconf.ID{Position: 1, Role: netconf.Worker}

// A dialledPeer is a client whose calls all reach one server, over connections in memory.
type dialledPeer struct {
	*Client
	t     *testing.T
	mux   *Mux
	serve func(net.Conn)

	connects, handshakes atomic.Int64

	cut           atomic.Bool  // connects that begin now are lost, and bytes wait
	refusing      atomic.Bool  // connects are refused
	lostBelow     atomic.Int64 // the connections of this many first handshakes pass nothing more
	handshakeCost atomic.Int64 // a time.Duration, beyond the round trip
	resetNext     atomic.Bool  // the next bytes find that their connection has died
}

func withDialledPeer(t *testing.T, test func(*testing.T, *dialledPeer)) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found()
		p := &dialledPeer{t: t, mux: NewMux(1)}
		p.Client = newPooledClient(p, n.Schedule)
		p.mux.Handle("/after/{milliseconds}", 1<<20, func(ctx context.Context, req Request) ([]byte, error) {
			sleep.For(ctx, time.Duration(req.Args[0])*time.Millisecond)
			return req.Body, nil
		}, Group{1, netconf.Worker})

		serving, stop := context.WithCancel(WithCaller(t.Context(), worker0))
		server := multiplex.Server{Handler: p.mux, Idle: n.ServerIdleTimeout()}
		p.serve = func(conn net.Conn) { server.Serve(serving, conn, nil) }
		defer func() {
			p.cut.Store(false)
			p.refusing.Store(true)
			time.Sleep(2 * handshakeTimeout)
			stop()
			time.Sleep(2 * handshakeTimeout)
		}()
		test(t, p)
	})
}

// A pipeEnd is a caller's end of a connection.
type pipeEnd struct {
	net.Conn
	other net.Conn
}

func (p *dialledPeer) connect(ctx context.Context, _ netconf.ID) (net.Conn, error) {
	p.connects.Add(1)
	if p.cut.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(roundTripTime)
	if p.refusing.Load() {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	client, near := net.Pipe()
	return pipeEnd{client, near}, nil
}

func (p *dialledPeer) handshake(ctx context.Context, _ netconf.ID, raw net.Conn) (net.Conn, error) {
	number := p.handshakes.Add(1)
	if !sleep.For(ctx, roundTripTime+time.Duration(p.handshakeCost.Load())) {
		return nil, ctx.Err()
	}

	near := raw.(*multiplex.Socket).Conn.(pipeEnd).other
	server, far := net.Pipe()
	p.pump(number, near, far)
	p.pump(number, far, near)
	go p.serve(server)
	return raw, nil
}

// pump copies one direction of a connection through a buffer, as TCP does.
func (p *dialledPeer) pump(number int64, from, to net.Conn) {
	queue := make(chan []byte, 4096)
	go func() {
		defer close(queue)
		for buf := make([]byte, 16<<10); ; {
			n, err := from.Read(buf)
			if err != nil || p.resetNext.Swap(false) {
				return
			}
			queue <- bytes.Clone(buf[:n])
		}
	}()
	go func() {
		defer to.Close()
		for chunk := range queue {
			for p.cut.Load() {
				time.Sleep(10 * time.Millisecond)
			}
			if number > p.lostBelow.Load() {
				to.Write(chunk)
			}
		}
	}()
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

func (p *dialledPeer) call(ctx context.Context, answerAfter time.Duration) error {
	_, err := p.Do(ctx, answeredAfter(answerAfter))
	return err
}

func answeredAfter(d time.Duration) Call {
	return Call{To: worker0, Path: fmt.Sprint("/after/", d.Milliseconds())}
}

func (p *dialledPeer) wantHandshakes(want int64) {
	p.t.Helper()
	if got := p.handshakes.Load(); got != want {
		p.t.Errorf("%d handshakes, want %d", got, want)
	}
}

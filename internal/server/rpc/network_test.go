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
)

// roundTripTime is that between positions. A dial takes two of them.
const (
	roundTripTime = 80 * time.Millisecond
	dialTime      = 2 * roundTripTime
)

var worker0 = netconf.ID{Position: 1, Role: netconf.Worker}

// A dialledPeer is a client whose calls all reach one HTTP/2 server, over connections in memory.
type dialledPeer struct {
	*Client
	t     *testing.T
	mux   *Mux
	conns chan net.Conn

	connects, handshakes atomic.Int64

	cut           atomic.Bool  // connects that begin now are lost, and bytes wait
	refusing      atomic.Bool  // connects are refused
	lostBelow     atomic.Int64 // the connections of this many first handshakes pass nothing more
	handshakeCost atomic.Int64 // a time.Duration, beyond the round trip
	resetNext     atomic.Bool  // the next bytes find that their connection has died

	mu     sync.Mutex
	writes []int // their lengths, in both directions
}

func withDialledPeer(t *testing.T, test func(*testing.T, *dialledPeer)) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found()
		p := &dialledPeer{t: t, mux: NewMux(1), conns: make(chan net.Conn, 1024)}
		p.Client = newPooledClient(p, n.Schedule)
		p.mux.Handle("/after/{milliseconds}", 1<<20, func(ctx context.Context, req Request) ([]byte, error) {
			sleep.For(ctx, time.Duration(req.Args[0])*time.Millisecond)
			return req.Body, nil
		}, Group{1, netconf.Worker})

		server := serverSettings(n.Schedule)
		server.Handler = p.mux
		server.BaseContext = func(net.Listener) context.Context { return WithCaller(t.Context(), worker0) }
		go server.Serve(memoryListener{p.conns, make(chan struct{})})
		defer func() {
			p.cut.Store(false)
			p.refusing.Store(true)
			time.Sleep(2 * handshakeTimeout)
			server.Close()
			time.Sleep(2 * handshakeTimeout)
		}()
		test(t, p)
	})
}

type memoryListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l memoryListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l memoryListener) Close() error   { close(l.closed); return nil }

func (l memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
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
	unused, _ := net.Pipe()
	return unused, nil
}

func (p *dialledPeer) handshake(ctx context.Context, _ netconf.ID, _ net.Conn) (net.Conn, error) {
	number := p.handshakes.Add(1)
	if !sleep.For(ctx, roundTripTime+time.Duration(p.handshakeCost.Load())) {
		return nil, ctx.Err()
	}

	client, near := net.Pipe()
	server, far := net.Pipe()
	p.pump(number, near, far)
	p.pump(number, far, near)
	p.conns <- server
	return client, nil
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
			p.mu.Lock()
			p.writes = append(p.writes, n)
			p.mu.Unlock()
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

func (p *dialledPeer) takeWrites() []int {
	p.mu.Lock()
	defer p.mu.Unlock()
	writes := p.writes
	p.writes = nil
	return writes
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

package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

func TestTheTimeoutOfABodyDoesNotLimitTheWaitForItsAnswer(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		call := answeredAfter(time.Minute)
		call.Body = make([]byte, 1<<20)
		call.Limit = len(call.Body)
		if got, err := p.Do(t.Context(), call); err != nil || len(got) != len(call.Body) {
			t.Errorf("got %d bytes and %v", len(got), err)
		}
	})
}

// A babbler is a dialer whose peer sends frames that no call asked for, as fast as they are read.
type babbler struct{ sent atomic.Int64 }

func (b *babbler) connect(context.Context, netconf.ID) (net.Conn, error) {
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)
	go func() {
		padding := multiplex.Header{Kind: multiplex.Padding}.Append(nil)
		for b.sent.Add(int64(len(padding))) < 1<<20 {
			if _, err := far.Write(padding); err != nil {
				return
			}
		}
	}()
	return near, nil
}

func (b *babbler) handshake(_ context.Context, _ netconf.ID, raw net.Conn) (net.Conn, error) {
	return raw, nil
}

func TestFramesThatNoCallAskedForAreReadSlowly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found()
		peer := new(babbler)
		client := newPooledClient(peer, n.Schedule)
		_, err := client.Do(t.Context(), Call{To: worker0, Path: "/", Limit: 100})
		if sent := peer.sent.Load(); !errors.Is(err, errSilent) || sent > 6*unaskedRate {
			t.Errorf("the peer sent %d bytes, and the call ended with %v", sent, err)
		}
		client.pool.close()
		time.Sleep(time.Minute)
	})
}

// A tlsPeer is worker0 of position 1, which listens on loopback.
type tlsPeer struct {
	net      *netconf.Network
	founders *nt.Founders
	listener net.Listener
}

func listenAsWorker0(t testing.TB) *tlsPeer {
	n, founders := nt.Found()
	p := &tlsPeer{n, founders, nt.Must(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { p.listener.Close() })
	return p
}

// worker returns the first worker of a position.
func (p *tlsPeer) worker(position int) *config.Node {
	id := netconf.ID{Position: position, Role: netconf.Worker}
	return &config.Node{
		File: config.File{Routes: map[string]string{worker0.String(): p.listener.Addr().String()}},
		ID:   id, Net: p.net, TLS: nt.Must(nt.Issue(p.founders.Authorities[position-1], id, time.Now(), time.Hour)),
	}
}

func (p *tlsPeer) serve(t testing.TB, h http.Handler) {
	go Serve(t.Context(), p.listener, p.worker(1), h, slog.New(slog.DiscardHandler))
}

func TestAnotherPositionsOpenCallsAreLimited(t *testing.T) {
	const connections, callsOnEach = 3, 800
	peer := listenAsWorker0(t)
	var open, most atomic.Int64
	mux := NewMux(1)
	mux.Handle("/wait/{round}", 0, func(ctx context.Context, _ Request) ([]byte, error) {
		if now := open.Add(1); now >= maxForeignCalls {
			most.Store(max(now, most.Load()))
		}
		defer open.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	}, Group{2, netconf.Worker})
	peer.serve(t, mux)

	// These calls have no timeout, so only the server can end one.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	ended := make(chan error, connections*callsOnEach)
	for range connections {
		conn, _, err := Connect(peer.worker(2)).pool.link(route{to: worker0}).await(ctx)
		if err != nil {
			t.Fatal(err)
		}
		for round := range callsOnEach { // calls for one round would have only half of a connection's places
			calls.Go(func() {
				_, _, err := conn.send(ctx, Call{Path: fmt.Sprint("/wait/", round)}.framed(false))
				ended <- err
			})
		}
	}

	if err := <-ended; ctx.Err() != nil || most.Load() > maxForeignCalls {
		t.Fatalf("%d calls were open, and the first ended with %v", most.Load(), err)
	}
	for _, position := range []int{1, 3} {
		if _, err := Connect(peer.worker(position)).Do(ctx, Call{To: worker0, Path: PingPath}); err != nil {
			t.Errorf("position %d was kept out: %v", position, err)
		}
	}
}

func TestAnotherPositionsBytesAreReadAtALimitedRate(t *testing.T) {
	effort.SkipUnlessFull(t)
	peer := listenAsWorker0(t)
	mux := NewMux(1)
	mux.Handle("/take", 2*foreignRate, func(context.Context, Request) ([]byte, error) { return nil, nil }, Group{2, netconf.Worker})
	peer.serve(t, mux)

	began := time.Now()
	_, err := Connect(peer.worker(2)).Do(t.Context(), Call{To: worker0, Path: "/take", Body: make([]byte, foreignRate*3/2)})
	if took := time.Since(began); err != nil || took < time.Second/2 {
		t.Errorf("half a second's bytes beyond the burst took %v: %v", took, err)
	}
}

func TestACallerOfAnotherProtocolGetsNoAnswer(t *testing.T) {
	peer := listenAsWorker0(t)
	peer.serve(t, NewMux(1))
	conn := nt.Must(Dial(t.Context(), peer.worker(1), worker0, peer.listener.Addr().String()))
	defer conn.Close()

	io.WriteString(conn, "GET /echo HTTP/1.1\r\nHost: node\r\n\r\n")
	if answer, _ := io.ReadAll(conn); len(answer) > 0 {
		t.Errorf("got %q", answer)
	}
}

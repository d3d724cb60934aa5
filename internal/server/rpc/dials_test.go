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
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

type pipeListener struct {
	net.Listener
	conns chan net.Conn
}

func (l pipeListener) Close() error { close(l.conns); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if c, ok := <-l.conns; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

// A handshake takes as long as a hundred calls.
func TestABurstOfCallsMakesFewConnections(t *testing.T) {
	const calls = 200
	bubble.Test(t, func(t *testing.T) {
		l := pipeListener{conns: make(chan net.Conn, calls)}
		server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(time.Millisecond) })}
		go server.Serve(l)
		defer server.Close()

		var dials atomic.Int32
		queue := &dialQueue{dial: func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			time.Sleep(100 * time.Millisecond)
			near, far := net.Pipe()
			l.conns <- far
			return near, nil
		}}
		c := NewClient(&http.Transport{DialTLSContext: queue.dialInTurn})

		var burst sync.WaitGroup
		for range calls {
			burst.Go(func() {
				if _, err := c.Do(t.Context(), Call{To: netconf.ID{Position: 1, Role: netconf.Worker}, Path: "/"}); err != nil {
					t.Error(err)
				}
			})
		}
		burst.Wait()
		time.Sleep(time.Minute)
		if dials.Load() > 2*dialsPerPeer {
			t.Errorf("%d calls made %d connections", calls, dials.Load())
		}
	})
}

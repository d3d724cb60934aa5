package rpc

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A pipeServer serves a handler over connections in memory, and notes the length of each write.
type pipeServer struct {
	conns chan net.Conn

	mu     sync.Mutex
	dials  int
	writes []int
}

func (s *pipeServer) Addr() net.Addr { return &net.TCPAddr{} }
func (s *pipeServer) Close() error   { close(s.conns); return nil }

func (s *pipeServer) Accept() (net.Conn, error) {
	if conn, ok := <-s.conns; ok {
		return notedConn{conn, s}, nil
	}
	return nil, net.ErrClosed
}

func (s *pipeServer) dial(context.Context, string, string) (net.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dials++
	near, far := net.Pipe()
	s.conns <- far
	return near, nil
}

type notedConn struct {
	net.Conn
	server *pipeServer
}

func (c notedConn) Write(b []byte) (int, error) {
	c.server.mu.Lock()
	c.server.writes = append(c.server.writes, len(b))
	c.server.mu.Unlock()
	return c.Conn.Write(b)
}

// servePipes returns a server, and a client that asks it for loss probes.
func servePipes(t *testing.T, h http.HandlerFunc) (*pipeServer, *Client) {
	s := &pipeServer{conns: make(chan net.Conn, 1)}
	server := &http.Server{Handler: h}
	go server.Serve(s)
	t.Cleanup(func() { server.Close() })

	client := NewClient(&http.Transport{DialTLSContext: s.dial})
	client.overTCP = true
	return s, client
}

func TestLossProbesDelayNothingAndKeepTheConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		self := netconf.ID{Position: 1, Role: netconf.Worker}
		piece := bytes.Repeat([]byte{7}, 100)
		mux := NewMux(1)
		mux.Handle("/piece", 0, func(context.Context, Request) ([]byte, error) { return piece, nil }, Group{1, netconf.Worker})
		s, client := servePipes(t, func(w http.ResponseWriter, r *http.Request) {
			mux.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), self)))
		})

		for dedicated, probes := range map[string]int{"a": LossProbes, "": 0} {
			ctx, cancel := context.WithCancel(t.Context())
			start := time.Now()
			got, err := client.Do(ctx, Call{To: self, Path: "/piece", Limit: len(piece), Dedicated: dedicated})
			cancel() // as the end of a round does
			if err != nil || !bytes.Equal(got, piece) || time.Since(start) != 0 {
				t.Errorf("got %d bytes after %v: %v", len(got), time.Since(start), err)
			}

			time.Sleep(time.Second)
			s.mu.Lock()
			if s.dials != 1 || !slices.Equal(s.writes[1:], slices.Repeat([]int{1}, probes)) {
				t.Errorf("with %d probes: %d connections, and writes of %v", probes, s.dials, s.writes)
			}
			s.writes = nil
			s.mu.Unlock()
		}
	})
}

func TestAPeerCannotHoldAConnectionByWithholdingProbes(t *testing.T) {
	for _, length := range []string{"1", "64", "65"} { // too short; only the probes; an answer that never comes
		bubble.Test(t, func(t *testing.T) {
			closed := make(chan struct{})
			_, client := servePipes(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(ProbesHeader, "1")
				w.Header().Set("Content-Length", length)
				http.NewResponseController(w).Flush()
				<-r.Context().Done()
				close(closed)
			})

			start := time.Now()
			got, err := client.Do(t.Context(), Call{To: netconf.ID{Position: 1, Role: netconf.Worker}, Path: "/", Limit: 8, Dedicated: "a"})
			<-closed
			if len(got) > 0 || (err == nil) != (length == "64") || time.Since(start) > idleTimeout {
				t.Errorf("length %s: got %q and %v, and hung up after %v", length, got, err, time.Since(start))
			}
		})
	}
}

package streams_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/streams"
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

// A pressed gateway makes about 200 handshakes a second, so the last of these clients waits for longer than its timeout.
func TestAQueuedHandshakeOutlastsItsDialsTimeout(t *testing.T) {
	const clients, timeout = 270, 1100 * time.Millisecond
	for _, c := range []struct {
		name    string
		inQueue time.Duration
		all     bool
	}{
		{"patient", time.Minute, true},
		{"not patient enough", timeout + 100*time.Millisecond, false},
		{"its timeout is already its limit", timeout, false},
		{"impatient", 0, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n, founders, err := nt.Fresh(gw.Describe(1, time.Now()), time.Now())
				nt.Must(n, err)
				cert := nt.Must(nt.Issue(founders.Authorities[0], netconf.ID{Position: 1, Role: netconf.Gateway}, time.Now(), time.Hour))
				s := streams.New[int](streams.Config{
					TLS: streams.TLS(cert), Period: time.Minute, MaxConns: clients, Handshakes: 1,
					Pressed: func() bool { return true }, Log: slog.New(slog.DiscardHandler),
				})
				l := pipeListener{conns: make(chan net.Conn, clients)}
				go s.Serve(t.Context(), l)

				dial := fetch.TLS(n, func(context.Context, int) (net.Conn, error) {
					near, far := net.Pipe()
					l.conns <- far
					return near, nil
				}, wire.ALPN)
				var queued, connected atomic.Int32
				var storm sync.WaitGroup
				for range clients {
					storm.Go(func() {
						conn, err := fetch.Patiently(t.Context(), dial, 0, timeout, c.inQueue, func() { queued.Add(1) })
						if err == nil {
							connected.Add(1)
							fetch.CloseSocket(conn)
						} else if !errors.Is(err, context.DeadlineExceeded) {
							t.Error(err)
						}
					})
				}
				storm.Wait()
				time.Sleep(time.Second) // the last turn's rest

				told := queued.Load() > 0
				if (connected.Load() == clients) != c.all || told != (c.inQueue > 0) || queued.Load() > clients/3 {
					t.Errorf("%d clients were told to wait, and %d connected", queued.Load(), connected.Load())
				}
			})
		})
	}
}

func TestAPatientDialSoonLeavesAPausedGateway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _, err := nt.Fresh(gw.Describe(1, time.Now()), time.Now())
		nt.Must(n, err)
		dial := fetch.TLS(n, func(context.Context, int) (net.Conn, error) {
			near, _ := net.Pipe()
			return near, nil
		}, wire.ALPN)

		began := time.Now()
		_, err = fetch.Patiently(t.Context(), dial, 0, 3*time.Second, time.Minute, func() { t.Error("it was queued") })
		if took := time.Since(began); took != 3*time.Second || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

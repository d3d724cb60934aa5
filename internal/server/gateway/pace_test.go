package gateway_test

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Every other client never reads. The rest still hear at the set pace.
func TestWritesArePaced(t *testing.T) {
	const clients, perSecond = 40, 100
	n, _ := nt.Found()
	bubble.Test(t, func(t *testing.T) {
		l := oneConn{conns: make(chan net.Conn, clients)}
		peers := rpc.NewClient(rpctest.Peers((&committer{T: t, net: n}).answer))
		ctx, stop := context.WithCancel(t.Context())
		var served, readers sync.WaitGroup
		served.Go(func() {
			gateway.Serve(ctx, gateway.Config{
				Net: n, Relay: relay.New(n, peers),
				MaxConns: clients, Handshakes: 1, Writes: perSecond, Log: slog.New(slog.DiscardHandler),
			}, l)
		})
		time.Sleep(n.Period / 4) // for the keys, with which it greets each client
		start, heard := time.Now(), make([]time.Duration, clients/2)
		for i := range clients {
			near, far := net.Pipe()
			if l.conns <- far; i%2 == 0 {
				readers.Go(func() {
					wire.Read(near)
					heard[i/2] = time.Since(start)
				})
			}
		}
		readers.Wait()
		slices.Sort(heard)
		for k, at := range heard {
			if at < time.Duration(k)*time.Second/perSecond || at > clients*time.Second/perSecond {
				t.Errorf("reader %d heard after %v", k, at)
			}
		}
		stop()
		served.Wait()
		time.Sleep(time.Minute) // the losers of races linger
	})
}

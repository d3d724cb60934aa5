package gateway_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Each connection gets a new description once, at a pace, and before the keys of
// its first round. With too little notice the order holds and the pace gives way.
func TestADescriptionComesBeforeItsRounds(t *testing.T) {
	for _, from := range []uint64{1 + netconf.Notice, 3} {
		bubble.Test(t, func(t *testing.T) {
			const clients = 50
			n, f := nt.Found()
			l := oneConn{conns: make(chan net.Conn, clients+1)}
			peers := rpc.NewClient(rpctest.Peers((&committer{T: t, net: n}).answer))
			ctx, stop := context.WithCancel(t.Context())
			var tasks sync.WaitGroup
			tasks.Go(func() {
				gateway.Serve(ctx, gateway.Config{
					Net: n, Relay: relay.New(n, peers),
					MaxConns: clients + 1, Handshakes: 1, Log: slog.New(slog.DiscardHandler),
				}, l)
			})
			heard := make([]time.Time, clients+1)
			connect := func(i int) {
				near, far := net.Pipe()
				l.conns <- far
				tasks.Go(func() { heard[i] = hearEdition(t, n, near, from) })
			}
			for i := range clients {
				connect(i)
			}
			time.Sleep(n.Period / 4)
			nt.Must(n.Adopt(nt.Must(nt.Sign(n.Newest().Next(from, time.Now()), f).Marshal())))
			time.Sleep(n.Period * 3)
			connect(clients)
			time.Sleep(n.Period / 2)
			stop()
			tasks.Wait()
			slices.SortFunc(heard, time.Time.Compare)
			if heard[0].IsZero() || from > netconf.Notice && len(slices.Compact(heard)) < clients {
				t.Errorf("heard at %v", heard)
			}
			time.Sleep(time.Minute) // the losers of races linger
		})
	}
}

func hearEdition(t *testing.T, n *netconf.Network, conn net.Conn, from uint64) (at time.Time) {
	var packed []byte
	for {
		switch f, _ := wire.Read(conn); f := f.(type) {
		case nil:
			return at
		case wire.Announce:
			if f.Keys.Round >= from && at.IsZero() {
				t.Errorf("the keys of round %d came first", f.Keys.Round)
			}
		case wire.Edition:
			if packed = append(packed, f.Slice[:]...); f.Left == 0 {
				if text, err := wire.Unpack(packed); !at.IsZero() || !bytes.Equal(text, n.Text()) {
					t.Errorf("a second description, or a wrong one: %v", err)
				}
				at = time.Now()
			}
		}
	}
}

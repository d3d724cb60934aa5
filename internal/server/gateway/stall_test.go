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
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A client that is greeted with the keys of a round long past takes its own clock to
// be wrong. So when no more rounds are announced, a gateway has nothing to say.
func TestAStallBringsNoOldKeys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found()
		stalls := n.Opens(2).Add(n.Period / 2)
		healthy := (&committer{T: t, net: n}).answer
		peers := rpc.NewClient(rpctest.Peers(func(ctx context.Context, to netconf.ID, at string, body []byte) []byte {
			if rpctest.Route(at) == "announcement" && time.Now().After(stalls) {
				return nil
			}
			return healthy(ctx, to, at, body)
		}))
		l := oneConn{conns: make(chan net.Conn, 1)}
		ctx, stop := context.WithCancel(t.Context())
		var served sync.WaitGroup
		served.Go(func() {
			gateway.Serve(ctx, gateway.Config{
				Net: n, Relay: relay.New(n, peers),
				MaxConns: 10, Handshakes: 1, Log: slog.New(slog.DiscardHandler),
			}, l)
		})
		for open := uint64(1); open < 9; open++ {
			time.Sleep(time.Until(n.Opens(open).Add(n.Period / 4)))
			heard := greeting(l)
			if len(heard) > 0 && slices.Min(heard) < open || open <= 2 && !slices.Contains(heard, open) {
				t.Errorf("in round %d a client is greeted with the keys of %v", open, heard)
			}
		}
		stop()
		served.Wait()
		time.Sleep(time.Minute) // the losers of races linger
	})
}

// greeting lists the rounds that are announced to a new connection.
func greeting(l oneConn) (rounds []uint64) {
	near, far := net.Pipe()
	defer near.Close()
	l.conns <- far
	near.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	for f, err := wire.Read(near); err == nil; f, err = wire.Read(near) {
		if a, ok := f.(wire.Announce); ok {
			rounds = append(rounds, a.Keys.Round)
		}
	}
	return rounds
}

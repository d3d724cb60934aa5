package gateway_test

import (
	"context"
	"log/slog"
	"net"
	"path"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Anyone can invent claims for old rounds. They cause no call to any server, and a
// connection can leave only a few of them pending.
func TestClaimsForOldRoundsAreCheap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found()
		time.Sleep(time.Until(n.Opens(1000)))

		// Rounds 10 to 19 aborted, and position 1 has been stalled since round 990.
		history := record.History{Below: 990, Aborted: []record.Span{{10, 20}}}
		peers := rpc.NewClient(rpctest.Peers(func(_ context.Context, to netconf.ID, at string, _ []byte) []byte {
			round, _ := strconv.ParseUint(path.Base(at), 10, 64)
			switch route := rpctest.Route(at); {
			case route == "time":
				return rpctest.Time()
			case route == "history" && history.Covers(round):
				return history.Encode()
			case route == "lookup", route == "outcome":
				t.Errorf("%v was asked for %s", to, at)
			}
			return nil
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
		time.Sleep(time.Until(n.Opens(1126)))

		outcomes, refusal := claimRounds(l, 1, 61)
		for round := uint64(1); round < 61; round++ {
			want := wire.Expired
			if 10 <= round && round < 20 {
				want = wire.Aborted
			}
			if outcomes[round] != want || refusal != 0 {
				t.Errorf("round %d: told %v, want %v; refusal: %v", round, outcomes[round], want, refusal)
			}
		}
		if outcomes, refusal := claimRounds(l, 990, 1022); len(outcomes) > 0 || refusal != 0 {
			t.Errorf("32 claims for rounds of the stall got %v; refusal: %v", outcomes, refusal)
		}
		if outcomes, refusal := claimRounds(l, 990, 1050); len(outcomes) > 0 || refusal != wire.Flooding {
			t.Errorf("60 claims for rounds of the stall got %v; refusal: %v", outcomes, refusal)
		}

		stop()
		served.Wait()
		time.Sleep(time.Minute) // the losers of races linger
	})
}

// claimRounds claims each round of a range on a new connection, and listens for a second.
func claimRounds(l oneConn, from, to uint64) (outcomes map[uint64]wire.Status, refusal wire.Reason) {
	near, far := net.Pipe()
	defer near.Close()
	l.conns <- far
	go func() {
		for round := from; round < to; round++ {
			near.Write(wire.Append(nil, wire.Claim{Round: round, Shard: wire.NoShard}))
		}
	}()

	outcomes = map[uint64]wire.Status{}
	near.SetReadDeadline(time.Now().Add(time.Second))
	for f, err := wire.Read(near); err == nil; f, err = wire.Read(near) {
		switch f := f.(type) {
		case wire.Outcome:
			outcomes[f.Round] = f.Status
		case wire.Refused:
			refusal = f.Reason
		}
	}
	return outcomes, refusal
}

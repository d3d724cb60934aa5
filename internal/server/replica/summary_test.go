package replica

import (
	"context"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

type listLedger struct {
	Ledger
	list record.Commits
}

func (l listLedger) Commits(context.Context, uint64) (record.Commits, error) { return l.list, nil }

// A signed expiry ends a client's wait for good, so it must cover no reply that is kept, or may be imported again.
func TestAnExpiryCoversNoRoundThatMayHaveReplies(t *testing.T) {
	const open = 10_000 // a day has 2,880 rounds
	for want, list := range map[uint64]record.Commits{
		5000:        {From: 5000, Below: open, Rounds: []uint64{6000}},
		40:          {From: 5000, Below: open, Rounds: []uint64{40, 6000}}, // it is spared
		open - 2880: {From: open, Below: open},                             // the ledger is new
	} {
		bubble.Test(t, func(t *testing.T) {
			n, founders := nt.Found(func(d *netconf.Configuration) {
				d.Period = 30 * time.Second
				d.Genesis = time.Now()
			})
			time.Sleep((open - 1) * n.Period)
			wantExpiry(t, n, founders, list, want)
		})
	}
}

// Gateways owe a board for the retention of its own edition, even if its commit was lost with a ledger.
func TestAnExpiryFollowsEachRoundsOwnRetention(t *testing.T) {
	const change, open, period = 100, 150, 30 * time.Second
	for _, test := range []struct {
		before, after time.Duration // in periods
		want          uint64
	}{{80, 10, 70}, {20, 10, 140}, {10, 80, change}} {
		bubble.Test(t, func(t *testing.T) {
			n, founders := nt.Found(func(d *netconf.Configuration) {
				d.Period = period
				d.Genesis = time.Now()
				d.Retention = test.before * period
			})
			next := n.Newest().Next(change, time.Now())
			next.Retention = test.after * period
			nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))
			time.Sleep((open - 1) * period)
			wantExpiry(t, n, founders, record.Commits{From: open, Below: open}, test.want)
		})
	}
}

// wantExpiry checks what a replica signs, if its ledger has the given list.
func wantExpiry(t *testing.T, n *netconf.Network, founders *nt.Founders, list record.Commits, want uint64) {
	peers := rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return rpctest.Poll() })
	r := New(Config{
		Net: n, Self: netconf.ID{Position: 1, Role: netconf.Replica}, Signing: founders.Signing(1), Client: rpc.NewClient(peers),
		Wall: time.Now, Log: slog.New(slog.DiscardHandler), Ledger: listLedger{list: list},
	})
	go r.poll(t.Context())

	var expiry wire.Expiry
	err := json.Unmarshal(rpctest.Call(t.Context(), r, netconf.ID{Position: 1, Role: netconf.Gateway}, "/expiry", nil), &expiry)
	if err != nil || expiry.Before != want || !expiry.Verify(n) {
		t.Errorf("with %+v the expiry ends at %d, want %d: %v", list, expiry.Before, want, err)
	}
}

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
		})
	}
}

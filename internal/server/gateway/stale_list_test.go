package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// After a long stall, every client claims its reply while the gateway fetches the list of commits. The list
// may arrive in the middle of a claim: after the gateway has found the round old, and before it answers.
func TestAListOfCommitsThatArrivesDuringAClaimExpiresNoReply(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found()
		silent := rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return nil })
		g := newGateway(t.Context(), Config{Net: n, Relay: relay.New(n, rpc.NewClient(silent)), Sockets: []Socket{new(countingSocket)}, Log: slog.New(slog.DiscardHandler)})
		time.Sleep(time.Until(n.Deadline(40)))

		claim := &request{size: wire.ClaimDatagram}
		claim.Round = 1
		if !g.isCold(claim.Round, time.Now()) {
			t.Fatal("without a list, the round does not count as old")
		}
		g.committed.Store(&record.Commits{From: 1, Below: 40, Rounds: []uint64{1}})
		out := g.newOutbox()
		g.handleColdClaim(out, claim, n.RoundAt(time.Now()))

		sent, err := wire.Read(bytes.NewReader(out.frames[:])) // the last response, before it was sealed
		if queued := g.cold.claims.takeOldest(sparse, 1); sent != nil || len(queued) == 0 {
			outcome, _ := sent.(wire.Outcome)
			t.Errorf("the claim for a reply that is kept got a %T with the status %v, and the error %v", sent, outcome.Status, err)
		}
	})
}

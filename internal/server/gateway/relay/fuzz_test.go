package relay

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Whatever the outcome record and the lookups say, a reply is given only for a commit, and as the worker sent it.
func FuzzAnswers(f *testing.F) {
	n, _ := nt.Found()
	f.Add([]byte(`{"Committed":true,"ReplyReplicas":[[0,1],[1,0]]}`), bytes.Repeat([]byte{1}, intake.AnswerSize))
	f.Add([]byte(`{}`), []byte{})
	f.Fuzz(func(t *testing.T, outcome, lookup []byte) {
		bubble.Test(t, func(t *testing.T) {
			r := New(n, netconf.ID{Position: 1, Role: netconf.Gateway}, rpc.NewClient(rpctest.Peers(func(_ context.Context, _ netconf.ID, path string, _ []byte) []byte {
				if rpctest.Endpoint(path) == "outcome" {
					return outcome
				}
				return lookup
			})))
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			defer time.Sleep(time.Minute) // hedged calls that lost may still be running
			end, err := r.End(ctx, 1)
			if err != nil {
				return
			}
			answers, err := r.Lookup(ctx, end, end.ShardOf(onion.ShardByID, onion.ID{}), make([]onion.ID, 1), nil)
			if err != nil {
				return
			}
			var told wire.Outcome
			answers.Outcome(0, &told)
			if !told.Status.Ends() || (told.Status == wire.Replied && (end.Status != wire.Replied || !bytes.Equal(told.Reply[:], lookup[1:]))) {
				t.Fatalf("told %v after %v", told.Status, end.Status)
			}
		})
	})
}

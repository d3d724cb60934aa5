package relay

import (
	"bytes"
	"context"
	"sync/atomic"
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

// Whatever the outcome record and the lookups say, no claim is told twice.
func FuzzAnswers(f *testing.F) {
	n, _ := nt.Found()
	f.Add([]byte(`{"Committed":true,"ReplyReplicas":[[0,1],[1,0]]}`), bytes.Repeat([]byte{1}, intake.AnswerSize))
	f.Add([]byte(`{}`), []byte{})
	f.Fuzz(func(t *testing.T, outcome, lookup []byte) {
		bubble.Test(t, func(t *testing.T) {
			r := New(n, rpc.NewClient(rpctest.Peers(func(_ context.Context, _ netconf.ID, path string, _ []byte) []byte {
				if rpctest.Endpoint(path) == "outcome" {
					return outcome
				}
				return lookup
			})))
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			var told atomic.Int32
			err := r.Outcomes(ctx, 1, make([]onion.ID, 1), func(int, wire.Outcome) { told.Add(1) })
			if time.Sleep(time.Minute); told.Load() > 1 || err == nil && told.Load() == 0 {
				t.Fatalf("told %d times: %v", told.Load(), err)
			}
		})
	})
}

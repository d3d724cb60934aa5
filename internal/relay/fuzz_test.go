package relay

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/bubble"
	"github.com/harborline/deaddrop/internal/frame"
	"github.com/harborline/deaddrop/internal/intake"
	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/link/linktest"
	"github.com/harborline/deaddrop/internal/network"
	nt "github.com/harborline/deaddrop/internal/network/networktest"
)

// Whatever the outcome record and the lookups say, no claim is told twice.
func FuzzAnswers(f *testing.F) {
	n, _ := nt.Found()
	f.Add([]byte(`{"Committed":true,"Keepers":[[0,1],[1,0]]}`), bytes.Repeat([]byte{1}, intake.AnswerSize), uint16(1))
	f.Add([]byte(`{}`), []byte{}, uint16(frame.NoShard))
	f.Fuzz(func(t *testing.T, outcome, lookup []byte, hint uint16) {
		bubble.Test(t, func(t *testing.T) {
			r := New(n, link.NewClient(linktest.Peers(func(_ context.Context, _ network.ID, path string, _ []byte) []byte {
				if linktest.Route(path) == "outcome" {
					return outcome
				}
				return lookup
			})))
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			var told atomic.Int32
			err := r.Outcomes(ctx, 1, []frame.Claim{{Round: 1, Shard: hint}}, func(int, frame.Outcome) { told.Add(1) })
			if time.Sleep(time.Minute); told.Load() > 1 || err == nil && told.Load() == 0 {
				t.Fatalf("told %d times: %v", told.Load(), err)
			}
		})
	})
}

package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A starved gateway whose other readers wait is always behind, and so never looks for more cores.
func TestAReaderThatGetsNoMoreClaimsHoldsUpNoOtherForLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBench(t.Context())
		defer b.stop()
		b.load.cores.Store(math.Float64bits(0.01))
		b.load.wish.Store(1)
		waits := func() bool {
			began := time.Now()
			b.awaitClaims()
			return time.Since(began) > 0
		}

		new(claimReader).afterBatch(b.Gateway, manyClaims, 0)
		if !waits() {
			t.Error("the other readers did not give way to the claims")
		}
		time.Sleep(2 * b.Net.Period)
		if waits() {
			t.Error("they still give way, although no claim has come since")
		}
	})
}

package intake

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Twenty batches wait behind one slow transfer to the tail, and the log is frozen meanwhile.
func TestAFrozenLogSendsItsTailNothingMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		head := Create(durable.Dir(t.TempDir()), "log", 1000)
		arrived := make(chan struct{})
		sent := 0
		forward := func(_ int, onions []byte) error {
			sent += len(onions) / onion.Size
			<-arrived
			return nil
		}

		var batches sync.WaitGroup
		for range 21 {
			batches.Go(func() {
				if head.Append(t.Context(), onions(10), 0, forward) == nil {
					t.Error("a batch was confirmed after the freeze")
				}
			})
			synctest.Wait()
		}
		head.Freeze()
		close(arrived)
		batches.Wait()

		if sent != 10 {
			t.Errorf("the tail was sent %d onions, want only the 10 that were under way", sent)
		}
	})
}

package gateway

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// The senders arrive in the reverse order, while the first of them waits for the ceiling.
func TestThePaceServesThePrioritiesInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPace(batchSize, 0, nil)
		noQueue := func() int { return 0 }
		p.take(t.Context(), secondCopy, batchSize, noQueue)

		var senders sync.WaitGroup
		served := make(chan priority, 2*priorities)
		for _, pr := range []priority{secondCopy, claimedCopy, firstCopy, receipt} {
			end := p.begin(pr)
			senders.Go(func() {
				defer end()
				for range 2 {
					p.take(t.Context(), pr, batchSize, noQueue)
					served <- pr
				}
			})
			time.Sleep(time.Millisecond)
		}
		senders.Wait()
		close(served)

		var order []priority
		for pr := range served {
			order = append(order, pr)
		}
		if !slices.IsSorted(order) {
			t.Errorf("the order was %v", order)
		}
	})
}

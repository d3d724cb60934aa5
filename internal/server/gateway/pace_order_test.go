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

// The drops are another program's. A shorter run would not reach the state in which the rate rises and is cut in turn.
func TestEndlessDropsLeaveThePaceItsFloor(t *testing.T) {
	const length = 20 * time.Second
	for _, c := range []struct{ ceiling, needed, floor int }{{0, 0, 10_000}, {0, 25_000, 25_000}, {2000, 25_000, 1000}, {84_000, 0, 42_000}} {
		bubble.Test(t, func(t *testing.T) {
			var dropped uint64
			p := newPace(c.ceiling, float64(c.needed), func() uint64 { dropped++; return dropped })

			sent := 0
			for began := time.Now(); time.Since(began) < length; sent += batchSize {
				p.take(t.Context(), firstCopy, batchSize, func() int { return 0 })
			}
			if rate := sent / int(length.Seconds()); rate < c.floor || rate > c.floor*5/4 {
				t.Errorf("%+v: it sent %d responses a second", c, rate)
			}
		})
	}
}

package rpc

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// askEach runs a hedged request for each peer's piece, with the following peers as its backups.
func (p *peers) askEach(ctx context.Context, t *testing.T, h Hedge) time.Duration {
	return p.askEachWith(ctx, t, NewClient(p), h)
}

func (p *peers) askEachWith(ctx context.Context, t *testing.T, client *Client, h Hedge) time.Duration {
	start := time.Now()
	var requests sync.WaitGroup
	for k := range p.list {
		h := h
		h.Calls = slices.Concat(p.inOrder()[k:], p.inOrder()[:k])
		requests.Go(func() {
			if _, err := client.First(ctx, h); err != nil {
				t.Error(err)
			}
		})
	}
	requests.Wait()
	defer time.Sleep(2 * linger)
	return time.Since(start)
}

// This is the worst order, in which each lost node's backups are the other lost nodes.
func TestALostZoneCostsTwoTimeouts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: slices.Concat(slices.Repeat([]peer{{after: time.Hour, mute: true}}, 10), make([]peer, 20))}
		if took := p.askEach(t.Context(), t, Hedge{}); took > 2*(suspectAfter+2*minPingInterval) {
			t.Errorf("requests for all pieces took %v", took)
		}
		// This caller has no other requests that would find the silent nodes for it.
		if took, _ := p.first(t, NewClient(p)); took > 2*(suspectAfter+2*minPingInterval) {
			t.Errorf("a request for one piece took %v", took)
		}
	})
}

func TestLatenessEverywhereAddsHalfAsManyCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: slices.Repeat([]peer{{after: time.Second}}, 60)}
		p.askEach(t.Context(), t, Hedge{Eager: true})
		if backups := len(p.asked) - 60; backups < 30 || backups > 32 {
			t.Errorf("%d backups were asked", backups)
		}
	})
}

func TestASpentBudgetOnlyDelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: slices.Repeat([]peer{{after: time.Hour, oneWay: true}, {after: time.Hour, oneWay: true}, {}}, 10)}
		if took := p.askEach(t.Context(), t, Hedge{}); took > 2*(suspectAfter+2*minPingInterval)+5*overdraftInterval {
			t.Errorf("with two thirds of the nodes lost, it took %v", took)
		}
	})
}

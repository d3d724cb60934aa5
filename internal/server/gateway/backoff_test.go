package gateway_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// The interface has three quarters of the speed for which the pace was set. A gateway that did not
// pause would lose a quarter of the outcomes, less the queue: 900.
func TestOutcomesPauseWhenTheInterfaceDropsSome(t *testing.T) {
	const count, perSecond = 6000, 40_000
	withFixture(t, 1, 2*count, func(f *fixture) {
		link := &slowInterface{interval: time.Second / (perSecond * 3 / 4), queue: 600}
		s := f.start(0, link.install, func(cfg *gateway.Config) {
			cfg.Datagrams = perSecond
			cfg.Dropped = func() uint64 {
				link.mu.Lock()
				defer link.mu.Unlock()
				return uint64(link.dropped)
			}
		})
		uploadAll(s, 1, s.newClients(count, 0, count))
		f.sleepUntil(1, 0)
		link.activate()
		f.sleepUntil(1, commitTime+count*link.interval+50*time.Millisecond)

		link.mu.Lock()
		defer link.mu.Unlock()
		t.Log(link.dropped)
		if sent := len(link.peers); sent+link.dropped != count || link.dropped > count/40 {
			f.Errorf("%d outcomes left the interface, and it dropped %d", sent, link.dropped)
		}
	})
}

func TestDropsThatNeverEndOnlyHalveThePace(t *testing.T) {
	const count, perSecond = 6000, 40_000
	withFixture(t, 1, 2*count, func(f *fixture) {
		var dropped atomic.Uint64
		s := f.start(0, func(cfg *gateway.Config) {
			cfg.Datagrams = perSecond
			cfg.Dropped = func() uint64 { return dropped.Add(1) }
		})
		uploads := uploadAll(s, 1, s.newClients(count, 0, count))

		f.sleepUntil(1, commitTime+time.Second+2*count*time.Second/perSecond)
		for c, u := range uploads {
			if n := f.replies(c.receive(s), u); n != 1 {
				f.Fatalf("an outcome came %d times", n)
			}
		}
	})
}

package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// One client has had quick rounds to itself. The first of the crowd to upload must already be told of the others.
func TestTheSpreadAllowsForACrowdThatHasOnlyAskedForKeys(t *testing.T) {
	const quota, perSecond = 300, 100
	for _, count := range []int{200, 2 * quota} {
		withFixture(t, 1, quota, func(f *fixture) {
			s := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = perSecond })
			c := s.newClient(0)
			c.expectedIn(s, 1)

			f.sleepUntil(2, -period/2)
			for _, other := range s.newClients(count, 1, count) {
				other.send(s, keysOf(2))
			}
			want := 2 * time.Duration(min(count, f.net.At(2).GatewayQuota())) * time.Second / perSecond
			if expected, spread := c.expectedIn(s, 2); !near(spread, want) || expected < spread {
				f.Errorf("with %d clients, E is %v and S is %v, want an S of %v", count, expected, spread, want)
			}
			if _, spread := c.expectedIn(s, 3); spread > time.Second/10 {
				f.Errorf("the crowd never uploaded, but S is still %v", spread)
			}
		})
	}
}

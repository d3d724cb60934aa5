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

// In a slow round, claims arrive through the interface by which the outcomes leave.
func TestClaimsCountAgainstThePaceOfOutcomes(t *testing.T) {
	const count, perSecond, claimsPerSecond = 1000, 400, 200
	withFixture(t, 1, 2000, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = perSecond })
		uploads := uploadAll(s, 1, s.newClients(count, 0, count))
		claimants := s.newClients(2*claimsPerSecond, count, count)

		f.sleepUntil(1, commitTime)
		for _, c := range claimants {
			c.send(s, claimOf(upload(2)))
			time.Sleep(time.Second / claimsPerSecond)
		}
		sent := 0
		for c, u := range uploads {
			sent += f.replies(c.receive(s), u)
		}
		const want, batch = 2 * (perSecond - claimsPerSecond), 64
		if sent < want || sent > want+3*batch {
			f.Errorf("%d outcomes left in two seconds, want about %d", sent, want)
		}
	})
}

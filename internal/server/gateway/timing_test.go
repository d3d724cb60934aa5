package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

func TestAGatewayWithAPaceAtFirstAllowsForItsShareOfTheCapacity(t *testing.T) {
	const perSecond = 200
	withFixture(t, 1, 300, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = perSecond })
		c := s.newClient(0)

		want := 2 * time.Duration(f.net.Newest().Capacity) * time.Second / perSecond
		if _, spread := c.expectedIn(s, 1); !near(spread, want) {
			f.Errorf("S is %v, want %v", spread, want)
		}
		if _, spread := c.expectedIn(s, 2); spread > time.Second/10 {
			f.Errorf("the first round had one client, but S is still %v", spread)
		}
	})
}

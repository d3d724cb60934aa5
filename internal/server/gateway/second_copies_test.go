package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// Second copies that leave after half a period would share the link with the next round's uploads.
func TestSecondCopiesAreLeftOutOnlyIfTheyAreLateAndTheLinkIsBusy(t *testing.T) {
	for _, c := range []struct {
		commit       time.Duration
		queued, want int
	}{
		{commitTime, 20, 1},
		{period * 6 / 10, 0, 1},
		{period * 6 / 10, 20, 0},
	} {
		withFixture(t, 2, 100, func(f *fixture) {
			f.slower = c.commit - commitTime
			first := f.start(0)
			second := f.start(1, func(cfg *gateway.Config) { cfg.Sockets[0] = standingQueue{cfg.Sockets[0], c.queued} })
			client, u := first.newClient(0), upload(1)
			client.ask(first, u)
			client.send(second, claimOf(u))

			f.sleepUntil(1, c.commit+time.Second)
			if got := f.replies(client.receive(second), u); got != c.want {
				f.Errorf("%+v: %d second copies came", c, got)
			}
			if got := client.ask(second, claimOf(u)); f.replies(got, u) != 1 {
				f.Errorf("%+v: a later claim got %v", c, got)
			}
		})
	}
}

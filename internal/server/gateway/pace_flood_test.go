package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// Strangers claim invented onions of the round before, faster than the ceiling lets outcomes leave. Second copies that
// waited for the end of that would also keep their round's table in memory, and each later round's.
func TestAFloodOfClaimsDoesNotStopSecondCopies(t *testing.T) {
	const copies, perSecond, tick = 200, 500, 250 * time.Millisecond
	withFixture(t, 2, 2*copies, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = perSecond })
		s.newClient(0).ask(s, upload(1))
		f.sleepUntil(2, -period/4)
		home := f.start(1)
		uploads := uploadAll(home, 2, f.newClients(copies, 0, copies))
		time.Sleep(time.Second)
		for c, u := range uploads {
			c.receive(home)
			c.send(s, claimOf(u))
		}

		f.sleepUntil(2, commitTime-time.Second)
		for end := time.Now().Add(period / 2); time.Now().Before(end); time.Sleep(tick) {
			for k, stranger := range f.newClients(perSecond/2, copies, perSecond) {
				stranger.send(s, claimOf(inShard(uint16(k%2), upload(1))))
			}
		}
		replied := 0
		for c, u := range uploads {
			replied += f.replies(c.receive(s), u)
		}
		if replied != copies {
			f.Errorf("%d of %d second copies were sent", replied, copies)
		}
	})
}

package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// A standingQueue always has so many datagrams unsent.
type standingQueue struct {
	gateway.Socket
	datagrams int
}

func (q standingQueue) Unsent() int { return q.datagrams * memoryPerDatagram }

// A flood's answers keep the queue at one length. TestNothingThatAGatewaySeesStopsItsOutcomes has this limit for a longer one.
func TestAStandingQueueOfAnyLengthDoesNotStopOutcomes(t *testing.T) {
	const count, perSecond = 3000, 600
	for _, datagrams := range []int{100, 200, 300, 400} {
		withFixture(t, 1, 2*count, func(f *fixture) {
			s := f.start(0, func(cfg *gateway.Config) { cfg.Sockets[0] = standingQueue{cfg.Sockets[0], datagrams} })
			uploads := uploadAll(s, 1, s.newClients(count, 0, count))
			f.sleepUntil(1, commitTime+count*time.Second/perSecond+100*time.Millisecond)
			replied := 0
			for c, u := range uploads {
				replied += f.replies(c.receive(s), u)
			}
			if replied != count {
				f.Errorf("behind %d datagrams, %d outcomes came in time", datagrams, replied)
			}
		})
	}
}

package gateway_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Lookups are overdue when the servers are overloaded. If each of them had the replicas asked
// whether its round has expired, that would add most to the load just then.
func TestOverdueLookupsShareOneQuestionToTheReplicas(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		var asked atomic.Int64
		f.override = func(endpoint string, round uint64) ([]byte, bool) {
			if endpoint == "outcome" && round == 1 {
				asked.Add(1)
			}
			return nil, false
		}
		s := f.start(0, overloadSlowLookups(f, 2*period))
		client, u := s.newClient(0), upload(1)
		client.ask(s, u)

		f.sleepUntil(1, period/5)
		for _, other := range s.newClients(40, 1, 40) {
			other.send(s, claimOf(upload(1)))
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(6 * time.Second)

		before := asked.Load()
		time.Sleep(20 * time.Second)
		want := int64(4 * len(f.net.All(1, netconf.Replica))) // each replica, every 5 s
		if got := asked.Load() - before; got != want {
			f.Errorf("%d questions in 20 s, want %d", got, want)
		}

		f.sleepUntil(7, 0)
		if got := client.receive(s).outcomes(); len(got) != 1 {
			f.Errorf("the uploader had the outcomes %v", got)
		}
		before = asked.Load()
		time.Sleep(period)
		if got := asked.Load() - before; got > 0 {
			f.Errorf("%d questions after the last lookup had ended", got)
		}
	})
}

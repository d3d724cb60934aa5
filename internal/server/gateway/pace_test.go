package gateway_test

import (
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// A slowInterface is a socket on a network interface that sends one datagram in each
// interval. It has a short queue, and drops what does not fit.
type slowInterface struct {
	gateway.Socket
	interval time.Duration
	queue    int

	mu      sync.Mutex
	active  bool
	emptyAt time.Time
	dropped int
	peers   []netip.AddrPort // of the datagrams that were sent, in order
}

func (s *slowInterface) WriteBatch(datagrams []gateway.Datagram) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.active {
		s.Socket.WriteBatch(datagrams)
		return
	}

	for k := range datagrams {
		backlog := max(time.Until(s.emptyAt), 0)
		if backlog >= time.Duration(s.queue)*s.interval {
			s.dropped++
			continue
		}
		s.emptyAt = time.Now().Add(backlog + s.interval)
		s.peers = append(s.peers, datagrams[k].Peer)
		s.Socket.WriteBatch(datagrams[k : k+1])
	}
}

// Sending every outcome takes longer than a repeat normally waits. None may be dropped, and
// no repeat may delay a first copy.
func TestDatagramOutcomesArePacedAndRepeatsComeLast(t *testing.T) {
	const count, perSecond = 400, 200
	withFixture(t, 1, 1000, func(f *fixture) {
		link := &slowInterface{interval: time.Second / perSecond, queue: 100}
		s := f.start(0, func(cfg *gateway.Config) {
			link.Socket = cfg.Sockets[0]
			cfg.Sockets[0] = link
			cfg.Datagrams = perSecond
		})

		// The second shard's replies come while the first's are still being sent.
		var firstLookup sync.Once
		f.change(func() {
			f.override = func(route string, round uint64) ([]byte, bool) {
				if route == "lookup" {
					delay := 300 * time.Millisecond
					firstLookup.Do(func() { delay = 0 })
					time.Sleep(delay)
				}
				return nil, false
			}
		})

		uploads := map[*client]wire.Upload{}
		for k := range count {
			c := s.provedClient(k)
			uploads[c] = upload(2)
		}
		f.sleepUntil(2, -period/2)
		for c, u := range uploads {
			c.send(s, u)
		}

		f.sleepUntil(2, 0)
		link.mu.Lock()
		link.active = true
		link.mu.Unlock()
		f.sleepUntil(2, commitTime+2*count*time.Second/perSecond+time.Second)

		link.mu.Lock()
		defer link.mu.Unlock()
		if link.dropped > 0 {
			f.Fatalf("the interface dropped %d datagrams", link.dropped)
		}
		for c, u := range uploads {
			if n := f.replies(c.receive(s), u); n != 2 {
				f.Fatalf("an outcome came %d times", n)
			}
		}
		served := map[netip.AddrPort]bool{}
		for _, peer := range link.peers[:count] {
			served[peer] = true
		}
		if len(served) < count {
			f.Errorf("%d first copies were sent after a repeat", count-len(served))
		}
	})
}

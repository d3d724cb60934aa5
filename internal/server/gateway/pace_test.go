package gateway_test

import (
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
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

// activate ends the time in which the interface takes everything.
func (s *slowInterface) activate() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active = true
}

// install is an option of fixture.start. It gives the gateway the interface's rate as its pace.
func (s *slowInterface) install(cfg *gateway.Config) {
	s.Socket = cfg.Sockets[0]
	cfg.Sockets[0] = s
	cfg.Datagrams = int(time.Second / s.interval)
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

// Half of the clients uploaded here, and half send hedged claims. No outcome may be dropped,
// and no hedged one may delay an uploader's.
func TestDatagramOutcomesArePacedAndHedgesComeLast(t *testing.T) {
	const count, perSecond = 400, 200
	withFixture(t, 2, 1000, func(f *fixture) {
		link := &slowInterface{interval: time.Second / perSecond, queue: 100}
		s := f.start(0, link.install)
		other := f.start(1)

		uploads := map[*client]wire.Request{}
		uploadedHere := map[netip.AddrPort]bool{}
		f.sleepUntil(2, -period/2)
		for k := range 2 * count {
			c := s.newClient(k)
			uploads[c] = upload(2)
			if k%2 == 0 {
				uploadedHere[c.address] = true
				c.send(s, uploads[c])
			} else {
				c.send(other, uploads[c])
				c.send(s, claimOf(uploads[c]))
			}
		}

		f.sleepUntil(2, 0)
		link.activate()
		f.sleepUntil(2, commitTime+2*count*time.Second/perSecond+time.Second)

		link.mu.Lock()
		defer link.mu.Unlock()
		if link.dropped > 0 {
			f.Fatalf("the interface dropped %d datagrams", link.dropped)
		}
		for c, u := range uploads {
			if n := f.replies(c.receive(s), u); n != 1 {
				f.Fatalf("an outcome came %d times", n)
			}
		}
		for _, peer := range link.peers[:count] {
			if !uploadedHere[peer] {
				f.Fatal("a hedged claim was answered before an upload")
			}
		}
	})
}

// Both transports' outcomes leave through one interface, whose queue is short.
func TestOutcomesOverTLSCountAgainstThePaceOfDatagrams(t *testing.T) {
	const count, perSecond = 1000, 400
	const connections, writes = 200, 100
	withFixture(t, 1, 2000, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) {
			cfg.Datagrams = perSecond
			cfg.Writes = writes
			cfg.MaxConns = connections
		})
		uploads := uploadAll(s, 1, s.newClients(count, 0, count))
		for range connections {
			s.connect(upload(1)).keepReading()
		}

		f.sleepUntil(1, commitTime+2*time.Second)
		sent := 0
		for c, u := range uploads {
			sent += f.replies(c.receive(s), u)
		}
		const want, batch = 2 * (perSecond - writes), 64 // the first batch does not wait, and the last is rounded up
		if sent < want || sent > want+2*batch {
			f.Errorf("%d datagrams left in two seconds, want about %d", sent, want)
		}
	})
}

// A full batch has nothing to wait for, and its receipts must not overflow the interface.
func TestAFullBatchIsAcceptedAtOnceAndAtThePace(t *testing.T) {
	const perSecond = 100_000
	withFixture(t, 1, 2*relay.MaxBatch, func(f *fixture) {
		link := &slowInterface{interval: time.Second / perSecond, queue: 1000}
		s := f.start(0, link.install)
		clients := make([]*client, relay.MaxBatch)
		for k := range clients {
			clients[k] = s.newClient(k)
		}

		f.sleepUntil(1, -period/4)
		link.activate()
		for _, c := range clients {
			c.send(s, upload(1))
		}
		time.Sleep(100 * time.Millisecond)

		receipts := 0
		for _, c := range clients {
			receipts += c.receive(s).count(wire.Accepted)
		}
		if receipts != len(clients) {
			f.Errorf("%d of %d uploads have a receipt", receipts, len(clients))
		}
	})
}

// A client repeats its upload after a quarter of the time that is left.
// If receipts took that long, the repeats would double a burst at the deadline.
func TestAReceiptComesBeforeItsClientRepeats(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		c := s.newClient(0)
		for k, left := range []time.Duration{3 * time.Second, 1500 * time.Millisecond, 750 * time.Millisecond, 400 * time.Millisecond} {
			round := uint64(k + 1)
			f.sleepUntil(round, -left)
			c.send(s, upload(round))
			time.Sleep(left/4 - roundTrip)

			if c.receive(s).count(wire.Accepted) != 1 {
				f.Errorf("an upload with %v left would have been repeated", left)
			}
			time.Sleep(time.Second)
			c.receive(s)
		}
	})
}

// In a slow round every client claims while its outcome is waiting for the pace.
func TestAnOutcomeThatIsAboutToBeSentIsNotLookedUp(t *testing.T) {
	const count, perSecond = 400, 200
	const sentAtOnce = 64 // before the claims come
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = perSecond })
		uploads := uploadAll(s, 1, s.newClients(count, 0, count))
		f.sleepUntil(1, commitTime+100*time.Millisecond)
		for c, u := range uploads {
			c.send(s, claimOf(u))
		}

		f.sleepUntil(1, commitTime+10*time.Second)
		copies := 0
		for c, u := range uploads {
			copies += f.replies(c.receive(s), u)
		}
		if copies < count || copies > count+sentAtOnce {
			f.Errorf("%d clients got %d outcomes", count, copies)
		}
	})
}

// A client's outcome was among the first to be sent, and was lost. Others are still being sent.
func TestAClaimForALostOutcomeIsAnsweredWhileOthersAreSent(t *testing.T) {
	const count, perSecond = 400, 200
	withFixture(t, 2, 1000, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = perSecond })
		c, u := s.newClient(0), upload(1)
		c.ask(s, u)
		for _, other := range s.newClients(count, 1, count) {
			other.send(s, claimOf(upload(1)))
		}

		f.sleepUntil(1, commitTime+200*time.Millisecond)
		c.receive(s)
		if f.replies(c.ask(s, claimOf(u)), u) != 1 {
			f.Error("the claim got no outcome")
		}
	})
}

// The client's first gateway is dead, and the round is so slow that it claims again at its second. Everybody does that
// in a slow round, so it must cost no further Outcome.
func TestARepeatedClaimGetsOneOutcome(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		first, second := f.start(0), f.start(1)
		c, u := first.newClient(0), upload(1)
		c.ask(first, u)
		c.send(second, claimOf(u))
		first.kill()
		f.sleepUntil(1, time.Second)
		c.send(second, claimOf(u))

		f.sleepUntil(1, commitTime+time.Second)
		if n := f.replies(c.receive(second), u); n != 1 {
			f.Errorf("%d copies came", n)
		}
	})
}

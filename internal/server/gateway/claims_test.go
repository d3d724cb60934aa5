package gateway_test

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// An attacker spreads 2,500 invented claims a second over all the kept rounds, so that
// batching by round gains nothing. Each call takes a worker 100 ms.
func TestClaimsCannotOverloadWorkers(t *testing.T) {
	const shards, seconds, perSecond, last = 2, 4, 2500, netconf.RecentRounds
	withFixture(t, 1, 1000, func(f *fixture) {
		var mu sync.Mutex
		var running, most, calls int
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			if endpoint == "lookup" {
				mu.Lock()
				calls++
				running++
				most = max(most, running)
				mu.Unlock()

				time.Sleep(100 * time.Millisecond)
				mu.Lock()
				running--
				mu.Unlock()
			}
			return nil, false
		}
		s := f.start(0)
		f.sleepUntil(last, -period/2)
		victim, u := s.newClient(0), upload(last)
		victim.ask(s, u)
		var attackers []*client
		for k := range 60 {
			attackers = append(attackers, s.newClient(1+k))
		}
		f.sleepUntil(last, commitTime+time.Second)
		victim.receive(s) // as if its outcome had been lost

		for k := range seconds * perSecond {
			attackers[k/last%len(attackers)].send(s, claimOf(upload(uint64(1+k%last))))
			if k == (seconds-1)*perSecond {
				victim.send(s, claimOf(u))
			}
			time.Sleep(time.Second / perSecond)
		}

		mu.Lock()
		defer mu.Unlock()
		if most > shards || calls > shards*(seconds+1)*10 {
			f.Errorf("the workers got %d calls, and up to %d at once", calls, most)
		}
		if f.replies(victim.receive(s), u) != 1 {
			f.Error("an honest claim was not answered within a second")
		}
	})
}

// One client that was in the round claims invented onions as fast as it can.
func TestOneTicketBuysFewSearches(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		attacker := s.newClient(0)
		attacker.ask(s, upload(1))
		f.sleepUntil(1, commitTime+5*time.Second)
		attacker.receive(s)

		for range 80_000 {
			attacker.send(s, claimOf(upload(1)))
		}
		time.Sleep(time.Second)
		if searches := len(s.sentTo(attacker.address)); searches > 100 {
			f.Errorf("one ticket made the workers search for %d invented onions", searches)
		}
	})
}

// An observer with no ticket replays one claim from forged addresses while the workers are slow.
func TestAReplayedClaimCrowdsOutNoOther(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		var slow atomic.Bool
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			if endpoint == "lookup" && slow.Load() {
				time.Sleep(300 * time.Millisecond)
			}
			return nil, false
		}
		s := f.start(0)
		observed, victim := s.newClient(0), s.newClient(1)
		first, second := upload(1), upload(1)
		observed.ask(s, first)
		victim.ask(s, second)
		f.sleepUntil(1, commitTime+5*time.Second)
		victim.receive(s) // as if its outcome had been lost

		slow.Store(true)
		captured := observed.seal(s, claimOf(first))
		for k := range 70_000 {
			s.in <- gateway.Datagram{Peer: netip.AddrPortFrom(addressOf(100+k/100).Addr(), uint16(1+k%100)), Data: captured}
		}
		if f.replies(victim.ask(s, claimOf(second)), second) != 1 {
			f.Error("another client's claim was dropped")
		}
	})
}

// The network replays a client's requests with the client's own address on them.
func TestReplaysAreNotAnsweredAndCostTheClientNothing(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		c := s.newClient(0)
		captured := c.seal(s, upload(1))
		replay := func() {
			for range 5000 {
				s.in <- gateway.Datagram{Peer: c.address, Data: captured}
			}
		}
		replay()
		time.Sleep(time.Second)
		replay()
		time.Sleep(time.Second)
		if answers := len(s.sentTo(c.address)); answers > 10 {
			f.Errorf("10,000 replays got %d answers", answers)
		}

		f.sleepUntil(2, -period/2)
		replay()
		if got := c.ask(s, upload(2)); got.count(wire.Accepted) != 1 {
			f.Errorf("the client's next upload got %v", got)
		}
	})
}

// A gateway that is behind ignores a busy prefix, but not its uploads, and not other prefixes.
func TestABusyPrefixIsShedOnlyWhenTheGatewayIsBehind(t *testing.T) {
	const busy = 300
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		crowded, sparse := s.newClients(busy, 0, 1), s.newClients(20, 1, 10)
		answered := func(clients []*client, frame func() wire.Request, age time.Duration) (n int) {
			for _, c := range clients {
				s.in <- gateway.Datagram{Peer: c.address, Data: c.seal(s, frame()), Age: age}
			}
			time.Sleep(time.Second)
			for _, c := range clients {
				n += min(1, len(c.receive(s)))
			}
			return n
		}
		poll := func() wire.Request { return keysOf(1) }

		if n := answered(crowded, poll, 0); n != busy {
			f.Errorf("a gateway that keeps up answered %d polls", n)
		}
		if n := answered(crowded, poll, time.Second); n > busy/10 {
			f.Errorf("a gateway that is behind answered %d polls", n)
		}
		if n := answered(sparse, poll, time.Second); n != len(sparse) {
			f.Errorf("it answered %d polls from other prefixes", n)
		}
		if n := answered(crowded, func() wire.Request { return upload(1) }, time.Second); n != busy {
			f.Errorf("it answered %d uploads", n)
		}
	})
}

// The client's gateway dies after the deadline, and a flood of invented claims has filled
// what it can of the second gateway's table.
func TestAHedgedClaimBringsTheOutcomeFromASecondGateway(t *testing.T) {
	withFixture(t, 2, 100, func(f *fixture) {
		first, second := f.start(0), f.start(1)
		c := first.newClient(0)
		c.ask(first, upload(1))
		f.sleepUntil(2, -period/2)
		for _, attacker := range first.newClients(2000, 1, 1) {
			attacker.send(second, claimOf(upload(2)))
		}

		u := upload(2)
		c.send(first, u)
		c.send(second, claimOf(u))
		f.sleepUntil(2, time.Second)
		first.kill()
		if got := c.receive(second); len(got) > 0 {
			f.Errorf("a hedged claim got %v", got)
		}

		f.sleepUntil(2, commitTime+200*time.Millisecond)
		if got := c.receive(second); len(got) != 1 || f.replies(got, u) != 1 {
			f.Errorf("the second gateway sent %v", got)
		}
	})
}

// The workers have the replies before the round ends, and it may then abort.
func TestPrefetchedRepliesWaitForTheCommit(t *testing.T) {
	for _, aborts := range []bool{false, true} {
		withFixture(t, 1, 1000, func(f *fixture) {
			var prefetches, lookups atomic.Int32
			f.override = func(endpoint string, _ uint64) ([]byte, bool) {
				switch endpoint {
				case "prefetch":
					prefetches.Add(1)
				case "lookup":
					lookups.Add(1)
				}
				return nil, false
			}
			f.aborts = aborts
			s := f.start(0)
			c, u := s.newClient(0), upload(1)
			c.ask(s, u)

			f.sleepUntil(1, commitTime-time.Millisecond)
			if got := c.receive(s); len(got) > 0 || prefetches.Load() != 1 {
				f.Fatalf("after %d prefetches, and before the round's end, the client got %v", prefetches.Load(), got)
			}
			time.Sleep(2 * time.Millisecond)
			got := c.receive(s)
			switch {
			case len(got) != 1 || lookups.Load() > 0:
				f.Errorf("after the round's end and %d lookups, the client got %v", lookups.Load(), got)
			case aborts && (got[0].Status != wire.Aborted || !got[0].outcome.Proved(f.net)):
				f.Errorf("an aborted round gave %v", got[0])
			case !aborts:
				f.replies(got, u)
			}
		})
	}
}

// The workers that were asked early are silent, and others store the replies.
func TestAStuckPrefetchIsNotWaitedFor(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			if endpoint == "prefetch" {
				time.Sleep(period)
			}
			return nil, false
		}
		s := f.start(0)
		c, u := s.newClient(0), upload(1)
		c.ask(s, u)
		f.sleepUntil(1, commitTime+400*time.Millisecond)
		if f.replies(c.receive(s), u) != 1 {
			f.Error("the outcome has not come")
		}
	})
}

// fromPorts sends copies of a datagram, each from another port of one address.
func (s *server) fromPorts(ports int, d gateway.Datagram) {
	for port := range ports {
		d.Peer = netip.AddrPortFrom(d.Peer.Addr(), uint16(1+port))
		s.in <- d
	}
}

// Each port has a budget of its own, and a gateway spares the uploads of a busy prefix.
func TestAReplayFromManyPortsIsShedWhenTheGatewayIsBehind(t *testing.T) {
	const ports = 5000
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		attacker, u := s.newClient(0), upload(1)
		attacker.ask(s, u)

		s.fromPorts(ports, gateway.Datagram{Peer: addressOf(9), Data: attacker.seal(s, u), Age: time.Second})
		time.Sleep(time.Second)
		s.outMu.Lock()
		defer s.outMu.Unlock()
		if len(s.out) > 100 {
			f.Errorf("%d of %d replays were answered", len(s.out), ports)
		}
	})
}

// A client that has reconnected or restarted has a new ticket, which shows no accepted upload.
// One stranger fills what it can of the round's table, and then of the queue of lookups.
func TestOneAddressCrowdsOutNoClaimWithANewTicket(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			if endpoint == "lookup" {
				time.Sleep(100 * time.Millisecond)
			}
			return nil, false
		}
		first, second := f.start(0), f.start(1)
		u := upload(1)
		first.newClient(0).ask(first, u)
		attacker := second.newClient(9)
		flood := gateway.Datagram{Peer: attacker.address, Data: attacker.seal(second, claimOf(upload(1)))}

		second.fromPorts(3000, flood)
		time.Sleep(time.Second)
		waiting := second.newClient(1)
		waiting.ask(second, claimOf(u))
		f.sleepUntil(1, commitTime+time.Second)
		if f.replies(waiting.receive(second), u) != 1 {
			f.Error("a claim before the commit got no outcome")
		}

		late := second.newClient(2)
		second.fromPorts(10_000, flood)
		if f.replies(late.ask(second, claimOf(u)), u) != 1 {
			f.Error("a claim after the commit got no outcome")
		}
	})
}

// A batch is for one round. A stranger keeps a claim waiting for each kept round, which takes
// 50 datagrams a second. A TLS client would give up its connection after 750 ms.
func TestClaimsForOldRoundsDoNotDelayTheLatest(t *testing.T) {
	const last = netconf.RecentRounds
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			if endpoint == "lookup" {
				time.Sleep(50 * time.Millisecond)
			}
			return nil, false
		}
		s := f.start(0)
		f.sleepUntil(last, -period/2)
		u := upload(last)
		s.newClient(0).ask(s, u)
		attacker, victim := s.newClient(1), s.newClient(2)
		f.sleepUntil(last, commitTime+time.Second)

		for round := uint64(1); round < last; round++ {
			attacker.send(s, claimOf(upload(round)))
		}
		victim.send(s, claimOf(u))
		time.Sleep(400 * time.Millisecond)
		if f.replies(victim.receive(s), u) != 1 {
			f.Error("the claim waited for all the older rounds")
		}
	})
}

// If all of a gateway's clients are behind a few NATs, every prefix is busy. With no answers they
// would take UDP for blocked, and their handshakes would keep the gateway behind for ever.
func TestAGatewayThatIsBehindStillAnswersACrowdedPrefixAtAnOrdinaryRate(t *testing.T) {
	const quota = 300
	withFixture(t, 1, quota, func(f *fixture) {
		s := f.start(0)
		crowd := s.newClients(quota, 0, 1)
		for _, c := range crowd {
			s.in <- gateway.Datagram{Peer: c.address, Data: c.seal(s, keysOf(1)), Age: time.Second}
			time.Sleep(period / quota)
		}
		time.Sleep(time.Second)

		answered := 0
		for _, c := range crowd {
			answered += min(1, len(c.receive(s)))
		}
		if answered < quota*9/10 {
			f.Errorf("it answered %d polls of %d", answered, quota)
		}
	})
}

// Copies of an onion all belong to one shard. If each row were looked up, one ticket could make
// one worker send a quota of replies to every gateway, just when the round waits for that worker.
func TestOneTicketCannotAimLookupsAtOneWorker(t *testing.T) {
	const ports, clients = 1000, 20
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		attacker, copied := s.newClient(0), upload(1)
		attacker.ask(s, copied)
		for port := range uint16(ports) {
			attacker.address = netip.AddrPortFrom(attacker.address.Addr(), 2000+port)
			attacker.send(s, claimOf(copied))
		}
		honest := s.newClients(clients, 1, clients)
		var uploads []wire.Request
		for k, c := range honest {
			uploads = append(uploads, upload(1))
			c.send(s, uploads[k])
		}
		f.sleepUntil(1, commitTime+time.Second)

		f.change(func() {
			if f.sought > clients+2 { // the attacker has an urgent row and others
				f.Errorf("the workers looked up %d IDs for %d onions", f.sought, clients+1)
			}
		})
		for k, c := range honest {
			if f.replies(c.receive(s), uploads[k]) != 1 {
				f.Errorf("client %d did not get one reply", k)
			}
		}
	})
}

// A client's rows share one lookup, and each must still get that client's reply.
func TestEveryAddressOfAClientGetsItsReply(t *testing.T) {
	const clients, addresses = 20, 3
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		sent := map[*client]wire.Request{}
		for _, c := range s.newClients(clients, 0, clients) {
			u := upload(1)
			for k := range uint16(addresses) {
				moved := *c
				moved.address = netip.AddrPortFrom(c.address.Addr(), 100+k)
				moved.send(s, u)
				sent[&moved] = u
			}
		}
		f.sleepUntil(1, commitTime+time.Second)

		for c, u := range sent {
			if f.replies(c.receive(s), u) != 1 {
				f.Errorf("%v did not get one reply", c.address)
			}
		}
	})
}

// The attacker's rows come first in the table, and sending all their outcomes takes a second.
func TestOneUploadFromManyPortsDelaysNoOutcome(t *testing.T) {
	const ports, clients = 2000, 20
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = ports })
		attacker, copied := s.newClient(0), upload(1)
		for port := range uint16(ports) {
			attacker.address = netip.AddrPortFrom(attacker.address.Addr(), 2000+port)
			attacker.send(s, copied)
		}
		honest := s.newClients(clients, 1, clients)
		var uploads []wire.Request
		for k, c := range honest {
			uploads = append(uploads, upload(1))
			c.send(s, uploads[k])
		}
		f.sleepUntil(1, commitTime+200*time.Millisecond)

		for k, c := range honest {
			if f.replies(c.receive(s), uploads[k]) != 1 {
				f.Errorf("client %d waited behind the copies", k)
			}
		}
	})
}

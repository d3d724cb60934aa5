package gateway_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func (s *server) provedClients(first, n int) (clients []*client) {
	for number := range n {
		clients = append(clients, s.provedClient(first+number))
	}
	return clients
}

// uploadAll has each client upload at the gateway that at chooses, and returns those that were accepted.
func uploadAll(round uint64, clients []*client, at func(*client) *server) (accepted []*client) {
	servers := make([]*server, len(clients))
	for k, c := range clients {
		servers[k] = at(c)
		c.receive(servers[k])
		c.send(servers[k], upload(round))
	}
	time.Sleep(time.Second)
	for k, c := range clients {
		if len(all[wire.Accepted](c.receive(servers[k]))) > 0 {
			accepted = append(accepted, c)
		}
	}
	return accepted
}

func only(s *server) func(*client) *server { return func(*client) *server { return s } }

// Five times the capacity of newcomers upload first in every round. One gateway dies,
// and later starts again.
func TestAFloodDisplacesNobody(t *testing.T) {
	const gateways, capacity, each = 3, 240, 50
	withFixture(t, gateways, capacity, func(f *fixture) {
		var servers []*server
		var established, flood []*client
		for index := range gateways {
			s := f.start(index)
			servers = append(servers, s)
			established = append(established, uploadAll(1, s.provedClients(index*each, each), only(s))...)
		}
		if len(established) != gateways*each {
			f.Fatalf("an empty network accepted %d of %d", len(established), gateways*each)
		}
		flood = servers[0].provedClients(1000, 5*capacity)

		const dies, returns = 4, 8
		for round := uint64(2); round <= returns+2; round++ {
			f.sleepUntil(round, -period*2/3)
			down := dies <= round && round < returns
			if round == dies {
				servers[0].kill()
				f.change(func() { f.news.Down = []int{0} })
			}
			if round == returns {
				servers[0] = f.start(0)
				f.change(func() { f.news.Down = nil })
			}
			time.Sleep(time.Second)
			usual := func(c *client) *server {
				gateway := int(c.ticket.Home)
				if c.ticket.Home == wire.NoGateway {
					gateway = int(c.address.Addr().As4()[2]) % gateways
				}
				if down && gateway == 0 {
					gateway = min(int(c.ticket.Backup), gateways-1)
				}
				return servers[gateway]
			}

			uploadAll(round, flood, usual)
			if in := len(uploadAll(round, established, usual)); in != len(established) || f.inRound(round) > capacity {
				f.Errorf("round %d has %d onions, and %d of %d established clients", round, f.inRound(round), in, len(established))
			}
		}
	})
}

func TestAPlaceIsHonouredAtOneGatewayAtATime(t *testing.T) {
	const share = 32
	withFixture(t, 3, 3*share, func(f *fixture) {
		servers := []*server{f.start(0), f.start(1), f.start(2)}
		c := uploadAll(1, servers[0].provedClients(0, 1), only(servers[0]))[0]
		backup, third := servers[c.ticket.Backup], servers[3-c.ticket.Backup]

		f.sleepUntil(2, -period/2)
		for k, s := range servers {
			uploadAll(2, s.provedClients(100*(k+1), 2*share), only(s))
		}
		u := upload(2)
		got := all[wire.Refused](c.ask(backup, u))
		if len(got) != 1 || got[0].Reason != wire.Full || got[0].RetryMillis > 2000 {
			f.Errorf("with its home up, its backup said %v", got)
		}

		f.change(func() { f.news.Down = []int{0} })
		time.Sleep(time.Second)
		if got := c.ask(third, u); refusal(got) != wire.Full {
			f.Errorf("a third gateway said %v", got)
		}
		if got := c.ask(backup, u); len(all[wire.Accepted](got)) != 1 || c.ticket.Home != 0 {
			f.Errorf("with its home down, its backup said %v", got)
		}

		// The place also holds on TLS, but only for whoever has the ticket's key.
		stolen := c.ticket
		stolen.Key[0] ^= 1
		if got := listen(servers[0].connect(stolen, upload(2)), time.Second); refusal(got) != wire.Full {
			f.Errorf("a ticket without its key got %v", got)
		}
		if got := listen(servers[0].connect(c.ticket, u), time.Second); len(all[wire.Accepted](got)) != 1 {
			f.Errorf("on TLS its home said %v", got)
		}
	})
}

// Attackers hold every place that can be reserved, and upload first. Latecomers still
// get their part of the lottery, and more than that if the attackers share a prefix.
func TestTheLotteryGivesLatecomersAChance(t *testing.T) {
	const capacity, honest, rounds = 1600, 200, 5
	for _, onePrefix := range []bool{false, true} {
		withFixture(t, 1, capacity, func(f *fixture) {
			s := f.start(0)
			attackers := s.provedClients(0, capacity+honest)
			latecomers := s.provedClients(10_000, honest)
			if onePrefix {
				for k, c := range attackers {
					c.address = netip.AddrPortFrom(attackers[0].address.Addr(), uint16(k+1))
					c.send(s, wire.Poll{})
				}
				time.Sleep(time.Second)
			}

			first := f.net.RoundAt(time.Now()) + 1
			var won []int
			for round := first; round < first+2+rounds; round++ {
				f.sleepUntil(round, -period/2)
				uploadAll(round, attackers, only(s))
				won = append(won, len(uploadAll(round, latecomers, only(s))))
			}

			// There are 100 lottery places. With 300 attackers entering, 200 latecomers expect 40
			// of them, or 92 if the attackers count as 16. The limits are 6 standard deviations lower.
			total := 0
			for _, n := range won[2:] {
				total += n
			}
			if least := map[bool]int{false: 110, true: 330}[onePrefix]; total < least || slices.Max(won) > capacity/16 {
				f.Errorf("attackers in one prefix: %v; latecomers won %v", onePrefix, won)
			}
		})
	}
}

func TestAnUnusedPlaceLapses(t *testing.T) {
	const capacity = 32
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		uploadAll(1, s.provedClients(0, capacity), only(s))
		newcomers := s.provedClients(100, capacity/2)
		in := 0
		for round := uint64(2); round <= 8; round++ {
			f.sleepUntil(round, -period/2)
			in = len(uploadAll(round, newcomers, only(s)))
			if round <= 4 && in > capacity/16 {
				f.Errorf("round %d took %d newcomers, although the places were still reserved", round, in)
			}
		}
		if in != len(newcomers) {
			f.Errorf("long after the others left, %d of %d newcomers got in", in, len(newcomers))
		}
	})
}

func TestAClientThatStaysAwayFromHomeMovesItsPlace(t *testing.T) {
	const share = 32
	withFixture(t, 2, 2*share, func(f *fixture) {
		servers := []*server{f.start(0), f.start(1)}
		clients := uploadAll(1, servers[0].provedClients(0, 1), only(servers[0]))
		for round := uint64(2); round <= 5; round++ {
			f.sleepUntil(round, -period/2)
			uploadAll(round, clients, only(servers[1]))
			if home := clients[0].ticket.Home; (home == 0) != (round == 2) {
				f.Errorf("after round %d its home is %d", round, home)
			}
		}

		f.sleepUntil(6, -period/2)
		uploadAll(6, servers[1].provedClients(100, 2*share), only(servers[1]))
		if len(uploadAll(6, clients, only(servers[1]))) != 1 {
			f.Error("a flood displaced a client that had uploaded in every round")
		}
	})
}

func TestARestartDoesNotDrawTheLotteryAgain(t *testing.T) {
	const capacity = 160
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		established := uploadAll(1, s.provedClients(0, capacity-capacity/16), only(s))
		f.sleepUntil(2, -period*2/3)
		uploadAll(2, s.provedClients(1000, capacity), only(s))

		s.kill()
		s = f.start(0)
		uploadAll(2, s.provedClients(2000, capacity), only(s))
		if in := len(uploadAll(2, established, only(s))); in != len(established) || f.inRound(2) > capacity {
			f.Errorf("the round has %d onions, and %d of %d established clients", f.inRound(2), in, len(established))
		}
	})
}

func TestARestartAfterALongStallDoesNotReviveALapsedTicket(t *testing.T) {
	const lastCommit = netconf.Retention + 2
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(route string, round uint64) ([]byte, bool) {
			return record.Outcome.Encode(record.Ended{}), route == "outcome" && round > lastCommit
		}
		s := f.start(0)
		idle := s.provedClient(0)
		uploadAll(1, s.provedClients(1, 1), only(s))

		f.sleepUntil(lastCommit+netconf.Retention+2, period/2)
		s.kill()
		s = f.start(0)
		if got := idle.ask(s, wire.Poll{}); refusal(got) != wire.Renew {
			f.Errorf("a lapsed ticket got %v", got)
		}
	})
}

func TestALotteryWinnerGetsItsReplyElsewhereDuringAFloodOfClaims(t *testing.T) {
	const share = 32
	withFixture(t, 2, 2*share, func(f *fixture) {
		first, second := f.start(0), f.start(1)
		uploadAll(1, first.provedClients(0, share-share/16), only(first))
		winner, u := first.provedClient(100), upload(1)
		if len(all[wire.Accepted](winner.ask(first, u))) != 1 || winner.ticket.Home != wire.NoGateway {
			f.Fatal("the client did not win an unreserved place")
		}
		first.kill()
		flood := second.provedClients(1000, 5000)

		f.sleepUntil(1, commitTime+5*time.Second)
		for range 16 { // enough to use up the budget for searches
			time.Sleep(250 * time.Millisecond)
			for _, c := range flood {
				c.send(second, claimOf(upload(1)))
			}
		}
		if f.replies(winner.ask(second, claimOf(u)), u) != 1 {
			f.Error("its claim was dropped")
		}
	})
}

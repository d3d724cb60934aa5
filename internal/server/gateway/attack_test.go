package gateway_test

import (
	"encoding/json"
	"math"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// moveInto gives clients proved addresses in the /24 of another client.
func (s *server) moveInto(neighbour *client, clients []*client) {
	for k, c := range clients {
		c.address = netip.AddrPortFrom(neighbour.address.Addr(), uint16(2000+k))
		c.send(s, wire.Poll{})
	}
	time.Sleep(time.Second)
	for _, c := range clients {
		c.receive(s)
	}
}

// revoke revokes a node, and has the replicas supply a new ticket key.
func (f *fixture) revoke() ticket.KeyID {
	root := f.founders.Authorities[0]
	err := f.net.Revoke(root.Revoke(f.founders.Authorities[1].Cert, time.Now()))
	if err != nil {
		f.Fatal(err)
	}

	key := record.TicketKey{ID: ticket.KeyID{2}, Secret: [32]byte{2}, Round: 1, Revoked: f.net.LastRevocation(1)}
	f.change(func() { f.news.Keys = append(f.news.Keys, key) })
	time.Sleep(20 * time.Second)
	return key.ID
}

// forge makes a ticket with a place at gateway 0, as the thief of a gateway can.
func forge(serial byte) wire.Ticket {
	stolen := ticket.SealingKey{ID: ticket.KeyID{1}, Secret: [32]byte{1}}
	contents := ticket.Contents{Serial: ticket.Serial{serial}, Issued: 1, Admitted: 1 << 60}
	return wire.Ticket{Key: contents.Key, Ticket: stolen.Seal(&contents)}
}

// One client with a place claims invented onions as fast as it can.
func TestOneTicketBuysFewSearches(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		attacker := uploadAll(1, s.provedClients(0, 1), only(s))[0]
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

// An observer with no ticket replays one claim while the workers are slow.
func TestAReplayedClaimCrowdsOutNoOther(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		var slow atomic.Bool
		f.override = func(route string, _ uint64) ([]byte, bool) {
			if route == "lookup" && slow.Load() {
				time.Sleep(300 * time.Millisecond)
			}
			return nil, false
		}
		s := f.start(0)
		observed, victim := s.provedClient(0), s.provedClient(1)
		first, second := upload(1), upload(1)
		observed.ask(s, first)
		victim.ask(s, second)
		f.sleepUntil(1, commitTime+5*time.Second)
		victim.receive(s) // as if its outcome had been lost

		slow.Store(true)
		captured := observed.seal(s, claimOf(first))
		for range 70_000 {
			s.in <- gateway.Datagram{Peer: netip.MustParseAddrPort("192.0.2.1:1"), Data: captured}
		}
		if f.replies(victim.ask(s, claimOf(second)), second) != 1 {
			f.Error("another client's claim was dropped")
		}
	})
}

// A ticket stays valid after its successor is issued. Attackers always show their oldest.
func TestOldTicketsDoNotCloseTheLottery(t *testing.T) {
	const capacity = 320
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		attackers := s.provedClients(0, capacity*3/8)
		newcomers := s.provedClients(1000, capacity/32)
		issued := map[uint64][]wire.Ticket{}

		for round := uint64(1); round <= 10; round++ {
			f.sleepUntil(round, -period/2)
			for k, old := range issued[max(round, 4)-3] {
				attackers[k].receive(s)
				attackers[k].ticket = old
			}
			uploadAll(round, attackers, only(s))
			for _, c := range attackers {
				issued[round] = append(issued[round], c.ticket)
			}
			if round < 4 {
				continue
			}
			if in := len(uploadAll(round, newcomers, only(s))); in == 0 {
				f.Errorf("round %d refused every newcomer, with %d of %d places used", round, f.inRound(round), capacity)
			}
		}
	})
}

// While intake is not open nobody is sent Accepted, so honest clients show old tickets too.
func TestAStallDoesNotFillTheGateway(t *testing.T) {
	const capacity = 320
	withFixture(t, 1, capacity, func(f *fixture) {
		f.override = func(route string, round uint64) ([]byte, bool) {
			stalled := 2 <= round && round <= 4
			if route == "outcome" && stalled && time.Now().Before(f.net.Deadline(round)) {
				return nil, true
			}
			if route == "outcome" && stalled {
				return record.Outcome.Encode(record.Ended{}), true
			}
			return nil, route == "intake" && stalled
		}
		s := f.start(0)
		established := s.provedClients(0, capacity/2)
		newcomers := s.provedClients(1000, capacity/4)
		for round := uint64(1); round <= 5; round++ {
			f.sleepUntil(round, -period/2)
			uploadAll(round, established, only(s))
		}

		if in := len(uploadAll(5, newcomers, only(s))); in != len(newcomers) {
			f.Errorf("after a stall, a gateway that is half full took %d of %d newcomers", in, len(newcomers))
		}
	})
}

// The gateway restarts, and the first replica to answer it has restarted too.
func TestARestartKeepsPlacesIfOneReplicaHasForgottenThem(t *testing.T) {
	const capacity = 64
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		established := uploadAll(1, s.provedClients(0, capacity/2), only(s))
		flood := s.provedClients(1000, 2*capacity)
		f.sleepUntil(2, -period*2/3)
		s.kill()
		time.Sleep(time.Second)

		var calls atomic.Int32
		forgetful := nt.Must(json.Marshal(record.GatewayNews{Keys: f.news.Keys}))
		f.change(func() {
			f.override = func(route string, _ uint64) ([]byte, bool) {
				if route != "gateways" {
					return nil, false
				}
				if calls.Add(1) == 1 {
					return forgetful, true
				}
				time.Sleep(time.Millisecond)
				return nil, false
			}
		})
		s = f.start(0)

		for round := uint64(2); round <= 7; round++ {
			f.sleepUntil(round, -period/2)
			uploadAll(round, flood, only(s))
			if in := len(uploadAll(round, established, only(s))); in != len(established) {
				f.Errorf("round %d has %d of %d established clients", round, in, len(established))
			}
		}
	})
}

// The thief of a gateway reports counts for a distant round. The gateway is then replaced.
func TestAThiefsReportDoesNotDisableTheReplacement(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.admitted[0] = record.Admissions{Round: 1 << 40}
		s := f.start(0)
		clients := s.provedClients(0, 10)
		for round := uint64(1); round <= 4; round++ {
			f.sleepUntil(round, -period/2)
			if in := len(uploadAll(round, clients, only(s))); in != len(clients) {
				f.Errorf("round %d of an empty network took %d of %d clients", round, in, len(clients))
			}
		}
	})
}

// A thief shows a forged ticket on a connection, and keeps that open through the revocation.
func TestAForgedPlaceDoesNotSurviveARevocation(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		conn := s.connect(forge(1))
		listen(conn, time.Second)
		newKey := f.revoke()

		conn.Write(wire.Append(nil, wire.Poll{}))
		for _, got := range all[wire.Ticket](listen(conn, time.Second)) {
			if got.Ticket.KeyID() == newKey && got.Home != wire.NoGateway {
				f.Error("a forged place was sealed under the new key")
			}
		}
	})
}

func TestRepeatingAnUploadDoesNotBringARevokedPlaceBack(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		thief := s.provedClient(0)
		f.sleepUntil(2, -period+time.Second)
		conn := s.connect(thief.ticket, wire.Poll{})
		listen(conn, time.Second)
		u := upload(2)
		thief.ask(s, u)
		f.revoke()

		go conn.Write(wire.Append(nil, u))
		oldKey := ticket.SealingKey{ID: ticket.KeyID{1}, Secret: [32]byte{1}}
		newKey := ticket.SealingKey{ID: ticket.KeyID{2}, Secret: [32]byte{2}}
		before := nt.Must(oldKey.Open(&thief.ticket.Ticket))
		got := all[wire.Ticket](listen(conn, time.Second))
		if len(got) != 1 || nt.Must(newKey.Open(&got[0].Ticket)).Serial == before.Serial {
			f.Errorf("it got %d tickets, or kept its serial", len(got))
		}
	})
}

// A stolen replica hands out a key that claims to be newer than any revocation.
func TestAPlantedKeyDoesNotSurviveARevocation(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		planted := record.TicketKey{ID: ticket.KeyID{9}, Secret: [32]byte{9}, Round: 100_000, Revoked: math.MaxInt64}
		f.change(func() { f.news.Keys = append(f.news.Keys, planted) })
		time.Sleep(3 * time.Second)

		f.change(func() { f.news.Keys = f.news.Keys[:1] })
		newKey := f.revoke()
		if got := s.newClient(1).ticket.Ticket.KeyID(); got != newKey {
			f.Errorf("tickets are sealed under key %v, want %v", got, newKey)
		}
	})
}

// A ticket from before a revocation is a newcomer's, during its grace period too.
func TestAnOldTicketHoldsNoPlaceDuringItsGrace(t *testing.T) {
	const capacity = 32
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		old := uploadAll(1, s.provedClients(0, 1), only(s))
		f.sleepUntil(1, time.Second)
		f.revoke()

		renewed := all[wire.Ticket](listen(s.connect(old[0].ticket, wire.Poll{}), time.Second))
		if len(renewed) != 1 || renewed[0].Home != wire.NoGateway {
			f.Errorf("the handshake gave %d tickets, or the old place", len(renewed))
		}
		round := f.net.RoundAt(time.Now())
		uploadAll(round, s.provedClients(100, capacity-capacity/16), only(s))
		f.sleepUntil(round+1, -period/2)
		uploadAll(round+1, s.provedClients(200, capacity/16), only(s))
		if len(uploadAll(round+1, old, only(s))) > 0 {
			f.Error("it took a place that was reserved for another client")
		}
	})
}

// The replicas have made a new key, but this gateway has not heard of the revocation itself.
func TestAGatewayThatMissedARevocationRenewsNoOldTicket(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		thief := s.provedClient(0)
		newKey := record.TicketKey{ID: ticket.KeyID{2}, Secret: [32]byte{2}, Round: 2, Revoked: time.Now().Unix()}
		f.change(func() { f.news.Keys = append(f.news.Keys, newKey) })
		time.Sleep(20 * time.Second)

		thief.ticket = forge(1)
		thief.ask(s, wire.Poll{})
		if thief.ticket.Ticket.KeyID() == newKey.ID {
			f.Error("a forged ticket was exchanged for one under the new key")
		}
	})
}

// Places come free during a flood from one /24, which always uploads first.
func TestThePrefixCapCoversReservedPlaces(t *testing.T) {
	const capacity = 640
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		uploadAll(1, s.provedClients(0, capacity), only(s)) // they never come back
		attackers := s.provedClients(1000, 2*capacity)
		s.moveInto(attackers[0], attackers)

		for round := uint64(3); round <= 8; round++ {
			f.sleepUntil(round, -period/2)
			before := 0
			for _, c := range attackers {
				if c.ticket.Home != wire.NoGateway {
					before++
				}
			}
			if won := len(uploadAll(round, attackers, only(s))) - before; won > capacity/8 {
				f.Errorf("in round %d one prefix won %d of %d places", round, won, capacity)
			}
		}
	})
}

// One refused upload is replayed. It must count as one entry in the next round's lottery.
func TestAReplayEntersTheLotteryOnce(t *testing.T) {
	const capacity, prefixes = 320, 100
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		established := s.provedClients(0, capacity*15/16)
		observed := s.provedClients(1000, prefixes)
		uploadAll(1, established, only(s))

		won := 0
		const rounds = 10
		for round := uint64(2); round < 3+rounds; round++ {
			f.sleepUntil(round, -period/2)
			uploadAll(round, established, only(s))
			uploads := make([]wire.Upload, prefixes)
			for k, c := range observed {
				uploads[k] = upload(round)
				captured := c.seal(s, uploads[k])
				for range 16 {
					s.in <- gateway.Datagram{Peer: c.address, Data: captured}
				}
			}
			time.Sleep(time.Second)
			if round > 2 {
				won += f.inRound(round) - len(established)
			}
			for _, c := range observed {
				c.receive(s)
			}
		}

		// About 18 of the 20 lottery places are filled in each round without the replays.
		if won < rounds*10 {
			f.Errorf("%d of %d lottery places were filled", won, rounds*capacity/16)
		}
	})
}

// A new client's Accepted is lost, so it falls back to TLS and repeats its upload there.
func TestARepeatOnTLSKeepsThePlace(t *testing.T) {
	const capacity = 32
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		c, u := s.provedClient(0), upload(1)
		c.send(s, u)
		time.Sleep(time.Second)
		conn := s.connect(c.ticket, u)
		if got := all[wire.Ticket](listen(conn, time.Second)); len(got) != 1 || got[0].Home != 0 {
			f.Fatalf("the repeat got %d tickets, or no place", len(got))
		}

		flood := s.provedClients(100, 2*capacity)
		listen(conn, time.Until(f.net.Deadline(2).Add(-period/2)))
		uploadAll(2, flood, only(s))
		conn.Write(wire.Append(nil, upload(2)))
		if got := listen(conn, time.Second); len(all[wire.Accepted](got)) != 1 {
			f.Errorf("a client that was told of its place was refused: %v", refusal(got))
		}
	})
}

// Attackers upload, the gateway restarts and forgets their serials, and they upload again.
func TestARestartWithinARoundDisplacesNobody(t *testing.T) {
	const capacity = 64
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		established := uploadAll(1, s.provedClients(0, 28), only(s))
		attackers := uploadAll(1, s.provedClients(100, 32), only(s))

		f.sleepUntil(2, -period*2/3)
		uploadAll(2, attackers, only(s))
		s.kill()
		time.Sleep(time.Second)
		s = f.start(0)
		uploadAll(2, attackers, only(s))
		if in := len(uploadAll(2, established, only(s))); in != len(established) {
			f.Errorf("the round has %d of %d established clients", in, len(established))
		}
	})
}

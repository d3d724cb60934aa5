package gateway_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

func TestARoundByDatagram(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		first, other := f.start(0), f.start(1)
		c := first.newClient(0)
		before := c.ticket

		u := upload(1)
		got := c.ask(first, u)
		announced := all[wire.Announce](got)
		if len(all[wire.Accepted](got)) != 1 || len(announced) != 1 || announced[0].Keys.Round != 2 {
			f.Fatalf("an upload got %v", got)
		}
		if c.ticket.Key == before.Key {
			f.Error("the new ticket has the old key")
		}
		if again := c.ask(first, u); len(all[wire.Accepted](again)) != 1 {
			f.Errorf("a repeat got %v", again)
		}
		if second := c.ask(first, upload(1)); refusal(second) != wire.Second {
			f.Errorf("a second onion got %v", second)
		}

		f.sleepUntil(1, commitTime+time.Second)
		if n := f.replies(c.receive(first), u); n != 1 || f.inRound(1) != 1 {
			f.Errorf("the outcome came %d times, and the round has %d onions", n, f.inRound(1))
		}
		if f.replies(c.ask(other, claimOf(u)), u) != 1 {
			f.Error("another gateway did not honour the ticket")
		}
	})
}

// The network drops Accepted, and replays the upload after the deadline.
func TestLatenessGoesByArrival(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		replayed, backlogged, late := s.newClient(0), s.newClient(1), s.newClient(2)
		early := upload(1)
		replayed.ask(s, early)

		f.sleepUntil(1, 50*time.Millisecond)
		s.in <- gateway.Datagram{Peer: backlogged.address, Data: backlogged.seal(s, upload(1)), Age: 80 * time.Millisecond}
		s.in <- gateway.Datagram{Peer: late.address, Data: late.seal(s, upload(1)), Age: 40 * time.Millisecond}
		replayed.send(s, early)
		time.Sleep(time.Second)

		for name, c := range map[string]*client{"a repeat": replayed, "an upload that was only read late": backlogged} {
			if got := c.receive(s); len(all[wire.Accepted](got)) != 1 {
				f.Errorf("%s got %v", name, got)
			}
		}
		if got := late.receive(s); refusal(got) != wire.Late || f.inRound(1) != 2 {
			f.Errorf("a late upload got %v", got)
		}
	})
}

func TestBadDatagramsGetNoAnswer(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		s, other := f.start(0), f.start(1)
		c := s.newClient(0)
		good := c.seal(s, upload(1))
		c.send(s, wire.Poll{})
		time.Sleep(time.Second)
		response := s.sentTo(c.address)[0]
		foreign := ticket.SealingKey{ID: ticket.KeyID{1}, Secret: [32]byte{2}}
		forged := foreign.Seal(&ticket.Contents{Key: c.ticket.Key})

		bad := [][]byte{
			nil, good[:len(good)-1], append(bytes.Clone(good), 0), response, slices.Concat(response, good)[:len(good)],
			c.seal(other, upload(1)), c.seal(s, wire.Outcome{}), c.seal(s, wire.Fetch{}),
			c.sealPadded(s, upload(1), wire.UploadDatagram-1), c.sealPadded(s, upload(1), ticket.MaxSize+1),
			c.sealPadded(s, wire.Poll{}, wire.PollDatagram-1), c.sealPadded(s, wire.Claim{Round: 9}, wire.HedgeDatagram-1),
			ticket.AppendRequest(nil, &forged, &c.ticket.Key, 0, ticket.RequestID{}, wire.Append(nil, upload(1)), wire.UploadDatagram),
		}
		for i := range good {
			changed := bytes.Clone(good)
			changed[i] ^= 1
			bad = append(bad, changed)
		}
		for _, datagram := range bad {
			s.in <- gateway.Datagram{Peer: c.address, Data: datagram}
		}
		time.Sleep(time.Second)
		if got := s.sentTo(c.address); len(got) > 0 || f.inRound(1) > 0 {
			f.Fatalf("bad datagrams got %d answers", len(got))
		}

		s.in <- gateway.Datagram{Peer: c.address, Data: good}
		time.Sleep(time.Second)
		if got := c.receive(s); len(all[wire.Accepted](got)) != 1 {
			f.Errorf("they cost the client its round: %v", got)
		}
	})
}

// An attacker with real tickets spoofs a victim's address, with each kind of request at
// each stage of a round, alone and in pairs.
func TestAnAddressGetsNoMoreThanItSent(t *testing.T) {
	const headers = 48 // those of IPv6, which favour the attacker
	kinds := []func(wire.Upload) (wire.Frame, int){
		nil,
		func(u wire.Upload) (wire.Frame, int) { return u, wire.UploadDatagram },
		func(u wire.Upload) (wire.Frame, int) { return claimOf(u), wire.ClaimDatagram },
		func(u wire.Upload) (wire.Frame, int) { return claimOf(u), wire.HedgeDatagram },
		func(u wire.Upload) (wire.Frame, int) { return wire.Poll{Round: u.Round}, wire.PollDatagram },
		func(u wire.Upload) (wire.Frame, int) { return wire.Poll{Round: u.Round + 9}, wire.PollDatagram },
	}
	moments := []time.Duration{-20 * time.Second, -20*time.Second + time.Millisecond, -10 * time.Second, time.Second, commitTime + 3*time.Second}

	// With a capacity of 1,000, most uploads wait for the draw, and many lose it.
	for _, c := range []struct {
		intakeDelay time.Duration
		capacity    int
	}{{0, 100_000}, {15 * time.Second, 100_000}, {0, 1000}} {
		withFixture(t, 1, c.capacity, func(f *fixture) {
			f.override = func(endpoint string, round uint64) ([]byte, bool) {
				return nil, endpoint == "intake" && time.Now().Before(f.net.Opens(round).Add(c.intakeDelay))
			}
			s := f.start(0)
			type attack struct {
				*client
				upload    wire.Upload
				sent, got int
			}
			// Each attack has its own digits, which choose the request for each moment.
			var attacks []*attack
			for number := range 6 * 6 * 6 * 6 * 6 {
				attacks = append(attacks, &attack{client: s.newClient(number), upload: upload(2)})
			}
			check := func() {
				for number, a := range attacks {
					for _, datagram := range s.sentTo(a.address) {
						a.got += len(datagram) + headers
					}
					if a.got > a.sent {
						f.Fatalf("attack %d sent %d bytes, and its victim got %d", number, a.sent, a.got)
					}
				}
			}

			digit := 1
			for _, moment := range moments {
				f.sleepUntil(2, moment)
				check()
				for number, a := range attacks {
					if kind := kinds[number/digit%len(kinds)]; kind != nil {
						frame, size := kind(a.upload)
						s.in <- gateway.Datagram{Peer: a.address, Data: a.sealPadded(s, frame, size)}
						a.sent += size + headers
					}
				}
				digit *= len(kinds)
			}
			f.sleepUntil(3, 0)
			check()
		})
	}
}

func TestAClientThatMovesKeepsItsRound(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		c := s.newClient(0)
		c.address = netip.MustParseAddrPort("[2001:db8::1]:1")
		u := upload(1)
		if got := c.ask(s, u); len(all[wire.Accepted](got)) != 1 || len(all[wire.Ticket](got)) != 1 {
			f.Fatalf("an upload from a new address got %v", got)
		}
		f.sleepUntil(1, commitTime+time.Second)
		if n := f.replies(c.receive(s), u); n != 1 {
			f.Errorf("the outcome came %d times", n)
		}
	})
}

func TestAReplayFromElsewhereCostsNoReply(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		c, u := s.newClient(0), upload(1)
		datagram := c.seal(s, u)
		replay := func(first int) {
			for port := range 20 {
				s.in <- gateway.Datagram{Peer: netip.AddrPortFrom(c.address.Addr(), uint16(first+port)), Data: datagram}
			}
		}
		replay(1) // the copies outrun the original
		s.in <- gateway.Datagram{Peer: c.address, Data: datagram}
		replay(100)

		f.sleepUntil(1, commitTime+time.Second)
		if got := c.receive(s); len(all[wire.Accepted](got)) != 1 || f.replies(got, u) != 1 || f.inRound(1) != 1 {
			f.Errorf("the real client got %v", got)
		}
	})
}

func TestATicketLapsesByCommitsAndNotByTheClock(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		withFixture(t, 1, 1000, func(f *fixture) {
			f.override = func(endpoint string, _ uint64) ([]byte, bool) {
				return record.Outcome.Encode(record.Ended{}), stalled && endpoint == "outcome"
			}
			s := f.start(0)
			usable, idle := s.newClient(0), s.newClient(1)
			f.sleepUntil(netconf.RecentRounds, period/2)
			if got := usable.ask(s, wire.Poll{}); refusal(got) != 0 {
				f.Errorf("a ticket lapsed early: %v", got)
			}
			f.sleepUntil(netconf.RecentRounds+1, period/2)
			if got := idle.ask(s, wire.Poll{}); (refusal(got) == wire.Renew) == stalled {
				f.Errorf("stalled: %v; an old ticket got %v", stalled, got)
			}
		})
	}
}

// A thief has the old key, and can forge any ticket under it.
func TestAfterARevocationOldTicketsBuyOnlyAHandshake(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		var clients []*client
		for number := range 50 {
			clients = append(clients, s.newClient(number))
		}
		clients[0].ask(s, upload(1))

		root := f.founders.Authorities[0]
		if err := f.net.Revoke(root.Revoke(f.founders.Authorities[1].Cert, time.Now())); err != nil {
			f.Fatal(err)
		}
		newKey := record.TicketKey{ID: ticket.KeyID{2}, Secret: [32]byte{2}, Round: 1, Revoked: f.net.RevocationLevel(1)}
		f.change(func() { f.keys = append(f.keys, newKey) })

		// For four periods an old ticket still uploads, but is told to renew and gets no successor.
		for round := uint64(2); round <= 4; round++ {
			f.sleepUntil(round, -period/2)
			clients[0].receive(s)
			got := clients[0].ask(s, upload(round))
			advice := all[wire.Refused](got)
			if len(all[wire.Accepted](got)) != 1 || len(all[wire.Ticket](got)) > 0 || len(advice) != 1 || advice[0].Reason != wire.Renew || advice[0].Round != 0 {
				f.Fatalf("in round %d an old ticket got %v", round, got)
			}
		}
		f.sleepUntil(6, -period/2)

		for _, c := range clients {
			c.receive(s)
			c.send(s, upload(6))
		}
		time.Sleep(time.Second)
		var waits []uint32
		for _, c := range clients {
			got := c.receive(s)
			if len(got) != 1 || refusal(got) != wire.Renew {
				f.Fatalf("an old ticket got %v", got)
			}
			waits = append(waits, got[0].(wire.Refused).RetryMillis)
		}
		if spread := time.Duration(slices.Max(waits)-slices.Min(waits)) * time.Millisecond; spread < period || f.inRound(6) > 0 {
			f.Errorf("the handshakes are spread over %v, and the round has %d onions", spread, f.inRound(6))
		}

		if s.newClient(0).ticket.Ticket.KeyID() != newKey.ID {
			f.Error("a handshake gave a ticket under the old key")
		}
	})
}

// If the first clients were told to ask as soon as the empty rounds before them had ended,
// they would all claim at once, in a round that is only as slow as any full one.
func TestEmptyRoundsDoNotShortenTheWaitForAnOutcome(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		c := s.newClient(0)
		askAfter := func(round uint64) time.Duration {
			f.sleepUntil(round, -period/2)
			accepted := all[wire.Accepted](c.ask(s, upload(round)))
			if len(accepted) != 1 {
				f.Fatalf("round %d gave %d receipts", round, len(accepted))
			}
			return time.Duration(accepted[0].AskAfterMillis) * time.Millisecond
		}

		if wait := askAfter(3); wait != period/5 {
			f.Errorf("after empty rounds, a client is to ask after %v", wait)
		}
		if wait := askAfter(4); wait < commitTime || wait > 2*commitTime {
			f.Errorf("after a round that took %v, a client is to ask after %v", commitTime, wait)
		}
	})
}

// Otherwise every client of a network whose rounds are slow would claim in each of them.
func TestTheWaitForAnOutcomeFollowsRoundsUpToHalfAPeriod(t *testing.T) {
	for _, slower := range []time.Duration{period / 4, period * 9 / 20} {
		withFixture(t, 1, 1000, func(f *fixture) {
			f.slower = slower
			s := f.start(0)
			c := s.newClient(0)
			var wait time.Duration
			for round := uint64(3); round <= 7; round++ {
				f.sleepUntil(round, -period/4)
				wait = time.Duration(all[wire.Accepted](c.ask(s, upload(round)))[0].AskAfterMillis) * time.Millisecond
				if round < 7 && wait != period/5 {
					f.Errorf("after only %d slow rounds, a client is to ask after %v", round-3, wait)
				}
			}
			if took := commitTime + slower; wait < min(took, period/2) || wait > period/2 {
				f.Errorf("after four rounds that took %v, a client is to ask after %v", took, wait)
			}
		})
	}
}

// Otherwise the claims of one slow round fill the machine's network, which the round itself needs.
func TestClientsAreToldToWaitUntilAllTheirClaimsWouldFitThePace(t *testing.T) {
	const quota = 1000
	for _, want := range []time.Duration{period / 3, period / 2} {
		withFixture(t, 1, quota, func(f *fixture) {
			s := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = int(8 * quota * time.Second / want) })
			c := s.newClient(0)
			f.sleepUntil(3, -period/2)
			wait := time.Duration(all[wire.Accepted](c.ask(s, upload(3)))[0].AskAfterMillis) * time.Millisecond
			if (wait - want).Abs() > want/100 {
				f.Errorf("a client is to ask after %v, want %v", wait, want)
			}
		})
	}
}

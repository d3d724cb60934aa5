package gateway_test

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

func TestARoundByDatagram(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		first, other := f.start(0), f.start(1)
		c := first.newClient(0)
		before := c.Credential

		u := upload(1)
		got := c.ask(first, u)
		if got.only() != wire.Accepted || got[0].keysRound() != 2 || got[0].answer.Shard != f.net.Newest().Homes().Of(0)[0] {
			f.Fatalf("an upload got %v", got)
		}
		if c.Key == before.Key {
			f.Error("the new ticket has the old key")
		}
		if again := c.ask(first, u); again.count(wire.Accepted) != 1 {
			f.Errorf("a repeat got %v", again)
		}
		if second := c.ask(first, upload(1)); second.only() != wire.Second {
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
			if got := c.receive(s); got.count(wire.Accepted) != 1 {
				f.Errorf("%s got %v", name, got)
			}
		}
		if got := late.receive(s); got.only() != wire.OtherRound || f.inRound(1) != 2 {
			f.Errorf("a late upload got %v", got)
		}
	})
}

func TestBadDatagramsGetNoAnswer(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		s, other := f.start(0), f.start(1)
		c := s.newClient(0)
		good := c.seal(s, upload(1))
		c.send(s, keysOf(1))
		time.Sleep(time.Second)
		response := s.sentTo(c.address)[0]
		forger := *c
		var forged [1]ticket.Credential
		ticket.NewEpoch(1, &ticket.Secret{2}).Issuer(rand.Reader).Issue(forged[:], []ticket.State{{Handshake: 1}})
		forger.Credential = forged[0]
		claim := c.seal(s, claimOf(upload(1)))

		bad := [][]byte{
			nil, good[:len(good)-1], append(bytes.Clone(good), 0), good[:wire.LongSize], claim[:wire.ShortSize], good[:len(claim)],
			response, slices.Concat(response, good)[:len(good)], slices.Concat(claim, good)[:len(good)],
			c.seal(other, upload(1)), c.seal(s, wire.Request{Kind: 9, Round: 1}), forger.seal(s, upload(1)), make([]byte, wire.HelloSize),
		}
		s.in <- gateway.Datagram{Peer: netip.MustParseAddrPort("[2001:db8::1]:1"), Data: good} // it has paid only for IPv4
		s.in <- gateway.Datagram{Peer: netip.AddrPortFrom(c.address.Addr(), 0), Data: good}
		for i := range wire.LongSize {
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
		if got := c.receive(s); got.count(wire.Accepted) != 1 {
			f.Errorf("they cost the client its round: %v", got)
		}
	})
}

// An attacker with real tickets spoofs a victim's address, with each kind of request at
// each stage of a round, alone and in pairs.
func TestAnAddressGetsNoMoreThanItSent(t *testing.T) {
	effort.SkipUnlessFull(t)
	const headers = 28 // those of IPv4, whose padding is the shorter
	kinds := []func(wire.Request) wire.Request{
		nil,
		func(u wire.Request) wire.Request { return u },
		claimOf,
		func(u wire.Request) wire.Request { return upload(u.Round) },
		func(u wire.Request) wire.Request { return claimOf(upload(u.Round)) },
		func(u wire.Request) wire.Request { return keysOf(u.Round) },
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
				upload    wire.Request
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
						datagram := a.seal(s, kind(a.upload))
						s.in <- gateway.Datagram{Peer: a.address, Data: datagram}
						a.sent += len(datagram) + headers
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
		if got := c.ask(s, u); got.count(wire.Accepted) != 1 {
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
		if got := c.receive(s); got.count(wire.Accepted) != 1 || f.replies(got, u) != 1 || f.inRound(1) != 1 {
			f.Errorf("the real client got %v", got)
		}
	})
}

// If a replay got anything else from an address that the client has used than from one that it has not, an observer could
// test guesses of where the client was. The mask of a reply is used again, so its bytes must be the same after a restart too.
func TestAReplayGetsTheSameFromEveryAddress(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		c, u := s.newClient(0), upload(1)
		captured := [][]byte{c.seal(s, u), c.seal(s, claimOf(u))}
		s.in <- gateway.Datagram{Peer: c.address, Data: captured[0]}
		s.in <- gateway.Datagram{Peer: c.address, Data: captured[1]}
		time.Sleep(time.Second)
		c.receive(s)

		var outcomes [][]byte
		for round, until := range []time.Duration{commitTime + time.Second, period / 2, period} {
			if round == 2 {
				s.kill()
				s = f.start(0)
			}
			stranger := addressOf(1 + round)
			for _, datagram := range captured {
				s.in <- gateway.Datagram{Peer: c.address, Data: datagram}
				s.in <- gateway.Datagram{Peer: stranger, Data: datagram}
				time.Sleep(time.Second)
			}
			f.sleepUntil(1, until)

			here, there := s.sentTo(c.address), s.sentTo(stranger)
			if len(here) != 2 || !slices.EqualFunc(here, there, func(a, b []byte) bool { return len(a) == len(b) }) {
				f.Fatalf("the client's address got %d responses, and another got %d", len(here), len(there))
			}
			outcomes = append(outcomes, here[1], there[1])
		}
		if len(slices.CompactFunc(outcomes, bytes.Equal)) != 1 {
			f.Error("one claim got different Outcomes under one key stream")
		}
	})
}

func TestATicketLastsAsLongAsItsChain(t *testing.T) {
	const last = 1 + uint64(6*time.Hour/period)
	withFixture(t, 1, 1000, func(f *fixture) {
		idle, active := f.newClient(0), f.newClient(1)
		f.sleepUntil(last, -period/2)
		s := f.start(0)
		if got := append(idle.ask(s, keysOf(last)), active.ask(s, upload(last))...); got.count(wire.Ready) != 1 || got.count(wire.Accepted) != 1 {
			f.Errorf("tickets that had not been used for six hours got %v", got)
		}

		f.sleepUntil(last+1, -period/2)
		active.receive(s)
		for _, r := range []wire.Request{keysOf(last + 1), upload(last + 1), claimOf(upload(last))} {
			if got := active.ask(s, r); got.only() != wire.Renew || f.inRound(last+1) > 0 {
				f.Errorf("a new ticket of an old chain got %v", got)
			}
		}
	})
}

func TestATicketMovesToTheNewestEpoch(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		old := s.newClients(20, 0, 20)
		f.beginEpoch(2)
		time.Sleep(time.Second)

		var mixed []*client
		for k, c := range s.newClients(20, 20, 20) {
			mixed = append(mixed, old[k], c)
		}
		uploadAll(s, 1, mixed)
		time.Sleep(time.Second)
		for _, c := range mixed {
			if got := c.receive(s); got.only() != wire.Accepted || got[0].answer.RenewSoon || c.Ticket.Epoch() != 2 {
				f.Fatalf("an upload got %v, and a ticket of epoch %d", got, c.Ticket.Epoch())
			}
		}
	})
}

// A thief has the old key, and can forge any ticket under it.
func TestAfterARevocationOldTicketsBuyOnlyAHandshake(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		clients := s.newClients(50, 0, 50)
		conn := s.connect().welcomed()
		clients[0].ask(s, upload(1))
		late, _ := s.hello(addressOf(9))

		root := f.founders.Authorities[0]
		if err := f.net.Revoke(root.Revoke(f.founders.Authorities[1].Cert, time.Now())); err != nil {
			f.Fatal(err)
		}
		f.change(func() { f.keys[0].ReplacedIn = 1 })
		f.beginEpoch(2)
		time.Sleep(time.Second)

		s.in <- late
		conn.write(wire.Greeting(1))
		if w := conn.welcomed().welcomes; w[1].Serial == w[0].Serial || conn.Ticket.Epoch() != 2 || len(s.sentTo(late.Peer)) > 0 {
			f.Error("a connection kept its chain, or a handshake with the old key was answered")
		}

		// For four periods an old chain still uploads, but is told to renew, and stays under the old key.
		for round := uint64(2); round <= 5; round++ {
			f.sleepUntil(round, -period/2)
			clients[0].receive(s)
			if got := clients[0].ask(s, upload(round)); got.only() != wire.Accepted || !got[0].answer.RenewSoon || clients[0].Ticket.Epoch() != 1 {
				f.Fatalf("in round %d an old ticket got %v", round, got)
			}
		}
		f.sleepUntil(6, -period/2)

		for _, c := range clients {
			c.receive(s)
			c.send(s, upload(6))
		}
		time.Sleep(time.Second)
		var waits []time.Duration
		for _, c := range clients {
			got := c.receive(s)
			if got.only() != wire.Renew {
				f.Fatalf("an old ticket got %v", got)
			}
			waits = append(waits, got[0].answer.RenewIn)
		}
		if spread := slices.Max(waits) - slices.Min(waits); spread < period || f.inRound(6) > 0 {
			f.Errorf("the handshakes are spread over %v, and the round has %d onions", spread, f.inRound(6))
		}
	})
}

// While the logs answer and take nothing, another gateway would do no better, and the client needs the next keys.
func TestAnUploadIsAnsweredOnceWhileTheLogsRefuse(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			return nil, endpoint == "append" && time.Now().Before(f.net.Deadline(1).Add(-period/2))
		}
		s := f.start(0)
		c, u := s.newClient(0), upload(1)
		c.send(s, u)
		f.sleepUntil(1, -period/4)
		if got := c.receive(s); got.only() != wire.Entered || got[0].keysRound() != 2 {
			f.Errorf("the upload got %v", got)
		}
		if got := c.ask(s, u); got.only() != wire.Accepted {
			f.Errorf("its repeat got %v", got)
		}
	})
}

// expectedIn uploads in a round, and returns the Answer's Expected and Spread.
func (c *client) expectedIn(s *server, round uint64) (expected, spread time.Duration) {
	s.Helper()
	s.sleepUntil(round, -period/4)
	c.receive(s)
	got := c.ask(s, upload(round))
	if got.only() != wire.Accepted {
		s.Fatalf("round %d gave %v", round, got)
	}
	return got[0].answer.Expected.AsExpected(period), got[0].answer.Spread.Of(period)
}

func near(got, want time.Duration) bool { return want <= got && got <= want*11/10 }

// If the first clients expected their outcomes as soon as the empty rounds before them had ended,
// they would all claim at once, in a round that is only as slow as any full one.
func TestEmptyRoundsDoNotShortenTheWaitForAnOutcome(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		c := s.newClient(0)
		if wait, _ := c.expectedIn(s, 3); !near(wait, period/5) {
			f.Errorf("after empty rounds, an outcome is expected after %v", wait)
		}
		if wait, _ := c.expectedIn(s, 4); !near(wait, commitTime) {
			f.Errorf("after a round that took %v, an outcome is expected after %v", commitTime, wait)
		}
	})
}

// Otherwise every client of a network whose rounds are slow would claim in each of them. But those that
// lose an outcome in a quick round must not pay for one slow round before it.
func TestTheWaitForAnOutcomeFollowsTheSecondSlowestOfEightRounds(t *testing.T) {
	const slow = period * 9 / 20
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, round uint64) ([]byte, bool) {
			return nil, endpoint == "outcome" && (round == 4 || round == 6) && time.Now().Before(f.net.Deadline(round).Add(slow))
		}
		s := f.start(0)
		c := s.newClient(0)
		c.expectedIn(s, 1)
		for round := uint64(2); round <= 13; round++ {
			want := commitTime
			if 6 < round && round <= 12 {
				want = slow
			}
			if wait, _ := c.expectedIn(s, round); !near(wait, want) {
				f.Errorf("in round %d an outcome is expected after %v, want %v", round, wait, want)
			}
		}
	})
}

// Otherwise the claims of one slow round fill the machine's network, which the round itself needs.
func TestClientsSpreadTheirClaimsSoThatAllWouldFitThePace(t *testing.T) {
	const clients, perSecond = 200, 100
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = perSecond })
		uploadAll(s, 1, s.newClients(clients, 1, clients))
		if _, spread := s.newClient(0).expectedIn(s, 2); !near(spread, 2*clients*time.Second/perSecond) {
			f.Errorf("the claims are spread over %v", spread)
		}
	})
}

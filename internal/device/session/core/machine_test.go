package core_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A client is a machine that a test steps by hand. It has a ticket, and its home is gateway 0.
type client struct {
	core.Machine
	core.Signatures
	now     time.Time
	sealer  wire.Sealer
	buffer  [wire.MaxDatagram]byte
	event   core.Event
	tickets byte
}

func (*client) Keys(uint64, *wire.PackedKeys) bool { return true }

func newClient(n testNetwork, seed uint64, tlsOnly bool) *client {
	c := &client{Signatures: core.Signatures{Net: n.Network}, now: n.Genesis}
	c.sealer.Random = rand.NewChaCha8([32]byte{})
	c.Machine = core.New(core.Config{Net: n.Network, Verifier: c, TLSOnly: tlsOnly, Seed: seed}, c.now)
	c.Join(c.now, &wire.Welcome{Answer: c.newAnswer(wire.Ready)})
	return c
}

func (c *client) newAnswer(status wire.Status) wire.Answer {
	c.tickets++
	credential := ticket.Credential{Ticket: ticket.Ticket{1, c.tickets}, Key: ticket.ClientKey{c.tickets}}
	return wire.Answer{Status: status, Share: wire.Everybody, Expected: wire.SpanOf(period/10, period), Edition: 1, Credential: credential, HasKeys: true}
}

// until advances the clock to the next action of a kind, and ignores all others.
func (c *client) until(kind core.Kind) core.Action {
	for {
		a := c.Next(c.now)
		if a.Kind == kind {
			return a
		}
		if a.Kind == core.Wait {
			c.now = a.Until
		}
	}
}

// A sent is a request as a gateway sees it.
type sent struct {
	core.Action
	wire.Exchange
}

func (c *client) send(kind core.Kind) sent {
	a := c.until(kind)
	c.Encode(&c.sealer, c.buffer[:], a)
	c.sealer.Flush()
	return sent{a, c.Exchange()}
}

func (c *client) answerTo(s sent, a wire.Answer) []byte {
	defer c.sealer.Flush()
	return c.sealer.Answer(make([]byte, wire.AnswerSize), &s.Exchange, &a)
}

func (c *client) outcomeOf(s sent, o wire.Outcome) []byte {
	defer c.sealer.Flush()
	return c.sealer.Outcome(make([]byte, wire.OutcomeSize), &s.Exchange, &o)
}

var replied = wire.Outcome{Status: wire.Replied, Reply: aReply}

// take reports whether a message ends a round.
func (c *client) take(path uint8, message []byte) bool {
	return c.Receive(c.now, path, message, &c.event) && c.event.Done
}

func (c *client) deliver(round uint64) { c.Deliver(c.now, round, 0, &anOnion, replyKey{}) }

func (c *client) connect() {
	link := c.until(core.Dial).Link
	c.Connected(c.now, link)
	c.until(core.Write)
	c.take(link, (&wire.Welcome{Answer: c.newAnswer(wire.Ready)}).Plain())
}

// serve has the connected gateway send an onion's outcome at once.
func (c *client) serve(round uint64) {
	c.deliver(round)
	s := c.send(core.Write)
	c.take(s.Link, c.outcomeOf(s, replied))
}

func (c *client) failDial() { c.Disconnected(c.now, c.until(core.Dial).Link) }

func TestTheDialTimeoutGrowsFromTheFirstAttempt(t *testing.T) {
	c := newClient(network(period, 8, 0), 1, true)
	var got []time.Duration
	for range 6 {
		a := c.until(core.Dial)
		got = append(got, a.Until.Sub(c.now)/time.Second)
		c.now = a.Until
		c.Disconnected(c.now, 0)
	}
	if want := []time.Duration{3, 6, 12, 24, 48, 60}; !slices.Equal(got, want) {
		t.Errorf("it waits %d seconds, want %d", got, want)
	}
}

func TestAWaitingOnionShortensThePause(t *testing.T) {
	c := newClient(network(period, 1, 0), 1, true)
	for range 10 {
		c.failDial()
	}
	failed := c.now
	c.until(core.HangUp)
	pause := c.Next(failed).Until.Sub(failed)

	c.deliver(c.Net.RoundAt(failed) + 1)
	c.until(core.Dial)
	if got := c.now.Sub(failed); pause < period/8 || got > period/30 {
		t.Errorf("a pause of %v became %v", pause, got)
	}
}

// Otherwise a client would keep the backoff of an earlier outage, and pause for many seconds before it could claim.
func TestAConnectionThatLastsResetsTheBackoff(t *testing.T) {
	c := newClient(network(period, 3, 0), 1, true)
	for range 10 {
		c.failDial()
	}
	c.connect()
	c.now = c.now.Add(2 * period)
	c.Disconnected(c.now, 0)

	failed := c.now
	c.until(core.Dial)
	if took := c.now.Sub(failed); took > time.Second/2 {
		t.Errorf("it dialed after %v", took)
	}
}

func TestAChainAndAConnectionAreRenewedEveryTwoToFourHours(t *testing.T) {
	onEachTransport(t, 3, 0, 20, func(t *testing.T, w *crowd, tlsOnly bool) {
		w.runUntil(w.now.Add(4*time.Hour + 3*period))
		for _, m := range w.members {
			renewals := m.did(core.Send, core.Hello)
			if tlsOnly {
				renewals = m.did(core.Dial, 0)[1:]
			}
			if len(renewals) == 0 || len(renewals) > 2 || renewals[0].at.Sub(w.net.Genesis) < 2*time.Hour || m.Status(w.now).Gateway != 0 {
				t.Fatalf("it renewed with %+v", renewals)
			}
		}
	})
}

// After a revocation old tickets work for four more periods.
func TestEverybodyRenewsWithinTheTimeThatARevocationAllows(t *testing.T) {
	onEachTransport(t, 3, 0, 200, func(t *testing.T, w *crowd, _ bool) {
		w.loss = 0.01
		renewed := map[*member]time.Time{}
		w.script = func(r *request) bool {
			if r.Message == core.Hello || (r.Message == core.Greeting && w.open() > 2) {
				renewed[r.member] = w.now
			}
			if r.Message != core.Upload || w.open() <= 2 || !renewed[r.member].IsZero() {
				return false
			}
			a := r.newAnswer(wire.Accepted)
			a.RenewSoon = true
			w.round(r.Round).included[r.member] = true
			r.owe()
			r.sendAnswer(a)
			return true
		}
		w.play(2, 8)

		bySecond := make([]int, 300)
		for _, at := range renewed {
			bySecond[at.Sub(w.net.Opens(3))/time.Second]++
		}
		if len(renewed) < len(w.members) || slices.Max(bySecond[4*30:]) > 0 || slices.Max(bySecond) > 15 || w.mostLost(2, 8) > 0 {
			t.Errorf("they renewed at these rates: %v", bySecond)
		}
	})
}

// The thief of a gateway has the client's key, and sits on its path. He answers its datagrams, and
// blocks every handshake but those with the key that he has, which he can offer for seven hours.
func TestAKeyIsGivenUpIfNoHandshakeRenewsIt(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newCrowd(network(period, 3, 0))
	w.add(3, core.Config{}, true, 0)
	w.health = func(_ *member, _ int, datagram bool) health { return map[bool]health{false: refusing}[datagram] }
	w.runUntil(w.now.Add(15 * time.Hour))

	for _, m := range w.members {
		hellos, requests := m.did(core.Send, core.Hello), m.did(core.Send, core.Keys)
		joined := hellos[len(hellos)-1].at
		if used := requests[len(requests)-1].at; joined.Sub(w.net.Genesis) > 7*time.Hour+period || used.Sub(joined) > 6*time.Hour+period {
			t.Errorf("it last joined after %v, and used that key for %v", joined.Sub(w.net.Genesis), used.Sub(joined))
		}
	}
}

func TestAHandshakeKeyIsRefusedIfItIsForgedOrOlderThanOneThatWasSeen(t *testing.T) {
	for name, spoil := range map[string]func(*crowd) *wire.SignedKey{
		"forged": func(w *crowd) *wire.SignedKey {
			return wire.NewSignedKey(&w.statement, ticket.NewEpoch(5, new(ticket.Secret)).Handshake.PublicKey())
		},
		"older": func(w *crowd) *wire.SignedKey {
			defer w.beginEpoch(5)
			w.beginEpoch(4)
			return w.signedKey()
		},
	} {
		w := newCrowd(network(period, 3, 0))
		w.beginEpoch(5)
		bad := spoil(w)
		w.script = func(r *request) bool {
			stolen := r.Message == core.KeyQuery && r.Gateway == 0 && w.open() > 1
			if stolen {
				q := nt.Must(wire.ParseKeyQuery(r.bytes))
				r.respond(wire.KeyHalf{KeyQuery: q, Epoch: 5, Bytes: &bad[q.Half]}.Append(nil))
			}
			return stolen
		}
		m := w.add(1, core.Config{}, false, 0)[0]
		w.runUntil(w.now.Add(4 * time.Hour))
		if got := gatewaysOf(m.did(core.Send, core.Hello)); len(got) != 2 || got[1] == 0 || len(m.did(core.Dial, 0)) > 0 {
			t.Errorf("%s: its Hellos went to %v", name, got)
		}
	}
}

func TestAClientWhoseTicketIsIgnoredGetsAnother(t *testing.T) {
	for tcp, most := range map[health]int{up: 0, silent: 8} {
		w := newCrowd(network(period, 3, 0))
		w.add(20, core.Config{}, true, 0)
		w.health = func(_ *member, _ int, datagram bool) health { return map[bool]health{false: tcp}[datagram] }
		w.at(w.net.Opens(3), func() { w.beginEpoch(2) })
		w.play(2, 14)
		if lost := w.mostLost(2, 14); lost > most || !w.members[0].Status(w.now).Datagrams {
			t.Errorf("a client lost %d rounds, or is not back on datagrams", lost)
		}
	}
}

func TestAClientFetchesEditionsUntilItHasTheOneThatGatewaysName(t *testing.T) {
	c := newClient(network(period, 3, 0), 1, false)
	var fetches []sent
	// play answers for so many periods with one edition, and ends each fetch with another.
	play := func(periods time.Duration, named uint8, fetched int) int {
		fetches = nil
		for end := c.now.Add(periods * period); c.now.Before(end); {
			c.Want(c.now, c.Net.RoundAt(c.now), c.now.Add(time.Second))
			for a := c.Next(c.now); a.Kind != core.Wait; a = c.Next(c.now) {
				if a.Kind == core.Fetch {
					fetches = append(fetches, sent{Action: a})
					c.Fetched(c.now, fetched, false)
					continue
				}
				c.Encode(&c.sealer, c.buffer[:], a)
				answer := c.newAnswer(wire.Ready)
				answer.Edition = named
				c.take(a.Link, c.answerTo(sent{a, c.Exchange()}, answer))
			}
			c.now = c.now.Add(period / 4)
		}
		return len(fetches)
	}

	if got := play(20, 1, 1); got != 0 {
		t.Errorf("%d early fetches in a network that has its first edition", got)
	}
	if got := play(1, 2, 2) + play(20, 2, 2) + play(20, 1, 1); got != 1 {
		t.Errorf("%d fetches of one edition", got)
	}
	if got := play(100, 3, 2); got < 6 || got > 11 || fetches[0].Action.Gateway == fetches[1].Action.Gateway {
		t.Errorf("%d fetches of an edition that is withheld", got)
	}
	if got := play(22, 3, 3) + play(1, 4, 4); got != 2 {
		t.Errorf("%d fetches of two editions", got)
	}

	// A paid knock waits while the client lags, so an edition that never comes must soon stop counting.
	if play(1, 5, 4); !c.Lags(4) || c.Lags(5) || c.Lags(6) {
		t.Errorf("told of edition 5, it lags with 4: %v, with 5: %v, with 6: %v", c.Lags(4), c.Lags(5), c.Lags(6))
	}
	if play(4, 5, 4); c.Lags(4) {
		t.Error("it still waits for an edition that is withheld")
	}
}

// Promise: the hedged claim's time depends only on the clock, and no ticket is seen in two rounds.
func TestTheHedgedClaim(t *testing.T) {
	n := network(period, 3, 0)
	for seed := range uint64(50) {
		var times []time.Time
		for _, delay := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
			c := newClient(n, seed, false)
			c.deliver(1)
			upload := c.send(core.Send)
			c.now = c.now.Add(delay)
			c.take(core.Datagram, c.answerTo(upload, c.newAnswer(wire.Accepted)))

			hedge := c.send(core.Send)
			times = append(times, c.now)
			claim := c.send(core.Send)
			if !hedge.Hedged || hedge.Action.Gateway == 0 || hedge.Key != upload.Key || claim.Hedged || claim.Key != upload.Key {
				t.Fatalf("after %+v it sent %+v and %+v", upload, hedge, claim)
			}
			if !c.take(core.Datagram, c.outcomeOf(hedge, replied)) {
				t.Fatal("the second gateway's copy did not end the round")
			}
			if c.deliver(2); c.send(core.Send).Key == upload.Key {
				t.Fatal("the next round shows the same ticket")
			}
		}

		// So it adds nothing to a burst of uploads at the deadline.
		if after := times[0].Sub(n.Deadline(1)); after < period/40 || after > period/19 || len(slices.Compact(times)) != 1 {
			t.Fatalf("it hedged at %v", times)
		}
	}
}

func TestAClientClaimsAsLateAsItIsToldUpToHalfAPeriod(t *testing.T) {
	for told, want := range map[time.Duration]time.Duration{period / 3: period / 3, period: period / 2} {
		c := newClient(network(period, 3, 0), 1, false)
		c.deliver(1)
		answer := c.newAnswer(wire.Accepted)
		answer.Expected = wire.SpanOf(told, period)
		c.take(core.Datagram, c.answerTo(c.send(core.Send), answer))
		c.send(core.Send) // the hedged claim
		c.send(core.Send)
		if after := c.now.Sub(c.Net.Deadline(1)); after < want || after > want*4/3 {
			t.Errorf("told to ask after %v, it asked after %v", told, after)
		}
	}
}

// Promise: whoever breaks a connection just after an outcome learns nothing from when it is closed.
func TestAFailureDuringAHoldIsAnsweredWhenTheHoldEnds(t *testing.T) {
	n := network(period, 3, 0)
	var dials []time.Time
	for _, noticed := range []time.Duration{272 * time.Microsecond, 456 * time.Microsecond, time.Second} {
		c := newClient(n, 1, true)
		c.connect()
		c.serve(1)
		served := c.now
		c.now = c.now.Add(noticed)
		c.Disconnected(c.now, 0)

		c.until(core.HangUp)
		if got := c.now.Sub(served); got != period/20 {
			t.Errorf("it hung up %v after the outcome", got)
		}
		c.until(core.Dial)
		dials = append(dials, c.now)
	}
	if len(slices.Compact(slices.Clone(dials))) != 1 {
		t.Errorf("it dialed at %v", dials)
	}
}

// The second hold is late by as long as the work on the outcome took.
func TestASecondHoldDoesNotShowWhenItBegan(t *testing.T) {
	c := newClient(network(period, 3, 0), 1, true)
	c.connect()
	c.serve(1)
	served := c.now
	c.now = c.now.Add(456 * time.Microsecond)
	c.Hold(c.now)
	c.Disconnected(c.now, 0)

	c.until(core.HangUp)
	if got := c.now.Sub(served); got != period/20 {
		t.Errorf("it hung up %v after the outcome", got)
	}
}

// A timer that is a little late is reported with the time at which it was due, which can be before a
// deadline that the machine has already passed. What the client sends must not show that, because work
// on secrets can make a timer late.
func TestATimerThatIsLateAcrossADeadlineChangesNothing(t *testing.T) {
	n := network(period, 3, 0)
	asksFor := func(late bool) uint64 {
		c := newClient(n, 1, true)
		c.until(core.Dial)
		c.now = n.Deadline(1).Add(time.Millisecond)
		c.Connected(c.now, 0)
		if late {
			c.now = c.now.Add(-period / 400)
		}
		return c.Next(c.now).Round
	}
	if prompt, late := asksFor(false), asksFor(true); prompt != 2 || late != prompt {
		t.Errorf("it asks for round %d, or for round %d after a late timer", prompt, late)
	}
}

func TestAnOutcomeEndsARoundOnceAndOnlyIfAuthentic(t *testing.T) {
	c := newClient(network(period, 3, 0), 1, false)
	c.deliver(1)
	upload := c.send(core.Send)
	c.take(core.Datagram, c.answerTo(upload, c.newAnswer(wire.Accepted)))
	for range 10 {
		c.send(core.Send) // claims that are lost must not displace the upload
	}

	otherKey := upload
	otherKey.Key[1]++
	good := c.outcomeOf(upload, replied)
	forged := wire.Outcome{Status: wire.Replied} // by a gateway, which lacks position 1's key for the reply
	bad := [][]byte{nil, good[:len(good)-1], c.outcomeOf(otherKey, replied), c.outcomeOf(upload, forged), c.outcomeOf(upload, wire.Outcome{Status: wire.Aborted, Proof: [64]byte{1}})}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1
		bad = append(bad, flipped)
	}
	for i, datagram := range bad {
		if c.take(core.Datagram, datagram) {
			t.Fatalf("bad datagram %d ended the round", i)
		}
	}

	if first, second := c.take(core.Datagram, good), c.take(core.Datagram, good); !first || second {
		t.Errorf("it ended the round: %v, and then %v", first, second)
	}
}

// An overloaded gateway drops most requests and reads the rest late, so it may respond to any of them.
func TestAnOutcomeMayAnswerAnyRecentRequest(t *testing.T) {
	const requests = 12 // all of the first period's
	n := network(period, 3, 0)
	for which := range requests {
		c := newClient(n, 1, false)
		c.deliver(1)
		var outcomes [][]byte
		for len(outcomes) < requests {
			if s := c.send(core.Send); s.Message == core.Upload || s.Message == core.Claim {
				outcomes = append(outcomes, c.outcomeOf(s, replied))
			}
		}
		if !c.take(core.Datagram, outcomes[which]) {
			t.Errorf("the outcome of request %d was ignored", which+1)
		}
	}
}

// A starved gateway sends an Outcome tens of periods late, and the client has sent many requests meanwhile.
func TestAnOutcomeCountsHoweverManyRequestsHaveFollowed(t *testing.T) {
	n := network(period, 3, 0)
	for _, first := range []core.Message{core.Upload, core.Claim} {
		c := newClient(n, 1, false)
		c.deliver(1)
		var outcome []byte
		for c.now.Before(n.Deadline(33)) {
			if s := c.send(core.Send); s.Message == first && outcome == nil {
				outcome = c.outcomeOf(s, replied)
			}
		}
		if !c.take(core.Datagram, outcome) {
			t.Errorf("the outcome of the first %v was ignored", first)
		}
	}
}

// A starved gateway leaves a connection silent for many periods. No round's claims may take the place of another's.
func TestEveryRoundIsClaimedInTurnOnASilentConnection(t *testing.T) {
	for rounds := uint64(2); rounds <= 4; rounds++ {
		c := newClient(network(period, 1, 0), rounds, true)
		c.connect()
		claimed := map[uint64]time.Time{}
		for round := range rounds {
			c.Claim(c.now, round+1, 0, anOnion.ID(0), replyKey{})
			claimed[round+1] = c.Net.Deadline(round + 1)
		}

		for c.now.Before(c.Net.Deadline(30)) {
			if s := c.send(core.Write); s.Message == core.Claim && c.now.After(claimed[s.Round]) {
				claimed[s.Round] = c.now
			}
			for round, last := range claimed {
				if c.now.Sub(last) > 4*period {
					t.Fatalf("of %d rounds, round %d was not claimed for %v", rounds, round, c.now.Sub(last))
				}
			}
		}
	}
}

// The caller may read more before it hangs up. To get such an outcome again would take a
// handshake, which an overloaded gateway may not give for minutes.
func TestAnOutcomeCountsAlthoughItsConnectionIsBeingClosed(t *testing.T) {
	c := newClient(network(period, 3, 0), 1, true)
	c.connect()
	c.deliver(1)
	upload := c.send(core.Write)
	c.Drop(c.now)
	if !c.take(upload.Link, c.outcomeOf(upload, replied)) {
		t.Error("the round did not end")
	}
}

// The ticket that comes with Accepted records the client's admission. One for a request that was sent earlier does not.
func TestALateOrReplayedAnswerReplacesNoNewerTicketOrShare(t *testing.T) {
	c := newClient(network(period, 3, 0), 1, false)
	c.Want(c.now, 2, c.Net.Deadline(2))
	query := c.send(core.Send)
	c.deliver(1)
	upload := c.send(core.Send)

	late := c.answerTo(query, c.newAnswer(wire.Ready))
	silencing := c.newAnswer(wire.Accepted)
	silencing.Share = 0
	repeated := c.answerTo(upload, silencing)
	c.take(core.Datagram, c.answerTo(upload, c.newAnswer(wire.Accepted)))
	c.take(core.Datagram, late)
	c.take(core.Datagram, repeated)
	if got, _ := c.Credential(); got.Key[0] != c.tickets || !c.TakesPart(2) {
		t.Errorf("it uses ticket %d of %d; it takes part: %v", got.Key[0], c.tickets, c.TakesPart(2))
	}
}

func TestAClockThatIsSetBackDelaysNoTimer(t *testing.T) {
	c := newClient(network(period, 3, 0), 1, true)
	c.now = c.now.Add(24 * time.Hour)
	c.failDial()
	c.now = c.Net.Genesis
	c.until(core.Dial)
	if took := c.now.Sub(c.Net.Genesis); took > time.Second {
		t.Errorf("it dialed after %v", took)
	}
}

func TestAClientIsSmallAndItsRoundsAllocateNothing(t *testing.T) {
	requireSmallClient(t, network(period, 3, 0), 900)
	requireSmallClient(t, network(period, 30, 3), 1000)
}

func requireSmallClient(t *testing.T, n testNetwork, most uint64) {
	const clients = 2000
	c := newClient(n, 1, false)
	c.now = n.Opens(1).Add(period * 3 / 4)
	response := make([]byte, wire.AnswerSize)
	round := func() {
		c.deliver(n.RoundAt(c.now))
		upload := c.send(core.Send)
		answer := c.newAnswer(wire.Accepted)
		c.sealer.Answer(response, &upload.Exchange, &answer)
		c.sealer.Flush()
		c.take(core.Datagram, response)

		hedge := c.send(core.Send)
		outcome := c.sealer.Outcome(response, &hedge.Exchange, &replied)
		c.sealer.Flush()
		if !c.take(core.Datagram, outcome) {
			t.Fatal("the round did not end")
		}
		c.now = n.Opens(n.RoundAt(c.now)).Add(period * 3 / 4)
	}
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}

	before := heap()
	all := make([]core.Machine, clients)
	for i := range all {
		c.Machine = core.New(core.Config{Net: n.Network, Verifier: c, Seed: uint64(i)}, c.now)
		c.Join(c.now, &wire.Welcome{Answer: c.newAnswer(wire.Ready)})
		round()
		all[i] = c.Machine
	}
	size := (heap() - before) / clients
	runtime.KeepAlive(all)

	// The ciphers allocate when they get one message at a time. That is not the machine's doing.
	x := new(wire.Exchange)
	allocations := testing.AllocsPerRun(50, round) - testing.AllocsPerRun(50, func() {
		for _, kind := range [...]wire.Kind{wire.Keys, wire.Claim} {
			c.sealer.Request(c.buffer[:], x, &ticket.Ticket{}, &wire.Request{Kind: kind})
			c.sealer.Flush()
		}
		c.sealer.Answer(response, x, &wire.Answer{Status: wire.Ready})
		c.sealer.Flush()
		x.OpenAnswer(response)
		outcome := c.sealer.Outcome(response, x, &replied)
		c.sealer.Flush()
		x.OpenOutcome(outcome, 1, replyKey{}.Sealed)
	})
	t.Logf("%d bytes a client, and %v allocations a round", size, allocations)
	if size > most || allocations > 0 {
		t.Fail()
	}
}

// Whatever authentic responses the gateways send, the machine keeps to its limits, and ends each round at most once.
func FuzzAnswers(f *testing.F) {
	for status := range byte(wire.Renew + 1) {
		for _, tlsOnly := range []bool{false, true} {
			f.Add(tlsOnly, []byte{status, 255, 0, 0, 1, 0})
			f.Add(tlsOnly, []byte{status, 200, 255, 255, 9, 3, byte(wire.Ready), 255, 0, 0, 1, 1, 0})
		}
	}

	n := network(period, 3, 0)
	f.Fuzz(func(t *testing.T, tlsOnly bool, input []byte) {
		read := 0
		next := func() byte {
			read++
			return append(input, 0)[(read-1)%max(len(input), 1)]
		}
		w := newCrowd(n)
		m := w.add(1, core.Config{TLSOnly: tlsOnly}, true, 0)[0]
		w.script = func(r *request) bool {
			if r.Message > core.Claim {
				return false
			}
			a := r.newAnswer(wire.Status(next()))
			a.Share, a.Expected, a.Spread, a.Edition = next(), wire.Span(next()), wire.Span(next()), next()
			more := next()
			a.RenewSoon = more&1 != 0
			a.Open += uint64(more>>1) - 1
			if a.Status >= wire.Ready && r.Message != core.Claim {
				r.sendAnswer(a)
			} else {
				r.tell(a.Status)
			}
			return true
		}
		w.play(2, 8)

		for round := range uint64(10) {
			r := w.round(round)
			// A TLS client may have two connections, and each new one or new chain repeats the outstanding rounds.
			limit := 16*core.Links + 7*(r.dials+r.sent[core.Hello]+r.sent[core.Greeting])
			if longOf(r) > limit || r.sent[core.Claim] > limit || r.dials > 20 || r.sent[core.Hello] > 5 {
				t.Fatalf("in round %d it sent %v and dialed %d times: %+v", round, r.sent, r.dials, m.log)
			}
		}
	})
}

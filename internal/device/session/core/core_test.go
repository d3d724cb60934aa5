package core_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

var anOnion = onion.Onion{1, 2, 3}

// network has the given number of gateways, the first of which get the given addresses.
func network(gateways int, addresses ...string) *netconf.Network {
	genesis := time.Now().Truncate(time.Second)
	d := gw.Describe(gateways, genesis)
	for g, address := range addresses {
		d.Positions[0].Gateways[g].Address = address
	}
	n, _, err := nt.Fresh(d, genesis)
	return nt.Must(n, err)
}

// A client is a machine with a clock of its own. It starts at gateway 0.
type client struct {
	core.Machine
	now time.Time

	key ticket.ClientKey // of its newest ticket
	ids uint32
}

func newClient(n *netconf.Network, tlsOnly bool) *client {
	return &client{Machine: core.New(core.Config{Net: n, TLSOnly: tlsOnly, Seed: rand.Uint64()}, n.Genesis), now: n.Genesis}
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

// failDial refuses the next dial, and returns its gateway.
func (c *client) failDial() int {
	a := c.until(core.Dial)
	c.Disconnected(c.now, 0)
	return a.Gateway
}

// connect completes the next dial, and its greeting.
func (c *client) connect() {
	c.until(core.Dial)
	c.Connected(c.now)
	c.Receive(c.now, &core.Source{Stream: true}, c.newTicket())
}

// serve has the connected gateway accept an onion and send its outcome.
func (c *client) serve(round uint64) {
	c.Deliver(c.now, round, &anOnion)
	c.answer(c.until(core.Write), wire.Accepted{Round: round}, wire.Outcome{Round: round, Status: wire.Replied})
}

// answer sends a request, and receives its response at once.
func (c *client) answer(a core.Action, frames ...wire.Frame) {
	c.take(c.seal(a, nil).answer(frames...))
}

func TestGatewaysOnAFailedHostAreAvoided(t *testing.T) {
	n := network(4, "a:1", "a:2", "b:1", "c:1")
	var picked [4]int
	for range 1000 {
		c := newClient(n, true)
		c.failDial()
		picked[c.failDial()]++
	}
	if picked[0]+picked[1] > 0 || min(picked[2], picked[3]) < 350 {
		t.Fatalf("picked %v", picked)
	}
}

// When machines fail in turn, a client soon has a failure on record for each.
func TestAFreshFailureOutweighsOldOnes(t *testing.T) {
	n := network(4, "a:1", "a:2", "b:1", "b:2")
	for range 100 {
		c := newClient(n, true)
		c.failDial()
		c.connect()
		c.serve(1)
		c.Disconnected(c.now, 0)
		if picked := c.failDial(); picked != 1 {
			t.Fatalf("picked %d", picked)
		}
	}
}

// After a few failures the room is all on one machine, and the rest are full.
func TestTheOnlyGatewayWithRoomIsSoonFound(t *testing.T) {
	n := network(8)
	for range 1000 {
		c := newClient(n, true)
		for c.failDial() != 7 {
		}
		if took := c.now.Sub(n.Genesis); took > 3*time.Second {
			t.Fatalf("it took %v", took)
		}
	}
}

func TestTheDialTimeoutGrowsFromTheFirstAttempt(t *testing.T) {
	c := newClient(network(8), true)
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
	n := network(1)
	c := newClient(n, true)
	for range 10 {
		c.failDial()
	}
	round := n.RoundAt(c.now) + 1
	c.now = n.Deadline(round).Add(-10 * time.Second)
	c.failDial()
	failed := c.now
	c.until(core.HangUp)
	pause := c.Next(failed).Until.Sub(failed)

	c.Deliver(failed, round, &anOnion)
	c.until(core.Dial)
	if got := c.now.Sub(failed); pause < gw.Period/8 || (got-pause/3).Abs() > time.Millisecond {
		t.Errorf("with a third of the round left, a pause of %v became %v", pause, got)
	}
}

// A TLS client leaves a gateway that works only to renew its ticket.
func TestAWorkingConnectionIsKeptForHours(t *testing.T) {
	n := network(3)
	for range 100 {
		c := newClient(n, true)
		c.now = c.until(core.Dial).Until
		c.Disconnected(c.now, 0)
		c.connect()
		connected := c.now

		for a := c.Next(c.now); a.Kind != core.HangUp; a = c.Next(c.now) {
			if a.Kind == core.Wait {
				c.now = a.Until
			} else {
				c.answer(a, c.newTicket())
			}
		}
		stayed := c.now.Sub(connected)
		into := c.now.Sub(n.Opens(n.RoundAt(c.now)))
		if stayed < 2*time.Hour-gw.Period || stayed > 4*time.Hour+gw.Period || into < gw.Period/4 || into > gw.Period*3/10 {
			t.Fatalf("it left after %v, %v into a round", stayed, into)
		}
	}
}

// A client that is only ever refused once kept the backoff of an earlier outage, and then
// paused for many seconds before it could claim.
func TestAConnectionThatLastsResetsTheBackoff(t *testing.T) {
	c := newClient(network(3), true)
	for range 10 {
		c.failDial()
	}
	c.connect()
	c.now = c.now.Add(2 * gw.Period)
	c.Disconnected(c.now, 0)

	failed := c.now
	c.until(core.Dial)
	if took := c.now.Sub(failed); took > time.Second/2 {
		t.Errorf("it dialed after %v", took)
	}
}

// If clients kept their order for ever, a gateway that had failed would stay empty.
func TestClientsFillAGatewayThatHasComeBack(t *testing.T) {
	const clients, rounds = 600, 100
	n := network(3)
	var held [3]int
	for range clients {
		c := newDatagramClient(n) // at gateway 0
		for round := range uint64(rounds) {
			c.Hold(n.Deadline(round))
		}
		held[c.Status(c.now).Gateway]++
	}
	if slices.Min(held[:]) < 130 { // 191 and more, give or take 12
		t.Errorf("the gateways hold %v", held)
	}
}

// When a later position is down, no gateway has announcements, and all clients find that
// out at the same deadline.
func TestClientsDoNotAllLeaveAtOnceForLackOfAnnouncements(t *testing.T) {
	n := network(3)
	bySecond := map[time.Duration]int{}
	for range 300 {
		c := newClient(n, true)
		c.connect()
		c.Want(c.now, 1)
		for a := c.Next(c.now); a.Kind != core.HangUp; a = c.Next(c.now) {
			if a.Kind == core.Wait {
				c.now = a.Until
			} else {
				c.answer(a, wire.Waiting{Round: a.Round, State: wire.Slow})
			}
			c.Want(c.now, n.RoundAt(c.now))
		}
		bySecond[c.now.Sub(n.Genesis).Truncate(time.Second)]++
	}

	if most := slices.Max(slices.Collect(maps.Values(bySecond))); most > 50 { // 10 on average
		t.Errorf("%d of 300 clients left within one second", most)
	}
}

// storm plays clients against gateways that each work through a queue of handshakes at a
// fixed rate, abandoned ones included, and that lose what their queue cannot hold. It
// returns when each client got through, in order.
func storm(clients, gateways, perSecond, backlog int) (done []time.Duration) {
	const tick = 10 * time.Millisecond
	n := network(gateways)
	busyUntil := make([]time.Duration, gateways)
	cost := time.Second / time.Duration(perSecond)
	due := map[time.Duration][]*core.Machine{}
	for range clients {
		m := core.New(core.Config{Net: n, Gateway: -1, TLSOnly: true, Seed: rand.Uint64()}, n.Genesis)
		m.Next(n.Genesis)
		m.Connected(n.Genesis)
		due[0] = append(due[0], &m)
	}

	dialing := map[*core.Machine]bool{}
	for now := time.Duration(0); len(done) < clients && now < time.Hour; now += tick {
		at := n.Genesis.Add(now)
		for _, m := range due[now] {
			if now == 0 || dialing[m] {
				m.Disconnected(at, 0)
			}
			a := m.Next(at)
			if a.Kind == core.HangUp {
				a = m.Next(at)
			}
			wait := a.Until.Sub(at)
			dialing[m] = a.Kind == core.Dial

			if queue := max(0, busyUntil[a.Gateway]-now); dialing[m] && queue < time.Duration(backlog)*cost {
				busyUntil[a.Gateway] = now + queue + cost
				if queue < wait {
					done = append(done, busyUntil[a.Gateway])
					continue
				}
			}
			next := now + wait.Truncate(tick) + tick
			due[next] = append(due[next], m)
		}
		delete(due, now)
	}
	slices.Sort(done)
	return done
}

func TestAStormConverges(t *testing.T) {
	const clients, gateways, perSecond = 100_000, 6, 500
	ideal := time.Second * clients / gateways / perSecond
	for _, backlog := range []int{128, 4096, 20_000} {
		done := storm(clients, gateways, perSecond, backlog)
		if len(done) < clients {
			t.Fatalf("backlog %d: only %d clients got through", backlog, len(done))
		}
		t.Logf("backlog %d: half by %v, 99.9%% by %v, all by %v; the ideal is %v", backlog, done[clients/2], done[clients*999/1000], done[clients-1], ideal)
		if done[clients*999/1000] > 5*ideal {
			t.Errorf("backlog %d: too slow", backlog)
		}
	}
}

// A sent is a request as a gateway sees it.
type sent struct {
	core.Action
	id   ticket.RequestID
	key  ticket.ClientKey
	size int
}

func (c *client) newTicket() wire.Ticket {
	c.key[0]++
	return wire.Ticket{Key: c.key, Ticket: ticket.Ticket{c.key[0]}}
}

// send waits for the next datagram.
func (c *client) send(buffer []byte) sent { return c.seal(c.until(core.Send), buffer) }

func (c *client) seal(a core.Action, buffer []byte) sent {
	c.ids++
	s := sent{Action: a, key: c.Key(a)}
	binary.BigEndian.PutUint32(s.id[:], c.ids)
	s.size = len(c.AppendRequest(buffer[:0], a, s.id))
	return s
}

func (s sent) answer(frames ...wire.Frame) []byte {
	var data []byte
	for _, f := range frames {
		data = wire.Append(data, f)
	}
	return ticket.AppendResponse(nil, &s.key, s.Gateway, s.id, data)
}

// take receives a copy of a datagram, and counts the requests that it ends.
func (c *client) take(datagram []byte) (ended int) {
	rest, from, _ := c.Open(c.now, slices.Clone(datagram))
	for {
		f, after, err := wire.Parse(rest)
		if err != nil {
			return ended
		}
		if c.Receive(c.now, &from, f) {
			ended++
		}
		rest = after
	}
}

func newDatagramClient(n *netconf.Network) *client {
	c := newClient(n, false)
	c.useDatagrams()
	return c
}

func (c *client) useDatagrams() {
	c.connect()
	c.take(c.send(nil).answer(c.newTicket()))
	c.until(core.HangUp)
}

func TestAnUploadIsRepeatedOnceAndThenTriesEveryHostInTurn(t *testing.T) {
	n := network(4, "a:1", "a:2", "b:1", "b:2")
	for range 100 {
		c := newDatagramClient(n)
		c.Deliver(c.now, 1, &anOnion)
		var got []int
		for len(got) < 5 {
			s := c.send(nil)
			if _, upload := c.Frame(s.Action).(wire.Upload); upload {
				got = append(got, s.Gateway)
			} else {
				c.take(s.answer(wire.Waiting{Round: 2, State: wire.Slow}))
			}
		}
		if got[0] != 0 || got[1] != 0 || got[2] < 2 || got[3] != 1 || got[2]+got[4] != 2+3 {
			t.Fatalf("uploads went to %v", got)
		}
	}
}

// Promise: the hedged claim's time depends only on the clock, and its ticket links nothing new.
func TestTheHedgedClaim(t *testing.T) {
	n := network(3, "a:1", "a:2", "b:1")
	for seed := range uint64(50) {
		var times []time.Time
		for _, delay := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
			c := &client{Machine: core.New(core.Config{Net: n, Seed: seed}, n.Genesis), now: n.Genesis}
			c.useDatagrams()
			c.Deliver(c.now, 1, &anOnion)
			upload := c.send(nil)
			c.now = c.now.Add(delay)
			c.take(upload.answer(wire.Accepted{Round: 1, AskAfterMillis: 5000}, c.newTicket()))

			hedge := c.send(nil)
			times = append(times, c.now)
			if !hedge.Hedged || hedge.Gateway != 2 || hedge.key != upload.key || hedge.size != wire.HedgeDatagram || upload.size != wire.UploadDatagram {
				t.Fatalf("after %+v it sent %+v", upload, hedge)
			}
			if backstop := c.send(nil); backstop.Hedged || backstop.key != c.key || backstop.size != wire.ClaimDatagram {
				t.Fatalf("with no outcome it sent %+v", backstop)
			}
			if c.take(hedge.answer(wire.Outcome{Round: 1, Status: wire.Replied})) != 1 {
				t.Fatal("the second gateway's copy did not end the request")
			}
		}

		before := n.Deadline(1).Sub(times[0])
		if before < 0 || before > gw.Period*3/20 || len(slices.Compact(times)) != 1 {
			t.Fatalf("it hedged at %v", times)
		}
	}
}

// Promise: whoever breaks a connection just after an outcome learns nothing from when it is closed.
func TestAFailureDuringAHoldIsAnsweredWhenTheHoldEnds(t *testing.T) {
	n := network(3)
	var dials []time.Time
	for _, noticed := range []time.Duration{272 * time.Microsecond, 456 * time.Microsecond, time.Second} {
		c := &client{Machine: core.New(core.Config{Net: n, TLSOnly: true, Seed: 1}, n.Genesis), now: n.Genesis}
		c.connect()
		c.serve(1)
		served := c.now
		c.now = c.now.Add(noticed)
		c.Disconnected(c.now, 0)

		c.until(core.HangUp)
		if got := c.now.Sub(served); got != gw.Period/20 {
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
	c := newClient(network(3), true)
	c.connect()
	c.serve(1)
	served := c.now
	c.now = c.now.Add(456 * time.Microsecond)
	c.Hold(c.now)
	c.Disconnected(c.now, 0)

	c.until(core.HangUp)
	if got := c.now.Sub(served); got != gw.Period/20 {
		t.Errorf("it hung up %v after the outcome", got)
	}
}

func TestAnOutcomeEndsARequestOnceAndOnlyIfAuthentic(t *testing.T) {
	c := newDatagramClient(network(3))
	c.Deliver(c.now, 1, &anOnion)
	upload := c.send(nil)
	outcome := wire.Outcome{Round: 1, Status: wire.Replied}
	c.take(upload.answer(wire.Accepted{Round: 1}, c.newTicket()))
	for range 10 {
		c.send(nil) // claims and polls that are lost must not displace the upload's key
	}

	elsewhere := upload
	elsewhere.Gateway++
	otherKey := upload
	otherKey.key = c.key
	good := upload.answer(outcome)
	bad := [][]byte{nil, good[:len(good)-1], elsewhere.answer(outcome), otherKey.answer(outcome), upload.answer(wire.Outcome{Round: 1})}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1
		bad = append(bad, flipped)
	}
	for i, datagram := range bad {
		if c.take(datagram) != 0 {
			t.Fatalf("bad datagram %d ended the request", i)
		}
	}

	if first, second := c.take(upload.answer(outcome, outcome)), c.take(good); first != 1 || second != 0 {
		t.Errorf("the request ended %d times, and then %d", first, second)
	}
}

// The ticket that comes with Accepted records the client's admission. One from a poll that was
// sent earlier does not.
func TestALateOrReplayedTicketReplacesNoNewerOne(t *testing.T) {
	c := newDatagramClient(network(3))
	c.Want(c.now, 2)
	poll := c.send(nil)
	c.Deliver(c.now, 1, &anOnion)
	upload := c.send(nil)

	late := poll.answer(c.newTicket())
	repeated := upload.answer(wire.Accepted{Round: 1}, c.newTicket())
	c.take(upload.answer(wire.Accepted{Round: 1}, c.newTicket()))
	c.take(late)
	c.take(repeated)
	if got, _ := c.Ticket(); got.Key != c.key {
		t.Errorf("it uses ticket %d of %d", got.Key[0], c.key[0])
	}
}

func TestAClockThatIsSetBackDelaysNoTimer(t *testing.T) {
	n := network(3)
	c := newClient(n, true)
	c.now = n.Genesis.Add(24 * time.Hour)
	c.failDial()
	c.now = n.Genesis
	c.until(core.Dial)
	if took := c.now.Sub(n.Genesis); took > time.Second {
		t.Errorf("it dialed after %v", took)
	}
}

func TestAClientIsSmallAndItsRoundsAllocateNothing(t *testing.T) {
	const clients = 2000
	n := network(3)
	buffer := make([]byte, 2048)
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}

	all := make([]*client, clients)
	before := heap()
	for i := range all {
		all[i] = newDatagramClient(n)
		all[i].Deliver(all[i].now, 1, &anOnion)
		all[i].send(buffer)
	}
	size := (heap() - before) / clients
	runtime.KeepAlive(all)

	c := all[0]
	allocations := testing.AllocsPerRun(100, func() {
		c.Cancel(1)
		c.Deliver(c.now, 1, &anOnion)
		c.Next(c.now)
		c.Next(c.now)
	})
	t.Logf("%d bytes a client, and %v allocations a round", size, allocations)
	if size > 900 || allocations > 0 {
		t.Fail()
	}
}

// Whatever authentic responses the gateways send, and whenever, the machine sends only its
// one onion, at a bounded rate, and ends its request at most once.
func FuzzAnswers(f *testing.F) {
	n := network(3)
	for _, answer := range []wire.Frame{
		wire.Accepted{Round: 1}, wire.Waiting{Round: 1, State: wire.CutOff}, wire.Waiting{Round: 1, State: wire.Stalled},
		wire.Outcome{Round: 1, Status: wire.Replied}, wire.Ticket{Edition: 9, From: 1 << 63},
		wire.Refused{Round: 1, Reason: wire.Full}, wire.Refused{Round: 1, Reason: wire.Renew}, wire.Refused{Round: 1, Reason: wire.Late},
	} {
		for _, tlsOnly := range []bool{false, true} {
			f.Add(tlsOnly, wire.Append(nil, answer), wire.Append(nil, wire.Waiting{Round: 1, State: wire.Slow}), []byte{1, 0, 2, 1, 1})
		}
	}

	f.Fuzz(func(t *testing.T, tlsOnly bool, first, second, order []byte) {
		c := newClient(n, tlsOnly)
		if !tlsOnly {
			c.useDatagrams()
		}
		c.Deliver(c.now, 1, &anOnion)
		c.Want(c.now, 2)
		ended := 0
		for actions := 0; c.now.Before(n.Deadline(3)); actions++ {
			a := c.Next(c.now)
			switch {
			case actions > 3000 || ended > 1:
				t.Fatalf("%d actions and %d outcomes", actions, ended)
			case a.Kind == core.Wait:
				c.now = a.Until
			case a.Kind == core.Dial && tlsOnly:
				c.Connected(c.now)
				c.Receive(c.now, &core.Source{Stream: true}, c.newTicket())
			case a.Kind == core.Dial:
				c.Disconnected(c.now, 0)
			case (a.Kind == core.Send || a.Kind == core.Write) && len(order) > 0:
				if u, ok := c.Frame(a).(wire.Upload); ok && !bytes.Equal(u.Onion[:], anOnion[:]) {
					t.Fatal("it uploaded other bytes")
				}
				s := c.seal(a, nil)
				frames := [][]byte{nil, first, second}[order[actions%len(order)]%3]
				ended += c.take(ticket.AppendResponse(nil, &s.key, a.Gateway, s.id, frames))
			}
		}
	})
}

// The answer to a late upload comes when the request has already turned to claiming.
func TestARefusalThatComesAfterTheDeadlineIsStillFinal(t *testing.T) {
	n := network(3)
	c := newClient(n, true)
	c.connect()
	c.now = n.Deadline(1).Add(-time.Millisecond)
	c.Deliver(c.now, 1, &anOnion)
	upload := c.seal(c.until(core.Write), nil)

	c.now = c.now.Add(100 * time.Millisecond)
	c.Next(c.now)
	c.take(upload.answer(wire.Refused{Round: 1, Reason: wire.Late, Open: 2}))
	if a := c.Next(c.now); a.Kind != core.Fail {
		t.Errorf("its next action is %+v", a)
	}
}

// Otherwise a burst of uploads at the deadline would bring as many hedged Claims with it.
func TestALateUploadIsHedgedAfterTheDeadline(t *testing.T) {
	n := network(3, "a:1", "a:2", "b:1")
	for seed := range uint64(50) {
		start := n.Deadline(1).Add(-gw.Period / 15)
		c := &client{Machine: core.New(core.Config{Net: n, Seed: seed}, start), now: start}
		c.useDatagrams()
		c.Deliver(c.now, 1, &anOnion)
		c.take(c.send(nil).answer(wire.Accepted{Round: 1, AskAfterMillis: 5000}, c.newTicket()))

		hedge := c.send(nil)
		if after := c.now.Sub(n.Deadline(1)); !hedge.Hedged || after < gw.Period/60 || after > gw.Period/20 {
			t.Fatalf("%v after the deadline it sent %+v", after, hedge)
		}
	}
}

// The caller may read more frames before it hangs up. To get such an outcome again would take a
// handshake, which an overloaded gateway may not give for minutes.
func TestAnOutcomeCountsAlthoughItsConnectionIsBeingClosed(t *testing.T) {
	c := newClient(network(3), true)
	c.connect()
	c.Deliver(c.now, 1, &anOnion)
	upload := c.seal(c.until(core.Write), nil)
	c.Drop(c.now)
	if ended := c.take(upload.answer(wire.Outcome{Round: 1, Status: wire.Replied})); ended != 1 {
		t.Errorf("the request ended %d times", ended)
	}
}

// A gateway sends the outcome under the key of the latest request that reached it. An overloaded
// one drops most requests and reads the rest late, so that may be any request that the client sent.
func TestAnOutcomeMayComeUnderTheKeyOfAnyRecentRequest(t *testing.T) {
	const requests = 24 // what the retry budget allows in about four periods
	n := network(3)
	for which := range requests {
		c := newDatagramClient(n)
		c.Deliver(c.now, 1, &anOnion)

		var answers [][]byte
		for len(answers) < requests {
			request := c.send(nil)
			if _, poll := c.Frame(request.Action).(wire.Poll); !poll {
				answers = append(answers, request.answer(wire.Outcome{Round: 1, Status: wire.Replied}))
			}
		}
		if c.take(answers[which]) != 1 {
			t.Errorf("the outcome under the key of request %d was ignored", which+1)
		}
	}
}

// Gateways ignore a ticket whose sealing key has been lost, and only a handshake replaces it.
// A late answer to a request with an earlier ticket must not put that handshake off.
func TestAnAnswerToAnOlderTicketDoesNotVouchForTheNewest(t *testing.T) {
	n := network(3)
	c := newDatagramClient(n)
	c.Want(c.now, 2)
	var polls []sent
	for range 3 {
		polls = append(polls, c.send(nil))
	}
	c.take(polls[2].answer(c.newTicket()))

	// No poll with the new ticket is answered. The eighth miss begins a probe, which has three tries.
	for range 7 {
		c.send(nil)
	}
	c.take(polls[0].answer(wire.Waiting{Round: 2, State: wire.Slow}))
	answered := c.now
	c.until(core.Dial)
	if took := c.now.Sub(answered); took > n.Period*2/3 {
		t.Errorf("the handshake began %v after the late answer", took)
	}
}

// Silences count against one ticket. If they outlived it, a client on a slow path would follow each
// handshake with another probe, and so with another handshake.
func TestAHandshakeRestartsTheCountOfSilences(t *testing.T) {
	c := newDatagramClient(network(3))
	c.Want(c.now, 2)
	late := c.send(nil)
	for range 10 {
		c.send(nil) // a probe fails meanwhile, and a dial begins
	}
	c.Connected(c.now)
	c.Receive(c.now, &core.Source{Stream: true}, c.newTicket())
	c.send(nil) // the greeting's probe
	c.take(late.answer(wire.Waiting{Round: 2, State: wire.Slow}))

	c.Next(c.now)
	if a := c.Next(c.now.Add(10 * time.Millisecond)); a.Kind == core.Send {
		t.Error("it probed again, although a datagram had just been answered")
	}
}

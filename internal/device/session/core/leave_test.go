package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A leaver is a TLS client that has uploaded an onion for round 1 on link 0, and has had no answer.
type leaver struct {
	*client
	t *testing.T
	n *netconf.Network

	inUse     [core.Links]bool
	dials     int
	wanted    uint64 // the latest round whose announcement it has asked for
	claim     sent   // the latest
	claimedAt time.Time
}

func newLeaver(t *testing.T) *leaver {
	n := network(3)
	c := &leaver{client: newClient(n, true), t: t, n: n, inUse: [core.Links]bool{true}}
	c.connect()
	c.Deliver(c.now, 1, &anOnion)
	c.seal(c.until(core.Write), nil)
	c.now = n.Deadline(1)
	return c
}

// next carries out one action. Every dial is refused, and the gateway gives the answers that answer returns.
func (c *leaver) next(answer func(round uint64) []wire.Frame) core.Action {
	if round := c.n.RoundAt(c.now); round > c.wanted {
		c.wanted = round
		c.Want(c.now, round)
	}
	a := c.Next(c.now)
	switch a.Kind {
	case core.Wait:
		c.now = a.Until
	case core.Dial:
		if c.inUse[a.Link] {
			c.t.Fatalf("it dialed on link %d, which it had not closed", a.Link)
		}
		c.inUse[a.Link] = true
		c.dials++
	case core.HangUp:
		c.inUse[a.Link] = false
	case core.Write:
		request := c.seal(a, nil)
		if _, ok := c.Frame(a).(wire.Claim); ok {
			c.claim = request
			c.claimedAt = c.now
		}
		if frames := answer(a.Round); frames != nil {
			c.take(request.answer(frames...))
		}
	}
	return a
}

// reasonsToLeave has what a gateway may say to every request, which makes a TLS client leave it.
var reasonsToLeave = map[string]func(round uint64) []wire.Frame{
	"cut off":          func(round uint64) []wire.Frame { return []wire.Frame{wire.Waiting{Round: round, State: wire.CutOff}} },
	"closed":           func(round uint64) []wire.Frame { return []wire.Frame{wire.Refused{Round: round, Reason: wire.Closed}} },
	"stalled":          func(round uint64) []wire.Frame { return []wire.Frame{stalled(round)} },
	"no announcements": func(round uint64) []wire.Frame { return []wire.Frame{wire.Waiting{Round: round, State: wire.Slow}} },
	"a renewal": func(round uint64) []wire.Frame {
		if round == 1 {
			return []wire.Frame{wire.Waiting{Round: round, State: wire.Slow}, wire.Refused{Reason: wire.Renew}}
		}
		var announce wire.Announce
		announce.Keys.Round = round
		return []wire.Frame{announce}
	},
}

// An overloaded gateway may say any of these before it finds that it is busy, and no gateway grants a handshake.
func TestATLSClientGoesOnClaimingAtAGatewayThatItLeaves(t *testing.T) {
	for name, reason := range reasonsToLeave {
		t.Run(name, func(t *testing.T) {
			c := newLeaver(t)
			for c.now.Before(c.n.Deadline(3 * netconf.RecentRounds)) {
				a := c.next(func(round uint64) []wire.Frame { return append(reason(round), c.newTicket()) })
				if a.Kind == core.Dial {
					c.Disconnected(c.now, a.Link)
				}
				if !c.inUse[0] {
					t.Fatalf("it hung up %v after the deadline: %v", c.now.Sub(c.n.Deadline(1)), a.Err)
				}
			}

			if c.dials < netconf.RecentRounds {
				t.Errorf("it dialed only %d times", c.dials)
			}
			if since := c.now.Sub(c.claimedAt); since > 4*gw.Period {
				t.Errorf("it has not claimed for %v", since)
			}
			if key := c.Key(core.Action{}); key != c.key {
				t.Error("it did not take the newest ticket")
			}
			if c.take(c.claim.answer(wire.Outcome{Round: 1, Status: wire.Replied})) != 1 {
				t.Fatal("it did not take the outcome")
			}

			for told := c.now; c.inUse[0]; c.next(func(uint64) []wire.Frame { return nil }) {
				if c.now.Sub(told) > 5*gw.Period {
					t.Fatal("it keeps the connection, although it is owed nothing")
				}
			}
		})
	}
}

// The old gateway goes on answering while the handshake is under way.
func TestATLSClientThatIsOwedAnOutcomeLeavesOnceItIsGreeted(t *testing.T) {
	for name, reason := range reasonsToLeave {
		t.Run(name, func(t *testing.T) {
			c := newLeaver(t)
			dial := c.next(reason)
			for ; dial.Kind != core.Dial; dial = c.next(reason) {
				if c.now.After(c.n.Deadline(netconf.RecentRounds)) {
					t.Fatal("it never dialed")
				}
			}
			c.take(c.claim.answer(c.newTicket(), wire.Waiting{Round: 1, State: wire.Busy}))
			c.take(c.claim.answer(reason(1)...))
			c.Connected(c.now)
			c.Receive(c.now, &core.Source{Stream: true, Link: dial.Link}, c.newTicket())

			greeted := c.now
			for c.claimedAt = (time.Time{}); c.claimedAt.IsZero(); {
				c.next(func(uint64) []wire.Frame { return nil })
			}
			if c.claim.Link != dial.Link || c.inUse[1-dial.Link] || !c.claimedAt.Equal(greeted) {
				t.Errorf("it claimed on link %d after %v, and the links in use are %v", c.claim.Link, c.claimedAt.Sub(greeted), c.inUse)
			}
		})
	}
}

// One response ends the handover that silence began, and begins another. The first one's dial is still under way.
func TestATLSClientKeepsAConnectionThatSaysCutOffAfterASilence(t *testing.T) {
	c := newLeaver(t)
	silence := func(uint64) []wire.Frame { return nil }
	for c.dials == 0 || c.claimedAt.IsZero() {
		c.next(silence)
	}
	c.take(c.claim.answer(c.newTicket(), wire.Waiting{Round: 1, State: wire.CutOff}))

	for c.now.Before(c.n.Deadline(netconf.RecentRounds)) {
		if a := c.next(silence); a.Kind == core.Dial {
			c.Disconnected(c.now, a.Link)
		}
		if !c.inUse[0] {
			t.Fatalf("it hung up %v after the deadline", c.now.Sub(c.n.Deadline(1)))
		}
	}
	if since := c.now.Sub(c.claimedAt); since > 4*gw.Period || c.dials < 3 {
		t.Errorf("it dialed %d times, and has not claimed for %v", c.dials, since)
	}
}

// The path loses every probe, but carries Claims. The gateway that the client has left is really cut off.
// The others answer datagrams, and grant no connection.
func TestAClientThatKeepsAConnectionAlsoClaimsElsewhereByDatagram(t *testing.T) {
	for _, tlsOnly := range []bool{false, true} {
		n := network(3)
		c := newClient(n, tlsOnly)
		c.connect()
		c.Deliver(c.now, 1, &anOnion)
		upload := c.until(core.Write)
		c.answer(upload, wire.Accepted{Round: 1})
		c.now = n.Deadline(1)

		copies := 0
		for c.now.Before(n.Deadline(netconf.RecentRounds)) {
			switch a := c.Next(c.now); a.Kind {
			case core.Wait:
				c.now = a.Until
			case core.Dial:
				c.Disconnected(c.now, a.Link)
			case core.Write:
				c.answer(a, wire.Waiting{Round: a.Round, State: wire.CutOff})
			case core.Send:
				if _, ok := c.Frame(a).(wire.Claim); ok && a.Gateway != upload.Gateway {
					copies++
				}
				c.seal(a, nil)
			}
		}
		if tlsOnly && copies > 0 || !tlsOnly && copies < netconf.RecentRounds/4 {
			t.Errorf("with tlsOnly %v, it sent %d Claims by datagram", tlsOnly, copies)
		}
	}
}

// As above, but the gateway has fallen silent. The client must ask elsewhere while the reply is still kept.
func TestAClientThatKeepsASilentConnectionAlsoClaimsElsewhereByDatagram(t *testing.T) {
	for _, tlsOnly := range []bool{false, true} {
		n := network(3)
		c := newClient(n, tlsOnly)
		c.connect()
		c.Deliver(c.now, 1, &anOnion)
		upload := c.until(core.Write)
		c.answer(upload, wire.Accepted{Round: 1})
		c.now = n.Deadline(1)

		copies := 0
		for c.now.Before(n.Deadline(netconf.RecentRounds)) {
			switch a := c.Next(c.now); a.Kind {
			case core.Wait:
				c.now = a.Until
			case core.Dial:
				c.Disconnected(c.now, a.Link)
			case core.Write, core.Send:
				if _, ok := c.Frame(a).(wire.Claim); ok && a.Kind == core.Send && a.Gateway != upload.Gateway {
					copies++
				}
				c.seal(a, nil)
			}
		}
		if tlsOnly && copies > 0 || !tlsOnly && copies < netconf.RecentRounds/4 {
			t.Errorf("with tlsOnly %v, it sent %d Claims by datagram", tlsOnly, copies)
		}
	}
}

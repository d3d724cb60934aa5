package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A pathPlay is one client that sends in every round, as a line does, to healthy gateways.
type pathPlay struct {
	narrowFrom time.Time // from then on, datagrams of an Upload's length are lost
	down, up   time.Time // in between, connections are reset and every datagram is lost
}

// run returns the rounds that included the client's onion, and how many handshakes succeeded.
func (p pathPlay) run(n *netconf.Network, seed, rounds uint64) (included map[uint64]bool, handshakes int) {
	c := &client{Machine: core.New(core.Config{Net: n, Seed: seed}, n.Genesis), now: n.Genesis}
	included = map[uint64]bool{}
	announced := map[uint64]bool{}
	var delivered uint64

	announce := func(round uint64) (a wire.Announce) {
		announced[round] = true
		a.Keys.Round = round
		return a
	}
	answer := func(round uint64, f wire.Frame) []wire.Frame {
		switch f.(type) {
		case wire.Poll:
			return []wire.Frame{announce(round)}
		case wire.Upload:
			included[round] = true
			return []wire.Frame{wire.Accepted{Round: round, AskAfterMillis: 6000}, announce(round + 1)}
		}
		if c.now.Before(n.Deadline(round)) {
			return []wire.Frame{wire.Waiting{Round: round, State: wire.Slow}}
		}
		return []wire.Frame{wire.Outcome{Round: round, Status: wire.NotIncluded}}
	}

	for ; c.now.Before(n.Deadline(rounds)); c.now = c.now.Add(100 * time.Millisecond) {
		open := n.RoundAt(c.now)
		switch {
		case delivered == open:
		case !announced[open]:
			c.Want(c.now, open)
		case !c.now.Before(n.Opens(open).Add(gw.Period * 2 / 3)):
			delivered = open
			c.Deliver(c.now, open, &anOnion)
		}
		isDown := !c.now.Before(p.down) && c.now.Before(p.up)
		if isDown {
			c.Disconnected(c.now, 0)
			c.Disconnected(c.now, 1)
		}

		for a := c.Next(c.now); a.Kind != core.Wait; a = c.Next(c.now) {
			switch {
			case a.Kind == core.Dial && isDown:
				c.Disconnected(c.now, a.Link)
			case a.Kind == core.Dial:
				handshakes++
				c.Connected(c.now)
				c.Receive(c.now, &core.Source{Stream: true, Link: a.Link}, c.newTicket())
			case a.Kind == core.Write || a.Kind == core.Send:
				f := c.Frame(a)
				s := c.seal(a, nil)
				tooLong := a.Kind == core.Send && s.size >= wire.UploadDatagram && !c.now.Before(p.narrowFrom)
				if !isDown && !tooLong && !a.Hedged {
					c.take(s.answer(answer(a.Round, f)...))
				}
			}
		}
	}
	return included, handshakes
}

// Polls and Claims go by datagram while there is no connection, and are short enough for this path.
// Their answers must not keep the client from TLS, whenever in a round its link comes back.
func TestAPathThatLosesLongDatagramsLeadsToTLSAfterAnOutage(t *testing.T) {
	const back, rounds, moments = 6, 12, 60
	n := network(3)
	for name, c := range map[string]struct {
		narrowFrom time.Time
		firstRound uint64 // that must include the client again
	}{
		"narrow from the start":   {n.Genesis, back + 1},
		"narrow since the outage": {n.Opens(back - 1), back + 2},
	} {
		for moment := range uint64(moments) {
			up := n.Opens(back).Add(gw.Period * time.Duration(moment) / moments)
			included, _ := pathPlay{narrowFrom: c.narrowFrom, down: up.Add(-2 * gw.Period), up: up}.run(n, moment, rounds)
			for round := c.firstRound; round <= rounds; round++ {
				if !included[round] {
					t.Errorf("%s: the link came back %v into round %d, and round %d was lost", name, up.Sub(n.Opens(back)), back, round)
					break
				}
			}
		}
	}
}

// After an outage of a good path, a crowd's handshakes would overload the gateways.
// A client makes one only if its link comes back between a probe and the dial that follows it.
func TestAnOutageOfAGoodPathSeldomCostsAHandshake(t *testing.T) {
	const back, rounds, moments = 6, 9, 60
	extra := 0
	n := network(3)
	for moment := range uint64(moments) {
		up := n.Opens(back).Add(gw.Period * time.Duration(moment) / moments)
		play := pathPlay{narrowFrom: n.Deadline(rounds), down: up.Add(-2 * gw.Period), up: up}
		included, handshakes := play.run(n, moment, rounds)
		extra += handshakes - 1
		if !included[back+1] {
			t.Errorf("the link came back %v into a round, and the next was lost", up.Sub(n.Opens(back)))
		}
	}
	t.Logf("%d outages cost %d handshakes", moments, extra)
	if extra > moments/5 {
		t.Error("that is too many")
	}
}

package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// playPutOff runs a client that uploads in every round, beginning at gateway 0. A gateway gives
// each Upload and Claim the answer that excuse returns, or else serves it. Polls are always answered.
// It returns the rounds whose outcomes came, and when the client dialed after its first connection.
func playPutOff(seed uint64, datagrams bool, rounds uint64, excuse func(gateway int, round uint64) wire.Frame) (served map[uint64]bool, dials []time.Duration) {
	n := network(8)
	c := &client{Machine: core.New(core.Config{Net: n, TLSOnly: !datagrams, Seed: seed}, n.Genesis), now: n.Genesis}
	if datagrams {
		c.useDatagrams()
	} else {
		c.connect()
	}

	served = map[uint64]bool{}
	for round := uint64(1); round <= rounds; {
		upload := n.Deadline(round).Add(-gw.Period / 3)
		if !c.now.Before(upload) {
			c.Deliver(c.now, round, &anOnion)
			c.Cancel(round - netconf.RecentRounds)
			round++
			continue
		}

		switch a := c.Next(c.now); a.Kind {
		case core.Wait:
			c.now = a.Until
			if upload.Before(a.Until) {
				c.now = upload
			}
		case core.Dial:
			dials = append(dials, c.now.Sub(n.Genesis))
			c.Connected(c.now)
			c.Receive(c.now, &core.Source{Stream: true, Link: a.Link}, c.newTicket())
		case core.Write, core.Send:
			var announce wire.Announce
			announce.Keys.Round = a.Round
			_, isPoll := c.Frame(a).(wire.Poll)
			switch answer := excuse(a.Gateway, a.Round); {
			case isPoll:
				c.answer(a, announce)
			case answer != nil:
				c.answer(a, answer)
			default:
				served[a.Round] = served[a.Round] || !a.Hedged
				c.answer(a, wire.Outcome{Round: a.Round, Status: wire.Replied})
			}
		}
	}
	return served, dials
}

func stalled(round uint64) wire.Frame { return wire.Waiting{Round: round, State: wire.Stalled} }

func early(round uint64) wire.Frame {
	return wire.Refused{Round: round, Reason: wire.Early, Open: round - 1}
}

func TestAClientLeavesAGatewayThatKeepsPuttingItOff(t *testing.T) {
	const rounds = 20
	for name, excuse := range map[string]func(uint64) wire.Frame{"stalled": stalled, "early": early} {
		onlyTheFirst := func(gateway int, round uint64) wire.Frame {
			if gateway == 0 {
				return excuse(round)
			}
			return nil
		}
		for seed := range uint64(20) {
			// A datagram client loses no round, and a TLS client at most four.
			for datagrams, first := range map[bool]uint64{true: 1, false: 5} {
				served, dials := playPutOff(seed, datagrams, rounds+1, onlyTheFirst)
				for round := first; round <= rounds; round++ {
					if !served[round] {
						t.Errorf("%s, seed %d, datagrams %v: round %d was lost", name, seed, datagrams, round)
					}
				}
				if len(dials) > 1 {
					t.Errorf("%s, seed %d, datagrams %v: it dialed at %v", name, seed, datagrams, dials)
				}
			}
		}
	}
}

func TestHandshakesBackOffInARealStall(t *testing.T) {
	effort.SkipUnlessFull(t)
	const rounds = 200
	everywhere := func(_ int, round uint64) wire.Frame { return stalled(round) }
	for seed := range uint64(5) {
		_, dials := playPutOff(seed, false, rounds, everywhere)
		if len(dials) < 6 || dials[0] < 2*gw.Period || dials[5] > (netconf.RecentRounds+1)*gw.Period || len(dials) > 6+rounds/8 {
			t.Errorf("seed %d: over TLS it dialed at %v", seed, dials)
		}
		if _, dials := playPutOff(seed, true, rounds, everywhere); len(dials) > 0 {
			t.Errorf("seed %d: with datagrams it dialed at %v", seed, dials)
		}
	}
}

// playOwedReply runs a TLS client whose onion for round 1 is accepted at gateway 0. Every gateway then
// says "stalled", except that the good one serves from a given time on. A handshake takes half a second.
// It returns when the outcome came, or the limit, and the number of handshakes until then.
func playOwedReply(n *netconf.Network, seed uint64, good int, from, limit time.Time) (served time.Time, dials int) {
	c := &client{Machine: core.New(core.Config{Net: n, TLSOnly: true, Seed: seed}, n.Genesis), now: n.Genesis}
	c.connect()
	c.Deliver(c.now, 1, &anOnion)
	c.answer(c.until(core.Write), wire.Accepted{Round: 1})

	for c.now.Before(limit) {
		switch a := c.Next(c.now); a.Kind {
		case core.Wait:
			c.now = a.Until
		case core.Dial:
			dials++
			c.now = c.now.Add(500 * time.Millisecond)
			c.Connected(c.now)
			c.Receive(c.now, &core.Source{Stream: true, Link: a.Link}, c.newTicket())
		case core.Write:
			if a.Round == 1 && a.Gateway == good && !c.now.Before(from) {
				return c.now, dials
			}
			c.answer(a, stalled(a.Round))
		}
	}
	return limit, dials
}

// Only one gateway is on the large side of a partition, where rounds commit. The client must find it
// while its reply is kept, also if the whole position had stalled for a long time before.
func TestAClientThatIsOwedAReplyTriesEveryGatewayInTime(t *testing.T) {
	for _, gateways := range []int{2, 4, 9, 40} {
		n := network(gateways)
		for _, stall := range []uint64{0, 5, 60} {
			for seed := range uint64(effort.Pick(10, 200)) {
				good := 1 + int(seed)%(gateways-1)
				expiry := n.Deadline(stall + netconf.RecentRounds)
				if served, _ := playOwedReply(n, seed, good, n.Deadline(stall), expiry); !served.Before(expiry) {
					t.Fatalf("%d gateways, a stall of %d rounds, seed %d: the reply was lost", gateways, stall, seed)
				}
			}
		}
	}
}

func TestAClientThatIsOwedAReplyDialsAGatewayAtMostOnceInTwelvePeriods(t *testing.T) {
	const rounds = 120
	for _, gateways := range []int{2, 9, 40} {
		n := network(gateways)
		if _, dials := playOwedReply(n, 1, -1, n.Genesis, n.Deadline(1)); dials > 0 {
			t.Errorf("%d gateways: %d handshakes in a short stall", gateways, dials)
		}
		if _, dials := playOwedReply(n, 1, -1, n.Genesis, n.Deadline(rounds)); dials > 6+gateways*rounds/12 {
			t.Errorf("%d gateways: %d handshakes in %d periods", gateways, dials, rounds)
		}
	}
}

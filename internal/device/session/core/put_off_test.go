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
			c.Cancel(round - netconf.Retention)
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
		if len(dials) < 6 || dials[0] < 2*gw.Period || dials[5] > (netconf.Retention+1)*gw.Period || len(dials) > 6+rounds/8 {
			t.Errorf("seed %d: over TLS it dialed at %v", seed, dials)
		}
		if _, dials := playPutOff(seed, true, rounds, everywhere); len(dials) > 0 {
			t.Errorf("seed %d: with datagrams it dialed at %v", seed, dials)
		}
	}
}

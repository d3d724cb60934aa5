package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// One poll's answer is delayed, so the client believes that round trips are long. Then its claims are lost.
func TestOneSlowAnswerDoesNotDrawOutTheFirstClaims(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
	now := n.Deadline(1)
	m := core.New(core.Config{Net: n, Seed: 1}, now)
	known := wire.Ticket{Key: ticket.ClientKey{1}}

	var claims []time.Time
	for sent := 0; len(claims) < 5; {
		a := m.Next(now)
		switch {
		case a.Kind == core.Wait:
			now = a.Until
		case a.Kind == core.Dial && sent == 0:
			m.Connected(now)
			m.Receive(now, &core.Source{Stream: true}, known)
		case a.Kind == core.Send:
			sent++
			id := ticket.RequestID{byte(sent)}
			if _, ok := m.Frame(a).(wire.Claim); ok {
				claims = append(claims, now)
			}
			m.AppendRequest(nil, a, id)
			if sent == 1 {
				now = now.Add(1200 * time.Millisecond)
				_, from, _ := m.Open(now, ticket.AppendResponse(nil, &known.Key, a.Gateway, id, wire.Append(nil, known)))
				m.Receive(now, &from, known)
				m.Claim(now, 1, onion.ID{1})
			}
		}
	}
	if took := claims[4].Sub(claims[0]); took > 6*time.Second {
		t.Errorf("five claims took %v", took)
	}
}

// An outage begins just after an onion is accepted, and its claims leave the retry budget in debt for two periods.
func TestEveryWantedRoundGetsAPollWhileClaimsAreInDebt(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
	for seed := range uint64(50) {
		now := n.Deadline(1).Add(-10 * time.Second)
		m := core.New(core.Config{Net: n, Seed: seed}, now)
		known := wire.Ticket{Key: ticket.ClientKey{1}}
		polled := map[uint64]bool{}
		for sent := 0; now.Before(n.Deadline(4)); {
			open := n.RoundAt(now)
			if open > 1 {
				m.Want(now, open)
			}
			switch a := m.Next(now); {
			case a.Kind == core.Wait && a.Until.After(n.Deadline(open)):
				now = n.Deadline(open).Add(time.Millisecond)
			case a.Kind == core.Wait:
				now = a.Until
			case a.Kind == core.Dial && sent == 0:
				m.Connected(now)
				m.Receive(now, &core.Source{Stream: true}, known)
			case a.Kind == core.Send:
				sent++
				id := ticket.RequestID{byte(sent), byte(sent >> 8)}
				size := len(m.AppendRequest(nil, a, id))
				polled[open] = polled[open] || size == wire.PollDatagram
				if sent > 2 {
					continue
				}
				answer := []wire.Frame{known, wire.Accepted{Round: 1}}[sent-1] // to the probe, and to the upload
				_, from, _ := m.Open(now, ticket.AppendResponse(nil, &known.Key, a.Gateway, id, wire.Append(nil, answer)))
				m.Receive(now, &from, answer)
				if sent == 1 {
					m.Deliver(now, 1, &anOnion)
				}
			}
		}
		if !polled[2] || !polled[3] || !polled[4] {
			t.Fatalf("seed %d: the client asked for the keys of these rounds: %v", seed, polled)
		}
	}
}

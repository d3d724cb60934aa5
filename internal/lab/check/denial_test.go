package check

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The client library is under test, so only the wire decides whether a denial is final.
func TestADenialIsFinalOnlyWithAProofOrFromTwoGateways(t *testing.T) {
	denial := func(gateway uint16, status wire.Status, marks Marks) Event {
		return Event{Kind: Outcome, Client: alone, Gateway: gateway, Status: status, Marks: marks}
	}
	first, second := denial(0, wire.Aborted, 0), denial(1, wire.Aborted, 0)
	refused := Event{Kind: Refused, Client: alone, Gateway: 1, Status: wire.Busy}
	for _, tc := range []struct {
		name  string
		wire  []Event
		final bool
	}{
		{"with a proof", []Event{denial(0, wire.Aborted, Proved)}, true},
		{"from two gateways", []Event{first, second}, true},
		{"from one gateway", []Event{first}, false},
		{"twice from one gateway", []Event{first, first}, false},
		{"beside another gateway's refusal", []Event{refused, first}, false},
		{"beside a denial that the library never saw", []Event{first, denial(1, wire.Aborted, Raw)}, false},
	} {
		s := correctRun()
		for c := range uint32(spare) {
			s.tell(c, wire.Aborted, Digest{})
		}
		s.drop(alone, Outcome)
		s.add(2, Event{Kind: Handed, Client: alone, At: at(2, -10)}, Event{Kind: Claimed, Client: alone, Gateway: 1})
		s.add(2, tc.wire...)
		expectFinal(t, tc.name, run, s, wire.Aborted, tc.final)
	}
}

func TestTheSecondGatewayMustDenyFirst(t *testing.T) {
	denial := func(kind Kind, gateway uint16, status wire.Status) Event {
		return Event{Kind: kind, Client: alone, Gateway: gateway, Status: status}
	}
	first, delivered := denial(Outcome, 0, wire.NotIncluded), denial(Delivered, 0, wire.NotIncluded)
	for name, events := range map[string][]Event{
		"it came afterwards": {first, delivered, denial(Outcome, 1, wire.NotIncluded)},
		"it was another":     {first, denial(Outcome, 1, wire.Expired), delivered},
	} {
		s := correctRun()
		s.drop(alone, Accepted, Outcome)
		s.add(2, Event{Kind: Handed, Client: alone, At: at(2, -10)}, Event{Kind: Claimed, Client: alone, Gateway: 1})
		s.add(2, events...)
		expect(t, name, run, s, map[ViolationKind]int{HastyDenial: 1})
	}
}

func TestARefusalCountsAsTheDenialOfTheOnlyGatewayThatHadTheOnion(t *testing.T) {
	refusal := func(status wire.Status) Event { return Event{Kind: Refused, Client: alone, Status: status} }
	elsewhere := Event{Kind: Uploaded, Client: alone, Gateway: 2}
	for _, tc := range []struct {
		name   string
		wire   []Event
		denier uint16
		final  bool
	}{
		{"another gateway denies", []Event{refusal(wire.Busy)}, 1, true},
		{"the same gateway denies", []Event{refusal(wire.Busy)}, 0, false},
		{"the client was only sent on", []Event{refusal(wire.Elsewhere)}, 1, false},
		{"a third had the onion too", []Event{elsewhere, refusal(wire.Busy)}, 1, false},
	} {
		s := correctRun()
		s.drop(alone, Accepted, Outcome)
		s.add(2, Event{Kind: Handed, Client: alone, At: at(2, -10)}, Event{Kind: Claimed, Client: alone, Gateway: 1})
		s.add(2, tc.wire...)
		s.add(2, Event{Kind: Outcome, Client: alone, Gateway: tc.denier, Status: wire.NotIncluded})
		expectFinal(t, tc.name, run, s, wire.NotIncluded, tc.final)
	}
}

func TestOneGatewayIsNeverBelievedWithoutAProof(t *testing.T) {
	s := correctRun()
	s.drop(alone, Accepted, Outcome)
	s.add(2, Event{Kind: Handed, Client: alone, At: at(2, -10)})
	for range 3 {
		s.add(2, Event{Kind: Outcome, Client: alone, Status: wire.NotIncluded})
	}
	s.add(2, Event{Kind: Delivered, Client: alone, Status: wire.NotIncluded})
	expect(t, "three denials", run, s, map[ViolationKind]int{HastyDenial: 1})
}

// expectFinal checks a script as it is, and again with the denial given to the application.
func expectFinal(t *testing.T, name string, run Run, s script, denial wire.Status, final bool) {
	t.Helper()
	withheld, delivered := map[ViolationKind]int{Unconfirmed: 1}, map[ViolationKind]int{HastyDenial: 1}
	if final {
		withheld, delivered = map[ViolationKind]int{Undelivered: 1}, nil
	}
	expect(t, name+", and the application is not told", run, s, withheld)
	s.add(2, Event{Kind: Delivered, Client: alone, Status: denial})
	expect(t, name+", and the application is told", run, s, delivered)
}

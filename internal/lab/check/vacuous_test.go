package check

import (
	"maps"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func expect(t *testing.T, name string, run Run, s script, want map[ViolationKind]int) {
	t.Helper()
	report, err := Check(run, s.record)
	if err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(report.ByKind, want) {
		t.Errorf("%s: got %v, want %v", name, report.ByKind, want)
	}
}

func TestTheLedgersCommitOverrulesTheGateways(t *testing.T) {
	logged := run
	logged.Committed = func(uint64) bool { return true }
	stalled, aborted := correctRun(), correctRun()
	for c := range uint32(spare) {
		stalled.event(c, Outcome).Kind = Stalled
		aborted.tell(c, wire.Aborted, Digest{})
	}
	expect(t, "told of a stall", logged, stalled, map[ViolationKind]int{NoOutcome: spare})
	expect(t, "told of an abort", logged, aborted, map[ViolationKind]int{Split: spare})
}

func TestARunMustCheckAReplyInAMeasuredRound(t *testing.T) {
	measured := run
	measured.Sending = func(round uint64) bool { return round == 2 }
	silent, excluded := correctRun(), correctRun()
	silent[2] = nil
	for c := range uint32(spare) {
		excluded.drop(c, Accepted)
		excluded.tell(c, wire.NotIncluded, Digest{})
	}
	expect(t, "a correct run", measured, correctRun(), nil)
	expect(t, "nobody could send", measured, silent, map[ViolationKind]int{NothingChecked: 1})
	expect(t, "every upload was ignored", measured, excluded, map[ViolationKind]int{NothingChecked: 1})
}

func TestEveryUploaderMustLearnItsOutcome(t *testing.T) {
	refused := Event{Kind: Refused, Client: alone, Reason: wire.Late}
	claimed := Event{Kind: Claimed, Client: alone}
	rejected := Event{Kind: Rejected, Client: alone}
	for _, tc := range []struct {
		name   string
		marks  Marks
		events []Event
		want   int
	}{
		{"no answer", 0, nil, 1},
		{"expired", 0, []Event{{Kind: Outcome, Client: alone, Status: wire.Expired}}, 1},
		{"told of a stall in a committed round", 0, []Event{{Kind: Stalled, Client: alone}}, 1},
		{"refused by datagram", Datagram, []Event{refused}, 1},
		{"refused for one upload of two", 0, []Event{{Kind: Uploaded, Client: alone}, refused, rejected}, 1},
		{"a hostile client that asked", Hostile, []Event{claimed}, 1},
		{"a hostile client that did not", Hostile, nil, 0},
		{"finally refused", 0, []Event{refused}, 0},
		{"finally refused after its first Claim", 0, []Event{claimed, refused, rejected}, 0},
	} {
		s := correctRun()
		s.drop(alone, Accepted, Outcome)
		s.event(alone, Built).Marks = tc.marks
		s.add(2, tc.events...)
		want := map[ViolationKind]int{}
		if tc.want > 0 {
			want[NeverTold] = tc.want
		}
		expect(t, tc.name, run, s, want)
	}
}

// confirm has a second gateway send a client's outcome too.
func (s script) confirm(c uint32) {
	again := *s.event(c, Outcome)
	again.Gateway = 1
	s.add(2, Event{Kind: Claimed, Client: c, Gateway: 1}, again)
}

func TestOnlyAFinalRefusalExcusesAnUndeliveredOutcome(t *testing.T) {
	for _, tc := range []struct {
		name     string
		rejected bool
		status   wire.Status
		want     map[ViolationKind]int
	}{
		{"the application knows already", true, wire.NotIncluded, nil},
		{"the application was told nothing", false, wire.NotIncluded, map[ViolationKind]int{Undelivered: 1}},
		{"the refusal was wrong", true, wire.Replied, map[ViolationKind]int{RefusedIncluded: 1}},
	} {
		s := correctRun()
		s.drop(alone, Accepted)
		s.tell(alone, tc.status, empty)
		s.add(2, Event{Kind: Handed, Client: alone, At: at(2, -10)}, Event{Kind: Claimed, Client: alone}, Event{Kind: Refused, Client: alone})
		if tc.status == wire.NotIncluded {
			s.confirm(alone)
		}
		if tc.rejected {
			s.add(2, Event{Kind: Rejected, Client: alone})
		}
		expect(t, tc.name, run, s, tc.want)
	}
}

// The client library is under test, so its word that a refusal is final excuses nothing by itself.
func TestAFinalRefusalMustShowOnTheWire(t *testing.T) {
	uploaded := Event{Kind: Uploaded, Client: alone}
	claimed := Event{Kind: Claimed, Client: alone}
	refused := Event{Kind: Refused, Client: alone, Reason: wire.Late}
	rejected := Event{Kind: Rejected, Client: alone}
	for _, tc := range []struct {
		name   string
		marks  Marks
		events []Event
		final  bool
	}{
		{"refused over TLS", 0, []Event{claimed, refused, rejected}, true},
		{"refused over TLS, while datagrams were blocked", Datagram, []Event{refused, rejected}, true},
		{"never refused", 0, []Event{rejected}, false},
		{"refused only afterwards", 0, []Event{rejected, claimed, refused}, false},
		{"refused by datagram", Datagram, []Event{{Kind: Refused, Client: alone, Marks: Datagram}, rejected}, false},
		{"refused by another gateway", 0, []Event{claimed, {Kind: Refused, Client: alone, Gateway: 9}, rejected}, false},
		{"refused for one upload of two", 0, []Event{uploaded, refused, rejected}, false},
	} {
		for _, kind := range []ViolationKind{NeverTold, Undelivered} {
			s := correctRun()
			s.drop(alone, Accepted)
			s.tell(alone, wire.NotIncluded, empty)
			if kind == NeverTold {
				s.drop(alone, Outcome)
			} else {
				s.confirm(alone)
			}
			s.event(alone, Built).Marks = tc.marks
			s.add(2, Event{Kind: Handed, Client: alone, At: at(2, -10)})
			s.add(2, tc.events...)
			want := map[ViolationKind]int{}
			if !tc.final {
				want[kind] = 1
			}
			expect(t, tc.name, run, s, want)
		}
	}
}

func TestACopyThatCannotBeOpenedIsComparedAsItCame(t *testing.T) {
	for name, sealed := range map[string]Digest{"the same bytes": {1}, "other bytes": {2}} {
		s := correctRun()
		s.event(alice, Outcome).Sealed = Digest{1}
		s.add(2, Event{Kind: Outcome, Client: alice, At: at(2, 90), Status: wire.Replied, Body: KeysDiscarded(), Sealed: sealed})
		want := map[ViolationKind]int{}
		if sealed != (Digest{1}) {
			want[Split] = 1
		}
		expect(t, name, run, s, want)
	}

	s := correctRun()
	s.tell(alone, wire.Replied, KeysDiscarded())
	expect(t, "the only copy", run, s, map[ViolationKind]int{Forgotten: 1})
}

// A Poll with a lapsed ticket is refused in the name of its round. That refuses no onion.
func TestARefusalBeforeAnyUploadIsNotTheUploads(t *testing.T) {
	afterARefusedPoll := func() script {
		s := correctRun()
		s[2] = append([]Event{{Kind: Refused, Client: alone, Reason: wire.Renew}}, s[2]...)
		return s
	}
	expect(t, "the upload gets in", run, afterARefusedPoll(), nil)

	s := afterARefusedPoll()
	s.drop(alone, Accepted, Outcome)
	expect(t, "the upload is never answered", run, s, map[ViolationKind]int{NeverTold: 1})
}

func TestARefusalAndAnotherGatewaysDenialMustBeDelivered(t *testing.T) {
	s := correctRun()
	s.drop(alone, Accepted)
	s.tell(alone, wire.NotIncluded, empty)
	denial := *s.event(alone, Outcome)
	denial.Gateway = 1
	s.drop(alone, Outcome)
	s.event(alone, Built).Marks = Datagram
	s.add(2, Event{Kind: Handed, Client: alone, At: at(2, -10)}, Event{Kind: Refused, Client: alone, Reason: wire.Full, Marks: Datagram})
	s.add(2, Event{Kind: Claimed, Client: alone, Gateway: 1}, denial)

	flooded := run
	flooded.Flooded = func(uint64) bool { return true }
	expect(t, "the application was told nothing", flooded, s, map[ViolationKind]int{Undelivered: 1})
}

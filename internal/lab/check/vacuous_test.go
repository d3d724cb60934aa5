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
	refused := Event{Kind: Refused, Client: alone, Status: wire.OtherRound}
	claimed := Event{Kind: Claimed, Client: alone}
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
		{"refused over TLS", 0, []Event{refused}, 1},
		{"a hostile client that asked", Hostile, []Event{claimed}, 1},
		{"a hostile client that did not", Hostile, nil, 0},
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

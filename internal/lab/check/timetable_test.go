package check

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestTheClientLibraryMustKeepToTheTimetable(t *testing.T) {
	// In a correct run, each client has sent one long request in the period of round 2.
	times := func(n int, kind Kind, seconds float64, marks Marks) []Event {
		return slices.Repeat([]Event{{Kind: kind, Client: alice, At: at(2, seconds), Marks: marks}}, n)
	}
	lateOutcome := Event{Kind: Delivered, Client: alice, At: at(2, 1), Status: wire.Replied, Body: message(1, bob)}
	for _, tc := range []struct {
		name   string
		events script
		want   int
	}{
		{"the most of each", script{2: slices.Concat(times(maxLong-1, Uploaded, -1, 0), times(maxShort, Claimed, -1, 0))}, 0},
		{"an upload more", script{2: times(maxLong, Uploaded, -1, 0)}, 1},
		{"questions for keys count", script{2: times(maxLong, Asked, -20, 0)}, 1},
		{"a claim more", script{2: times(maxShort+1, Claimed, 1, 0)}, 1},
		{"claims in two periods", script{2: slices.Concat(times(maxShort, Claimed, -1, 0), times(maxShort, Claimed, 1, 0))}, 0},
		{"claims for two rounds", script{1: times(maxShort, Claimed, -2, 0), 2: times(1, Claimed, -1, 0)}, 1},
		{"questions for a round outside the run", script{0: times(maxLong, Asked, -1, 0)}, 1},
		{"requests that bypass the library", script{2: times(300, Claimed, -1, Raw)}, 0},
		{"a count past a byte", script{2: times(256, Claimed, -1, 0)}, 1},
		{"the most on connections too", script{2: slices.Concat(times(maxShort, Claimed, -1, 0), times(2*maxShort, Claimed, -1, OnConnection))}, 0},
		{"a claim more on connections", script{2: times(2*maxShort+1, Claimed, -1, OnConnection)}, 1},
		{"an upload more on connections", script{2: times(2*maxLong+1, Uploaded, -1, OnConnection)}, 1},
		{"a new chain", script{2: slices.Concat(times(1, Resumed, -2, 0), times(maxLong, Uploaded, -1, 0))}, 0},
		{"a new chain, and an upload more", script{2: slices.Concat(times(1, Resumed, -2, 0), times(maxLong+1, Uploaded, -1, 0))}, 1},
		{"a late outcome", script{1: {lateOutcome}, 2: times(maxShort+1, Claimed, 1, 0)}, 0},
		{"a late outcome, and a claim more", script{1: {lateOutcome}, 2: times(maxShort+2, Claimed, 1, 0)}, 1},
		{"a new library", script{2: slices.Concat(times(1, Restarted, -2, 0), times(2*maxShort, Claimed, -1, 0))}, 0},
		{"a new library, and a claim more", script{2: slices.Concat(times(1, Restarted, -2, 0), times(2*maxShort+1, Claimed, -1, 0))}, 1},
	} {
		s := correctRun()
		for round, events := range tc.events {
			s.add(round, events...)
		}
		if report := s.check(t); report.Violations() != tc.want || report.ByKind[OffTimetable] != tc.want {
			t.Errorf("%s: got %v, want %d", tc.name, report.Examples, tc.want)
		}
	}
}

func TestAnUnpaidDatagramIsAViolationUnlessTheNetworkMayHaveCopiedIt(t *testing.T) {
	s := correctRun()
	s.add(0, Event{Kind: Unpaid, Client: bob, At: at(2, -1)})
	if got, want := s.check(t).Examples, []Violation{{Kind: Amplified, Round: 2, Client: bob}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}

	distant := run
	distant.MayDuplicate = true
	if report, err := Check(distant, s.record); err != nil || report.Violations() != 0 || report.Unpaid != 1 {
		t.Errorf("over a real network, got %+v, %v", report, err)
	}
}

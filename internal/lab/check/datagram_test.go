package check

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The network can drop a receipt and replay the upload after the deadline.
func TestARefusalOfADatagramIsNotFinal(t *testing.T) {
	s := correctRun()
	s.event(alice, Built).Marks = Datagram
	s.event(alice, Accepted).Kind = Refused

	report := s.check(t)
	r := report.Rounds[1]
	if report.Violations() != 0 || r.Accepted != 8 || r.Refused != 0 || r.Datagrams.Max != 1 {
		t.Errorf("got %v and %+v", report.Examples, r)
	}
}

func TestLatencyIsThatOfTheFirstCopy(t *testing.T) {
	s := correctRun()
	first := *s.event(crowd3, Outcome)
	s.event(crowd3, Outcome).At = at(2, 20)
	s.add(2, first)

	report := s.check(t)
	if report.Violations() != 0 || report.Rounds[1].Max != 8 {
		t.Errorf("got %v and %+v", report.Examples, report.Rounds[1])
	}
}

func TestARoundMayNotExceedItsMaxUploads(t *testing.T) {
	limited := run
	limited.MaxUploads = func(round uint64) int { return 9 - int(round) }
	report, err := Check(limited, correctRun().record)
	if err != nil {
		t.Fatal(err)
	}
	if report.Violations() != 1 || report.Examples[0].Kind != OverCapacity || report.Examples[0].Round != 2 {
		t.Errorf("got %v", report.Examples)
	}
}

func TestOnlyAFloodExcusesARefusalAsFull(t *testing.T) {
	s := correctRun()
	s.event(alone, Built).Marks = Datagram
	s.drop(alone, Accepted)
	s.tell(alone, wire.NotIncluded, Digest{})
	// The refusal comes at the deadline, after the hedged claim.
	s.add(2, Event{Kind: Claimed, Client: alone, Gateway: 1}, Event{Kind: Refused, Client: alone, Status: wire.Full})

	for _, floodedRound := range []uint64{1, 2} {
		withFlood := run
		withFlood.Flooded = func(round uint64) bool { return round == floodedRound }
		report, err := Check(withFlood, s.record)
		if err != nil {
			t.Fatal(err)
		}

		want := 2 - int(floodedRound)
		if report.Violations() != want || report.ByKind[FullWithoutFlood] != want || report.Rounds[1].Refused != 1 {
			t.Errorf("with a flood in round %d, got %v and %+v", floodedRound, report.Examples, report.Rounds[1])
		}
	}
}

func TestOnlyAFloodOrAFaultExcusesALostDraw(t *testing.T) {
	s := correctRun()
	s.event(alone, Accepted).Kind = Entered
	s.tell(alone, wire.NotIncluded, Digest{})
	s.event(alice, Accepted).Kind = Entered // and wins
	if r := s.check(t).Rounds[1]; r.Refused != 1 || r.Accepted != 7 {
		t.Errorf("got %+v", r)
	}

	calm := run
	calm.FaultFree = true
	flooded := calm
	flooded.Flooded = func(uint64) bool { return true }
	expect(t, "with a fault", run, s, nil)
	expect(t, "with a flood", flooded, s, nil)
	expect(t, "with neither", calm, s, map[ViolationKind]int{FullWithoutFlood: 1})

	lateLogs := calm
	lateLogs.NoDrawLost = true
	expect(t, "with no draw", lateLogs, s, nil)
	s.add(2, Event{Kind: Refused, Client: alone, Status: wire.Full})
	expect(t, "with a refusal that no gateway has counted", lateLogs, s, map[ViolationKind]int{FullWithoutFlood: 1})
}

func TestTheSecondGatewaysOutcomeMustEqualTheFirst(t *testing.T) {
	for _, tc := range []struct {
		gateway uint16
		body    Digest
		want    ViolationKind
	}{
		{1, message(2, bob), ""},
		{3, message(2, bob), ""},
		{1, empty, Split},
		{4, message(2, bob), Stray},
	} {
		s := correctRun()
		for gateway := range uint16(4) {
			s.add(2, Event{Kind: Claimed, Client: alice, Gateway: gateway})
		}
		s.add(2, Event{Kind: Outcome, Client: alice, Gateway: tc.gateway, At: at(2, 20), Status: wire.Replied, Body: tc.body})

		var got ViolationKind
		for _, v := range s.check(t).Examples {
			got += v.Kind
		}
		if got != tc.want {
			t.Errorf("a copy from gateway %d was reported as %q, want %q", tc.gateway, got, tc.want)
		}
	}
}

func TestOnTimeUploadsAreCounted(t *testing.T) {
	s := correctRun()
	leaveOut := func(c uint32) {
		s.drop(c, Accepted)
		s.tell(c, wire.NotIncluded, Digest{})
	}
	leaveOut(alone)
	leaveOut(crowd1)
	s.event(crowd1, Uploaded).At = at(2, -0.3) // on time, but not by the margin
	s.event(crowd2, Uploaded).At = at(2, -0.05)
	s.event(crowd3, Built).Marks = Hostile
	// A newcomer that was handed an onion, and never sent it.
	s.add(2, Event{Kind: Built, Client: spare, At: at(2, -10)}, Event{Kind: Handed, Client: spare, At: at(2, -10)})

	r := s.check(t).Rounds[1]
	if r.OnTime != (Inclusion{7, 4}) || r.WithMargin != (Inclusion{6, 4}) || r.Established != (Inclusion{6, 4}) {
		t.Errorf("got %+v, %+v and %+v", r.OnTime, r.WithMargin, r.Established)
	}
}

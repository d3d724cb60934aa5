package check

import (
	"math"
	"testing"
)

func (s script) leave(c uint32, seconds float64) {
	s.add(2, Event{Kind: Left, Client: c, At: at(2, seconds)})
}

func TestALeaverIsOwedNothingButItsPartnerIs(t *testing.T) {
	s := correctRun()
	s.drop(alice, Outcome)
	s.leave(alice, 0.5)
	report := s.check(t)
	if r := report.Rounds[1]; report.Violations() != 0 || r.Left != 1 || r.Uninformed != 0 || r.Max != 8 || r.Delivered != 3 {
		t.Errorf("got %v and %+v", report.Examples, r.Tally)
	}

	s.event(bob, Outcome).Body = empty
	if report := s.check(t); report.ByKind[Lost] != 1 {
		t.Errorf("the leaver's onion was accepted, and its loss gave %v", report.Examples)
	}

	// Without a receipt, the onion may not have been in the round.
	s.drop(alice, Accepted)
	if report := s.check(t); report.Violations() != 0 || report.Rounds[1].Unanswered != 0 {
		t.Errorf("got %v and %+v", report.Examples, report.Rounds[1].Tally)
	}
}

func TestLeavingExcusesNobodyElseAndNoWrongReply(t *testing.T) {
	s := correctRun()
	s.leave(alice, 50)
	s.event(alice, Outcome).Body = message(2, carol)
	s.drop(dave, Outcome)
	if report := s.check(t); report.ByKind[Misrouted] != 1 || report.ByKind[NoOutcome] != 1 {
		t.Errorf("got %v", report.Examples)
	}
}

// To leave out only those who left without a reply would favour the fast replies.
func TestLatencyIsThatOfTheClientsWhoStayedForAPeriod(t *testing.T) {
	s := correctRun()
	s.leave(crowd3, 99)
	if r := s.check(t).Rounds[1]; r.Max != 7 {
		t.Errorf("the slowest reply of those who stayed took %v s", r.Max)
	}

	s.drop(alice, Outcome)
	s.leave(alice, 101)
	if r := s.check(t).Rounds[1]; !math.IsInf(r.Max, 1) {
		t.Errorf("a client waited in vain for a period, and the slowest reply took %v s", r.Max)
	}
}

func TestAVisitorThatMissesPartOfTheIntakeIsNotLeftOut(t *testing.T) {
	s := correctRun()
	s.add(2,
		Event{Kind: Built, Client: spare, At: at(2, -10), Mailbox: [16]byte{9}, Marks: Passing},
		Event{Kind: Handed, Client: spare, At: at(2, -10)})
	if r := s.check(t).Rounds[1]; r.Missed+r.Delayed != 0 || r.OnTime != (Inclusion{8, 8}) {
		t.Errorf("got %+v", r)
	}
}

package check

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestAClientThatCouldNotSendIsStillDue(t *testing.T) {
	s := correctRun()
	for c := range uint32(cast) {
		if c != crowd3 { // it gets in, and was not due
			s.add(2, Event{Kind: Due, Client: c})
		}
	}
	s.drop(alone, Accepted)
	s.tell(alone, wire.NotIncluded, Digest{})

	report := s.check(t)
	r := report.Rounds[1]
	if report.Violations() != 0 || r.OnTime != (Inclusion{8, 7}) {
		t.Fatalf("got %v, and %+v on time", report.Examples, r.OnTime)
	}
	// The spare client never had an onion, so no other figure knows of it.
	if want := (Inclusion{8, 6}); r.Due != want {
		t.Errorf("%+v were due, want %+v", r.Due, want)
	}
}

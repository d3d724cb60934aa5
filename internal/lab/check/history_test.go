package check

import (
	"reflect"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestAMissingOutcomeHasAHistory(t *testing.T) {
	s := correctRun()
	s.event(alone, Built).Marks = Datagram
	s.drop(alone, Outcome)
	s.add(2,
		Event{Kind: Claimed, Client: alone, Gateway: 2, At: at(2, 40), Marks: OnConnection},
		Event{Kind: ResponseLost, Client: alone, At: at(2, 5)},
		Event{Kind: Claimed, Client: alone, Gateway: 1, At: at(2, 20)},
		Event{Kind: RequestLost, Client: alone, Gateway: 1, At: at(2, 20)})
	s.add(0,
		Event{Kind: Stopped, Client: crowd1, At: at(2, 50)},
		Event{Kind: Stopped, Client: carol, At: at(2, 72)},
		Event{Kind: Stopped, Client: alice, At: at(2, 60)})

	want := []History{{Subject: "no outcome: round 2, client 4", Transport: "datagram", Stopped: 72, LastResponse: 8, Events: []string{
		"-9.50 upload to gateway 0",
		"-9.00 accepted by gateway 0",
		"+5.00 the emulated link loses a response from gateway 0",
		"+20.00 claim to gateway 1",
		"+20.00 the emulated link loses a request to gateway 1",
		"+40.00 claim to gateway 2 over TLS",
	}}}
	if report := s.check(t); report.Violations() != 1 || !reflect.DeepEqual(report.Histories, want) {
		t.Errorf("got %v with %v, want one violation with %v", report.Examples, report.Histories, want)
	}
}

func TestTheSlowestReplyHasAHistoryIfItTookOverAPeriod(t *testing.T) {
	s := correctRun()
	if report := s.check(t); len(report.Histories) != 0 {
		t.Errorf("a punctual run has the histories %v", report.Histories)
	}

	s.event(bob, Outcome).At = at(2, 150)
	s.event(dave, Outcome).At = at(2, 101)
	for k := range 2 * maxHistory {
		s.add(2, Event{Kind: RequestLost, Client: bob, At: at(2, float64(k))})
	}
	report := s.check(t)
	if report.Violations() != 0 || len(report.Histories) != 1 {
		t.Fatalf("got %v with %v, want no violation and one history", report.Examples, report.Histories)
	}
	h := report.Histories[0]
	last := "+150.00 " + wire.Replied.String() + ", from gateway 0"
	if h.Subject != "slowest reply: round 2, client 1" || len(h.Events) != maxHistory+1 || h.Events[maxHistory] != last {
		t.Errorf("got %v", h)
	}
}

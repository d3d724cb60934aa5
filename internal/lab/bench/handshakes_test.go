//go:build cluster

package bench_test

import "testing"

// Promise: servers open their connections when they start, so a steady round makes no handshake between them.
func TestASteadyRoundMakesNoHandshakeBetweenServers(t *testing.T) {
	s := newScenario(t, mostlyDatagrams, 6)
	r, err := s.bench.Run(t.Context(), t.Output())
	if err != nil {
		t.Fatal(err)
	}
	wantNoViolations(t, r)
	if r.Committed != s.load.Rounds || r.Calls == 0 || r.Handshakes != 0 {
		t.Errorf("want every round committed, with calls and without handshakes:\n%v", r)
	}
	if r.ByEndpoint["append"] == 0 || r.ByEndpoint["echo"] == 0 || r.ByEndpoint["stats"] != 0 {
		t.Errorf("want the servers' calls by endpoint, without the operator's: %#v", r.ByEndpoint)
	}
	if atStart := s.Traffic(t.Context()); atStart.Handshakes == 0 || atStart.Dials["first_use"] == 0 {
		t.Error("the handshakes and dials at the start were not counted")
	}
}

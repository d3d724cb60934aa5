//go:build cluster

package bench_test

import "testing"

func TestHostileClientsOnWebSockets(t *testing.T) {
	w := loadWorkload(t, "testdata/hostile.toml", mostlyDatagrams)
	w.WebSocketShare = 1
	for i := range w.Phases {
		w.Phases[i].WebSocketShare = 1
	}
	r := play(t, w)
	wantNoViolations(t, r)
	if r.Honest.MessagesDelivered == 0 || r.Hostile.RepliesChecked == 0 || r.Refused == 0 {
		t.Error("the run did not test all that it should")
	}
}

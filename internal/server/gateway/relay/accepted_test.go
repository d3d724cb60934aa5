package relay

import "testing"

// The replicas may commit on the strength of a report, so nothing may be accepted beyond it.
func TestAReportOfAcceptedLengthsIsFinal(t *testing.T) {
	var a acceptedLengths
	a.update(1, func(known *roundLengths) { known.pending++ })
	if a.finish(1, false) != nil {
		t.Error("the report did not wait for a batch")
	}
	if err := a.note(1, 1, []byte{0, 0, 0, 7}); err != nil {
		t.Error(err)
	}
	if report := string(a.finish(1, true)); report != "[0,7]" {
		t.Errorf("the report is %s", report)
	}
	if a.note(1, 1, []byte{0, 0, 0, 8}) == nil {
		t.Error("a batch was accepted after the report")
	}

	if report := string(a.finish(3, false)); report != "[]" {
		t.Errorf("with no uploads, the report is %q", report)
	}
	if a.note(1, 1, []byte{0, 0, 0, 8}) == nil {
		t.Error("a batch was accepted into a round that is forgotten")
	}
}

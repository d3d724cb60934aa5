package convo

import "testing"

func TestACancelledPostHidesNoEarlierLoss(t *testing.T) {
	var d deliveries
	d.add([]byte{9, 9, 9, 9}, 1)
	d.addCancelled()
	for i := range byte(namedDelivered - 1) {
		d.add([]byte{1, 1, 1, i}, 1)
	}

	var events Events
	d.doubt(d.IDs.without(noID.has), &events)
	if len(events.Missing) != namedDelivered-1 || !events.MissingEarlier {
		t.Errorf("%d records are missing, and earlier ones too: %v", len(events.Missing), events.MissingEarlier)
	}
}

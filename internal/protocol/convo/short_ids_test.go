package convo

import (
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// An ID's last byte counts, so a record can draw the ID of the one 256 before it, with a chance of 2⁻²⁴.
func TestBugARecordWithAnEarlierRecordsIDIsShown(t *testing.T) {
	if knownbug.Fails(t, "the source shows 1 of 2 texts") {
		return
	}
	w := answeredTip(t)
	before := len(w.source.shown)
	for range 2 {
		number := w.say(w.desk, 10)
		w.change(w.desk, func(c *Conversation) { c.s.Out.pointerTo(number).ID = [idSize]byte{1, 2, 3, 4} })
		w.readNext()
		w.post(Post{Item: w.say(w.source, 10)})
	}

	if shown := len(w.source.shown) - before; shown != 2 {
		t.Errorf("the source shows %d of 2 texts", shown)
	}
}

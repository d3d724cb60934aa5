package convo

import (
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

// Every draw is as unlucky as it can be. Each side remembers the first text that came off the line for ever.
func TestNoRecordDrawsAnEarlierRecordsID(t *testing.T) {
	for side := range 2 {
		w := answeredTip(t)
		from := w.parties()[side]
		w.draws = zeros{}
		w.deliverOffLine(from)
		for left := maxLaps*lap - int(from.c.s.Out.Count); left > 0; left -= lap / 2 {
			from.c = reload(from.c)
			w.deliverOnLine(from, min(left, lap/2)) // it fails if a text is delivered and not shown
		}
	}
}

func TestDrawnIDsKeepHalfOfTheirChoices(t *testing.T) {
	var drawn drawnIDs
	for i := range 3 * maxLaps {
		choices := map[byte]bool{}
		for first := range 256 {
			id := [idSize]byte{byte(first)}
			drawn.avoid(&id)
			choices[id[0]] = true
		}
		if len(choices) < 128 {
			t.Fatalf("lap %d has %d choices", i, len(choices))
		}
		drawn = drawn.avoid(&[idSize]byte{byte(37 * i)})
	}
}

// A restored sender can draw the ID of a record that only its abandoned copy knew, with a chance of about 2⁻²⁴.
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

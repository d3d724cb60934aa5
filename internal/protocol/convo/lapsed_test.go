package convo

import (
	"errors"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// talkAfterLapses has a desk miss some renewals in a row. It is then restored, and finds the first of them on the boards.
func talkAfterLapses(t *testing.T, renewals int) error {
	w := answeredTip(t)
	backup := w.desk.backup()
	for range renewals {
		w.blind = true
		w.post(Post{Renew: true})
		w.desk.progress = w.round
		w.blind = false
		w.readNext()
	}

	w.restore(w.desk, backup, true)
	w.readNext()
	w.say(w.desk, 10)
	w.post(Post{Item: w.say(w.source, 10)})
	w.readNext()
	if len(w.source.shown) != 1 || len(w.source.undelivered()) > 0 {
		return errors.New("the source has no keys for the restored desk's rows")
	}
	return nil
}

func TestARestoredDeskMayTakeAnyOfFourLapsedRenewals(t *testing.T) {
	for renewals := 1; renewals < maxGenerations; renewals++ {
		if err := talkAfterLapses(t, renewals); err != nil {
			t.Errorf("after %d: %v", renewals, err)
		}
	}
}

func TestBugARestoredDeskMayTakeTheFirstOfFiveLapsedRenewals(t *testing.T) {
	knownbug.FailsWith(t, talkAfterLapses(t, maxGenerations))
}

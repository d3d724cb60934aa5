package convo

import (
	"errors"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// talkAfterLapses has a desk miss some renewals in a row. It is then restored, and finds the first of them on the boards.
func talkAfterLapses(t *testing.T, renewals int) error {
	w := answeredTip(t)
	backup := w.desk.backup()
	for i := range renewals {
		w.blind = true
		w.post(Post{Renew: i < maxGenerations-1 || w.source.c.s.mayRenew(w.round)})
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

func TestARestoredDeskMayTakeTheFirstOfManyLapsedRenewals(t *testing.T) {
	if err := talkAfterLapses(t, 2*maxGenerations); err != nil {
		t.Error(err)
	}
}

func TestASourceRenewsAgainOnceItsLapsedRenewalsHaveLeftTheBoards(t *testing.T) {
	w := answeredTip(t)
	for range maxGenerations - 1 {
		w.blind = true
		w.post(Post{Renew: true})
		w.desk.progress = w.round
		w.blind = false
		w.readNext()
	}
	w.round += postLife + 2*day
	w.readNext()
	w.post(Post{Renew: true})
	w.readNext()
	if g := w.source.c.s.Generations; len(g) != 1 || g[0].Renewals != 2 {
		t.Errorf("the source has %d generations", len(g))
	}
}

func TestAKnockIsCountedIfAPostOvertakesItsResult(t *testing.T) {
	w := tipped(t)
	w.finishPost()
	w.accept()
	answer := w.nextBlock()
	w.change(w.source, func(c *Conversation) { must(0, c.KnockAgain(w.round)) })
	w.source.late = true
	w.play()

	w.read(answer)
	w.change(w.source, (*Conversation).StopKnocking)
	w.source.late = false
	w.post(Post{})
	if counted := w.source.c.Knocks(); counted != w.boxes {
		t.Errorf("%d boxes were sent, and %d counted", w.boxes, counted)
	}
}

func TestALateResultAtTheDeskDoesNotUndoTheFirstTurn(t *testing.T) {
	effort.SkipUnlessFull(t)
	for range 10 { // looking back depends on a coin
		w := answeredTip(t)
		w.desk.parked = false
		for w.source.c.Epoch() == 0 || (w.round+4)%backoffEvery != 0 {
			if w.source.c.Epoch() != 0 {
				w = answeredTip(t)
				w.wait(int(w.random.Uint64() % 12))
				w.desk.parked = false
			}
			w.play()
		}
		w.desk.late = true
		if w.wait(5); w.source.c.Epoch() != 1 {
			t.Fatalf("the source has gone back, and the desk is in epoch %d", w.desk.c.Epoch())
		}
	}
}

func TestAFolderThatIsPutBackKeepsARenewalThatItsUserCancels(t *testing.T) {
	w := answeredTip(t)
	for range maxGenerations - 2 {
		w.dropsBox = func() bool { return true }
		w.post(Post{Renew: true})
		w.calm()
		w.readNext()
	}
	item := w.say(w.source, 1)
	must(0, w.startPost(Post{Item: item, Renew: true}))
	old := w.source.backup()
	w.finishPost()

	w.restore(w.source, old, false)
	w.cancel(w.source, item)
	if w.startPost(Post{Renew: true}) == nil {
		w.finishPost()
	}
	if !w.readNext().Heard {
		t.Error("the source has erased the keys that its desk took")
	}
}

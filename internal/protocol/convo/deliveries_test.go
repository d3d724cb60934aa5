package convo

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

func TestACancelledPostHidesNoEarlierLoss(t *testing.T) {
	var d deliveries
	d.add([]byte{9, 9, 9, 9}, 1)
	d.addCancelled()
	for i := range byte(namedDelivered - 1) {
		d.add([]byte{1, 1, 1, i}, 1)
	}

	var events Events
	d.check(&rowBody{stored: make(idList, namedStored*idSize)}, &events)
	if len(events.Missing) != namedDelivered-1 || !events.MissingEarlier {
		t.Errorf("%d records are missing, and earlier ones too: %v", len(events.Missing), events.MissingEarlier)
	}
}

// deliverOffLine delivers a text by a row or a post.
func (w *tableWorld) deliverOffLine(from *party) (text string) {
	number := w.say(from, 1)
	if from == w.source {
		w.post(Post{Item: number})
		w.readNext()
	} else {
		w.readNext()
		w.post(Post{})
	}
	if !slices.Contains(from.delivered, from.said[number]) {
		w.t.Fatalf("the text was not delivered")
	}
	return from.said[number]
}

// loseOffLine is deliverOffLine for a receiver whose folder is put back once the boards are gone.
func (w *tableWorld) loseOffLine(from *party) (text string) {
	old := w.partnerOf(from).backup()
	text = w.deliverOffLine(from)
	w.round += 2 * day
	w.restore(w.partnerOf(from), old, false)
	return text
}

func (w *tableWorld) deliverOnLine(from *party, texts int) {
	w.desk.parked = false
	for range texts {
		w.say(from, 1)
	}
	w.wait(5*turnRounds + texts)
	if left := from.c.Pending(); len(left) > 0 {
		w.t.Fatalf("%d texts were not delivered", len(left))
	}
}

func (w *tableWorld) postAndCancel(texts int) {
	for range texts {
		item := w.say(w.source, 1)
		w.post(Post{Item: item})
		w.cancel(w.source, item)
	}
}

func (w *tableWorld) wantMissing(p *party, want ...string) {
	if !slices.Equal(p.missing, want) {
		w.t.Fatalf("the texts that are marked as missing are %q, and not %q", p.missing, want)
	}
}

func TestALineShowsWhatWasDeliveredOffItAndLost(t *testing.T) {
	for i, name := range []string{"a post", "an answer"} {
		t.Run(name, func(t *testing.T) {
			w := answeredTip(t)
			from := w.parties()[i]
			w.deliverOffLine(from)
			lost := w.loseOffLine(from)
			w.deliverOnLine(from, 2*namedStored)
			w.wantMissing(from, lost)
			if sender, receiver := from.restored, w.partnerOf(from).restored; sender != RestoredThere || receiver != RestoredHere {
				t.Errorf("the sender is told of %d, and the receiver of %d", sender, receiver)
			}
		})
	}
}

func TestALineDoubtsNothingThatThePartnerHolds(t *testing.T) {
	w := answeredTip(t)
	for _, from := range w.parties() {
		w.desk.parked = true
		for range namedDelivered + 1 {
			w.deliverOffLine(from)
		}
		w.deliverOnLine(from, namedStored)
		w.wantMissing(from)
		if from.c.Querying() || from.restored != 0 {
			t.Errorf("a query is unanswered, or the user is told of a restore: %d", from.restored)
		}
	}
}

func TestALostPostIsNoticedAfterManyCancelledOnes(t *testing.T) {
	for _, cancelled := range []int{namedDelivered, namedStored, 3 * namedStored} {
		for earlier := range 2 {
			t.Run(fmt.Sprintf("%d earlier, %d cancelled", earlier, cancelled), func(t *testing.T) {
				w := answeredTip(t)
				for range earlier {
					w.deliverOffLine(w.source)
				}
				lost := w.loseOffLine(w.source)
				w.postAndCancel(cancelled)
				w.readNext()
				w.wantMissing(w.source, lost)
			})
		}
	}
}

func TestATextFromTheLineIsCheckedAfterManyCancelledPosts(t *testing.T) {
	w := answeredTip(t)
	w.deliverOnLine(w.source, 1)
	old := w.desk.backup()
	w.deliverOnLine(w.source, 1)
	w.desk.parked = true
	w.restore(w.desk, old, false)

	w.postAndCancel(namedStored)
	w.readNext()
	w.wantMissing(w.source, w.source.delivered[2])
}

// A row that a long answer fills has no room for the earlier records.
func TestAFullRowDoubtsNothingThatTheDeskHolds(t *testing.T) {
	w := answeredTip(t)
	w.deliverOffLine(w.source)
	lost := w.loseOffLine(w.source)
	w.postAndCancel(namedStored)
	w.say(w.desk, MaxRowBody-lengthSize)
	w.readNext()
	w.readNext()
	w.wantMissing(w.source)

	w.post(Post{})
	w.readNext()
	w.wantMissing(w.source, lost)
}

// The line must not raise the alarm again much later, when the users have dismissed the first.
func TestARestoreIsReportedAtOnceAndNeverAgain(t *testing.T) {
	w := answeredTip(t)
	w.deliverOnLine(w.desk, 1)
	w.desk.parked = true
	old := w.source.backup()
	w.deliverOffLine(w.desk)
	w.restore(w.source, old, true)
	w.deliverOnLine(w.desk, 1)

	w.source.restored = 0
	w.desk.restored = 0
	w.deliverOnLine(w.desk, namedDelivered)
	if w.source.restored != 0 || w.desk.restored != 0 {
		t.Errorf("the source is told of %d, and the desk of %d", w.source.restored, w.desk.restored)
	}
}

// loseBeforeLaterPosts puts the desk's folder back by hand. It finds the later posts on the last day's boards again.
func loseBeforeLaterPosts(t *testing.T, later int) {
	w := answeredTip(t)
	old := w.desk.backup()
	lost := w.deliverOffLine(w.source)
	w.round += 2 * day
	for range later {
		w.deliverOffLine(w.source)
	}
	w.restore(w.desk, old, false)
	w.readNext()
	w.wantMissing(w.source, lost)
}

func TestALostPostIsNoticedAlthoughTheDeskFindsAllLaterOnesAgain(t *testing.T) {
	loseBeforeLaterPosts(t, namedDelivered)
	loseBeforeLaterPosts(t, trailLength-2)
}

func TestBugALostPostIsNoticedAfterAnyNumberOfLaterOnes(t *testing.T) {
	if knownbug.Fails(t, `marked as missing are \[\]`) {
		return
	}
	loseBeforeLaterPosts(t, trailLength)
}

func TestALongTalkOffTheLineDoubtsNothing(t *testing.T) {
	w := answeredTip(t)
	for range 12 {
		for range maxUnconfirmed - 1 {
			w.post(Post{Item: w.say(w.source, 1)})
		}
		w.postAndCancel(namedDelivered)
		w.readNext()
	}
	w.wantMissing(w.source)
}

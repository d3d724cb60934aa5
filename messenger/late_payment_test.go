package messenger

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/desk"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

func (u *user) fillInboxWithUnpaid() {
	for _, note := range randomNotes(desk.MaxRequests + 10) {
		note[len(note)-1] &= 0x7f // no tip follows
		u.desk.AddKnock(client.OpenedKnock{Note: note}, 1)
	}
	check(u.desk.Knocks.SaveAll())
	u.reopen()
}

func (u *user) paidRequests() []ID {
	return slices.DeleteFunc(u.requests(), func(id ID) bool { return u.sees(id).Unpaid })
}

// loseBoards makes the desk see empty boards while it is set.
func (b fixture) loseBoards() *atomic.Bool {
	lost := new(atomic.Bool)
	b.ScriptBoards = func(d *gw.Download) bool {
		if !lost.Load() {
			return false
		}
		time.Sleep(time.Until(b.Net.Deadline(d.Round)))
		d.SendAbort()
		return true
	}
	return lost
}

func (u *user) postUnpaidTip(desk *user, text string) ID {
	id := must(u.KnockWithBriefTip("", must(desk.Card()), text))
	u.fixture.until("the tip is posted", func() bool { return u.tipState(id) == TipPosted })
	u.fixture.rounds(2)
	return id
}

func (u *user) knockAgainAndWait(id ID) {
	check(u.KnockAgain(id))
	u.fixture.until("the knock is posted", func() bool { return !must(u.find(id)).Now().Talk.Knocking() })
	u.fixture.rounds(2)
}

func (u *user) addToTip(id ID, text string) {
	number := must(u.Send(id, text))
	check(u.Post(id, number, must(u.PostCost(id, number))))
	u.fixture.until("the addition is posted", func() bool { return !must(u.find(id)).Now().Talk.Knocking() })
	u.fixture.rounds(2)
}

func TestARequestThatPaysLaterIsAPaidOne(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, where := range []string{"waiting", "shown", "saved"} {
		for _, byAddition := range []bool{false, true} {
			withFixtureOver(t, false, func(b fixture) {
				lost := b.loseBoards()
				desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{}).start()
				if where == "waiting" {
					desk.fillInboxWithUnpaid()
				}
				id := source.postUnpaidTip(desk.start(), "the real tip")
				if where == "saved" {
					check(desk.Rename(desk.requests()[0], "Port"))
				}

				lost.Store(byAddition)
				source.knockAgainAndWait(id)
				lost.Store(false)
				if byAddition {
					source.addToTip(id, "more")
				}
				for range 3 {
					paid := desk.paidRequests()
					if len(paid) != 1 || desk.texts(paid[0], false)[0] != "the real tip" {
						b.Fatalf("%s, by an addition %v: %d requests are paid", where, byAddition, len(paid))
					}
					desk.reopen().start()
					b.rounds(2)
				}

				check(desk.Decline(desk.paidRequests()[0]))
				if left := desk.desk.Knocks.Payments(); len(left) > 0 {
					b.Errorf("%s: the log keeps the payment of a declined request", where)
				}
			})
		}
	}
}

// The desk misses the tip and the knock after it, as when a flood has filled its log.
func TestAnAdditionWaitsForItsSourceToKnockAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		lost := b.loseBoards()
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		lost.Store(true)
		id := source.postUnpaidTip(desk, "the tip")
		source.knockAgainAndWait(id)
		lost.Store(false)

		source.addToTip(id, "an addition")
		desk.reopen().start()
		source.knockAgainAndWait(id)
		if got := desk.requestTexts(); !slices.Contains(got, "an addition") {
			b.Errorf("the desk has %q", got)
		}
	})
}

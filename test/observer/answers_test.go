package observer

// The same scenarios are run against the disk in messenger/answers_disk_test.go, where each write can be seen.

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
	"github.com/harborline/deaddrop/messenger"
)

const issueRounds = 8

func withTable(t *testing.T, f func(fixture)) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		w, _ := tabletest.NewWorld(t, issueRounds)
		b := fixture{w, t, byDatagram}
		b.Carry = b.carry
		f(b)
	})
}

func (u *user) dials() int {
	return len(slices.DeleteFunc(u.seen(), func(o observation) bool { return o.what != "dial" }))
}

func (u *user) post(to messenger.ID, text string) {
	number := nt.Must(u.Send(to, text))
	check(u.Post(to, number, nt.Must(u.PostCost(to, number))))
}

// Promise: a messenger's link does not show whether it expects an answer, gets one, or writes back.
func TestReadingAnAnswerLooksLikeIdling(t *testing.T) {
	withTable(t, func(b fixture) {
		desk := b.create(t.TempDir(), messenger.Options{Desk: "A desk"})
		tabletest.List(b.World, table.RowStep, nt.Must(desk.Listing()).Key)
		desk.run()
		original := t.TempDir()
		b.create(original, messenger.Options{}).close()
		idle, unanswered, answered := b.twin(original).run(), b.twin(original).run(), b.twin(original).run()

		toDesk := nt.Must(answered.Knock("", nt.Must(desk.Card())))
		b.after(6)
		request := desk.Contacts()[0].ID
		nt.Must(unanswered.Knock("", nt.Must(desk.Card())))
		check(desk.AcceptParked(request, ""))
		first, second := randomText(7000), randomText(6999) // the second must wait for a post
		nt.Must(desk.Send(request, first))
		nt.Must(desk.Send(request, second))

		b.after(7 * issueRounds)
		sameList(t, "the source has", answered.received(toDesk), []string{first})
		answered.post(toDesk, "a reply")
		b.after(14 * issueRounds)
		sameList(t, "the source has", answered.received(toDesk), []string{first, second})

		sameList(t, "a source without an answer beside an idle client", unanswered.seen(), idle.seen())
		sameList(t, "a source with answers beside an idle client", answered.seen(), idle.seen())
		if reads := idle.dials() / table.Servers; reads < 4 {
			t.Errorf("the idle client made %d reads", reads)
		}
	})
}

// Promise: a listed desk's link does not show whether it has sources, answers them, or gets their posts.
func TestADeskThatAnswersLooksLikeAnEmptyOne(t *testing.T) {
	withTable(t, func(b fixture) {
		busy, empty := b.create(t.TempDir(), messenger.Options{Desk: "A desk"}), b.create(t.TempDir(), messenger.Options{Desk: "Another"})
		tabletest.List(b.World, table.RowStep, nt.Must(busy.Listing()).Key, nt.Must(empty.Listing()).Key)
		busy.run()
		empty.run()
		source := b.create(t.TempDir(), messenger.Options{}).run()
		toDesk := nt.Must(source.Knock("", nt.Must(busy.Card())))

		b.after(6)
		request := busy.Contacts()[0].ID
		check(busy.AcceptParked(request, ""))
		nt.Must(busy.Send(request, randomText(7000)))
		check(source.KnockAgain(toDesk))
		b.after(7 * issueRounds)
		source.post(toDesk, "a reply")
		b.after(11 * issueRounds)

		sameList(t, "the desk has", busy.received(request), []string{"a reply"})
		sameList(t, "a busy desk beside an empty one", busy.seen(), empty.seen())
		if l := nt.Must(empty.Listing()); l.State != messenger.Served {
			t.Errorf("the empty desk is %+v", l)
		}
	})
}

package messenger

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/desk"
	"github.com/harborline/deaddrop/internal/device/records"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// markAsEarlierRelease makes a stopped desk's progress look like that of a release which discarded some pieces.
func (u *user) markAsEarlierRelease() {
	p := u.reopen().desk.Progress()
	check(u.writer.Put(desk.ProgressRecord, records.Encode(desk.Progress{Next: p.Next, Filed: p.Filed, PricedFrom: p.PricedFrom, Created: p.Created})))
	u.reopen()
}

// The desk gets a tip's knock and sees none of its pieces, as the earlier release did. After the upgrade,
// one of those boards fails for a while, and the desk is restarted.
func TestAnUpgradedDeskFindsThePiecesThatItDiscarded(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		var hiddenAfter, failing atomic.Uint64
		b.ScriptBoards = func(d *gw.Download) bool {
			switch after := hiddenAfter.Load(); {
			case d.Round == failing.Load():
				d.Refuse()
			case after != 0 && d.Round > after && d.Round < b.Net.RoundAt(time.Now()):
				d.SendAbort()
			default:
				return false
			}
			return true
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		card := must(desk.Card())
		b.postBriefTip(card, "declined")
		b.rounds(2)
		check(desk.DeclineAll())
		b.postBriefTip(card, "shown already")
		b.rounds(2)
		check(desk.Close())

		knocked := desk.round()
		b.postBriefTip(card, "discarded")
		for len(b.Board(knocked)) == 0 {
			knocked++
		}
		hiddenAfter.Store(knocked)
		desk.reopen().start()
		b.rounds(130)
		if got := desk.requestTexts(); len(desk.requests()) != 2 || len(got) != 1 {
			b.Fatalf("before the upgrade there are %d requests, with %q", len(desk.requests()), got)
		}

		desk.markAsEarlierRelease()
		hiddenAfter.Store(0)
		failing.Store(knocked + 1)
		desk.start()
		b.rounds(6)
		desk.reopen().start()
		failing.Store(0)
		b.rounds(6)

		want := []string{"discarded", "shown already"}
		if got := desk.reopen().requestTexts(); len(desk.requests()) != 2 || !slices.Equal(got, want) {
			b.Errorf("there are %d requests, with %q", len(desk.requests()), got)
		}
		if left := desk.desk.Progress().Again.Rounds; left.Last != 0 {
			b.Errorf("the rounds %v are still to be searched", left)
		}
	})
}

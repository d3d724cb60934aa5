package messenger

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// keepBoardsForOnlyADay makes the gateways behave as if a long flood had filled their disks.
func (b fixture) keepBoardsForOnlyADay() {
	b.ScriptBoards = func(d *gw.Download) bool {
		gone := d.Round < b.Net.OldestBoard(time.Now())
		if gone {
			d.Expire()
		}
		return gone
	}
}

func (b fixture) postBriefTip(card, text string) {
	source := b.create(Options{}).start()
	id := must(source.KnockWithBriefTip("", card, text))
	b.until("the tip is posted", func() bool { return source.tipState(id) == TipPosted })
	check(source.Close())
}

func (u *user) requestTexts() (texts []string) {
	for _, id := range u.requests() {
		texts = append(texts, u.texts(id, false)...)
	}
	slices.Sort(texts)
	return texts
}

// The desk's first start after its absence gets no boards, and lasts for a few minutes.
func TestADeskThatWasOffForSixDaysGetsEveryTipAndPost(t *testing.T) {
	effort.SkipUnlessFull(t)
	absence := 6
	if effort.Racing {
		absence = 2
	}
	withTable(t, "a tip", func(b *tableFixture) {
		var withheld atomic.Bool
		b.ScriptBoards = func(d *gw.Download) bool {
			if withheld.Load() {
				d.Refuse()
			}
			return withheld.Load()
		}
		b.listAndAccept()
		must(b.desk.Send(b.toSource, "an answer"))
		b.comeBack()
		card := must(b.desk.Card())
		check(b.desk.Close())
		b.servers.Close() // or they would spend the week asking each other for blocks
		left := time.Now()

		var tips []string
		posts := []string{"a tip"}
		for days := 1; days <= absence; days++ {
			tips = append(tips, fmt.Sprint("the tip of day ", days))
			posts = append(posts, fmt.Sprint("the post of day ", days))
			b.postBriefTip(card, tips[days-1])
			b.source.reopen().start()
			b.post(posts[days])
			check(b.source.Close())
			time.Sleep(time.Until(left.Add(time.Duration(days) * day)))
		}

		withheld.Store(true)
		b.desk.reopen().start()
		b.rounds(10)
		withheld.Store(false)
		b.desk.reopen().start()
		b.until("the desk has caught up", func() bool { return b.desk.desk.Progress().Next+3 > b.desk.round() })
		b.rounds(2)

		b.wantTexts(b.desk, b.toSource, posts...)
		if got := b.desk.requestTexts(); !slices.Equal(got, tips) || b.desk.warned("Some boards were gone") {
			b.Errorf("the desk has the tips %q, and warns %q", got, b.desk.Status().Warnings)
		}
		if _, kept := b.desk.desk.Keys().Key(b.Net.RoundAt(time.Now().Add(-day))); kept {
			b.Error("the desk has read every board, and keeps yesterday's key")
		}
	})
}

// Gateways lack the older boards after a flood or an upgrade, and each takes the desk a second to give up.
func TestBoardsThatAreGoneHoldUpNoTip(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		card := must(desk.Card())
		b.rounds(3)
		check(desk.Close())
		time.Sleep(day + day/8)
		b.postBriefTip(card, "about to go")
		time.Sleep(day - 30*gw.Period)

		b.ScriptBoards = func(d *gw.Download) bool {
			gone := d.Round < b.Net.OldestBoard(time.Now())
			if gone {
				time.Sleep(time.Second / 4)
				d.Expire()
			}
			return gone
		}
		desk.reopen().start()
		b.postBriefTip(card, "new")
		b.rounds(4)
		if got := desk.requestTexts(); !slices.Equal(got, []string{"about to go", "new"}) {
			b.Errorf("the desk has the tips %q", got)
		}
	})
}

// runIdly lets time pass, and counts it as running time. That is far quicker than running a desk for so long.
// It leaves the desk stopped.
func (u *user) runIdly(d time.Duration) {
	check(u.Close())
	time.Sleep(d)
	u.reopen()
	state, _ := u.clock.Idle()
	state.Ran += d
	check(u.saveClock(state))
	u.reopen()
}

// A desk has a quarter of its absence to catch up, and never more than the day for which a withheld board can hold a key.
func TestWithheldBoardsKeepAReturningDesksKeysOnlyWhileItMayCatchUp(t *testing.T) {
	for absence, allowed := range map[time.Duration]time.Duration{3 * day: 18 * time.Hour, 5 * day: day} {
		withFixtureOver(t, false, func(b fixture) {
			b.ScriptBoards = func(*gw.Download) bool { return true }
			desk := b.create(Options{Desk: "Desk"})
			time.Sleep(absence)
			desk.start()
			b.rounds(3)

			for _, step := range []struct {
				run  time.Duration
				kept bool
			}{{allowed - 10*gw.Period, true}, {10 * gw.Period, false}} {
				desk.runIdly(step.run)
				desk.start()
				b.rounds(3)
				if _, kept := desk.desk.Keys().Key(1); kept != step.kept {
					b.Errorf("after an absence of %v, the first key is kept in round %d: %v", absence, desk.round(), kept)
				}
			}
		})
	}
}

// The board was withheld for over an hour before the desk was stopped, so the absence is no excuse for it.
func TestAnAbsenceKeepsNoKeyForABoardThatWasFailingBeforeIt(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		last := uint64(day/gw.Period) - 1
		var returned atomic.Bool
		b.ScriptBoards = func(d *gw.Download) bool { return d.Round == last || returned.Load() }
		time.Sleep(day - 10*gw.Period)
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(160)
		check(desk.Close())

		returned.Store(true)
		time.Sleep(client.BoardsKept)
		desk.reopen().start()
		b.rounds(3)
		_, first := desk.desk.Keys().Key(last)
		_, second := desk.desk.Keys().Key(last + 1)
		if first || !second {
			b.Errorf("the keys that are kept: the withheld board's day %v, the next day %v", first, second)
		}
	})
}

// The desk runs, and no board comes. It cannot tell that from gateways that withhold them so that it keeps its keys.
func TestBugADeskThatWasCutOffForOverADayGetsItsTips(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		b.postBriefTip(must(desk.Card()), "a tip")
		withheld := new(atomic.Bool)
		withheld.Store(true)
		b.ScriptBoards = func(*gw.Download) bool { return withheld.Load() }
		desk.runIdly(client.BoardsKept + 3*time.Hour)
		desk.start()
		b.rounds(4)
		withheld.Store(false)
		b.rounds(10)
		knownbug.FailsWith(b.T, differs(desk.requestTexts(), "a tip"))
	})
}

package messenger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A tip that was written by a wrong clock is posted once the clock is set.
func TestATipWrittenWithTheClockWeeksAheadIsPosted(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
		source.clockError.Store(int64(30 * day))
		toDesk := must(source.KnockWithTip("", must(desk.Card()), shortTip))
		source.clockError.Store(0)

		source.start()
		b.rounds(40)
		if state := source.sees(toDesk).Tip.State; state != TipPosted {
			b.Errorf("the tip is %q", state)
		}
	})
}

// The desk must be able to read such a tip, although the command that wrote it has ended. It
// spends no extra knock, and the card is not new.
func TestATipWithAWrongDateReachesTheDesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, days := range effort.Pick([]time.Duration{30}, []time.Duration{0, 2, 3, 9, 30, 170}) {
		t.Run(fmt.Sprint(int(days), " days ahead"), func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
				card := must(desk.Card())
				time.Sleep(effort.Pick(0, 4*day))
				source.clockError.Store(int64(days * day))
				toDesk := must(source.KnockWithTip("", card, shortTip))
				cost := must(source.TipCost(shortTip))

				source.reopen().start()
				desk.start()
				b.until("the desk has the tip", func() bool {
					ids := desk.requests()
					return len(ids) == 1 && slices.Equal(desk.texts(ids[0], false), []string{shortTip})
				})
				b.rounds(5)
				if c := source.sees(toDesk); c.Tip.State != TipPosted || c.Knocks != cost.Knocks || c.Problem != "" {
					b.Errorf("the tip is %q after %d of %d knocks, with the problem %q", c.Tip.State, c.Knocks, cost.Knocks, c.Problem)
				}
			})
		})
	}
}

// The record says which desk was knocked at, so it must not outlast a removal, even one that a crash cut short.
func TestACardsRecordGoesWithItsContact(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		card := must(b.create(Options{Desk: "Desk"}).Card())
		time.Sleep(4 * day)
		source := b.create(Options{})
		id := must(source.Knock("", card))
		kept := source.records()[cardRecord(id)]

		check(source.reopen().Remove(id))
		if kept == nil || source.records()[cardRecord(id)] != nil {
			b.Fatal("the record was not written, or was not removed")
		}

		check(source.reopen().store.Put(cardRecord(id), kept))
		if source.reopen().records()[cardRecord(id)] != nil {
			b.Error("the record outlasted a removal that was cut short")
		}
	})
}

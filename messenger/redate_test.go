package messenger

import (
	"fmt"
	"os"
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

// A store is copied before the clock is set, and each copy encrypts the tip again. The first posts some
// pieces, and the second the rest. They give no text together, but the tip must still arrive, and once.
func TestATipThatTwoCopiesEncryptedAgainIsNotLost(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, pieces := range []int{1, 10} {
		t.Run(fmt.Sprint(pieces, " pieces from the first"), func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				desk, first := b.create(Options{Desk: "Desk"}), b.create(Options{})
				card := must(desk.Card())
				time.Sleep(4 * day)
				first.clockError.Store(int64(30 * day))
				toDesk := must(first.KnockWithTip("", card, shortTip))
				check(first.Close())
				dir := b.TempDir()
				check(os.CopyFS(dir, os.DirFS(first.dir)))

				desk.start()
				first = b.open(first.dir).start()
				b.until("some pieces are posted", func() bool { return first.sees(toDesk).Tip.Pieces >= pieces })
				check(first.Close())
				second := b.open(dir).start()
				b.until("the copy has posted it", func() bool { return second.tipState(toDesk) == TipPosted })
				b.rounds(2)

				requests := desk.requests()
				if len(requests) != 1 || desk.sees(requests[0]).Tip.State != TipDamaged {
					b.Fatalf("the desk has %+v", desk.Contacts())
				}
				check(desk.Accept(requests[0], ""))
				b.meetAfterTip(desk, second, requests[0], toDesk, shortTip)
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

func TestAKnockWrittenWithTheClockWeeksBehindReachesTheDesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
		card := must(desk.Card())
		time.Sleep(40 * day)
		source.clockError.Store(int64(-39 * day))
		toDesk := must(source.Knock("", card))

		source.reopen().start()
		b.rounds(5)
		if c := source.sees(toDesk); c.Knocks != 1 || c.Problem != "" {
			b.Fatalf("%d knocks have left, with the problem %q", c.Knocks, c.Problem)
		}
		desk.start()
		for deadline := time.Now().Add(day); len(desk.requests()) == 0; b.rounds(10) {
			if time.Now().After(deadline) {
				b.Fatal("the desk has no request")
			}
		}
	})
}

package messenger

import (
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Promise: "The messenger offers a tip only if the budget covers that tip's worst case"
// (docs/privacy.md), and that budget "is never refilled".
func TestATipIsNotCalledHiddenOnceTheKnockBudgetIsSpent(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		const text = "The harbour's accounts for March were signed twice."
		b.Publish(1, func(d *netconf.Configuration) { d.Noise = 100_000 })
		card := must(b.create(Options{Desk: "Desk"}).Card())
		source := b.create(Options{}).start()
		b.rounds(1)
		_, budget, err := source.Budget()
		check(err)

		for range 8 {
			used := source.Status().KnocksUsed
			cost, err := source.TipCost(text)
			if err != nil || !cost.Hidden {
				if used == 0 {
					b.Fatalf("the first tip is not offered: %+v, %v", cost, err)
				}
				return
			}
			if int64(used) >= budget {
				b.Fatalf("with %d of %d knocks used, a tip of up to %d more is offered as hidden", used, budget, cost.MostKnocks)
			}
			id := must(source.KnockWithTip("", card, text))
			b.until("the tip is posted", func() bool { return source.sees(id).Tip.State == TipPosted })
			check(source.Remove(id))
		}
	})
}

// Tips that are written before any is sent must fit in the budget together.
func TestQueuedTipsShareTheKnockBudget(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		b.Publish(1, func(d *netconf.Configuration) { d.Noise = 100_000 })
		b.rounds(2)
		card := must(b.create(Options{Desk: "Desk"}).Card())
		source := b.create(Options{})
		_, budget, err := source.Budget()
		check(err)

		for range int(budget) / must(source.TipCost(shortTip)).MostKnocks {
			must(source.KnockWithTip("", card, shortTip))
		}
		b.want(errorOf(source.KnockWithTip("", card, shortTip)), ErrTipOverBudget)
	})
}

// A line's record holds its count of knocks. Damage to it must not refill the budget, although one
// of the contacts that spent it has been removed.
func TestALostLineRecordDoesNotRefillTheKnockBudget(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		b.Publish(1, func(d *netconf.Configuration) { d.Noise = 100_000 })
		card := must(b.create(Options{Desk: "Desk"}).Card())
		source := b.create(Options{}).start()
		b.rounds(1)
		for i := range 3 {
			id := must(source.KnockWithTip("", card, shortTip))
			b.until("the tip is posted", func() bool { return source.tipState(id) == TipPosted })
			if i < 2 {
				check(source.Remove(id))
			}
		}
		used := source.Status().KnocksUsed
		b.want(errorOf(source.TipCost(shortTip)), ErrTipOverBudget)

		check(source.reopen().store.Delete(lineRecord(1)))
		for range 2 {
			if now := source.reopen().Status().KnocksUsed; now != used {
				b.Errorf("%d knocks were used, and now %d", used, now)
			}
			b.want(errorOf(source.TipCost(shortTip)), ErrTipOverBudget)
			source.start()
			b.rounds(3)
		}
	})
}

package messenger

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// docs/promises.md: after a restore "no message is wrongly marked delivered, and both users are
// notified", and "a message that a restore has lost is marked for its sender". The desk's backup is
// from after a journalist accepted the source, and before the tip was whole.
func TestATipThatARestoreHasLostIsSentAgainOrMarked(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.until("the knock arrives", func() bool { return len(desk.requests()) == 1 })
		toSource := desk.requests()[0]
		check(desk.Accept(toSource, "Source"))
		backup := b.copyStore(desk.dir)

		b.until("the tip is delivered", func() bool { return source.Messages(toDesk)[0].State == Delivered })
		check(source.Close())
		check(desk.Close())

		time.Sleep(client.BoardsKept + time.Hour)
		desk = b.open(backup).start()
		source.reopen().start()
		must(source.Send(toDesk, "Did you read it?"))
		b.until("the conversation goes on", func() bool { return slices.Contains(desk.texts(toSource, false), "Did you read it?") })
		b.rounds(100)

		tip := source.Messages(toDesk)[0]
		if !slices.Contains(desk.texts(toSource, false), shortTip) && tip.State == Delivered && !tip.MayBeMissing {
			b.Errorf("the desk has only %q, and the source shows the tip as %s; the source's notice is %q, and the desk's %q",
				desk.texts(toSource, false), tip.State, source.sees(toDesk).Problem, desk.sees(toSource).Problem)
		}
	})
}

// docs/privacy.md: "The messenger offers a tip only if the budget covers that tip's worst case".
func TestATipIsRefusedOnceTheKnockBudgetIsSpent(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		b.Publish(2, func(d *netconf.Configuration) { d.Noise = 300_000 })
		b.rounds(2)
		source := b.create(Options{})
		card := must(b.create(Options{Desk: "Desk"}).Card())
		_, budget, err := source.Budget()
		if check(err); budget < 1000 {
			b.Fatalf("the budget is %d knocks", budget)
		}

		source.admin.Lock()
		check(source.configure(func(s *settings) { s.Knocks = int(budget) }))
		source.admin.Unlock()
		cost, _ := source.TipCost(shortTip)
		if _, err := source.KnockWithTip("", card, shortTip); err == nil && cost.Hidden {
			b.Errorf("%d of %d knocks are used, and a tip of up to %d more is sent, and called hidden", source.Status().KnocksUsed, budget, cost.MostKnocks)
		}
	})
}

package convo

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// restore puts a backup in the place of a side's machine, as the messenger's Restore does.
func (w *forkedWorld) restore(side int, backup *machine) *machine {
	backup.results = nil
	backup.c.AnnounceRestore()
	backup.c.HoldAll()
	w.machines[side][0] = backup
	return backup
}

// A backup is made with messages on their way, and the original goes on for a while. After the restore the user
// releases, cancels or ignores each, at any moment, and writes more. The world checks that none is shown twice.
func TestARestoredStateSendsOnlyWhatIsReleased(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := newForkedWorld(t)
		side := rapid.IntRange(0, 1).Draw(t, "side")
		partner := w.machines[1-side][0]
		say := func() string {
			return w.say(side, w.machines[side][0], rapid.SampledFrom([]int{1, 100, 280, 600}).Draw(t, "size"))
		}
		for range rapid.IntRange(1, 5).Draw(t, "messages") {
			say()
		}
		w.wait(rapid.IntRange(0, 6).Draw(t, "before the backup"))
		backup := w.machines[side][0].backup()
		w.wait(rapid.IntRange(0, 12).Draw(t, "after the backup"))

		m := w.restore(side, backup)
		want := slices.Clone(partner.shown)
		for _, p := range m.c.Pending() {
			if rapid.Bool().Draw(t, "a lost reply") {
				w.play(func() fate { return rapid.SampledFrom([]fate{faultFree, exchange.Garbled}).Draw(t, "fate") })
			}
			w.wait(rapid.IntRange(0, 5).Draw(t, "pause"))
			switch rapid.SampledFrom([]string{"release", "cancel", "write", "ignore"}).Draw(t, "choice") {
			case "release":
				m.c.Release(p.Number) // it may have turned out to be delivered
				want = append(want, m.said[p.Number])
			case "cancel":
				w.cancel(m, p.Number)
			case "write":
				want = append(want, say())
			}
		}
		w.wait(120)

		if got := slices.Sorted(slices.Values(partner.shown)); !slices.Equal(got, slices.Compact(slices.Sorted(slices.Values(want)))) {
			t.Fatalf("the partner has %.8q, want %.8q", got, want)
		}
		if slices.ContainsFunc(m.c.Pending(), func(p Progress) bool { return !p.Held }) {
			t.Fatalf("some are neither delivered nor held: %+v", m.c.Pending())
		}
	})
}

// The messenger works for as long as a knock is wanted, and a user who knocks again expects one to leave.
func TestAHeldTipWantsNoKnockAndPromisesNone(t *testing.T) {
	card := must(NewDesk(net, "Gazette")).Card(firstRound)
	c := must(KnockWithTip(net, card, Pack("The accounts were signed twice."), firstRound))
	c.HoldAll()
	if err := c.KnockAgain(firstRound); err == nil || c.WantedKnock(firstRound) != nil {
		t.Errorf("knocking again gives %v; a knock is wanted: %v", err, c.WantedKnock(firstRound) != nil)
	}
	if c.Release(TipItem) != nil || c.WantedKnock(firstRound) == nil || c.KnockAgain(firstRound) != nil {
		t.Error("the released tip cannot knock")
	}
}

// The desk may have the original's tip, and then seals its rows under that one's secret.
func TestARestoredTipKeepsItsSecret(t *testing.T) {
	c := tipped(t).source.c
	secret := c.s.Meeting.TipSecret
	c.HoldAll()
	must(0, c.Release(TipItem))
	if c.Redate(sharedCard(), firstRound+3*day); c.s.Meeting.TipSecret != secret {
		t.Error("the tip was encrypted anew")
	}
}

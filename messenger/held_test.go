package messenger

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// Promise P62: a cancelled message does not arrive, even from a backup that still had it queued.
func TestARestoredStoreHoldsItsQueuedMessages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, alice, bob := newCalmHistory(t, 0)
		h.write(alice, 1)
		delivered := h.write(alice, 6)
		unsent := h.write(alice, 30)
		goBack := h.keep(alice, byCommand)
		check(alice.Cancel(alice.id, 1))
		h.runUntil("the second arrives", func() bool { return bob.has(delivered) })

		goBack()
		later := h.write(alice, 2)
		for range 60 {
			h.round(0)
		}
		alice.restart()
		for _, m := range alice.Messages(alice.id)[:3] {
			if m.State != Held || !alice.told(alice.id, "Confirm or cancel") {
				t.Errorf("message %d is %s, and Alice is told %q", m.Number, m.State, alice.problem())
			}
		}

		check(alice.Cancel(alice.id, 1))
		h.want(alice.Confirm(alice.id, 1), ErrNotHeld)
		check(alice.Confirm(alice.id, 0))
		h.settle()
		if got, want := bob.texts(bob.id, false), []string{delivered, later, unsent}; !slices.Equal(got, want) {
			t.Errorf("Bob has %.5q, want %.5q", got, want)
		}
	})
}

func TestARestoredStorePostsNoTipUntilItIsConfirmed(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		b.compress = true
		desk := b.create(Options{Desk: "Desk"}).start()
		source := b.create(Options{})
		toDesk := must(source.KnockWithTip("", must(desk.Card()), shortTip))
		dir := b.TempDir()
		check(restore(dir, secret, must(source.backup(secret))))
		check(source.Close())

		source = b.open(dir).start()
		if b.rounds(10); b.knocksSent() > 0 || source.sees(toDesk).Tip.State != TipHeld {
			b.Fatalf("%d knocks have left, and the tip is %+v", b.knocksSent(), source.sees(toDesk).Tip)
		}
		check(source.Confirm(toDesk, 1))
		b.until("the tip is whole", func() bool { return len(desk.requests()) == 1 && len(desk.Messages(desk.requests()[0])) == 1 })
	})
}

func TestOnlyACertainCancellationIsLabelledAsOne(t *testing.T) {
	for want, m := range map[string]Message{
		"cancelled": {State: Cancelled},
		"cancelled, but it may already have arrived": {State: Cancelled, MayHaveArrived: true},
		"delivered": {State: Delivered},
		"delivered, but possibly missing after a restore": {State: Delivered, MayBeMissing: true},
		"failed, and never confirmed":                     {State: Failed},
		"posted, and not yet confirmed by the newsroom":   {State: Posted},
		"queued":                        {State: Queued},
		"queued, and not confirmed yet": {State: Queued, MayHaveArrived: true},
		"sending":                       {State: Sending},
	} {
		if got := m.label(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

package convo

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

func TestAShortMessageOvertakesALongOne(t *testing.T) {
	w := newForkedWorld(t)
	sender, receiver := w.machines[0][0], w.machines[1][0]
	long := w.say(0, sender, 3000)
	w.run(1, func() bool { return true })
	total := sender.c.Pending()[0].Total
	if a, ok := receiver.c.Incoming(); !ok || a != (Arrival{Pieces: 1, Total: total}) {
		t.Fatalf("after one round of %d the receiver sees %+v", total, a)
	}

	short := w.say(0, sender, 10)
	predicted := sender.c.Pending()[1].Rounds
	if rounds := w.run(window+1, func() bool { return len(sender.delivered) == 1 }); rounds != predicted {
		t.Errorf("the short message took %d rounds, and %d were predicted", rounds, predicted)
	}
	w.run(total, w.drained)
	if _, ok := receiver.c.Incoming(); ok || !slices.Equal(receiver.shown, []string{short, long}) {
		t.Errorf("the receiver has %.20q", receiver.shown)
	}
}

// Every piece of a short message is in the window at once, even while the partner is away.
func TestCancellingWhileThePartnerIsAway(t *testing.T) {
	for _, size := range []int{10, 200, 3000} {
		w := newForkedWorld(t)
		sender, receiver := w.machines[0][0], w.machines[1][0]
		w.machines[1] = nil
		regretted := w.say(0, sender, size)
		kept := w.say(0, sender, size)
		w.run(1, func() bool { return true })
		w.cancel(sender, 1)
		if _, err := sender.c.Cancel(1); !errors.Is(err, ErrNotPending) {
			t.Errorf("cancelling twice gives %v", err)
		}

		w.machines[1] = []*machine{receiver}
		w.run(60, w.drained)
		if !slices.Equal(receiver.shown, []string{kept}) || !slices.Equal(sender.withdrawn, []string{regretted}) {
			t.Errorf("%d bytes: %.20q arrived, and %.20q was withdrawn", size, receiver.shown, sender.withdrawn)
		}
	}
}

func TestCancellingTooLate(t *testing.T) {
	w := newForkedWorld(t)
	sender := w.machines[0][0]
	text := w.say(0, sender, 10)
	w.run(1, func() bool { return true })
	w.cancel(sender, 1)
	w.run(1, w.drained)
	if !slices.Equal(sender.delivered, []string{text}) || sender.withdrawn != nil {
		t.Errorf("%q was delivered, and %q withdrawn", sender.delivered, sender.withdrawn)
	}
}

// Messages are cancelled at any moment, while rounds are lost, results are late and machines
// crash. Each ends either delivered or withdrawn, and the partner has exactly the delivered ones.
// No cancelling passes for a restore.
func TestCancellingIsExact(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := newForkedWorld(t)
		chance := sampler(t)
		trouble := rapid.SampledFrom([]int{0, 10, 40}).Draw(t, "percent")
		for range 40 {
			w.play(func() fate {
				if !chance(trouble) {
					return faultFree
				}
				return rapid.SampledFrom([]fate{absent, exchange.NotIncluded, exchange.Garbled}).Draw(t, "fate")
			})
			for side := range w.machines {
				m := w.machines[side][0]
				if chance(30) {
					w.say(side, m, rapid.SampledFrom([]int{1, 100, 280, 400, 700}).Draw(t, "size"))
				}
				if pending := m.c.Pending(); len(pending) > 0 && chance(25) {
					w.cancel(m, rapid.SampledFrom(pending).Draw(t, "cancelled").Number)
				}
				for len(m.results) > 0 && !chance(trouble) {
					w.report(side, m, !chance(trouble/2))
				}
				if chance(trouble / 2) { // a crash
					w.machines[side][0] = m.backup()
				}
			}
		}
		w.run(500, w.drained)

		for side := range w.machines {
			m, partner := w.machines[side][0], w.machines[1-side][0]
			_, unfinished := partner.c.Incoming()
			if !slices.Equal(m.delivered, partner.shown) || len(m.delivered)+len(m.withdrawn) != len(m.said) || unfinished || m.restored != 0 {
				t.Fatalf("of %d messages %d were delivered and %d withdrawn, and the partner has %d", len(m.said), len(m.delivered), len(m.withdrawn), len(partner.shown))
			}
		}
	})
}

// The receiver checks only the resent records for repeats, so a new one must not pass them.
func TestNothingOvertakesAResentMessage(t *testing.T) {
	w := newForkedWorld(t)
	w.say(0, w.machines[0][0], 1000)
	backup := w.machines[0][0].backup()
	w.run(20, w.drained)

	w.machines[0][0] = backup
	w.run(5, func() bool { return backup.restored&RestoredHere != 0 })
	w.say(0, backup, 1)
	w.run(25, w.drained) // report fails if the long message is shown again
}

func TestABombIsReportedAndNotShown(t *testing.T) {
	c := met(t).sides[0].saved.C
	events := tellPiece(c, textPiece(string(bomb(1<<17, windowBits))))
	if !events.Unreadable || events.Arrived != nil {
		t.Errorf("%.100s", fmt.Sprint(events))
	}
	if got := tellPiece(c, textPiece(string(Pack(strings.Repeat("a", MaxText))))).Arrived; len(got) != 1 {
		t.Error("the next message is not shown")
	}
}

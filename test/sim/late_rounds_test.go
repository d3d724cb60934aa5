package sim

// In these overloads, the queue is where no gateway can see it. They take the flags of overload_test.go.

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// P83. At a load of 1, a round commits after about 13 s.
func TestHiddenLinksCarryWhatFitsInAnOverload(t *testing.T) {
	for name, link := range map[string]struct {
		load       string
		enoughMbit float64
		carries    func(from, to netconf.ID) bool
	}{
		"to position 2": {"3", 90, func(from, to netconf.ID) bool { return from.Role == netconf.Worker && to.Position == 2 }},
		"of workers":    {"1.5", 170, func(from, to netconf.ID) bool { return from.Role == netconf.Worker || to.Role == netconf.Worker }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachLoad(t, link.load, func(t *testing.T, load float64) {
				c := newShortCrowd()
				c.during = func(w *world) {
					w.sleepUntil(shortageFrom)
					w.do(func() {
						for k := range c.machines[0] {
							m := w.machines[[2]int{1, k}]
							m.narrow = w.newResource(link.enoughMbit / load * 1e6 / 8)
							m.throughNarrow = link.carries
						}
					})
				}
				rounds := c.run(t)[firstShort:]
				if rounds[0].committed { // if only just, so the two bad rounds are still to come
					rounds = rounds[1:]
				}
				wantRecovery(t, rounds, 0.35/load)
			})
		})
	}
}

// Position 2 is short of cores, so each round's outcomes and claims meet the next one's uploads, in tunnels that have no room for both.
func TestLateCommitsEndInAnOverload(t *testing.T) {
	eachLoad(t, "14", func(t *testing.T, load float64) {
		c := newShortCrowd()
		c.budget.mbit = 1700
		c.budget.allPackets = 140_000
		c.budget.paceDatagrams = 84_000
		c.budget.paceWrites = 18_000
		slow := fault{what: "throttle", factor: load, at: shortageFrom, until: forever}
		for k := range c.machines[1] {
			slow.who = append(slow.who, netconf.ID{Position: 2, Role: netconf.Worker, Index: k})
		}
		c.faults = []fault{slow}
		rounds := c.run(t)[firstShort:]
		wantRecovery(t, rounds, 0.12)
		if third := rounds[2]; third.accepted > third.due*6/10 {
			t.Errorf("%v; want the third round to be spared", third)
		}
	})
}

// wantRecovery allows two bad rounds. The third must reply within a period, and later ones must also have a share of the clients.
func wantRecovery(t *testing.T, rounds []figures, share float64) {
	for k, f := range rounds {
		if f.untold > 0 || (k >= 2 && f.late(period)) || (k >= 3 && f.share() < share) {
			t.Errorf("%v; want %.0f%% in, within a period", f, 100*share)
		}
	}
}

// P103. The rounds look like those of a narrow link.
func TestACutBetweenWorkersDoesNotEndInAnOverload(t *testing.T) {
	skipLargeCrowd(t)
	c := newShortCrowd()
	c.rounds = firstShort + 4
	c.linger = 1
	c.during = func(w *world) {
		between := &cut{func(from, to netconf.ID) bool {
			return from.Role == netconf.Worker && to.Role == netconf.Worker && from.Position+to.Position == 2+3
		}}
		w.sleepUntil(shortageFrom)
		w.change(func() { w.cuts[between] = true })
		w.sleepUntil(shortageFrom + 4*period)
		w.change(func() { delete(w.cuts, between) })
	}

	rounds := c.run(t)
	for _, f := range rounds[firstShort:] {
		if f.accepted < f.due*95/100 {
			t.Errorf("%v; want nobody shed", f)
		}
	}
	if rounds[c.rounds-2].committed || !rounds[c.rounds].committed {
		t.Error("want rounds to abort only during the cut")
	}
}

package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A round commits, and the replies that the gateways send unasked are lost, so its clients must claim them. For six
// periods, newcomers then send far more packets than position 1's machines can receive. After that they only wait for
// their outcomes. Those must all come, and bug 793 is that they come late.
func TestBugOutcomesPassAJammedLinkInAnOverload(t *testing.T) {
	skipLargeCrowd(t)
	const (
		steady       = 60
		newcomers    = 1140
		receiveLimit = 8000 // real packets a second, which is enough for the steady clients
		claimed      = firstCharged
	)
	c := newCrowd(3, steady+newcomers, 400_000)
	c.rounds = claimed + 6
	c.linger = 12
	c.visit = func(client int) (first, last int) {
		if client < steady {
			return claimed - client%2, c.rounds // half are new in the claimed round, so their claims have no priority
		}
		return claimed + 2, c.rounds // it arrives in the period after the claimed round's deadline
	}
	c.during = func(w *world) {
		toClients := &cut{func(_, to netconf.ID) bool { return to == netconf.ID{} }}
		w.sleepUntil(claimed * period)
		w.change(func() { w.cuts[toClients] = true })

		// The limit begins after the commit, since a jam can also abort a round.
		w.sleepUntil(claimed*period + period/6)
		w.do(func() {
			for k := range c.machines[0] {
				w.machines[[2]int{1, k}].in.packets.scale(receiveLimit / c.budget.packets)
			}
		})

		w.sleepUntil(claimed*period + period/2)
		w.change(func() { delete(w.cuts, toClients) })
	}

	rounds := c.run(t) // this checks that each outcome is the right one
	if f := rounds[claimed]; f.in != steady {
		t.Errorf("%v; want a reply for every client", f)
	}
	for _, f := range rounds {
		if f.untold > 0 {
			t.Errorf("%v; want an outcome for every upload, once the surge has left", f)
		}
	}

	var lateReplies, lateOutcomes error
	if late := rounds[claimed].laterThan(2 * period); late > 0 {
		lateReplies = fmt.Errorf("%d of %d accepted onions had no reply within two periods", late, steady)
	}
	if k := slices.IndexFunc(rounds, func(f figures) bool { return f.slowest > 4*period }); k >= 0 {
		lateOutcomes = fmt.Errorf("an outcome of round %d took %.1f periods, which is over four", k, rounds[k].slowest.Seconds()/period.Seconds())
	}
	knownbug.FailsWith(t, lateReplies)
	knownbug.FailsWith(t, lateOutcomes)
}

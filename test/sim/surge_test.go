package sim

import (
	"fmt"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// An audience grows tenfold from one round to the next, and its links lose 1% of the packets. All of it
// has tickets, so the first round leaves most uploaders out, and they must all be told.
func TestOutcomesComeInTimeInATenfoldSurge(t *testing.T) {
	skipLargeCrowd(t)
	const steady, first, last = 120, firstCharged + 2, firstCharged + 7

	// The whole crowd needs 0.7 cores of each gateway.
	for _, cores := range []float64{0.25, 0.15} {
		t.Run(fmt.Sprint(cores), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(3, 10*steady, fullMachine)
			c.rounds = last + 1
			c.linger = 4
			c.earlyArrivals = true
			c.budget.loss = 0.01
			c.budget.gatewayCores = c.budget.cores
			c.visit = func(client int) (int, int) {
				if client < steady {
					return 1, c.rounds
				}
				return first, last
			}

			small := fault{what: "throttle", factor: c.budget.cores / cores, at: c.budget.from, until: forever}
			for k := range c.machines[0] {
				small.who = append(small.who, netconf.ID{Position: 1, Role: netconf.Gateway, Index: k})
			}
			c.faults = []fault{small}

			for _, f := range c.run(t)[1:] {
				if f.keepsClientsWaiting() {
					t.Errorf("%v; want accepted onions' replies within two periods, not %v, and every outcome within four", f, f.slowestAccepted)
				}
			}
		})
	}
}

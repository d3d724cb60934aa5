package sim

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// The schedules excuse a late client after leastChances spoiled requests, so they do not show that its further requests
// work. Here each client loses more than that, and none is excused. The losses end in time for two more claims, or for
// three if a gateway is dead.
func TestAClientThatLosesManyOutcomesStillMeetsTheLimit(t *testing.T) {
	effort.SkipUnlessFull(t)
	calm := schedule{seed: 1, tolerable: true, machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 3}}
	calm.datagrams.outcomesLostFor = 11 * time.Second

	deadGateway := calm
	deadGateway.seed = 2
	deadGateway.datagrams.outcomesLostFor = 9 * time.Second
	deadGateway.faults = []fault{{what: "kill", who: []netconf.ID{{Position: 1, Role: netconf.Gateway}}, until: repaired, disk: "kept"}}

	for _, s := range []schedule{calm, deadGateway} {
		var all totals
		if testSchedule(t, s, &all) && all.DatagramReplies == 0 {
			t.Error("no client used datagrams")
		}
	}
}

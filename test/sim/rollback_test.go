package sim

import (
	"context"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// All of position 1's workers restart during intake, and some come back with a disk from
// before an onion was accepted. One old disk is within the fault model, and must cost
// nothing while the gateways run. More are not, but the round must then abort rather than commit without the onion.
func TestRolledBackIntakeAbortsTheRound(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, tc := range map[string]struct {
		old          []int // the workers whose disks are rolled back
		losesReports bool
		gateways     string
		want         wire.Status
		logged       string
	}{
		"no old disk":     {want: wire.Replied},
		"worker 0 is old": {old: []int{0}, want: wire.Replied},
		"worker 1 is old": {old: []int{1}, want: wire.Replied},
		"worker 2 is old": {old: []int{2}, want: wire.Replied},
		"all are old":     {old: []int{0, 1, 2}, want: wire.Aborted, logged: "disks were rolled back"},

		"all are old, and no report arrives":    {old: []int{0, 1, 2}, losesReports: true, want: wire.Aborted},
		"all are old, and the gateways restart": {old: []int{0, 1, 2}, gateways: "restart", want: wire.Aborted},
		"no old disk, and one gateway is down":  {gateways: "one stops", want: wire.Aborted},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
				w.sendOne(ctx, 1, false)
				time.Sleep(time.Second)
				snapshots := map[int]map[string][]byte{}
				w.position1(netconf.Worker, func(n *node) { snapshots[n.id.Index] = maps.Clone(n.files) })
				sender := w.sendOne(ctx, 1, true)

				w.position1(netconf.Worker, w.stop)
				w.do(func() {
					for _, index := range tc.old {
						w.nodes[netconf.ID{Position: 1, Role: netconf.Worker, Index: index}].files = snapshots[index]
					}
				})
				w.position1(netconf.Worker, w.start)

				switch tc.gateways {
				case "restart":
					w.position1(netconf.Gateway, w.stop)
					w.position1(netconf.Gateway, w.start)
				case "one stops": // it might have seen a longer log
					w.change(func() { w.stop(w.nodes[netconf.ID{Position: 1, Role: netconf.Gateway, Index: 2}]) })
				}
				if tc.losesReports { // the replicas are down for both, and the gateways stay
					w.position1(netconf.Replica, w.stop)
					time.Sleep(time.Until(w.net.LastFreeze(1).Add(time.Second)))
					w.position1(netconf.Replica, w.start)
				}

				w.sleepUntil(2 * period)
				wantStatus(t, "the accepted onion", sender.told(), tc.want)
				w.do(func() {
					logs := strings.Join(w.trace, "\n")
					if !strings.Contains(logs, tc.logged) || strings.Contains(logs, "level=ERROR") != (tc.logged != "") {
						t.Errorf("want the error %q and no other in the logs:\n%s", tc.logged, logs)
					}
				})
				w.finish(t, cancel)
			})
		})
	}
}

package sim

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// The random schedules rarely produce the faults in this file, so they are staged.

// mustCommitDespite has one onion accepted into round 1, injects a fault, and
// requires that the onion still gets its reply.
func mustCommitDespite(t *testing.T, fault func(*world)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		sender := w.sendOne(ctx, 1, true)

		fault(w)

		w.sleepUntil(2 * period)
		wantStatus(t, "the accepted onion", sender.told(), wire.Replied)
		w.finish(t, cancel)
	})
}

// One worker restarts during intake, and later another dies. The failures do not
// overlap, as in a rolling upgrade. The logs that the two share can be sealed only if
// the first has caught up from the second in between.
func TestARestartedIntakeReplicaCatchesUp(t *testing.T) {
	t.Parallel()
	for restarted := range 3 {
		mustCommitDespite(t, func(w *world) {
			worker := func(index int) *node {
				return w.nodes[netconf.ID{Position: 1, Role: netconf.Worker, Index: index % 3}]
			}
			w.change(func() { w.stop(worker(restarted)) })
			w.change(func() { w.start(worker(restarted)) })
			time.Sleep(5 * time.Second)
			w.change(func() { w.stop(worker(restarted + 1)) })
		})
	}
}

// Every replica's first attempt to log the round's input is lost, so the round commits
// only if they try again.
func TestALostLedgerWriteIsRepeated(t *testing.T) {
	t.Parallel()
	mustCommitDespite(t, func(w *world) {
		w.sleepUntil(period - time.Second)
		w.position1(netconf.Replica, func(n *node) { n.losesNextWrite = true })
	})
}

// A gateway that restarts learns from the replicas how many places it has reserved.
// Otherwise it would give them to a flood. That must work after a power cut too.
func TestReplicasKeepGatewaysReportsThroughARestart(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		w.sendOne(ctx, 1, true)
		w.sleepUntil(2 * period)

		// The gateways stay down, so they cannot repeat their reports.
		w.position1(netconf.Gateway, w.stop)
		w.position1(netconf.Replica, w.stop)
		w.position1(netconf.Replica, w.start)
		time.Sleep(time.Second)

		for _, replica := range w.net.All(1, netconf.Replica) {
			var handler http.Handler
			w.do(func() { handler = w.nodes[replica].process.handler })
			reserved := 0
			for _, gateway := range w.net.All(1, netconf.Gateway) {
				var news record.GatewayNews
				if err := json.Unmarshal(rpctest.Call(ctx, handler, gateway, "/gateways", []byte("{}")), &news); err != nil {
					t.Errorf("%v answers %v: %v", replica, gateway, err)
				}
				reserved += news.Admissions.Reserved
			}
			if reserved != 1 {
				t.Errorf("%v remembers %d reserved places, want 1", replica, reserved)
			}
		}

		w.position1(netconf.Gateway, w.start)
		w.finish(t, cancel)
	})
}

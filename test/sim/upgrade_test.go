package sim

import (
	"context"
	"net/http"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promise: nodes can be upgraded one at a time. Half of each position's workers have been. The replicas accept only an empty
// answer to a roll call, as those from before the probe do, and the other workers have no times to give.
func TestAnUpgradedWorkerStaysOnAnOlderReplicasRoster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const workers = 4
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{workers, workers, workers}, shards: [3]int{workers, workers, workers}})
		w.change(func() {
			for id, n := range w.nodes {
				if id.Role == netconf.Worker {
					n.process.handler = inMixedFleet(n.process.handler, id.Index < workers/2)
				}
			}
		})

		wantStatus(t, "the client", <-w.sendOne(ctx, 2, true).outcome, wire.Replied)
		w.do(func() {
			for position := 1; position <= onion.Positions; position++ {
				if roster := nt.Must(record.Roster.Decode(w.value(position, 2, string(record.Roster)))); len(roster) != workers {
					t.Errorf("position %d has the roster %v", position, roster)
				}
			}
		})
		w.finish(t, cancel)
	})
}

// inMixedFleet is a worker as a replica sees it that refuses any answer to a roll call but an empty one.
func inMixedFleet(worker http.Handler, upgraded bool) http.Handler {
	return http.HandlerFunc(func(rw http.ResponseWriter, req *http.Request) {
		answer, route := rw.(*response), routeOf(req.URL.Path)
		if route == "speed" && !upgraded {
			answer.status = http.StatusNotFound
			return
		}
		worker.ServeHTTP(answer, req)
		if route == "rollcall" && answer.Len() > 0 {
			answer.Reset()
			if upgraded {
				answer.status = http.StatusBadGateway
			}
		}
	})
}

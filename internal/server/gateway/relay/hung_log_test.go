package relay

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Bug 184. A call that is cancelled closes its connection, so the next one needs a handshake.
// On servers with little processor time to spare, those handshakes help to lose the round.
func TestBugAHungIntakeLogDoesNotCostAConnectionForEachBatch(t *testing.T) {
	if knownbug.Fails(t, "calls were cancelled") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		n, _ := netconftest.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
		workers := []record.IntakeReplica{{Worker: 0}, {Worker: 1}, {Worker: 2}}
		assignment := netconftest.Must(record.NewAssignment(netconftest.Zoned("...", 1), workers, rand.Reader))
		hung := assignment.Logs[0][0].Worker

		var cancelled atomic.Int64
		r := New(n, rpc.NewClient(rpctest.Peers(func(ctx context.Context, to netconf.ID, path string, _ []byte) []byte {
			switch {
			case rpctest.Endpoint(path) == "poll":
				return rpctest.Poll()
			case rpctest.Endpoint(path) != "append":
				return []byte{}
			case to.Index != hung:
				return make([]byte, 4)
			}
			for sleep.For(ctx, time.Second) {
				httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil) // a heartbeat
			}
			cancelled.Add(1)
			return nil
		})))
		go r.Run(t.Context())
		round := n.RoundAt(time.Now()) + 1
		r.intakes[round%2] = openIntake{round, assignment, new(lazyReserve)}
		time.Sleep(time.Until(n.Opens(round)))

		const batches = 30
		for range batches {
			if err := r.Submit(t.Context(), round, make([]onion.Onion, 1), Progress{}); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		if got := cancelled.Load(); got > batches/3 {
			t.Errorf("%d calls were cancelled for %d batches", got, batches)
		}
	})
}

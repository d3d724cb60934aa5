package relay

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Promise: a starved gateway pings nobody (docs/design.md).
func TestAStarvedGatewayPingsNoWorker(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := netconftest.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
		var calls atomic.Int64
		r := New(n, netconf.ID{Position: 1, Role: netconf.Gateway}, rpc.NewClient(rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte {
			calls.Add(1)
			return []byte{}
		})))
		var starved atomic.Bool
		starved.Store(true)
		r.SetStarved(starved.Load)

		go r.WatchWorkers(t.Context(), 0, starved.Load)
		r.ReportReached(t.Context(), 1, api.WorkerAnswered, starved.Load)
		time.Sleep(n.Period)
		if got := calls.Load(); got > 0 {
			t.Errorf("it made %d calls", got)
		}

		starved.Store(false)
		time.Sleep(n.Period)
		if !r.HeardWorker() {
			t.Error("it does not ping afterwards either")
		}
	})
}

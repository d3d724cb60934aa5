package worker_test

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A tail is sent an onion every 150 ms from the deadline on. With this period, LastFreeze is at 350 ms.
func TestFreezeWaitsForQuietButNotPastLastFreeze(t *testing.T) {
	n, _ := nt.Found()
	for _, tc := range []struct {
		sent, kept int
		by         time.Time
	}{{0, 0, n.Freeze(1)}, {1, 1, n.Deadline(1).Add(250 * time.Millisecond)}, {3, 3, n.LastFreeze(1)}, {10, 3, n.LastFreeze(1)}} {
		bubble.Test(t, func(t *testing.T) {
			l := newLone(n, 1, durable.Dir(t.TempDir()), nil)
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { l.Run(ctx) })
			running.Go(func() {
				time.Sleep(time.Until(n.Deadline(1)))
				for k := range tc.sent {
					rpctest.Call(ctx, l, netconf.ID{Position: 1, Role: netconf.Worker, Index: 1}, fmt.Sprint("/copy/1/1/", k), make([]byte, onion.Size))
					time.Sleep(150 * time.Millisecond)
				}
			})
			time.Sleep(time.Until(n.Freeze(1)))
			var frozen intake.Frozen
			err := json.Unmarshal(rpctest.Call(ctx, l, netconf.ID{Position: 1, Role: netconf.Replica}, "/freeze/1/1", nil), &frozen)
			if late := time.Since(tc.by); err != nil || frozen.Len != tc.kept || late > 0 {
				t.Errorf("of %d onions %d were frozen in, want %d; %v late; %v", tc.sent, frozen.Len, tc.kept, late, err)
			}
			stop()
			running.Wait()
			time.Sleep(time.Minute) // hedged calls that lost may still be running
		})
	}
}

package relay

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// The nearer holder of a table answers pings, and its disk hangs. The other needs 0.4 s, as it does for a table on its disk.
func TestLookupsPassAHolderWhoseDiskHangs(t *testing.T) {
	const lookups, onions = 10, 1000
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found(func(d *netconf.Configuration) { d.Genesis, d.Period = time.Now(), 30*time.Second })
		workers := rpctest.Peers(func(ctx context.Context, to netconf.ID, path string, _ []byte) []byte {
			if !strings.HasPrefix(path, "/lookup") {
				return []byte{}
			}
			if to.Index == 0 {
				for sleep.For(ctx, time.Second) {
					httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil) // a heartbeat
				}
				return nil
			}
			sleep.For(ctx, 400*time.Millisecond)
			return make([]byte, onions*intake.AnswerSize)
		})
		r := New(n, netconf.ID{Position: 1, Role: netconf.Gateway}, rpc.NewClient(workers))
		end := Ending{Round: 1, Status: wire.Replied, storedBy: [][2]int{{0, 1}}}

		began := time.Now()
		took := make([]time.Duration, lookups)
		var looking sync.WaitGroup
		for k := range lookups {
			looking.Go(func() {
				if _, err := r.Lookup(t.Context(), end, 0, make([]onion.ID, onions), nil); err != nil {
					t.Error(err)
				}
				took[k] = time.Since(began)
			})
		}
		looking.Wait()
		if slices.Sort(took); took[lookups-1] > 2*time.Second {
			t.Errorf("the lookups took %v", took)
		}
		time.Sleep(time.Minute)
	})
}

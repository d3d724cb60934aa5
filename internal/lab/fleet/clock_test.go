package fleet

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

func TestTheOffsetIsFromTheMedianClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found()
		ahead := []time.Duration{time.Hour, -2 * time.Second, 300 * time.Millisecond}
		calls := make([]int, len(ahead))
		client := rpc.NewClient(rpctest.Peers(func(_ context.Context, to netconf.ID, _ string, _ []byte) []byte {
			calls[to.Index]++
			if calls[to.Index] == 1 {
				time.Sleep(time.Second) // a handshake, which delays only one direction
			}
			time.Sleep(10 * time.Millisecond)
			defer time.Sleep(10 * time.Millisecond)
			return nt.Must(json.Marshal(api.PollAnswer{UnixNano: time.Now().Add(ahead[to.Index]).UnixNano()}))
		}))

		got, ok := measureOffset(t.Context(), client, n.All(1, netconf.Replica))
		if want := (offset{Behind: 300 * time.Millisecond, Error: 20 * time.Millisecond}); !ok || got != want {
			t.Errorf("got %+v, %v; want %+v", got, ok, want)
		}
	})
}

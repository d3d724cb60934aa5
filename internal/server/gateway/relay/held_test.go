package relay

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// refusing is a position whose shards take nothing, and one of whose workers may be out of reach.
type refusing struct{ silent string }

func (p refusing) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Host == p.silent {
		<-req.Context().Done()
		return nil, req.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

// After a whole position restarts, no shard takes the next round's uploads. Clients
// that left their gateways over that would only add a second storm to the first.
func TestClientsAreHeldOnlyIfEveryShardRefuses(t *testing.T) {
	for _, silent := range []string{"", "worker0.p1"} {
		bubble.Test(t, func(t *testing.T) {
			n, _ := netconftest.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
			r := New(n, netconf.ID{Position: 1, Role: netconf.Gateway}, rpc.NewClient(refusing{silent}))
			round := n.RoundAt(time.Now()) + 1
			assignment := netconftest.Must(record.NewAssignment(n.Newest(), []record.IntakeReplica{{Worker: 0}, {Worker: 1}}))
			r.intakes[round%2] = openIntake{round: round, Assignment: assignment, reserve: newReserve()}
			time.Sleep(time.Until(n.Opens(round)))
			ctx, cancel := context.WithTimeout(t.Context(), n.Period*9/10)
			defer cancel()
			var held atomic.Int64
			if err := r.Submit(ctx, round, 0, make([]onion.Onion, 1), func() { held.Add(1) }); err == nil {
				t.Error("the onion was accepted")
			}
			if got := held.Load(); silent == "" && (got < 5 || got > 6) || silent != "" && got > 0 {
				t.Errorf("with %q out of reach, clients were held %d times", silent, got)
			}
			time.Sleep(time.Minute) // hedged calls that lost may still be running
		})
	}
}

package gateway

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A failingPosition works until a given time. After that, only its first few workers answer.
type failingPosition struct {
	failsAt time.Time
	workers int
}

func (p failingPosition) RoundTrip(r *http.Request) (*http.Response, error) {
	return rpctest.Peers(func(ctx context.Context, to netconf.ID, path string, body []byte) []byte {
		switch {
		case to.Role == netconf.Worker && to.Index < p.workers:
			return rpctest.Call(ctx, rpc.NewMux(1), netconf.ID{Position: 1, Role: netconf.Gateway}, path, body)
		case time.Now().Before(p.failsAt):
			return rpctest.Poll()
		}
		return nil
	}).RoundTrip(r)
}

// pollingGateway runs only the parts of a gateway that follow its position, which has six workers.
func pollingGateway(ctx context.Context, position failingPosition) *Gateway {
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Genesis = time.Now()
		d.Period = 30 * time.Second
		for p := &d.Positions[0]; len(p.Workers) < 6; {
			p.Workers = append(p.Workers, netconf.Node{Address: fmt.Sprint("worker.example.org:", 1+len(p.Workers))})
		}
	})
	g := newGateway(ctx, Config{Net: n, Relay: relay.New(n, netconf.ID{Position: 1, Role: netconf.Gateway}, rpc.NewClient(position))})
	go g.Relay.Run(ctx)
	go g.watchPosition()
	return g
}

// Clients leave a gateway that is cut off. If they left it in a stall, they would only add a storm.
func TestAGatewaySoonTellsAStallFromBeingCutOff(t *testing.T) {
	for workers, want := range map[int]wire.Status{1: wire.Elsewhere, 2: wire.Stalled} {
		bubble.Test(t, func(t *testing.T) {
			failsAt := time.Now().Add(10 * time.Second)
			g := pollingGateway(t.Context(), failingPosition{failsAt, workers})
			time.Sleep(time.Until(failsAt))
			if got := g.status(); got != wire.Ready {
				t.Errorf("with the position working, the state is %v", got)
			}
			time.Sleep(4 * time.Second)
			if got := g.status(); got != want {
				t.Errorf("with %d workers in reach, the state is %v, want %v", workers, got, want)
			}
		})
	}
}

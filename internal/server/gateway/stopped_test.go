package gateway

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A gateway reads its clock for an upload just before the deadline, and next runs after it. A TLS
// client that was told "closed" would give up the connection on which it must claim the outcome.
func TestAStopAcrossTheDeadlineMakesAnUploadLateAndNotClosed(t *testing.T) {
	for _, stop := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			n, _ := nt.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
			replicas := rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return nil })
			ctx, cancel := context.WithCancel(t.Context())
			g := newGateway(ctx, Config{Net: n, Relay: relay.New(n, rpc.NewClient(replicas)), MaxConns: 1, Handshakes: 1, Log: slog.New(slog.DiscardHandler)})
			defer func() {
				cancel()
				g.tasks.Wait()
				g.poller.Close()
				time.Sleep(time.Minute) // hedged calls that lost are still finishing
			}()

			time.Sleep(time.Until(n.Deadline(1).Add(-time.Millisecond)))
			now := g.Relay.Now()
			time.Sleep(stop)
			out := &outbox{gateway: g}
			req := &request{Request: wire.Request{Kind: wire.UploadRequest, Round: 1, Onion: new(onion.Onion)}}
			g.handleUpload(out, req, now)

			if len(out.datagrams) != 1 {
				t.Fatalf("after a stop of %v, the upload had %d answers", stop, len(out.datagrams))
			}
			got, _, _ := wire.Parse(nt.Must(ticket.OpenResponse(out.datagrams[0].Data, &req.requester.ticket.Key, 0)))
			if want := (wire.Refused{Round: 1, Reason: wire.Late, Open: n.RoundAt(time.Now())}); got != wire.Frame(want) {
				t.Errorf("after a stop of %v, the answer was %+v, want %+v", stop, got, want)
			}
		})
	}
}

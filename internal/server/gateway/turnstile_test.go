package gateway

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Promise: lateness goes by the time of arrival. A busy gateway reads an upload from a connection that has
// sent many frames, and its turn comes only after the deadline.
func TestAWaitAtTheTurnstileMakesNoUploadLate(t *testing.T) {
	for arrives, admitted := range map[time.Duration]int64{-20 * time.Millisecond: 1, 20 * time.Millisecond: 0} {
		bubble.Test(t, func(t *testing.T) {
			n, _ := nt.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
			key := record.TicketKey{ID: ticket.KeyID{1}, Secret: [32]byte{1}, Round: 1}
			replicas := rpctest.Peers(func(_ context.Context, _ netconf.ID, at string, _ []byte) []byte {
				if rpctest.Endpoint(at) == "poll" {
					return rpctest.Poll(key)
				}
				return nil
			})
			ctx, cancel := context.WithCancel(t.Context())
			g := newGateway(ctx, Config{Net: n, Relay: relay.New(n, rpc.NewClient(replicas)), MaxConns: 1, Handshakes: 1, Log: slog.New(slog.DiscardHandler)})
			g.tasks.Go(func() { g.Relay.Run(ctx, g.receiveKeys) })
			defer func() {
				cancel()
				g.tasks.Wait()
				g.poller.Close()
				time.Sleep(time.Minute) // hedged calls that lost are still finishing
			}()

			contents := ticket.Contents{Handshake: 1, Issued: 1}
			shown := (&ticket.SealingKey{ID: key.ID, Secret: key.Secret}).Seal(&contents)
			upload := ticket.AppendRequest(nil, &shown, &contents.Key, 0, ticket.RequestID{}, wire.Append(nil, wire.Upload{Round: 1}), 0)
			conn, _ := net.Pipe()
			s := &stream{gateway: g, number: 1, slot: g.slots.AddToGroup(conn, 0)}

			time.Sleep(time.Until(n.Deadline(1).Add(-time.Second)))
			g.round(1)
			g.overload.stood(time.Second, 1, 1000)
			time.Sleep(time.Until(n.Deadline(1).Add(arrives)))
			for range cap(g.turnstile.inside) {
				g.turnstile.inside <- struct{}{}
			}
			time.AfterFunc(50*time.Millisecond, func() { <-g.turnstile.inside })

			s.handleInTurn(wire.Sealed(upload), usualFrames+1, n.RoundAt(time.Now()))
			if g.turnstile.passed.Load() != 1 {
				t.Fatal("the upload did not pass the turnstile")
			}
			if got := g.unconfirmed.Load(); got != admitted {
				t.Errorf("%v from the deadline, %d uploads were admitted", arrives, got)
			}
		})
	}
}

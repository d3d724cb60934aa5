package gateway

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/netip"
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

// A countingSocket discards what it is given.
type countingSocket struct {
	Socket
	sent int
}

func (s *countingSocket) WriteBatch(datagrams []Datagram) { s.sent += len(datagrams) }

// The cipher library allocates a copy of its key for each use. Tables and batches are allocated
// whole, which rounds down to nothing for each client.
func TestTheDatagramPathAllocatesOnlyCiphers(t *testing.T) {
	const clients = 2000
	const ciphers = 3*2 + 5 + 2 // to open three requests and their tickets, and seal five responses and two tickets
	if bubble.Racing {
		t.Skip("the race detector makes sync.Pool drop buffers at random")
	}
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found(func(d *netconf.Configuration) { d.Capacity = 100 * clients })
		silent := rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return nil })
		socket := new(countingSocket)
		ctx, stop := context.WithCancel(t.Context())
		g := newGateway(ctx, Config{Net: n, Relay: relay.New(n, rpc.NewClient(silent)), Sockets: []Socket{socket}, Log: slog.New(slog.DiscardHandler)})
		g.keys.update([]record.TicketKey{{Round: 1}}, 0, 1)

		var requests [][]Datagram
		for range clients + 1 {
			contents := ticket.Contents{Handshake: 1, Issued: 1}
			rand.Read(contents.Serial[:])
			shown := g.keys.sealing.Load().Seal(&contents)
			upload := wire.Upload{Round: 1}
			var datagrams []Datagram
			for _, f := range []wire.Frame{upload, wire.Claim{Round: 1, ID: upload.Onion.ID()}, wire.Poll{Round: 1}} {
				sealed := ticket.AppendRequest(nil, &shown, &contents.Key, 0, ticket.RequestID{}, wire.Append(nil, f), wire.UploadDatagram)
				datagrams = append(datagrams, Datagram{Peer: netip.MustParseAddrPort("192.0.2.1:1"), Data: sealed})
			}
			requests = append(requests, datagrams)
		}

		out := g.newOutbox()
		allocations := testing.AllocsPerRun(clients, func() {
			g.handleDatagrams(out, requests[0])
			requests = requests[1:]

			rows := g.round(1).table.rows
			g.sendAccepted(out, &rows[len(rows)-1].requester, 1)
			respond(out, &rows[len(rows)-1].requester, wire.Outcome{Round: 1})
			out.flush()
		})
		if allocations > ciphers || socket.sent < 5*clients {
			t.Errorf("a client cost %v allocations, and %d clients got %d responses", allocations, clients, socket.sent)
		}

		stop()
		g.tasks.Wait()
		time.Sleep(time.Minute) // hedged calls that lost are still finishing
	})
}

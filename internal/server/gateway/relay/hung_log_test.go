package relay

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Bug 184. Each batch for a log whose disk hangs is cancelled. If that cost a handshake, servers
// with little processor time to spare would lose the round. The test counts real handshakes, so it
// runs in real time, and each batch waits for a hedge delay.
func TestAHungIntakeLogDoesNotCostAConnectionForEachBatch(t *testing.T) {
	effort.SkipUnlessFull(t)
	d := nt.Describe()
	d.Period = 30 * time.Second
	d.Genesis = time.Now().Truncate(time.Second).Add(-d.Period) // a round has just opened
	n, founders, err := nt.Fresh(d, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	workers := []record.IntakeReplica{{Worker: 0}, {Worker: 1}, {Worker: 2}}
	assignment := nt.Must(record.NewAssignment(nt.Zoned("...", 1), workers))
	hung := assignment.Logs[0][0].Worker

	routes := map[string]string{}
	node := func(id netconf.ID) *config.Node {
		return &config.Node{File: config.File{Routes: routes}, ID: id, Net: n, TLS: nt.Must(nt.Issue(founders.Authorities[0], id, time.Now(), time.Hour))}
	}
	var servers []*config.Node
	var hungCalls atomic.Int64
	for _, id := range slices.Concat(n.All(1, netconf.Replica), n.All(1, netconf.Worker)) {
		mux := rpc.NewMux(1)
		api.Poll.Serve(mux, func(context.Context, rpc.Request, api.None) ([]byte, error) { return rpctest.Poll(), nil })
		api.Append.Serve(mux, func(ctx context.Context, _ rpc.Request, _ api.LogArgs) ([]byte, error) {
			if id.Index == hung {
				hungCalls.Add(1)
				<-ctx.Done()
			}
			return make([]byte, 4), ctx.Err()
		})

		l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
		routes[id.String()] = l.Addr().String()
		server := node(id)
		servers = append(servers, server)
		go rpc.Serve(t.Context(), l, server, mux, slog.New(slog.DiscardHandler))
	}

	r := Connect(node(netconf.ID{Position: 1, Role: netconf.Gateway}))
	go r.Run(t.Context())
	round := n.RoundAt(time.Now())
	r.intakes[round%2] = openIntake{round: round, Assignment: assignment, reserve: newReserve()}

	const batches = 30
	for range batches {
		if err := r.Submit(t.Context(), round, 0, make([]onion.Onion, 1), nil); err != nil {
			t.Fatal(err)
		}
	}
	if hungCalls.Load() == 0 {
		t.Error("no batch reached the log that hangs")
	}
	for _, server := range servers {
		if got := server.Traffic.Handshakes.Load(); got > 2 {
			t.Errorf("%v made %d handshakes for %d batches", server.ID, got, batches)
		}
	}
}

//go:build cluster

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/entry"
)

// startReady starts a network, and returns its first gateway once all of position 1 is ready.
func startReady(t *testing.T) (*fixture, *cluster.Node) {
	b := &fixture{Cluster: testnet.New(t, cluster.Config{Period: 2 * time.Second, Noise: 100, Clients: 10}), t: t}
	b.must(b.EnableMetrics())
	b.must(b.Start(t.Context()))
	for _, n := range b.Position(1) {
		b.must(b.readyWithin(time.Minute, n))
	}
	return b, b.Node(netconf.ID{Position: 1, Role: netconf.Gateway})
}

func (b *fixture) readyWithin(limit time.Duration, n *cluster.Node) error {
	ctx, cancel := context.WithTimeout(b.t.Context(), limit)
	defer cancel()
	return n.AwaitCaughtUp(ctx)
}

// cutOffFromWorkers restarts a gateway without its links to the workers, and waits for a few rounds.
func (b *fixture) cutOffFromWorkers(gateway *cluster.Node) {
	for _, id := range b.Net.All(1, netconf.Worker) {
		gateway.Route(id, nt.Must(b.SpareAddress()))
	}
	gateway.Kill()
	b.must(gateway.Start())
	time.Sleep(5 * b.Net.Period)
}

// Promise: /readyz answers 200 only when it is safe to restart the next node.
func TestANodeThatCannotDoItsWorkIsNotReady(t *testing.T) {
	effort.SkipUnlessFull(t)
	b, gateway := startReady(t)
	worker := b.Node(netconf.ID{Position: 1, Role: netconf.Worker})
	probe := filepath.Join(worker.Data(), entry.ProbeFile)
	b.within(time.Minute, "a folder is in the way of the worker's writes", func() bool {
		os.Remove(probe)
		return os.Mkdir(probe, 0o700) == nil
	})
	b.cutOffFromWorkers(gateway)

	for _, n := range []*cluster.Node{worker, gateway} {
		if b.readyWithin(b.Net.Period, n) == nil {
			t.Errorf("%v is ready", n.ID)
		}
	}
	if out, _ := server(t, b.Operators[0].Dir, "status --once"); !strings.Contains(out, "takes writes") {
		t.Error("status does not name the worker's disk")
	}
	b.must(os.Remove(probe))
	b.must(b.readyWithin(time.Minute, worker))
}

// Promise: status tells the truth. It sees of a gateway only what a client that never uploads would see.
func TestStatusNamesAGatewayThatReachesNoWorker(t *testing.T) {
	effort.SkipUnlessFull(t)
	b, gateway := startReady(t)
	b.cutOffFromWorkers(gateway)
	out, _ := server(t, b.Operators[0].Dir, "status --once")
	if problems, _, _ := strings.Cut(out, "\n\n"); !strings.Contains(problems, "gateway0") {
		t.Error("status does not name the gateway")
	}
}

// Promise: status tells the truth, also of a gateway that reaches enough workers to keep its clients.
func TestStatusNamesAGatewayThatMissesOneWorker(t *testing.T) {
	effort.SkipUnlessFull(t)
	b, gateway := startReady(t)
	gateway.Route(netconf.ID{Position: 1, Role: netconf.Worker, Index: 1}, nt.Must(b.SpareAddress()))
	gateway.Kill()
	b.must(gateway.Start())

	b.within(30*time.Second, "status names the link, and no other", func() bool {
		out, _ := server(t, b.Operators[0].Dir, "status --once")
		return strings.Contains(strings.Join(strings.Fields(out), " "), "firewalls: gateway0 to worker1.")
	})
}

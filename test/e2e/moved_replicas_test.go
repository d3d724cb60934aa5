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
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// An operator has moved each of its replicas to a new machine, one at a time, as docs/operating.md
// says. A worker that ran throughout then loses its disk. The guide promises that it catches up.
// It must do so although nobody has copied the new network.toml to it, of which doctor warns.
func TestAWorkerWithAnEmptyDiskCatchesUpAfterItsReplicasHaveMoved(t *testing.T) {
	effort.SkipUnlessFull(t)
	const position = 2
	c := testnet.New(t, cluster.Config{Period: 2 * time.Second, Noise: 100, Clients: 10})
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	caughtUp := func(n *cluster.Node) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return n.AwaitCaughtUp(ctx)
	}
	must(c.EnableMetrics())
	must(c.Start(t.Context()))

	worker := c.Node(netconf.ID{Position: position, Role: netconf.Worker})
	loseDisk := func() error {
		worker.Kill()
		must(os.RemoveAll(worker.Data()))
		must(os.Mkdir(worker.Data(), 0o700))
		must(worker.Start())
		return caughtUp(worker)
	}

	file := filepath.Join(worker.Dir, operator.NetworkFile)
	warned := func() bool {
		out, _ := server(t, worker.Dir, "doctor node.toml")
		return strings.Contains(out, "has an old address")
	}

	// warnsUntilCopied checks doctor with the given file, and after the copy. It then puts the worker's own file back.
	warnsUntilCopied := func(held []byte) (copied []byte) {
		t.Helper()
		// doctor reads the edition from the data folder, where the worker stores it within a second.
		(&fixture{t: t}).within(10*time.Second, "the worker has stored the newest edition", func() bool {
			stored, err := netconf.Load(filepath.Join(worker.Data(), operator.NetworkFile))
			return err == nil && stored.Newest().Edition == c.Net.Newest().Edition
		})
		own := nt.Must(os.ReadFile(file))
		defer func() { must(os.WriteFile(file, own, 0o600)) }()

		must(os.WriteFile(file, held, 0o600))
		if !warned() {
			t.Error("doctor does not warn that the worker's file has a replica's old address")
		}
		readGuide(t, "**Replacing a replica's machine.**").says("copy the new `network.toml` into the folder of every node of your position")
		must(worker.InstallFile(filepath.Join(c.Operators[position-1].Dir, operator.NetworkFile), operator.NetworkFile))
		if warned() {
			t.Error("doctor still warns after the copy")
		}
		return nt.Must(os.ReadFile(file))
	}

	first := nt.Must(os.ReadFile(file))
	previous := first
	for k, id := range c.Net.All(position, netconf.Replica) {
		if k == c.Net.Replicas(position)-1 {
			must(loseDisk()) // it works while one replica is where it was
		}
		must(caughtUp(c.Node(id)))
		must(c.Operators[position-1].Revoke(t.Context(), []netconf.ID{id}, time.Now()))
		c.Node(id).Kill()
		must(c.Place(id))
		from, err := c.Publish(t.Context(), operator.Terms{})
		must(err)
		moved, err := c.Join(id)
		must(err)
		must(caughtUp(moved))
		time.Sleep(time.Until(c.Net.Deadline(from)))
		previous = warnsUntilCopied(previous) // a file that lacks only this move
	}

	must(caughtUp(worker))
	if err := loseDisk(); err != nil {
		t.Errorf("a minute after its start with an empty data folder: %v", err)
	}
	warnsUntilCopied(first)
}

// A gateway that is revoked while it runs cannot hand its clients over, so the order matters.
func TestTheGuideStopsAGatewayBeforeItIsRevoked(t *testing.T) {
	readGuide(t, "**Replacing a replica's machine.**").says("Stop a node that still works before you revoke it, and a gateway before you publish")
}

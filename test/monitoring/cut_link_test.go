//go:build cluster

package monitoring

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/ops/status"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// awaitCutLink waits until a node's /readyz names its link to a peer. It reports whether the node was ready before that.
func (b *fixture) awaitCutLink(from, to *cluster.Node) (wasReady bool) {
	b.t.Helper()
	b.await(func() error {
		_, err := from.Get(b.t.Context(), "/readyz")
		wasReady = wasReady || err == nil
		if !strings.Contains(fmt.Sprint(err), fmt.Sprint("its link to ", to.ID)) {
			return fmt.Errorf("%v does not name its link to %v: %v", from.ID, to.ID, err)
		}
		return nil
	})
	return wasReady
}

// Promise: /readyz answers 200 only when it is safe to restart the next node.
func TestANodeIsNotReadyWhileALinkIsCut(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	b.start()
	first, second := b.node("worker0.p2"), b.node("worker1.p2")
	restart := func(n *cluster.Node) {
		b.must(n.Stop())
		b.must(n.Start())
	}

	// The node at that address has another certificate, so each dial fails.
	first.Route(second.ID, b.node("worker2.p2").Address)
	for tries := 1; ; tries++ { // on a busy machine, the peer may miss a probe and count as dead
		restart(first)
		if wasReady := b.awaitCutLink(first, second); !wasReady {
			break
		} else if tries == 4 {
			t.Fatal("after each restart, the worker was ready before it noticed the cut")
		}
	}
	delete(first.File.Routes, second.ID.String())
	restart(first)
	b.awaitCaughtUp()

	// Now only the ledger's port is out of reach.
	first, second = b.node("replica0.p2"), b.node("replica1.p2")
	second.File.LedgerListen = "127.0.0.1:0"
	restart(second)
	b.awaitCutLink(first, second)
	b.sees(2, "the cut link", func(v status.View) bool {
		return strings.Contains(strings.Join(v.Problems, " "), "replica0 to replica1")
	})

	// A dead peer holds up nobody.
	b.must(second.Stop())
	b.await(func() error {
		_, err := first.Get(t.Context(), "/readyz")
		return err
	})

	// A link that has been idle for all that time does not count as cut.
	b.sees(3, "no cut link", func(v status.View) bool {
		return v.Quorum == 3 && !strings.Contains(strings.Join(v.Problems, " "), "links")
	})
}

// The worker listens on another port than its peers dial.
func TestANodeThatNobodyReachesIsNotReady(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	b.start()
	worker := b.node("worker0.p2")
	worker.File.Listen = "127.0.0.1:0"
	b.must(worker.Stop())
	b.must(worker.Start())

	// That reason comes last, so the worker then has all else that it needs.
	b.await(func() error {
		_, err := worker.Get(t.Context(), "/readyz")
		if err == nil {
			t.Fatal("the worker says that the next node can be restarted")
		}
		if !strings.Contains(err.Error(), "a connection from a replica") {
			return err
		}
		return nil
	})
}

// Rounds go on over the other nodes' links, so only a further stop would show these cuts.
func TestANodeThatIsCutOffFromAnotherPositionSaysSo(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	wrong := b.node("gateway0.p1").Address
	for _, n := range b.Nodes() {
		if n.ID.Position == 2 && n.ID.Role == netconf.Replica {
			b.node("replica1.p1").Route(n.ID, wrong)
		}
		if n.ID.Position != 2 && n.ID.Role == netconf.Worker {
			n.Route(b.node("worker1.p2").ID, wrong)
		}
	}
	b.must(b.Start(t.Context()))

	for name, reason := range map[string]string{"replica1.p1": ".p2, which is up", "worker1.p2": "a connection from position"} {
		n := b.node(name)
		b.await(func() error {
			if _, err := n.Get(t.Context(), "/readyz"); !strings.Contains(fmt.Sprint(err), reason) {
				return fmt.Errorf("%s does not wait for %q: %v", name, reason, err)
			}
			return nil
		})
		short, _, _ := strings.Cut(name, ".")
		b.sees(n.ID.Position, name+" alone as cut off", func(v status.View) bool {
			return slices.ContainsFunc(v.Problems, func(p string) bool { return strings.HasSuffix(p, "firewalls: "+short+".") })
		})
	}
}

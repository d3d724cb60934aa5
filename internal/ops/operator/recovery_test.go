package operator_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A position is the first operator, with three replicas that pass on revocations and renewals.
type position struct {
	*trio
	nodes    map[string]*config.Node
	replicas []*config.Node
}

// startPosition leaves the first replicas stale, as if they had restarted and not yet caught up.
func startPosition(tt *testing.T, stale int) *position {
	p := &position{trio: meet(tt), nodes: map[string]*config.Node{}}
	p.now = p.now.Add(-time.Second)
	var listeners []net.Listener
	for i := range 3 {
		l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
		listeners = append(listeners, l)
		own := nt.Must(p.edit(fmt.Sprint("127.0.0.1:11", i), l.Addr().String()))
		p.first.Positions[0] = own.Position
	}
	p.agree(p.first)

	o := p.ops[0]
	for _, id := range nt.Must(o.Unenrolled()) {
		dir := filepath.Join(p.TempDir(), "node")
		nt.Must(o.Enrol(id, dir, config.File{}, p.now, day))
		p.nodes[operator.ShortName(id)] = nt.Must(config.Load(filepath.Join(dir, operator.NodeFile)))
	}

	var wg sync.WaitGroup
	p.Cleanup(wg.Wait)
	log := slog.New(slog.DiscardHandler)
	for i, l := range listeners {
		node := p.nodes[fmt.Sprint("replica", i)]
		p.replicas = append(p.replicas, node)
		mux := api.NewMux(1, rpc.Connect(node))
		configsync.Follow(node, log).Serve(mux)
		if i >= stale {
			node.IgnoreStaleness()
		}
		wg.Go(func() { rpc.Serve(p.Context(), l, node, mux, log) })
	}
	return p
}

func (p *position) copyFolder() *operator.Operator {
	dir := filepath.Join(p.TempDir(), "copy")
	p.check(os.CopyFS(dir, os.DirFS(p.ops[0].Dir)))
	return nt.Must(operator.Open(dir))
}

func (p *position) ids(names ...string) (ids []netconf.ID) {
	for _, name := range names {
		ids = append(ids, p.nodes[name].ID)
	}
	return ids
}

// replaceIssuer does what the issuer command does.
func (p *position) replaceIssuer(ctx context.Context, o *operator.Operator) error {
	p.now = time.Now()
	p.check(o.ReplaceIssuer(ctx, p.now))
	nt.Must(o.Renew(p.now, day))
	return o.PublishRenewals(ctx, p.now)
}

// admitted reports whether any replica holds a valid certificate for a node's key.
func (p *position) admitted(name string) bool {
	for _, replica := range p.replicas {
		if replica.Renewal(p.nodes[name].ID) != nil {
			return true
		}
	}
	return false
}

// Promise: restoring an old backup of the operator's folder does not let a revoked key back in.
func TestAnOldBackupDoesNotReadmitARevokedKey(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := startPosition(t, 0)
	ctx := t.Context()
	backup := p.copyFolder()
	p.check(p.ops[0].Revoke(ctx, p.ids("worker0"), p.now))

	p.refused(p.replaceIssuer(ctx, backup), "operator revoke worker0")
	p.refused(backup.RevokeIssuers(ctx, nil, p.now), "operator revoke worker0")
	p.refused(backup.RevokeIssuers(ctx, p.ids("worker1"), p.now), "operator revoke worker0")
	if p.admitted("worker0") {
		t.Fatal("the stolen key is back")
	}

	p.refused(backup.Revoke(ctx, p.ids("worker0"), p.now), "revoke --old-issuers") // only that ends a key that the backup lacks
	p.check(backup.RevokeIssuers(ctx, nil, p.now))
	if p.admitted("worker0") || !p.admitted("worker1") {
		t.Errorf("admitted: the stolen key %v, another %v", p.admitted("worker0"), p.admitted("worker1"))
	}
}

// The replicas that the thief revoked have restarted, and cannot catch up until they are readmitted.
func TestAThiefsRevocationsAreUndoneOnlyForTheNodesNamed(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := startPosition(t, 3)
	ctx := t.Context()
	o, victims := p.ops[0], p.ids("replica0", "replica1", "worker1")
	issuer := nt.Must(o.Issuer())
	for _, id := range victims {
		for _, replica := range p.replicas {
			p.check(replica.Net.Revoke(issuer.Revoke(p.nodes[operator.ShortName(id)].TLS.Leaf, p.now)))
		}
	}

	p.refused(p.replaceIssuer(ctx, o), "replica0 replica1 worker1")
	p.refused(o.RevokeIssuers(ctx, victims[:2], p.now), "--readmit worker1")
	p.check(o.RevokeIssuers(ctx, victims, p.now))
	for name := range p.nodes {
		if !p.admitted(name) {
			t.Errorf("%s is still shut out", name)
		}
	}
}

// Only the replica that does not answer may know of a revocation.
func TestNoIssuerIsRevokedUntilEnoughReplicasHaveListedTheRevocations(t *testing.T) {
	p := startPosition(t, 1)
	ctx := t.Context()
	o := p.ops[0]
	old := nt.Must(o.Issuer())
	p.check(p.replaceIssuer(ctx, o))
	p.check(o.Revoke(ctx, p.ids("replica2"), p.now))

	p.refused(o.RevokeIssuers(ctx, nil, p.now), "too few replicas")
	p.check(o.PublishRenewals(ctx, p.now))
	worker := p.nodes["worker0"]
	if _, err := p.replicas[0].Net.Identify(worker.TLS.Leaf, old.Cert); errors.Is(err, netconf.ErrRevoked) {
		t.Error("the issuer was revoked although the command refused")
	}
}

// Only the replicas run. One worker is revoked, and the folder has no key for another.
func TestConfirmationNamesEveryNodeThatMayTrustTheOldIssuers(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	p := startPosition(t, 0)
	o := p.ops[0]
	p.check(o.Revoke(t.Context(), p.ids("worker0"), p.now))
	p.check(os.Remove(o.Cert(p.nodes["worker1"].ID)))
	p.check(p.replaceIssuer(t.Context(), o))
	_, err := o.ConfirmIssuers(t.Context(), p.now)
	p.refused(err, "are not revoked")
	p.check(o.RevokeIssuers(t.Context(), nil, p.now))

	leftOut, err := o.ConfirmIssuers(t.Context(), p.now)
	p.refused(err, "worker1: this folder has no key")
	for name := range p.nodes {
		want := name != "worker0" && !strings.HasPrefix(name, "replica")
		if strings.Contains(err.Error(), name+":") != want {
			t.Errorf("%s should be named: %v; got %v", name, want, err)
		}
	}
	if !slices.Equal(leftOut, p.ids("worker0")) {
		t.Errorf("left out %v", leftOut)
	}

	// An issuer from the same second as the revocation must work.
	p.check(o.NewIssuer(p.now))
	nt.Must(o.Renew(p.now, day))
	p.check(o.PublishRenewals(t.Context(), p.now))
}

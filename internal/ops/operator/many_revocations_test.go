package operator_test

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

// certify gives the folder more enrolled names, without making a folder for each.
func (p *position) certify(count int) (ids []netconf.ID, chains [][]*x509.Certificate) {
	issuer := nt.Must(p.ops[0].Issuer())
	for i := range count {
		id := netconf.ID{Position: 1, Role: netconf.Operator, Index: 1 + i}
		cert := nt.Must(issuer.Issue(id, p.now, day))
		p.check(os.WriteFile(p.ops[0].Cert(id), config.CertPEM(cert.Certificate...), 0o600))
		ids = append(ids, id)
		chains = append(chains, nt.Must(netconf.Chain(cert)))
	}
	return ids, chains
}

func (p *position) wantRevoked(n *netconf.Network, chains [][]*x509.Certificate) {
	valid := 0
	for _, chain := range chains {
		if !errors.Is(n.CheckStillValid(nt.Must(netconf.Named(chain[0])), chain), netconf.ErrRevoked) {
			valid++
		}
	}
	if p.Helper(); valid > 0 {
		p.Fatalf("%d of %d revoked keys still work", valid, len(chains))
	}
}

// Promise: a revocation that succeeded stays in force, however many follow it.
func TestEveryRevocationIsEnforced(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	p := startPosition(t, 0)
	ids, chains := p.certify(config.MaxRenewals)
	p.check(p.ops[0].Revoke(t.Context(), ids, p.now))

	restarted := nt.Must(config.Load(filepath.Join(filepath.Dir(p.replicas[0].Cert), operator.NodeFile)))
	p.check(restarted.Damaged)
	for _, node := range append(p.replicas, restarted) {
		p.wantRevoked(node.Net, chains)
	}
}

func TestARevocationThatWouldDisplaceAnotherIsRefused(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	p := startPosition(t, 0)
	o, ctx := p.ops[0], t.Context()
	backup := p.copyFolder()
	p.check(o.CheckRevocationRoom())
	ids, chains := p.certify(netconf.MaxRevocations)
	p.check(o.Revoke(ctx, ids, p.now))
	p.refused(o.CheckRevocationRoom(), "revoke --old-issuers")

	// The folder knows that the list is full. The backup does not, so the replicas must refuse.
	later := p.now.Add(time.Second)
	p.refused(o.Revoke(ctx, p.ids("worker0"), later), "revoke --old-issuers")
	p.refused(backup.Revoke(ctx, p.ids("worker0"), later), "nothing is revoked yet")
	for _, replica := range p.replicas {
		p.wantRevoked(replica.Net, chains)
	}

	p.check(p.replaceIssuer(ctx, o))
	p.check(o.RevokeIssuers(ctx, nil, p.now))
	p.check(o.CheckRevocationRoom())
	p.check(o.Revoke(ctx, p.ids("worker0"), p.now))
	p.wantRevoked(p.replicas[0].Net, chains)
	if p.admitted("worker0") || !p.admitted("worker1") {
		t.Error("after the list was emptied, the wrong workers are admitted")
	}
}

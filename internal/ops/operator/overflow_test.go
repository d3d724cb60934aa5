package operator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The backup knows of one revocation, and not of another. The thief pushes both off the replicas' list.
func TestTheRecoveryFromAnOverflowReadmitsNoRevokedNode(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	p := startPosition(t, 0)
	ctx := t.Context()
	stolen := nt.Must(p.ops[0].Issuer())
	p.check(p.ops[0].Revoke(ctx, p.ids("gateway0"), p.now))
	backup := p.copyFolder()
	p.check(p.ops[0].Revoke(ctx, p.ids("worker0"), p.now))

	var junk []netconf.Revocation
	for i := range time.Duration(netconf.MaxHeld) {
		junk = append(junk, stolen.Revoke(stolen.Cert, p.now.Add((1+i)*time.Hour)))
	}
	for _, replica := range p.replicas {
		p.check(replica.Net.Revoke(junk...))
	}

	time.Sleep(time.Second) // issuers are dated in whole seconds
	p.refused(p.replaceIssuer(ctx, backup), "overflowed")
	p.refused(backup.RevokeIssuers(ctx, nil, p.now), "overflowed")
	if p.admitted("worker0") {
		t.Fatal("the new issuer has renewed the revoked worker")
	}

	others := []string{"replica0", "replica1", "replica2", "worker1"}
	backup.Revoke(ctx, p.ids("worker0"), p.now) // the guide says to ignore an error about a later key
	p.check(backup.RevokeIssuers(ctx, p.ids(others...), p.now))
	for name := range p.nodes {
		if p.admitted(name) != slices.Contains(others, name) {
			t.Errorf("%s is admitted: %v", name, p.admitted(name))
		}
	}
}

package operator_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Bug 37. The stolen machine's clock was an hour fast when it made an issuer, which the backup lacks.
// The recovery comes within that hour, so by its date the stolen issuer is newer than the revocation.
func TestBugRevokingOldIssuersCoversOneThatAFastClockDated(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "still serves a worker that the stolen issuer certified") {
		return
	}
	p := securityEnrol(t)
	ctx := t.Context()
	p.start("replica0", "replica1", "replica2")
	p.awaitFresh("replica0", "replica1", "replica2")

	backup := p.copyFolder()
	p.check(p.ops[0].NewIssuer(time.Now().Add(time.Hour)))
	stolen := nt.Must(p.ops[0].Issuer())

	time.Sleep(time.Second) // certificates are dated in whole seconds
	p.check(p.replaceIssuer(ctx, backup))
	p.check(backup.RevokeIssuers(ctx, nil, time.Now()))

	time.Sleep(2 * time.Second)
	for _, id := range p.ids("replica0", "replica1", "replica2") {
		if securityGetsSecret(ctx, p.forge(stolen, "worker0"), id) {
			t.Errorf("the revocation succeeded, and %v still serves a worker that the stolen issuer certified", id)
		}
	}
}

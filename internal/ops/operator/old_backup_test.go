package operator_test

import (
	"crypto/x509"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// docs/privacy.md: the theft of the operator folder ends "after revoke --old-issuers". Its help says
// that it revokes "all issuers before the present one". Here the backup is older than the issuer that
// was stolen. That issuer must stop working too.
func TestRevokingOldIssuersEndsAnIssuerThatTheBackupDoesNotKnow(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := startPosition(t, 0)
	ctx := t.Context()
	backup := p.copyFolder()

	time.Sleep(1100 * time.Millisecond) // certificates are dated to the second
	p.check(p.replaceIssuer(ctx, p.ops[0]))
	stolen := nt.Must(p.ops[0].Issuer())

	// The recovery in docs/operating.md.
	time.Sleep(1100 * time.Millisecond)
	p.check(p.replaceIssuer(ctx, backup))
	p.check(backup.RevokeIssuers(ctx, nil, time.Now()))

	forged := nt.Must(stolen.Issue(p.nodes["worker0"].ID, time.Now(), day))
	var chain []*x509.Certificate
	for _, der := range forged.Certificate {
		chain = append(chain, nt.Must(x509.ParseCertificate(der)))
	}
	for _, replica := range p.replicas {
		if id, err := replica.Net.Identify(chain...); err == nil {
			t.Errorf("the old issuers were reported as revoked, and %v takes the thief's new key for %v until %s",
				replica.ID, id, stolen.Cert.NotAfter.Format(time.DateOnly))
		}
	}
}

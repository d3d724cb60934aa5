package netconf_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestBugAnIssuersThiefDisplacesNoRevocation(t *testing.T) {
	n, f := nt.Found()
	stolen := issuer(f, 1)
	revoked := enrol(stolen, "worker0.p1")
	if err := n.Revoke(stolen.Revoke(revoked[0], time.Now())); err != nil || admits(n, revoked) {
		t.Fatal("the worker was not revoked:", err)
	}

	var junk []netconf.Revocation
	for i := range netconf.MaxRevocations {
		junk = append(junk, stolen.Revoke(stolen.Cert, time.Now().Add(time.Duration(1+i)*time.Hour)))
	}
	if err := n.Revoke(junk...); err != nil {
		t.Fatal(err)
	}

	var displaced error
	if admits(n, revoked) {
		displaced = errors.New("the revoked worker is admitted again")
	}
	knownbug.FailsWith(t, displaced)
	knownbug.FailsWith(t, n.RevokeIfRoom(stolen.Revoke(enrol(stolen, "worker1.p1")[0], time.Now())))
}

// The thief of an operator folder has the issuer too, and the other two operators keep the edition that ends it from a client.
func TestBugTheThiefOfAnIssuerCannotRenewAStolenKeysLease(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLessors()
		stolen := *l.issuers[2]
		l.issuers[2] = issuer(l.founders, 3)
		l.issuers[2].SigningKey = newSigningKey()
		l.renewFor(30)

		var trusted error
		if l.client(l.file(), leaseFrom(&stolen)).Trusted(l.open()) {
			trusted = errors.New("a month later, a client still trusts the withdrawn key")
		}
		knownbug.FailsWith(t, trusted)
	})
}

package netconf_test

import (
	"errors"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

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

package netconf

// The thief of an issuer can sign revocations without end, and no rule can tell them from the operator's. So a list
// that overflows fails safe. It is ordered by issuer, the latest first, and the issuer at which it is cut off counts as
// revoked, with all earlier ones. A dropped revocation was signed by one of those, and no later issuer renews its key.
// That shuts out the position's nodes until there is a new issuer, but the thief could as well revoke each of them.

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"slices"
	"time"
)

// compareIssuers orders issuers by when they were made. One that is not valid yet comes before all that are,
// so that an issuer from a machine whose clock was ahead cannot outrank its replacement.
func compareIssuers(a, b *x509.Certificate, now time.Time) int {
	made := func(issuer *x509.Certificate) int64 {
		if now.Before(issuer.NotBefore) {
			return 0
		}
		return issuer.NotBefore.Unix()
	}
	return cmp.Or(cmp.Compare(made(a), made(b)), bytes.Compare(a.RawSubjectPublicKeyInfo, b.RawSubjectPublicKeyInfo))
}

// overflowEnds reports whether a list has overflowed at an issuer, or at a later one.
func overflowEnds(list []verifiedRevocation, issuer *x509.Certificate) bool {
	if len(list) < MaxHeld {
		return false
	}
	last := list[MaxHeld-1]
	return last.byRoot() || compareIssuers(issuer, last.signer, time.Now()) <= 0
}

// Overflowed reports whether a position's list may have lost revocations.
func (n *Network) Overflowed(position int) bool { return len(n.trust.list(position)) == MaxHeld }

// InForce reports whether a revocation that was given to Revoke holds, by itself or because an overflow has ended its issuer.
func (n *Network) InForce(r Revocation) bool {
	list := n.trust.list(r.Position)
	if slices.ContainsFunc(list, func(v verifiedRevocation) bool { return v.same(r) }) {
		return true
	}
	signer, err := x509.ParseCertificate(r.Issuer)
	return err == nil && overflowEnds(list, signer)
}

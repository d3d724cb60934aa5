package netconf_test

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A client that has only the list must refuse the same gateways as a server that has the revocations.
func TestTheListOfRevokedKeysRevokesWhatItsRevocationsDo(t *testing.T) {
	n, founders := nt.Found()
	root := founders.Authorities[0]
	var issuers []*netconf.Issuer
	var chains [][]*x509.Certificate
	for range 2 {
		issuer := nt.Must(root.Delegate(time.Now(), time.Hour))
		issuers = append(issuers, issuer)
		for range 2 {
			cert := nt.Must(issuer.Issue(netconf.ID{Position: 1, Role: netconf.Gateway}, time.Now(), time.Hour))
			chains = append(chains, []*x509.Certificate{cert.Leaf, issuer.Cert})
		}
	}

	var earlier netconf.RevokedKeys
	for step, tc := range []struct {
		revocation netconf.Revocation
		revoked    [4]bool
	}{
		{issuers[0].Revoke(chains[0][0], time.Now()), [4]bool{true}},
		{issuers[0].Revoke(issuers[1].Cert, time.Now()), [4]bool{true}}, // only the root can revoke an issuer
		{root.Revoke(issuers[1].Cert, time.Now()), [4]bool{true, false, true, true}},
	} {
		nt.Must(0, n.Revoke(tc.revocation))
		list := nt.Must(netconf.ParseRevokedKeys(n.Enforced(1)))
		for k, chain := range chains {
			if list.Revokes(chain) != tc.revoked[k] {
				t.Errorf("step %d: gateway %d is revoked: %v", step, k, !tc.revoked[k])
			}
		}
		if !list.Covers(earlier) || earlier.Covers(list) || len(n.Enforced(2)) > 0 {
			t.Errorf("step %d: the list has not grown, or another position's has", step)
		}
		earlier = list
	}
	if _, err := netconf.ParseRevokedKeys(earlier[1:]); err == nil {
		t.Error("a list with part of an entry was taken")
	}
}

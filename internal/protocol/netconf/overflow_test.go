package netconf_test

import (
	"crypto/x509"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func junk(by *netconf.Issuer, count int) (list []netconf.Revocation) {
	for i := range count {
		list = append(list, by.Revoke(by.Cert, time.Now().Add(time.Duration(1+i)*time.Hour)))
	}
	return list
}

func TestAnIssuersThiefDisplacesNoRevocation(t *testing.T) {
	n, f := nt.Found()
	stolen := issuer(f, 1)
	revoked := enrol(stolen, "worker0.p1")
	if err := n.Revoke(stolen.Revoke(revoked[0], time.Now())); err != nil || admits(n, revoked) {
		t.Fatal("the worker was not revoked:", err)
	}
	if err := n.Revoke(junk(stolen, netconf.MaxRevocations)...); err != nil {
		t.Fatal(err)
	}
	if admits(n, revoked) {
		t.Error("the revoked worker is admitted again")
	}

	another := enrol(stolen, "worker1.p1")
	r := stolen.Revoke(another[0], time.Now())
	if err := n.RevokeIfRoom(r); err != nil || admits(n, another) || !n.InForce(r) {
		t.Errorf("a later revocation does not hold: %v", err)
	}
	if _, err := netconf.ParseRevokedKeys(n.Enforced(1)); err != nil {
		t.Error(err)
	}
}

// Three issuers have each revoked a key of their own and of each earlier one. The thief has one of them, or one
// that is not valid yet. Whatever the order of arrival, no revoked key works, and a new issuer's nodes do.
func TestNoFloodReadmitsAKeyOrHoldsUpANewIssuer(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, f := nt.Found()
	madeAgo := func(d time.Duration) *netconf.Issuer {
		return nt.Must(f.Authorities[0].Delegate(time.Now().Add(-d), netconf.IssuerLife))
	}
	issuers := []*netconf.Issuer{madeAgo(3 * time.Hour), madeAgo(2 * time.Hour), madeAgo(time.Hour)}
	var genuine []netconf.Revocation
	var revoked [][]*x509.Certificate
	for i, by := range issuers {
		for _, certifier := range issuers[:i+1] {
			chain := enrol(certifier, "worker0.p1")
			revoked = append(revoked, chain)
			genuine = append(genuine, by.Revoke(chain[0], time.Now()))
		}
	}

	random := rand.New(rand.NewPCG(1, 2))
	for i, stolen := range append(issuers, madeAgo(-100*time.Hour)) {
		all := slices.Concat(genuine, junk(stolen, netconf.MaxRevocations+random.IntN(100)))
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		n, _ := nt.Found()
		for some := range slices.Chunk(all, 200) {
			nt.Must(0, n.Revoke(some...))
		}
		peer, _ := nt.Found()
		nt.Must(0, peer.Revoke(n.Revocations()...))

		for _, n := range []*netconf.Network{n, peer} {
			if slices.ContainsFunc(revoked, func(chain []*x509.Certificate) bool { return admits(n, chain) }) {
				t.Errorf("the thief of issuer %d has readmitted a key", i)
			}
			if !admits(n, enrol(madeAgo(0), "worker0.p1")) || !admits(n, enrol(issuer(f, 2), "worker0.p2")) {
				t.Errorf("the thief of issuer %d shuts out a new issuer, or another position", i)
			}
		}
	}
}

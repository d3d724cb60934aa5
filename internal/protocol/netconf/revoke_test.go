package netconf_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func issuer(f *nt.Founders, position int) *netconf.Issuer {
	return nt.Must(f.Authorities[position-1].Delegate(time.Now(), netconf.IssuerLife))
}

// asRoot lets an issuer try what only a root may do.
func asRoot(i *netconf.Issuer) *netconf.Authority {
	return &netconf.Authority{Position: i.Position, Cert: i.Cert, Key: i.Key}
}

func enrol(i *netconf.Issuer, name string) []*x509.Certificate {
	return nt.Must(netconf.Chain(nt.Must(i.Issue(id(name), time.Now(), netconf.NodeLife))))
}

func admits(n *netconf.Network, chain []*x509.Certificate) bool {
	_, err := n.Identify(chain...)
	return err == nil
}

func TestAnIssuerCertifiesOnlyItsOwnNodes(t *testing.T) {
	n, f := nt.Found()
	own := issuer(f, 1)
	if chain := enrol(own, "worker0.p1"); !admits(n, chain) || admits(n, chain[:1]) {
		t.Error("a node needs its issuer's certificate, and no more")
	}
	if admits(n, enrol(own, "worker0.p2")) {
		t.Error("an issuer certified another position's node")
	}
	below := nt.Must(asRoot(own).Delegate(time.Now(), time.Hour))
	below.Cert.RawIssuer = nil
	if chain := enrol(below, "worker0.p1"); admits(n, chain) || admits(n, append(chain, own.Cert)) {
		t.Error("an issuer made an issuer, which its own revocation would not name")
	}
	if long := nt.Must(own.Issue(id("worker0.p1"), time.Now(), 2*netconf.IssuerLife)); long.Leaf.NotAfter.After(own.Cert.NotAfter) {
		t.Error("a certificate claims to outlive its issuer")
	}
}

func TestRevocation(t *testing.T) {
	n, f := nt.Found()
	now, first, second, corrupt := time.Now(), issuer(f, 1), issuer(f, 1), issuer(f, 2)
	stolen, honest := enrol(first, "worker0.p1"), enrol(second, "worker1.p1")
	renewed := nt.Must(netconf.Chain(tls.Certificate{Certificate: nt.Must(second.Renew(stolen[0], now, time.Hour))}))
	revoke := func(list ...netconf.Revocation) {
		t.Helper()
		if err := n.Revoke(list...); err != nil {
			t.Fatal(err)
		}
	}

	revoke(corrupt.Revoke(honest[0], now), f.Authorities[1].Revoke(second.Cert, now), first.Revoke(second.Cert, now))
	node := nt.Must(first.Issue(id("worker0.p1"), now, time.Hour))
	byNode := &netconf.Issuer{Position: 1, Cert: node.Leaf, Key: node.PrivateKey.(ed25519.PrivateKey)}
	direct := nt.Must(nt.Issue(f.Authorities[0], id("worker0.p1"), now, time.Hour))
	byDirect := &netconf.Issuer{Position: 1, Cert: direct.Leaf, Key: direct.PrivateKey.(ed25519.PrivateKey)}
	changed := first.Revoke(stolen[0], now)
	changed.Key = netconf.KeyHash(honest[0])
	for _, forged := range []netconf.Revocation{
		(&netconf.Issuer{Position: 1, Cert: corrupt.Cert, Key: corrupt.Key}).Revoke(honest[0], now),
		(&netconf.Authority{Position: 1, Cert: f.Authorities[1].Cert, Key: f.Authorities[1].Key}).Revoke(honest[0], now),
		byNode.Revoke(honest[0], now), byDirect.Revoke(honest[0], now), changed, {}, {Position: 4},
	} {
		if n.Revoke(forged) == nil {
			t.Errorf("took %+v", forged)
		}
	}
	if !admits(n, honest) || !admits(n, stolen) || !admits(n, renewed) {
		t.Fatal("a key was shut out by one who has no right to")
	}

	revoke(second.Revoke(stolen[0], now))
	if admits(n, stolen) || admits(n, renewed) || !admits(n, enrol(second, "worker0.p1")) {
		t.Error("a revocation must hold for the key, however it is certified, and not for the name")
	}

	// A thief with the first issuer shuts out an honest node, until the root steps in.
	mischief := first.Revoke(honest[0], now)
	revoke(mischief, f.Authorities[0].Revoke(first.Cert, now))
	revoke(mischief)
	if !admits(n, honest) || admits(n, enrol(first, "worker1.p1")) {
		t.Error("a revoked issuer still has a say")
	}
}

func TestAFloodDisplacesOnlyItsOwnPosition(t *testing.T) {
	effort.SkipUnlessFull(t)
	n, f := nt.Found()
	own, corrupt := issuer(f, 1), issuer(f, 2)
	stolen, old := enrol(own, "worker0.p1"), issuer(f, 2)
	all := []netconf.Revocation{own.Revoke(stolen[0], time.Now()), f.Authorities[1].Revoke(old.Cert, time.Now())}
	for i := range 2 * netconf.MaxRevocations {
		all = append(all, corrupt.Revoke(stolen[0], time.Now().Add(time.Duration(i)*time.Hour)))
	}
	other, _ := nt.Found()
	for _, n := range []*netconf.Network{n, other} {
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		for some := range slices.Chunk(slices.Concat(all, all[:50]), 50) {
			if err := n.Revoke(some...); err != nil {
				t.Fatal(err)
			}
		}
	}
	if got := n.Revocations(); len(got) != 1+netconf.MaxHeld || !reflect.DeepEqual(got, other.Revocations()) {
		t.Errorf("%d are kept, or they depend on the order of arrival", len(got))
	}
	if admits(n, stolen) || admits(n, enrol(old, "worker0.p2")) {
		t.Error("the flood pushed out another position's revocation, or a root's")
	}
}

// A node that held a list which its peers refuse would keep them from catching up.
func TestWhatAFloodOfIssuersLeavesCanBePassedOn(t *testing.T) {
	n, f := nt.Found()
	for range 300 {
		if err := n.Revoke(issuer(f, 2).Revoke(f.Authorities[1].Cert, time.Now())); err != nil {
			t.Fatal(err)
		}
	}
	peer, _ := nt.Found()
	if peer.RevocationDigest() == n.RevocationDigest() {
		t.Error("two lists have one digest")
	}
	if err := peer.Revoke(n.Revocations()...); err != nil || peer.RevocationDigest() != n.RevocationDigest() {
		t.Errorf("the peer did not catch up: %v", err)
	}
}

type closer struct{ closed bool }

func (c *closer) Close() error {
	c.closed = true
	return nil
}

func TestWatchedConnectionsEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, f := nt.Found()
		own := issuer(f, 1)
		stolen, honest := enrol(own, "worker0.p1"), enrol(own, "worker1.p1")
		var before, after, other, released closer
		n.Watch(id("worker0.p1"), stolen, &before)
		n.Watch(id("worker0.p1"), stolen, &released)()
		n.Watch(id("worker1.p1"), honest, &other)
		n.Revoke(own.Revoke(stolen[0], time.Now()))
		n.Watch(id("worker0.p1"), stolen, &after)
		if !before.closed || !after.closed || other.closed || released.closed {
			t.Error("wrong connections ended:", before, after, other, released)
		}
		time.Sleep(netconf.NodeLife + time.Second)
		if n.Recheck(); !other.closed {
			t.Error("a connection outlived its certificate")
		}
	})
}

func TestRevokingOldIssuers(t *testing.T) {
	n, f := nt.Found()
	now := time.Now()
	root := f.Authorities[0]
	stolen := nt.Must(root.Delegate(now, netconf.IssuerLife))
	kept := nt.Must(root.Delegate(now, netconf.IssuerLife))
	ahead := nt.Must(root.Delegate(now.Add(time.Hour), netconf.IssuerLife))
	old := root.RevokeOldIssuers(kept.Cert, netconf.Generation(kept.Cert))
	next := nt.Must(root.Promote(nt.Must(root.Delegate(now.Add(-time.Hour), netconf.IssuerLife)), old.Unix+1))
	carrying := func(r netconf.Revocation) []*x509.Certificate {
		return nt.Must(netconf.Chain(nt.Must(kept.Issue(id("replica0.p1"), now, time.Hour, r))))
	}

	// Neither an issuer nor another root can make one, and a plain revocation cannot be turned into one.
	relabelled := root.Revoke(stolen.Cert, now)
	relabelled.OldIssuers = true
	byIssuer := asRoot(stolen).RevokeOldIssuers(stolen.Cert, old.Unix)
	named := byIssuer
	named.Issuer = stolen.Cert.Raw
	byNeighbour := (&netconf.Authority{Position: 1, Key: f.Authorities[1].Key}).RevokeOldIssuers(stolen.Cert, old.Unix)
	for _, forged := range []netconf.Revocation{relabelled, byIssuer, named, byNeighbour} {
		n.LearnFrom(carrying(forged))
		if n.Revoke(forged) == nil || len(n.Revocations()) > 0 {
			t.Fatalf("took %+v", forged)
		}
	}

	replica := carrying(old)
	if err := n.Revoke(stolen.Revoke(replica[0], now)); err != nil || admits(n, replica) {
		t.Fatal("the thief could not revoke the replica:", err)
	}
	n.LearnFrom(replica)
	if admits(n, enrol(stolen, "worker0.p1")) {
		t.Error("an issuer from the same second as the present one is still valid")
	}
	if admits(n, enrol(ahead, "worker0.p1")) {
		t.Error("an issuer that a fast clock dated is still valid")
	}
	if admits(n, enrol(nt.Must(asRoot(stolen).Promote(stolen, old.Unix+1)), "worker0.p1")) {
		t.Error("an issuer can raise its own generation")
	}
	if !admits(n, replica) || !admits(n, enrol(next, "worker0.p1")) || !admits(n, enrol(issuer(f, 2), "worker0.p2")) {
		t.Error("the present issuer, a later one or another position's is refused")
	}
}

// A client has editions, and no revocations.
func TestAnEditionEndsTrustInEarlierIssuers(t *testing.T) {
	n, f := nt.Found()
	now := time.Now()
	stolen := nt.Must(f.Authorities[0].Delegate(now.Add(-time.Second), netconf.IssuerLife))
	neighbour := nt.Must(f.Authorities[1].Delegate(now.Add(-time.Second), netconf.IssuerLife))
	kept := nt.Must(f.Authorities[0].Delegate(now, netconf.IssuerLife))

	d := n.Newest().Next(n.RoundAt(now)+1000, now)
	d.Positions[0].IssuersFrom = uint64(now.Unix())
	d = nt.Sign(d, f)
	nt.Must(n.Adopt(nt.Must(d.Marshal())))
	if admits(n, enrol(stolen, "gateway0.p1")) || !admits(n, enrol(kept, "gateway0.p1")) || !admits(n, enrol(neighbour, "worker0.p2")) {
		t.Error("the edition must end position 1's earlier issuer, and no other")
	}

	d.Positions[0].IssuersFrom = 0
	if _, err := netconf.Parse(nt.Must(d.Marshal())); err == nil {
		t.Error("the signatures do not cover issuers_from")
	}
}

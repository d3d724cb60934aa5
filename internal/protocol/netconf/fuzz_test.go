package netconf_test

import (
	"bytes"
	"crypto/x509"
	"encoding/binary"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// The fuzzer cannot forge a signature, so what it decodes is also signed for it.
func FuzzConfiguration(f *testing.F) {
	genuine, founders := nt.Found()
	f.Add(nt.Must(genuine.Newest().Marshal()))
	f.Fuzz(func(t *testing.T, text []byte) {
		if n, err := netconf.Parse(text); err == nil && !bytes.Equal(n.Newest().Canonical(), genuine.Newest().Canonical()) {
			t.Fatal("a changed configuration verified")
		}
		d, err := netconf.Decode(text)
		if err != nil {
			return
		}
		n, err := nt.Sign(d, founders).Verify()
		if err != nil {
			return
		}
		if again, err := netconf.Parse(nt.Must(n.Newest().Marshal())); err != nil || again.ID != n.ID {
			t.Fatalf("it did not survive its file: %v", err)
		}
		if n.RoundAt(n.Opens(7)) != 7 || n.Newest().ShardLimit(3) < 1 || len(n.Newest().Orders(3, nil)[0]) < 2 {
			t.Fatal("it verified, and cannot be used")
		}
	})
}

func FuzzAnnouncement(f *testing.F) {
	n, founders := nt.Found()
	genuine := nt.Announce(nt.Keys(n, 7), founders)
	f.Add(nt.Must(binary.Append(nil, binary.BigEndian, genuine)))
	f.Fuzz(func(t *testing.T, b []byte) {
		var a netconf.Announcement
		if _, err := binary.Decode(b, binary.BigEndian, &a); err != nil {
			return
		}
		if _, err := n.Route(a); (err == nil) != (a == genuine) {
			t.Fatalf("genuine: %v; error: %v", a == genuine, err)
		}
		if route, err := n.Route(nt.Announce(a.Keys, founders)); err == nil {
			route.Wrap(new(onion.Core), 0, bytes.NewReader(b))
		}
	})
}

func FuzzID(f *testing.F) {
	n, _ := nt.Found()
	f.Add("worker0.p2")
	f.Add("gateway9999.p1")
	f.Fuzz(func(t *testing.T, name string) {
		id, err := netconf.ParseID(name)
		if n.Node(id); err == nil && id.String() != name {
			t.Fatalf("%q came back as %v", name, id)
		}
	})
}

func FuzzCertificate(f *testing.F) {
	n, founders := nt.Found()
	for _, a := range founders.Authorities {
		f.Add(a.Cert.Raw)
		f.Add(nt.Must(nt.Issue(a, id("replica1.p2"), n.Genesis, 150*365*24*time.Hour)).Leaf.Raw)
	}
	f.Fuzz(func(t *testing.T, der []byte) {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return
		}
		if got, err := n.Identify(cert); err == nil && (got != id("replica1.p2") || cert.CheckSignatureFrom(founders.Authorities[1].Cert) != nil) {
			t.Fatalf("it passed as %v", got)
		}
	})
}

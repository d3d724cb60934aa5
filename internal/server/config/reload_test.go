package config

import (
	"crypto/ed25519"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestReloadKeepsTheOldIfTheNewIsBad(t *testing.T) {
	f := newFolder(t, netconf.Replica)
	n, signing := nt.Must(f.load()), f.founders.SigningKeys[0]
	first, configuration := n.Certificate(), f.get("network.toml")
	for want, spoil := range map[string]func(){
		"has expired":           func() { f.issue(netconf.Replica, 0, -time.Hour, signing) },
		"from another network":  func() { f.issue(netconf.Replica, 1, time.Hour, signing) },
		"is for worker0.p1":     func() { f.issue(netconf.Worker, 0, time.Hour, signing) },
		"does not match":        func() { f.put("key.pem", f.get("signing.pem")) },
		"no such file":          func() { f.remove("cert.pem") },
		"is not the one":        func() { f.put("signing.pem", f.get("key.pem")) },
		"is of another network": func() { f.put("network.toml", newFolder(t, netconf.Worker).get("network.toml")) },
	} {
		spoil()
		for range 2 {
			if err := n.Reload(); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
		if !n.Certificate().Leaf.Equal(first.Leaf) || n.SigningKeyFor(signing.Public().(ed25519.PublicKey)) == nil {
			t.Fatalf("%q: the node lost its keys", want)
		}
		f.put("network.toml", configuration)
		nt.WriteNode(f.dir, "network.toml", "data", *first, signing)
		f.check(n.Reload())
	}
}

func TestReloadAndPersist(t *testing.T) {
	f := newFolder(t, netconf.Replica)
	n, old := nt.Must(f.load()), f.get("network.toml")
	public, next, _ := ed25519.GenerateKey(nil)
	d := n.Net.Newest().Next(n.Net.RoundAt(time.Now())+1000, time.Now())
	d.Positions[0].SigningKey = netconf.Bytes(public)
	f.put("network.toml", string(nt.Must(nt.Sign(d, f.founders).Marshal())))
	f.issue(netconf.Replica, 0, time.Hour, next)
	f.check(n.Reload())
	if n.Net.Newest().Edition != d.Edition || n.Certificate().Leaf.Equal(n.TLS.Leaf) || n.SigningKeyFor(public) == nil {
		t.Error("the new files were not taken up")
	}
	if n.SigningKeyFor(n.Net.Current().Positions[0].SigningKey) == nil {
		t.Error("the signing key of the rounds under way was dropped")
	}

	f.check(n.Persist())
	f.put("network.toml", old)
	if f.check(n.Reload()); n.Net.Newest().Edition != d.Edition || nt.Must(f.load()).Net.Newest().Edition != d.Edition {
		t.Error("an old file rolled the node back")
	}
	f.check(n.Net.Revoke(f.founders.Authorities[0].Revoke(n.Certificate().Leaf, time.Now())))
	f.check(n.Persist())
	if _, err := f.load(); err == nil || !strings.Contains(err.Error(), "is revoked") {
		t.Errorf("with a revoked key: %v", err)
	}
	other := newFolder(t, netconf.Replica)
	other.put(filepath.Join("data", persistedNetwork), f.get(filepath.Join("data", persistedNetwork)))
	if _, err := other.load(); err == nil || !strings.Contains(err.Error(), "the right data folder") {
		t.Errorf("with another network's data: %v", err)
	}
}

package config

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A folder is one node's files, sound until a test spoils them.
type folder struct {
	*testing.T
	dir      string
	founders *nt.Founders
}

func newFolder(t *testing.T, role netconf.Role) *folder {
	n, founders, err := nt.Fresh(gatewaytest.Describe(1, time.Now()), time.Now())
	f := &folder{t, t.TempDir(), founders}
	f.check(err)
	text, err := n.Newest().Marshal()
	f.check(err)
	f.put("network.toml", string(text))
	f.check(os.Mkdir(filepath.Join(f.dir, "data"), 0o700))
	var signing ed25519.PrivateKey
	if role == netconf.Replica {
		signing = founders.SigningKeys[0]
	}
	f.issue(role, 0, time.Hour, signing)
	return f
}

func (f *folder) issue(role netconf.Role, authority int, life time.Duration, signing ed25519.PrivateKey) {
	cert, err := nt.Issue(f.founders.Authorities[authority], netconf.ID{Position: 1, Role: role}, time.Now(), life)
	f.check(err)
	nt.WriteNode(f.dir, "network.toml", "data", cert, signing)
}

func (f *folder) check(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *folder) get(name string) string {
	text, err := os.ReadFile(filepath.Join(f.dir, name))
	f.check(err)
	return string(text)
}

func (f *folder) put(name, text string) {
	f.check(os.WriteFile(filepath.Join(f.dir, name), []byte(text), 0o600))
}

func (f *folder) edit(name, old, new string) { f.put(name, strings.Replace(f.get(name), old, new, 1)) }
func (f *folder) add(text string)            { f.put("node.toml", f.get("node.toml")+text) }
func (f *folder) remove(name string)         { f.check(os.Remove(filepath.Join(f.dir, name))) }
func (f *folder) load() (*Node, error)       { return Load(filepath.Join(f.dir, "node.toml")) }

func TestLoad(t *testing.T) {
	f := newFolder(t, netconf.Replica)
	f.add("ledger_listen = ':9'\n[routes]\n'worker0.p2' = '192.0.2.7:7000'\n")
	n, err := f.load()
	f.check(err)
	if n.ID.String() != "replica0.p1" || n.Listen != "node:1" || n.LedgerListen != ":9" || n.Data != filepath.Join(f.dir, "data") ||
		!n.Signing[0].Equal(f.founders.SigningKeys[0]) || n.Routes["worker0.p2"] != "192.0.2.7:7000" {
		t.Errorf("loaded %v, %+v", n.ID, n.File)
	}

	f = newFolder(t, netconf.Gateway)
	if n, err := f.load(); err != nil || n.Signing != nil {
		t.Errorf("a gateway needs no signing key: %v", err)
	}
	f.remove("data")
	if _, err := f.load(); err == nil {
		t.Error("a gateway was loaded with no data folder for its boards")
	}
}

// Only a node that runs can fetch its renewal.
func TestANodeLoadsWithAnExpiredCertificate(t *testing.T) {
	f := newFolder(t, netconf.Worker)
	f.issue(netconf.Worker, 0, -time.Hour, nil)
	n, err := f.load()
	f.check(err)
	if err := n.CheckCertificate(); err == nil || !strings.Contains(err.Error(), "has expired") || !strings.Contains(err.Error(), "operator renew") {
		t.Errorf("got %v, want the reason and the remedy", err)
	}
}

func TestBadFilesGetClearErrors(t *testing.T) {
	const replica = netconf.Replica
	for want, spoil := range map[string]func(*folder){
		"node.toml: open":             func(f *folder) { f.remove("node.toml") },
		"line 1":                      func(f *folder) { f.put("node.toml", "\x00\xff") },
		"must all be set":             func(f *folder) { f.put("node.toml", "") },
		`unknown key "noise"`:         func(f *folder) { f.add("noise = 0\n") },
		"incompatible types":          func(f *folder) { f.add("listen = 7000\n") },
		`listen: "7000" is not host`:  func(f *folder) { f.add("listen = '7000'\n") },
		"routes: \"bob\"":             func(f *folder) { f.add("[routes]\nbob = 'a:1'\n") },
		`"nowhere" is not host:port`:  func(f *folder) { f.add("[routes]\n'worker0.p2' = 'nowhere'\n") },
		"read network configuration":  func(f *folder) { f.remove("network.toml") },
		"did not sign":                func(f *folder) { f.edit("network.toml", "noise = 3000", "noise = 60") },
		"load cert and key":           func(f *folder) { f.remove("key.pem") },
		"does not match":              func(f *folder) { f.put("key.pem", f.get("signing.pem")) },
		"from another network":        func(f *folder) { f.issue(replica, 1, time.Hour, f.founders.SigningKeys[0]) },
		"mount or create it":          func(f *folder) { f.remove("data") },
		"data must be set":            func(f *folder) { f.edit("node.toml", "data =", "# ") },
		"signing_key must be set":     func(f *folder) { f.issue(replica, 0, time.Hour, nil) },
		"not an Ed25519 private key":  func(f *folder) { f.put("signing.pem", f.get("cert.pem")) },
		"not the one in the network ": func(f *folder) { f.issue(replica, 0, time.Hour, f.founders.SigningKeys[1]) },
	} {
		f := newFolder(t, replica)
		spoil(f)
		if _, err := f.load(); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "node.toml") {
			t.Errorf("got %v, want the file's name and %q", err, want)
		}
	}
}

// The issuer may be in a thief's hands, and only a node that runs can learn that it is revoked.
func TestANodeThatAnIssuerRevokedStarts(t *testing.T) {
	f := newFolder(t, netconf.Replica)
	n := nt.Must(f.load())
	issuer := nt.Must(f.founders.Authorities[0].Delegate(time.Now(), time.Hour))
	f.check(n.Net.Revoke(issuer.Revoke(n.TLS.Leaf, time.Now())))
	f.check(n.Persist())

	n, err := f.load()
	f.check(err)
	if err := n.CheckCertificate(); err == nil || !strings.Contains(err.Error(), "is revoked") {
		t.Errorf("got %v, want it to know that it is revoked", err)
	}
}

package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func FuzzFiles(f *testing.F) {
	n, founders := nt.Found()
	self, dir := netconf.ID{Position: 1, Role: netconf.Replica}, f.TempDir()
	cert := nt.Must(nt.Issue(founders.Authorities[0], self, n.Genesis, 150*365*24*time.Hour))
	file := File{
		Network: "network.toml", Cert: "cert.pem", Key: "key.pem", SigningKey: "signing.pem",
		Data: ".", Listen: ":1", Routes: map[string]string{"worker0.p2": "a:1"},
	}
	path := nt.WriteNode(dir, file.Network, file.Data, cert, founders.SigningKeys[0])
	get := func(name string) []byte { return nt.Must(os.ReadFile(filepath.Join(dir, name))) }
	f.Add(nt.Must(toml.Marshal(file)), get("cert.pem"), get("key.pem"), get("signing.pem"))
	configuration := nt.Must(n.Newest().Marshal())
	f.Fuzz(func(t *testing.T, text, cert, key, signing []byte) {
		var named File
		netconf.DecodeTOML(text, &named)
		if strings.ContainsAny(named.Network+named.Cert+named.Key+named.SigningKey, `/\`) {
			return // the fuzzer must not read this machine's other files
		}
		for name, b := range map[string][]byte{"network.toml": configuration, "node.toml": text, "cert.pem": cert, "key.pem": key, "signing.pem": signing} {
			if err := os.WriteFile(filepath.Join(dir, name), b, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if node, err := Load(path); err == nil && (node.ID != self || node.Listen == "" || !node.Signing[0].Equal(founders.SigningKeys[0])) {
			t.Fatalf("loaded %v, %+v", node.ID, node.File)
		}
	})
}

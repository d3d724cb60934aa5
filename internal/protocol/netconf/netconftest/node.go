package netconftest

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Issue has a root certify a node itself, with no issuer in between.
func Issue(root *netconf.Authority, id netconf.ID, now time.Time, life time.Duration) (tls.Certificate, error) {
	return root.AsIssuer().Issue(id, now, life)
}

// AppendLease adds a root's own lease of a signing key to a file of leases.
func AppendLease(file []byte, root *netconf.Authority, key netconf.Bytes, now time.Time) []byte {
	issuer := root.AsIssuer()
	issuer.SigningKey = key
	cert := Must(issuer.Issue(netconf.ID{Position: root.Position, Role: netconf.Replica}, now, netconf.NodeLife))
	return netconf.AppendLeaseChain(file, cert.Certificate...)
}

// WriteNode saves a node's file in dir, beside its keys, and returns its path. The
// file names the given configuration and data folder. signing is nil but for replicas.
func WriteNode(dir, configuration, data string, cert tls.Certificate, signing ed25519.PrivateKey) string {
	keyPEM := func(key any) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: Must(x509.MarshalPKCS8PrivateKey(key))})
	}
	files := map[string][]byte{
		"node.toml": fmt.Appendf(nil, "network = %q\ncert = \"cert.pem\"\nkey = \"key.pem\"\ndata = %q\n", configuration, data),
		"key.pem":   keyPEM(cert.PrivateKey),
	}
	for _, der := range cert.Certificate {
		files["cert.pem"] = append(files["cert.pem"], pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	if signing != nil {
		files["node.toml"] = append(files["node.toml"], "signing_key = \"signing.pem\"\n"...)
		files["signing.pem"] = keyPEM(signing)
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			panic(err)
		}
	}
	return filepath.Join(dir, "node.toml")
}

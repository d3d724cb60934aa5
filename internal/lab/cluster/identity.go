package cluster

import (
	"crypto/x509"
	"encoding/pem"
	"os"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// WriteIdentity saves what Identity returns, as one PEM file.
func (c *Cluster) WriteIdentity(id netconf.ID, path string) error {
	cert, err := c.Identity(id)
	if err != nil {
		return err
	}
	key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return err
	}

	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	for _, der := range cert.Certificate {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return os.WriteFile(path, text, 0o600)
}

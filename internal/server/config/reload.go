package config

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// live is the part of a Node that changes while it runs.
type live struct {
	freshness freshness
	renewals  renewals

	cert     atomic.Pointer[tls.Certificate]
	verified atomic.Pointer[verifiedCert] // see CheckCertificate
	webCert  atomic.Pointer[tls.Certificate]
	signing  atomic.Pointer[[]ed25519.PrivateKey]

	files    sync.Mutex        // held by Reload and Persist
	lastSeen map[string][]byte // by path: what was last read with success, or written
	revoked  revokedText
	badFiles atomic.Bool
}

// Certificate returns the node's newest certificate, from its files or from a renewal.
func (n *Node) Certificate() *tls.Certificate {
	if cert := n.cert.Load(); cert != nil {
		return cert
	}
	return &n.TLS
}

// Present makes cfg use the node's current certificate at each handshake.
func (n *Node) Present(cfg *tls.Config) *tls.Config {
	cfg.Certificates = nil
	cfg.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.Certificate(), nil }
	cfg.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return n.Certificate(), nil }
	return cfg
}

// SigningKeyFor returns nil if the node does not have that key.
func (n *Node) SigningKeyFor(public []byte) ed25519.PrivateKey {
	if keys := n.signing.Load(); keys != nil {
		return keyFor(*keys, public)
	}
	return keyFor(n.Signing, public)
}

func keyFor(keys []ed25519.PrivateKey, public []byte) ed25519.PrivateKey {
	for _, key := range keys {
		if ed25519.PublicKey(public).Equal(key.Public()) {
			return key
		}
	}
	return nil
}

// Reload applies any change to the network, cert, key and signing_key files, and the web certificate. If a new
// version is invalid, the old one stays in use, and every call reports the error.
func (n *Node) Reload() error {
	n.files.Lock()
	defer n.files.Unlock()
	err := errors.Join(n.ifChanged(n.reloadNetwork, n.Network), n.ifChanged(n.reloadCert, n.Cert, n.Key), n.reloadWebCert())
	if n.ID.Role == netconf.Replica {
		err = errors.Join(err, n.ifChanged(n.reloadSigning, n.SigningKey))
	}
	n.badFiles.Store(err != nil)
	return err
}

// HasBadFiles reports whether the last Reload failed. The node would then probably not start again.
func (n *Node) HasBadFiles() bool { return n.badFiles.Load() }

func (n *Node) ifChanged(apply func(texts [][]byte) error, paths ...string) (err error) {
	texts := make([][]byte, len(paths))
	for i, path := range paths {
		if texts[i], err = netconf.ReadFile(path); err != nil {
			return err
		}
	}
	all := bytes.Join(texts, nil)
	if last, ok := n.lastSeen[paths[0]]; ok && bytes.Equal(all, last) {
		return nil
	}
	if err := apply(texts); err != nil {
		return fmt.Errorf("%s: %w", paths[0], err)
	}
	n.lastSeen[paths[0]] = all
	return nil
}

func (n *Node) reloadNetwork(texts [][]byte) error {
	_, err := n.Net.Adopt(texts[0])
	return err
}

func (n *Node) reloadCert(texts [][]byte) error {
	cert, err := tls.X509KeyPair(texts[0], texts[1])
	if err != nil {
		return err
	}
	chain, err := netconf.Chain(cert)
	if err != nil {
		return err
	}
	n.Net.LearnFrom(chain)

	n.renewals.mu.Lock()
	defer n.renewals.mu.Unlock()
	if current, err := netconf.Chain(*n.Certificate()); err == nil && sameKey(chain, current) && !newer(chain, current) {
		return nil // renewals leave the file behind
	}
	id, err := n.Net.Identify(chain...)
	if err != nil {
		return err
	}
	if id != n.ID {
		return fmt.Errorf("the certificate is for %v, and this node is %v", id, n.ID)
	}
	n.cert.Store(&cert)
	return nil
}

func (n *Node) identify(cert tls.Certificate) (netconf.ID, error) {
	chain, err := netconf.Chain(cert)
	if err != nil {
		return netconf.ID{}, err
	}
	n.Net.LearnFrom(chain)
	return n.Net.Identify(chain...)
}

// CheckCertificate returns the reason why peers would now refuse this node, or nil.
// It runs every second, so it checks each certificate's signatures only once.
func (n *Node) CheckCertificate() error {
	cert := n.Certificate()
	if last := n.verified.Load(); last != nil && last.cert == cert {
		return n.Net.CheckStillValid(last.id, last.chain)
	}

	id, err := n.identify(*cert)
	if err != nil {
		return err
	}
	chain, err := netconf.Chain(*cert)
	if err == nil {
		n.verified.Store(&verifiedCert{cert, id, chain})
	}
	return err
}

type verifiedCert struct {
	cert  *tls.Certificate
	id    netconf.ID
	chain []*x509.Certificate
}

// reloadSigning keeps an old key for as long as a future round needs it.
func (n *Node) reloadSigning(texts [][]byte) error {
	if err := n.applyRevocations(texts[0]); err != nil {
		return err
	}
	keys := parseKeys(texts[0])
	named := false
	for _, e := range n.Net.Since(n.Net.RoundAt(time.Now())) {
		public := e.Positions[n.ID.Position-1].SigningKey
		old := n.SigningKeyFor(public)
		if keyFor(keys, public) != nil {
			named = true
		} else if old != nil {
			keys = slices.Insert(keys, 0, old)
		}
	}
	if !named {
		return errors.New("signing_key is not the one in the network configuration")
	}
	n.signing.Store(&keys)
	return nil
}

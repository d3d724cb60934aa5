package config

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// What a node has learnt stays in its data folder. Both files are public and signed.
const (
	keptDescription = "network.toml"
	keptRevocations = "revoked.toml"
)

type revokedFile struct {
	Revoked []netconf.Revocation `toml:"revoked"`
}

// live is the part of a Node that changes while it runs.
type live struct {
	freshness freshness

	cert    atomic.Pointer[tls.Certificate]
	signing atomic.Pointer[[]ed25519.PrivateKey]

	files sync.Mutex        // held by Reload and Keep
	taken map[string][]byte // by path: what was last read with success, or written
}

// Certificate is the newest good one that the node's files have held.
func (n *Node) Certificate() *tls.Certificate {
	if cert := n.cert.Load(); cert != nil {
		return cert
	}
	return &n.TLS
}

// Present makes cfg show, at each handshake, the node's certificate of the moment.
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

// Reload takes up any change to the network, cert, key and signing_key files. Where
// the new is bad the old stays, and every call reports that until it is mended.
func (n *Node) Reload() error {
	n.files.Lock()
	defer n.files.Unlock()
	err := errors.Join(n.ifChanged(n.reloadNetwork, n.Network), n.ifChanged(n.reloadCert, n.Cert, n.Key))
	if n.ID.Role == netconf.Replica {
		err = errors.Join(err, n.ifChanged(n.reloadSigning, n.SigningKey))
	}
	return err
}

func (n *Node) ifChanged(take func(texts [][]byte) error, paths ...string) (err error) {
	texts := make([][]byte, len(paths))
	for i, path := range paths {
		if texts[i], err = netconf.ReadFile(path); err != nil {
			return err
		}
	}
	all := bytes.Join(texts, nil)
	if last, ok := n.taken[paths[0]]; ok && bytes.Equal(all, last) {
		return nil
	}
	if err := take(texts); err != nil {
		return fmt.Errorf("%s: %w", paths[0], err)
	}
	n.taken[paths[0]] = all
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
	if id, err := n.identify(cert); err != nil {
		return err
	} else if id != n.ID {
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
	return n.Net.Identify(chain...)
}

// CheckCertificate says why the others would now refuse this node, if they would.
func (n *Node) CheckCertificate() error {
	_, err := n.identify(*n.Certificate())
	return err
}

// reloadSigning holds on to an old key for as long as rounds to come need it.
func (n *Node) reloadSigning(texts [][]byte) error {
	keys, named := parseKeys(texts[0]), false
	for _, e := range n.Net.Since(n.Net.RoundAt(time.Now())) {
		public := e.Positions[n.ID.Position-1].SigningKey
		if old := n.SigningKeyFor(public); keyFor(keys, public) != nil {
			named = true
		} else if old != nil {
			keys = slices.Insert(keys, 0, old)
		}
	}
	if !named {
		return errors.New("signing_key is not the one in the network description")
	}
	n.signing.Store(&keys)
	return nil
}

// Keep syncs the newest description and the revocations to the data folder, if there is one.
func (n *Node) Keep() error {
	if n.Data == "" {
		return nil
	}
	n.files.Lock()
	defer n.files.Unlock()
	revoked, err := toml.Marshal(revokedFile{n.Net.Revocations()})
	if err != nil {
		return err
	}
	for name, text := range map[string][]byte{keptRevocations: revoked, keptDescription: n.Net.Text()} {
		path := filepath.Join(n.Data, name)
		if bytes.Equal(n.taken[path], text) {
			continue
		}
		if err := errors.Join(durable.Tidy(durable.Dir(n.Data), name), durable.Dir(n.Data).Write(name, text)); err != nil {
			return err
		}
		n.taken[path] = text
	}
	return nil
}

// recall takes up what Keep left.
func (n *Node) recall() error {
	n.taken = map[string][]byte{}
	if info, err := os.Stat(n.Data); err != nil || !info.IsDir() {
		return nil // complete says so, if the role needs a folder
	}
	revoke := func(texts [][]byte) error {
		var f revokedFile
		if err := netconf.DecodeTOML(texts[0], &f); err != nil {
			return err
		}
		return n.Net.Revoke(f.Revoked...)
	}
	for _, err := range []error{
		n.ifChanged(n.reloadNetwork, filepath.Join(n.Data, keptDescription)),
		n.ifChanged(revoke, filepath.Join(n.Data, keptRevocations)),
	} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w; is this the right data folder? If the file is only damaged, remove it", err)
		}
	}
	return nil
}

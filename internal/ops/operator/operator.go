// Package operator manages one organisation's folder: its keys, its list of machines,
// and its signature on the network configuration.
//
// It trusts nothing that the other two operators send. It sends them only two kinds of file,
// both public: a part (one position's section of the configuration) and a draft (a proposed
// edition). Only Init creates a folder, and it never overwrites an existing key. Only one
// Operator may use a folder at a time, so the commands lock it.
package operator

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// The files of an operator's folder. A node's folder uses the same names.
const (
	InventoryFile = "inventory.toml" // the position's machines, which the operator edits by hand
	NetworkFile   = "network.toml"   // public: the newest configuration that it accepted
	NodeFile      = "node.toml"      // with CertFile and keyFile, the credentials for calling its own nodes
	CertFile      = "cert.pem"
	SigningFile   = "signing.pem" // secret: the keys for announcements, newest last

	keyFile      = "key.pem"
	settingsFile = "operator.toml"
	issuerFile   = "issuer.pem" // secret: the issuer's certificate and key
	signedDir    = "signed"     // every draft that it has signed
	certsDir     = "certs"      // the one live certificate of each node
	retiredDir   = "retired"    // the certificates of earlier issuers that are not revoked
	revokedDir   = "revoked"    // every revocation, as it is published
)

// Settings are what only this operator decides.
type Settings struct {
	Position int    `toml:"position"`
	Floor    int    `toml:"floor"`    // the minimum noise that it will sign
	RootKey  string `toml:"root_key"` // where the root key is, while it is needed

	// These are the public keys of the operator's part. Init sets them.
	CA         netconf.Bytes `toml:"ca"`
	SigningKey netconf.Bytes `toml:"signing_key"`

	// ReplacedKey is the signing key that the newest edition named when NewSigningKey last ran.
	ReplacedKey netconf.Bytes `toml:"replaced_key,omitempty"`

	// IssuersFrom goes into the part too. NewSigningKey sets it.
	IssuersFrom uint64 `toml:"issuers_from,omitzero"`
}

func (s Settings) check() error {
	if s.Position < 1 || s.Position > onion.Positions {
		return fmt.Errorf("position must be between 1 and %d", onion.Positions)
	}
	if _, err := noise.ForMean(s.Floor); err != nil {
		return fmt.Errorf("floor: %w", err)
	}
	return nil
}

// An Operator is an organisation's folder.
type Operator struct {
	Dir string
	Settings
}

// Init makes a folder with the given text of an inventory, and a root key at a path outside it. Neither may exist.
func Init(dir string, s Settings, inventory []byte, now time.Time) (o *Operator, err error) {
	if err := s.check(); err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if s.RootKey, err = filepath.Abs(s.RootKey); err != nil {
		return nil, err
	}
	if inside, _ := filepath.Rel(dir, s.RootKey); filepath.IsLocal(inside) {
		return nil, errors.New("the root key must be outside the operator's folder, on a disk that you can take away")
	}
	root, err := netconf.NewAuthority(s.Position, now)
	if err != nil {
		return nil, err
	}
	o = &Operator{dir, s}
	err = createDir(dir, func() error {
		if err := o.populate(root, inventory, now); err != nil {
			return err
		}
		if _, err := o.WritePart(now); err != nil {
			return err
		}
		return createFile(s.RootKey, keyPEM(root.Key))
	})
	return o, err
}

func (o *Operator) populate(root *netconf.Authority, inventory []byte, now time.Time) (err error) {
	public, signing, _ := ed25519.GenerateKey(nil)
	o.CA = root.Cert.Raw
	o.SigningKey = netconf.Bytes(public)
	for _, name := range []string{signedDir, certsDir, retiredDir, revokedDir} {
		err = errors.Join(err, os.Mkdir(o.path(name), 0o700))
	}
	return errors.Join(err,
		o.delegate(root, now),
		o.write(SigningFile, keyPEM(signing)),
		o.write(InventoryFile, inventory),
		o.writeSettings())
}

func (o *Operator) writeSettings() error {
	text, err := toml.Marshal(o.Settings)
	if err != nil {
		return err
	}
	return o.write(settingsFile, text)
}

// Open reads the settings of a folder that Init made. Each key is read only by the step
// that needs it, so a draft can be signed in a copy of the folder that has no keys.
func Open(dir string) (*Operator, error) {
	o := &Operator{Dir: dir}
	err := decodeOwn(o.path(settingsFile), &o.Settings)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not an operator's folder; name yours with --dir, or restore it from its backup", dir)
	} else if err != nil {
		return nil, err
	}
	if err := o.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", o.path(settingsFile), err)
	}
	if ca, err := x509.ParseCertificate(o.CA); err != nil || !o.leadsToRoot([]*x509.Certificate{ca}) || len(o.SigningKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("%s lacks the public keys, so it is damaged or from an older version; restore it from the folder's backup", o.path(settingsFile))
	}
	for _, name := range []string{signedDir, certsDir, retiredDir, revokedDir} {
		if _, err := os.Stat(o.path(name)); err != nil {
			return nil, fmt.Errorf("%w; restore it from the folder's backup", err)
		}
	}
	return o, nil
}

// ErrNoNetwork means that the operator has accepted no configuration yet.
var ErrNoNetwork = errors.New("no configuration is accepted yet; when all three have signed one, run deaddrop-server operator accept")

// Network is the newest configuration that the operator has accepted.
func (o *Operator) Network() (*netconf.Network, error) {
	n, err := netconf.Load(o.path(NetworkFile))
	if !errors.Is(err, fs.ErrNotExist) {
		return n, err
	}
	// If the file has been lost, any draft would be mistaken for the first edition.
	if _, joined := os.Stat(o.path(NodeFile)); joined == nil {
		return nil, fmt.Errorf("%w; copy the newest one back from a node or another operator", err)
	}
	return nil, ErrNoNetwork
}

func (o *Operator) path(names ...string) string { return filepath.Join(o.Dir, filepath.Join(names...)) }

func (o *Operator) write(name string, data []byte) error { return replaceFile(o.path(name), data) }

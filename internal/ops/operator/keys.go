package operator

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
)

// Root reads the root key, from wherever it is kept.
func (o *Operator) Root() (*netconf.Authority, error) {
	key, err := os.ReadFile(o.RootKey)
	if err != nil {
		return nil, fmt.Errorf("this needs the root key: %w; plug its disk in, or name it with --root", err)
	}
	pair, err := tls.X509KeyPair(config.CertPEM(o.CA), key)
	private, ok := pair.PrivateKey.(ed25519.PrivateKey)
	if err != nil || !ok {
		return nil, fmt.Errorf("%s is not the root key of this folder; name the right one with --root", o.RootKey)
	}
	return &netconf.Authority{Position: o.Position, Cert: pair.Leaf, Key: private}, nil
}

// Issuer reads the key that certifies nodes.
func (o *Operator) Issuer() (*netconf.Issuer, error) {
	pair, err := tls.LoadX509KeyPair(o.path(issuerFile), o.path(issuerFile))
	private, ok := pair.PrivateKey.(ed25519.PrivateKey)
	if err != nil || !ok || !o.leadsToRoot([]*x509.Certificate{pair.Leaf}) {
		return nil, fmt.Errorf("%s is missing or damaged; restore it from the folder's backup", o.path(issuerFile))
	}
	return &netconf.Issuer{Position: o.Position, Cert: pair.Leaf, Key: private}, nil
}

// certifier is the issuer, with the signing key that it leases. From NewSigningKey on, that is the new one.
func (o *Operator) certifier() (*netconf.Issuer, error) {
	issuer, err := o.Issuer()
	if err != nil {
		return nil, err
	}
	n, err := o.Network()
	if errors.Is(err, ErrNoNetwork) {
		return issuer, nil
	}
	if err != nil {
		return nil, err
	}

	inForce := n.Newest().Positions[o.Position-1].SigningKey
	if issuer.SigningKey, err = o.nextSigningKey(inForce); err != nil {
		issuer.SigningKey = inForce // the folder is a backup from before that key
	}
	return issuer, nil
}

func (o *Operator) delegate(root *netconf.Authority, now time.Time) error {
	issuer, err := root.Delegate(now, netconf.IssuerLife)
	if err != nil {
		return err
	}
	return o.writeIssuer(issuer)
}

func (o *Operator) writeIssuer(issuer *netconf.Issuer) error {
	return o.write(issuerFile, append(config.CertPEM(issuer.Cert.Raw), keyPEM(issuer.Key)...))
}

// NewIssuer replaces the issuer with one of the same generation. The old issuer's certificates stay
// valid until they expire, or until RevokeIssuers is called. Use ReplaceIssuer if the folder may be a backup.
func (o *Operator) NewIssuer(now time.Time) error { return o.newIssuer(0, now) }

// newIssuer is NewIssuer with at least the given generation.
func (o *Operator) newIssuer(generation int64, now time.Time) error {
	root, err := o.Root()
	if err != nil {
		return err
	}
	old, err := o.Issuer()
	if err != nil {
		return err
	}

	issuer, err := root.Delegate(now, netconf.IssuerLife)
	generation = max(generation, netconf.Generation(old.Cert))
	if err == nil && generation > netconf.Generation(issuer.Cert) {
		issuer, err = root.Promote(issuer, generation)
	}
	if err != nil {
		return err
	}
	if _, err := o.oldestGeneration(issuer); err != nil {
		return err
	}

	if err := replaceFile(o.retiredIssuer(netconf.KeyHash(old.Cert)), config.CertPEM(old.Cert.Raw)); err != nil {
		return err
	}
	return o.writeIssuer(issuer)
}

// retiredIssuer is the path of an earlier issuer's certificate.
func (o *Operator) retiredIssuer(keyHash []byte) string {
	return o.path(retiredDir, fmt.Sprintf("issuer.%x.pem", keyHash[:8]))
}

// CheckKeyInForce fails if SigningFile lacks the key that the newest edition names, as that of an old backup
// can. Copying such a file to the replicas would take that key from them.
func (o *Operator) CheckKeyInForce() error {
	keys, err := o.signingKeys()
	if err != nil {
		return err
	}
	n, err := o.Network()
	if errors.Is(err, ErrNoNetwork) {
		return nil
	}
	if err != nil {
		return err
	}

	if !config.HasSigningKey(keys, n.Newest().Positions[o.Position-1].SigningKey) {
		return fmt.Errorf("%s lacks the key that the newest edition names, which the replicas need; %s", o.path(SigningFile), takeSigningFile)
	}
	return nil
}

const takeSigningFile = "take " + SigningFile + " from a replica. Only if no replica has that key any more, run deaddrop-server operator rekey --key-lost"

// NewSigningKey puts a new key for announcements into the operator's part. The
// replicas need SigningFile before an edition with that part is published.
// No later renewal extends the old key's lease, so clients stop trusting that key even without the edition.
// If the earlier issuers are revoked, the part says so too, so that the same edition tells clients.
func (o *Operator) NewSigningKey() error {
	keys, err := o.signingKeys()
	if err != nil {
		return err
	}
	issuer, err := o.Issuer()
	if err != nil {
		return err
	}
	oldest, err := o.oldestGeneration(issuer)
	if err != nil {
		return err
	}
	if oldest > 0 {
		o.IssuersFrom = uint64(oldest)
	}

	if n, err := o.Network(); err == nil {
		o.ReplacedKey = n.Newest().Positions[o.Position-1].SigningKey
	} else if !errors.Is(err, ErrNoNetwork) {
		return err
	}

	public, key, _ := ed25519.GenerateKey(nil)
	if err := o.write(SigningFile, append(keys, keyPEM(key)...)); err != nil {
		return err
	}
	o.SigningKey = netconf.Bytes(public)
	return o.writeSettings()
}

// nextSigningKey returns the key for the edition that follows one which names inForce. The folder may be
// an old backup, so its own key counts only if it is known to be the later of the two.
func (o *Operator) nextSigningKey(inForce netconf.Bytes) (netconf.Bytes, error) {
	text, _ := os.ReadFile(o.path(SigningFile)) // a copy of the folder may have no keys
	ours, theirs := config.SigningKeyIndex(text, o.SigningKey), config.SigningKeyIndex(text, inForce)
	switch {
	case bytes.Equal(o.SigningKey, inForce), bytes.Equal(o.ReplacedKey, inForce):
		return o.SigningKey, nil
	case ours < 0 || theirs < 0:
		return nil, fmt.Errorf("the newest edition names another signing key than %s, which may be out of date; %s",
			o.path(settingsFile), takeSigningFile)
	case ours < theirs:
		return inForce, nil
	}
	return o.SigningKey, nil
}

// signingKeys returns the text of SigningFile, with the newest revocation of old issuers added.
func (o *Operator) signingKeys() ([]byte, error) {
	text, err := os.ReadFile(o.path(SigningFile))
	if err == nil && !config.HasSigningKey(text, o.SigningKey) {
		err = fmt.Errorf("%s lacks the key that %s names, so one of them is damaged", o.path(SigningFile), settingsFile)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; restore it from a replica, or from the folder's backup", err)
	}

	revoked, err := o.revocations()
	if err != nil {
		return nil, err
	}
	r, ok := netconf.NewestOldIssuers(revoked)
	if !ok {
		return text, nil
	}
	encoded, err := toml.Marshal(r)
	if block := pem.EncodeToMemory(&pem.Block{Type: config.RevocationBlock, Bytes: encoded}); !bytes.Contains(text, block) {
		text = append(block, text...) // first, so that a truncated file cannot have a key without it
	}
	return text, err
}

// rekeyedGeneration returns what NewSigningKey put into IssuersFrom, if it has run since the newest
// revocation of old issuers. Otherwise, or in a copy of the folder without keys, it returns zero.
func (o *Operator) rekeyedGeneration() uint64 {
	revoked, _ := o.revocations()
	r, ok := netconf.NewestOldIssuers(revoked)
	if !ok || r.Unix < netconf.BaseGeneration {
		return 0
	}
	stored, _ := os.ReadFile(o.path(SigningFile))
	if withRevocation, err := o.signingKeys(); err != nil || !bytes.Equal(stored, withRevocation) {
		return 0
	}
	return uint64(r.Unix) + 1
}

func (o *Operator) self() netconf.ID { return netconf.ID{Position: o.Position, Role: netconf.Operator} }

// withKeys names the files that every node's folder has.
func withKeys(f config.File) config.File {
	f.Network = NetworkFile
	f.Cert = CertFile
	f.Key = keyFile
	return f
}

// Cert is the path of a node's newest certificate.
func (o *Operator) Cert(id netconf.ID) string { return o.path(certsDir, id.String()+".pem") }

// Enrol makes a folder with everything that a node needs, and returns the node's file.
// If f names no data folder, an empty one is made inside. The IDs from operator1 on get
// a folder from which to run the status command.
func (o *Operator) Enrol(id netconf.ID, dir string, f config.File, now time.Time, life time.Duration) (config.File, error) {
	n, err := o.Network()
	if err != nil {
		return f, err
	}
	if !o.lists(n, id) {
		return f, fmt.Errorf("%v is not one of your nodes in edition %d; put it in your inventory, and publish the edition that lists it", id, n.Newest().Edition)
	}
	// Only one certificate is kept for each name, so a second key would make the first impossible to revoke.
	if _, err := os.Stat(o.Cert(id)); !errors.Is(err, fs.ErrNotExist) {
		return f, fmt.Errorf("%v is already enrolled; to give it a new key, revoke it first", id)
	}
	if err := o.checkPublished(id); err != nil {
		return f, err
	}
	f = withKeys(f)
	err = createDir(dir, func() error {
		if err := o.addRoleFiles(id.Role, dir, &f); err != nil {
			return err
		}
		chain, err := o.enrolKey(id, dir, now, life)
		if err != nil {
			return err
		}
		if err := errors.Join(replaceFile(filepath.Join(dir, NetworkFile), n.Text()), writeNodeFile(dir, f)); err != nil {
			return err
		}
		return replaceFile(o.Cert(id), chain) // after a crash, createFile would leave an empty file
	})
	return f, err
}

// enrolKey is like issue, but if the name is withheld, only the certificate that it returns is valid.
func (o *Operator) enrolKey(id netconf.ID, dir string, now time.Time, life time.Duration) ([]byte, error) {
	if !o.Withheld(id) {
		return o.issue(id, dir, now, life)
	}
	if _, err := o.issue(id, dir, now, netconf.NeverValid); err != nil {
		return nil, err
	}

	issuer, err := o.certifier()
	if err != nil {
		return nil, err
	}
	revoked, err := o.revocations()
	if err != nil {
		return nil, err
	}
	cert, err := o.readCert(filepath.Join(dir, CertFile))
	if err != nil {
		return nil, err
	}
	chain, err := issuer.Renew(cert, now, life, revoked...)
	return config.CertPEM(chain...), err
}

// Unenrolled lists the nodes of the newest edition that have no key.
func (o *Operator) Unenrolled() (ids []netconf.ID, err error) {
	n, err := o.Network()
	if err != nil {
		return nil, err
	}
	for _, role := range roles {
		for _, id := range n.Newest().Serving(o.Position, role) {
			if _, err := os.Stat(o.Cert(id)); err != nil {
				ids = append(ids, id)
			}
		}
	}
	return ids, nil
}

func (o *Operator) lists(n *netconf.Network, id netconf.ID) bool {
	_, listed := n.Node(id)
	return id.Position == o.Position && id != o.self() && (listed || id.Role == netconf.Operator)
}

func (o *Operator) addRoleFiles(role netconf.Role, dir string, f *config.File) error {
	if f.Data == "" && role != netconf.Operator {
		f.Data = "data"
		if err := os.Mkdir(filepath.Join(dir, f.Data), 0o700); err != nil {
			return err
		}
	}
	if role != netconf.Replica {
		return nil
	}
	keys, err := o.signingKeys()
	if err != nil {
		return err
	}
	f.SigningKey = SigningFile
	return replaceFile(filepath.Join(dir, SigningFile), keys)
}

func writeNodeFile(dir string, f config.File) error {
	text, err := toml.Marshal(f)
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(dir, NodeFile), text)
}

// issue writes a new key and its certificate into a folder, and returns the latter.
func (o *Operator) issue(id netconf.ID, dir string, now time.Time, life time.Duration) ([]byte, error) {
	issuer, err := o.certifier()
	if err != nil {
		return nil, err
	}
	revoked, err := o.revocations()
	if err != nil {
		return nil, err
	}
	cert, err := issuer.Issue(id, now, life, revoked...)
	if err != nil {
		return nil, err
	}
	chain := config.CertPEM(cert.Certificate...)
	return chain, errors.Join(replaceFile(filepath.Join(dir, keyFile), keyPEM(cert.PrivateKey.(ed25519.PrivateKey))), replaceFile(filepath.Join(dir, CertFile), chain))
}

// A Renewal is a new certificate for a node's existing key.
type Renewal struct {
	Node    netconf.ID `json:"node"`
	File    string     `json:"file"`
	Expires time.Time  `json:"expires"`
}

// Renew issues a new certificate for the existing key of each node that is enrolled and
// still listed. The operator's own key never leaves this folder, so it is replaced as well.
// PublishRenewals then delivers them. A damaged certificate is skipped, so that it does not
// stop the whole position, and PublishRenewals reports it.
func (o *Operator) Renew(now time.Time, life time.Duration) ([]Renewal, error) {
	return o.renew(now, func(*x509.Certificate) time.Duration { return life })
}

// renew is Renew with a lifetime that depends on the certificate that is replaced.
func (o *Operator) renew(now time.Time, life func(old *x509.Certificate) time.Duration) (renewed []Renewal, err error) {
	n, err := o.Network()
	if err != nil {
		return nil, err
	}
	issuer, err := o.certifier()
	if err != nil {
		return nil, err
	}
	revoked, err := o.revocations()
	if err != nil {
		return nil, err
	}
	if _, err := o.issue(o.self(), o.Dir, now, life(new(x509.Certificate))); err != nil {
		return nil, err
	}
	paths, err := o.list(certsDir, ".pem")
	for _, path := range paths {
		id, held, err := o.readEnrolled(path)
		if err != nil || !o.lists(n, id) {
			continue
		}
		old := held[0]
		chain, err := issuer.Renew(old, now, life(old), revoked...)
		if err == nil {
			err = replaceFile(path, config.CertPEM(chain...))
		}
		if err != nil {
			return renewed, err
		}
		cert, _ := x509.ParseCertificate(chain[0]) // it was just made
		renewed = append(renewed, Renewal{id, path, cert.NotAfter})
	}
	return renewed, err
}

// readEnrolled reads a file in certsDir.
func (o *Operator) readEnrolled(path string) (netconf.ID, []*x509.Certificate, error) {
	chain, err := o.readChain(path)
	if err != nil {
		return netconf.ID{}, nil, err
	}
	id, _ := netconf.Named(chain[0])
	if path != o.Cert(id) {
		return id, nil, fmt.Errorf("%s is not that node's certificate; restore it from the folder's backup", path)
	}
	return id, chain, nil
}

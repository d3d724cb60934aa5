package operator

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func replaceFile(path string, data []byte) error {
	return durable.Dir(filepath.Dir(path)).Write(filepath.Base(path), data)
}

func explainExists(path string, err error) error {
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and is never overwritten; name another path", path)
	}
	return err
}

// createFile durably writes a file that must not exist yet.
func createFile(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return explainExists(path, err)
	}
	if err = errors.Join(f.Close(), replaceFile(path, data)); err != nil {
		os.Remove(path)
	}
	return err
}

// createDir makes a folder that must not exist yet, and fills it. If that fails, it removes the folder.
func createDir(dir string, fill func() error) error {
	if err := errors.Join(os.MkdirAll(filepath.Dir(filepath.Clean(dir)), 0o700), os.Mkdir(dir, 0o700)); err != nil {
		return explainExists(dir, err)
	}
	err := fill()
	if err != nil {
		os.RemoveAll(dir)
	}
	return err
}

// decode parses a file of bounded size, and makes the parser's error safe to print.
func decode(path string, parse func(text []byte) error) error {
	text, err := netconf.ReadFile(path)
	if err != nil {
		return err
	}
	if err := parse(text); err != nil {
		return fmt.Errorf("%s: %s", path, sanitize(err.Error())) // the parser quotes the file
	}
	return nil
}

// decodeOwn reads a TOML file from the operator's own folder.
func decodeOwn(path string, v any) error {
	return decode(path, func(text []byte) error { return netconf.DecodeTOML(text, v) })
}

func unprintable(r rune) bool { return r < ' ' || r > '~' }

// sanitize turns text into one short line with no terminal control characters.
func sanitize(text string) string {
	return strings.Map(func(r rune) rune {
		if unprintable(r) {
			return '?'
		}
		return r
	}, text[:min(len(text), 300)])
}

func keyPEM(key ed25519.PrivateKey) []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(key) // it fails only for other kinds of key
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

// readChain reads a certificate, followed by its issuer's if it is a node's. It checks the signatures
// up to the folder's root, because a damaged certificate may still parse, and name another key.
func (o *Operator) readChain(path string) (chain []*x509.Certificate, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var der []byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		der = append(der, block.Bytes...)
	}
	if chain, err = x509.ParseCertificates(der); err != nil || !o.leadsToRoot(chain) {
		return nil, fmt.Errorf("%s is damaged; restore it from the folder's backup, or from that node's %s", path, CertFile)
	}
	return chain, nil
}

// leadsToRoot reports whether each certificate is signed by the next, and the last by the root. It ignores dates.
func (o *Operator) leadsToRoot(chain []*x509.Certificate) bool {
	signer, err := x509.ParseCertificate(o.CA)
	for _, cert := range slices.Backward(chain) {
		if err != nil || cert.CheckSignatureFrom(signer) != nil {
			return false
		}
		signer = cert
	}
	return len(chain) > 0
}

func (o *Operator) readCert(path string) (*x509.Certificate, error) {
	chain, err := o.readChain(path)
	if err != nil {
		return nil, err
	}
	return chain[0], nil
}

// list returns the paths with a given ending in a subfolder. That excludes the temporary files of a crashed write.
func (o *Operator) list(dir, ending string) (paths []string, err error) {
	entries, err := os.ReadDir(o.path(dir))
	for _, e := range entries {
		if strings.HasSuffix(e.Name(), ending) {
			paths = append(paths, o.path(dir, e.Name()))
		}
	}
	return paths, err
}

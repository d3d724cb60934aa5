package network

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strings"
	"time"
)

// An Authority is one organisation's root key. It signs the description and
// the certificates of that organisation's nodes.
type Authority struct {
	Position int
	Cert     *x509.Certificate
	Key      ed25519.PrivateKey
}

// NewAuthority makes a root for a position.
func NewAuthority(position int, now time.Time) (*Authority, error) {
	public, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: fmt.Sprintf("deaddrop position %d", position)},
		NotBefore:             now.Add(-24 * time.Hour),
		NotAfter:              now.AddDate(30, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		return nil, fmt.Errorf("make root certificate: %w", err)
	}
	cert, err := x509.ParseCertificate(der)
	return &Authority{position, cert, key}, err
}

// Sign returns the position's signature for a description.
func (a *Authority) Sign(d Description) Bytes {
	return ed25519.Sign(a.Key, descriptionMessage(d.Hash()))
}

// Issue makes a key and a certificate for a node.
func (a *Authority) Issue(id ID, now time.Time, life time.Duration) (tls.Certificate, error) {
	public, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.String()},
		DNSNames:    []string{id.Host()},
		NotBefore:   now.Add(-24 * time.Hour),
		NotAfter:    now.Add(life),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if id.Role == Replica {
		template.DNSNames = append(template.DNSNames, LedgerHost(id.Position))
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.Cert, public, a.Key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("issue certificate for %v: %w", id, err)
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func (n *Network) pool(position int) *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(n.roots[position-1])
	return pool
}

// Named is the node that a certificate claims to be. Only Identify checks it.
func Named(cert *x509.Certificate) (ID, error) {
	if len(cert.DNSNames) == 0 {
		return ID{}, errors.New("the certificate names no node")
	}
	return ParseID(strings.TrimSuffix(cert.DNSNames[0], domain))
}

// Identify returns the node that a certificate names, if the root of that very
// position issued it. Any root can write any name, so one pool of all three
// would let a corrupt position pass as an honest one's worker.
func (n *Network) Identify(cert *x509.Certificate) (ID, error) {
	id, err := Named(cert)
	if err != nil {
		return ID{}, err
	}
	if _, listed := n.Node(id); !listed && id.Role != Operator {
		return ID{}, fmt.Errorf("%v is not in the network description", id)
	}
	_, err = cert.Verify(x509.VerifyOptions{
		Roots:     n.pool(id.Position),
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return ID{}, fmt.Errorf("certificate of %v: %w", id, err)
	}
	return id, nil
}

// DialTLS is the configuration that accepts the named node and no other. It
// has no session cache, so nothing in TLS links two connections of one client.
func (n *Network) DialTLS(to ID) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: n.pool(to.Position), ServerName: to.Host()}
}

// ListenTLS is the configuration that admits only the network's own nodes.
func (n *Network) ListenTLS(cert tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{cert},
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		VerifyConnection: func(s tls.ConnectionState) error {
			_, err := n.Identify(s.PeerCertificates[0])
			return err
		},
	}
}

package netconf

import (
	"bytes"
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

// These are the default lifetimes of certificates. They bound how long a key is useful once it is no longer renewed.
const (
	IssuerLife = 365 * 24 * time.Hour
	NodeLife   = 7 * 24 * time.Hour

	// NeverValid makes a certificate end before it begins, so that it is refused whatever a clock says.
	// Its node can start, and waits for a renewal as if the certificate had expired.
	NeverValid = -backdate - time.Hour

	backdate = 24 * time.Hour // for clocks that are behind
)

// An Authority is one organisation's root key. It signs configurations and
// issuers, and can stay offline in between.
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
		NotBefore:             now.Add(-backdate),
		NotAfter:              now.AddDate(30, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLen:            1,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		return nil, fmt.Errorf("make root certificate: %w", err)
	}
	cert, err := x509.ParseCertificate(der)
	return &Authority{position, cert, key}, err
}

// Sign returns the position's signature for a configuration.
func (a *Authority) Sign(d Configuration) Bytes {
	return ed25519.Sign(a.Key, configurationMessage(d.Hash()))
}

// An Issuer signs and revokes the certificates of one organisation's nodes. It
// cannot sign a configuration, and the root can revoke it.
type Issuer struct {
	Position int
	Cert     *x509.Certificate
	Key      ed25519.PrivateKey
	// SigningKey, if set, is the public key that replicas' certificates lease; see lease.go.
	SigningKey Bytes
}

// AsIssuer lets the root certify and revoke nodes itself.
func (a *Authority) AsIssuer() *Issuer {
	return &Issuer{Position: a.Position, Cert: a.Cert, Key: a.Key}
}

// Delegate makes an issuer.
func (a *Authority) Delegate(now time.Time, life time.Duration) (*Issuer, error) {
	public, key, _ := ed25519.GenerateKey(nil)
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:               pkix.Name{CommonName: fmt.Sprintf("deaddrop position %d issuer", a.Position)},
		NotBefore:             now.Add(-backdate),
		NotAfter:              now.Add(life),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, a.Cert, public, a.Key)
	if err != nil {
		return nil, fmt.Errorf("make issuer certificate: %w", err)
	}
	cert, err := x509.ParseCertificate(der)
	return &Issuer{Position: a.Position, Cert: cert, Key: key}, err
}

// Issue makes a key and a certificate for a node. It ends no later than the issuer's own.
// The certificate carries the newest of the given revocations of old issuers, if there is one.
func (i *Issuer) Issue(id ID, now time.Time, life time.Duration, carry ...Revocation) (tls.Certificate, error) {
	public, key, _ := ed25519.GenerateKey(nil)
	chain, err := i.certify(id, &x509.Certificate{PublicKey: public}, now, life, carry)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(chain[0])
	return tls.Certificate{Certificate: chain, PrivateKey: key, Leaf: leaf}, err
}

// Renew certifies the same name and key again, so that no secret has to be sent to
// the node. It does not verify old, which must come from the operator's own records.
func (i *Issuer) Renew(old *x509.Certificate, now time.Time, life time.Duration, carry ...Revocation) (chain [][]byte, err error) {
	id, err := Named(old)
	if err != nil {
		return nil, err
	}
	return i.certify(id, old, now, life, carry)
}

func (i *Issuer) certify(id ID, old *x509.Certificate, now time.Time, life time.Duration, carry []Revocation) ([][]byte, error) {
	if now.After(i.Cert.NotAfter) {
		return nil, fmt.Errorf("the issuer expired on %s; make a new one with the root key", day(i.Cert.NotAfter))
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.String()},
		DNSNames:    []string{id.Host()},
		NotBefore:   now.Add(-backdate),
		NotAfter:    now.Add(min(life, i.Cert.NotAfter.Sub(now))),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if r, ok := NewestOldIssuers(carry); ok {
		template.ExtraExtensions = []pkix.Extension{r.extension()}
	}
	if id.Role == Replica && i.SigningKey != nil {
		template.ExtraExtensions = append(template.ExtraExtensions, leaseExtension(i.SigningKey, template.NotAfter, old, now))
	}
	der, err := x509.CreateCertificate(rand.Reader, template, i.Cert, old.PublicKey, i.Key)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %v: %w", id, err)
	}
	if i.isRoot() {
		return [][]byte{der}, nil
	}
	return [][]byte{der, i.Cert.Raw}, nil
}

func (i *Issuer) isRoot() bool { return bytes.Equal(i.Cert.RawIssuer, i.Cert.RawSubject) }

func day(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 MST") }

// Chain parses the certificates that a node presents, its own first.
func Chain(cert tls.Certificate) ([]*x509.Certificate, error) {
	return x509.ParseCertificates(bytes.Join(cert.Certificate, nil))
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

// Identify returns the node that a chain names, if the chain leads to the root of that
// node's position and no key in it is revoked. Any root can sign any name, so a shared
// pool of all three roots would let a corrupt position impersonate another's worker.
func (n *Network) Identify(chain ...*x509.Certificate) (ID, error) {
	if len(chain) == 0 || len(chain) > 2 {
		return ID{}, errors.New("a certificate must come with its issuer's and no other")
	}
	id, err := Named(chain[0])
	if err != nil {
		return ID{}, err
	}
	issuers := x509.NewCertPool()
	for _, cert := range chain[1:] {
		issuers.AddCert(cert)
	}
	_, err = chain[0].Verify(x509.VerifyOptions{
		Roots: n.pool(id.Position), Intermediates: issuers,
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown && checkDates(id, chain) == nil {
		return ID{}, fmt.Errorf("the certificate of %v is from another network, or lacks its issuer's; check that these files belong together", id)
	}
	if invalid := n.CheckStillValid(id, chain); invalid != nil {
		return ID{}, invalid
	}
	if err != nil {
		return ID{}, fmt.Errorf("certificate of %v: %w", id, err)
	}
	return id, nil
}

// ErrNotListed is wrapped in the error for the certificate of a node that no present edition lists.
var ErrNotListed = errors.New("not in the network configuration")

// ErrLapsed is wrapped in the error for a certificate that a renewal would fix: it has
// expired or its issuer is revoked, but its node is listed and its key is not revoked.
var ErrLapsed = errors.New("renew it with deaddrop-server operator renew")

// CheckStillValid checks what can change after a chain has been verified: whether the
// node is still listed, revocation, and its dates.
func (n *Network) CheckStillValid(id ID, chain []*x509.Certificate) error {
	if _, listed := n.Node(id); !listed && id.Role != Operator {
		return fmt.Errorf("%v is %w; use the edition that lists it", id, ErrNotListed)
	}
	issuerTooOld := len(chain) > 1 && Generation(chain[1]) < int64(n.Newest().Positions[id.Position-1].IssuersFrom)
	if issuerTooOld || n.trust.isRevoked(id.Position, chain) {
		if n.trust.isRevoked(id.Position, chain[:1]) {
			return fmt.Errorf("the key of %v is %w; enrol the node again with a new key", id, ErrRevoked)
		}
		return fmt.Errorf("the issuer of the certificate of %v is %w; %w", id, ErrRevoked, ErrLapsed)
	}
	if id.Position == 1 && n.Told.revokes(chain) {
		return fmt.Errorf("the certificate of %v is %w", id, ErrRevoked)
	}
	return checkDates(id, chain)
}

func checkDates(id ID, chain []*x509.Certificate) error {
	for _, cert := range chain {
		now := time.Now()
		if now.After(cert.NotAfter) {
			return fmt.Errorf("the certificate of %v has expired (%s); %w, or check this machine's clock", id, day(cert.NotAfter), ErrLapsed)
		}
		if now.Before(cert.NotBefore) {
			return fmt.Errorf("the certificate of %v is not valid before %s; check this machine's clock", id, day(cert.NotBefore))
		}
	}
	return nil
}

// DialTLS is the configuration that accepts the named node and no other. It
// has no session cache, so nothing in TLS links two connections of one client.
func (n *Network) DialTLS(to ID) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: n.pool(to.Position), ServerName: to.Host(),
		VerifyConnection: func(s tls.ConnectionState) error { return n.CheckStillValid(to, s.PeerCertificates) },
	}
}

// ListenTLS is the configuration that admits only the network's own nodes.
func (n *Network) ListenTLS(cert tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{cert},
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		VerifyConnection: func(s tls.ConnectionState) error {
			_, err := n.Identify(s.PeerCertificates...)
			return err
		},
	}
}

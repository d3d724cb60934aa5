// Package webcert stands in for a public certificate authority, for the WebSocket ports of test networks.
package webcert

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"time"
)

// An Authority issues ECDSA P-256 certificates, as public ones do.
type Authority struct {
	Root *x509.Certificate
	key  *ecdsa.PrivateKey
}

// New returns an authority that nobody trusts yet.
func New() (*Authority, error) {
	a := new(Authority)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "test authority"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	der, key, err := a.sign(template)
	if err != nil {
		return nil, err
	}
	a.key = key
	a.Root, err = x509.ParseCertificate(der)
	return a, err
}

// Issue returns a chain and a key for a name or an IP address, in PEM. The chain is valid for 90 days.
func (a *Authority) Issue(host string) (chain, key []byte, err error) {
	template := &x509.Certificate{DNSNames: []string{host}}
	if ip := net.ParseIP(host); ip != nil {
		template = &x509.Certificate{IPAddresses: []net.IP{ip}}
	}
	der, private, err := a.sign(template)
	if err != nil {
		return nil, nil, err
	}
	for _, cert := range [][]byte{der, a.Root.Raw} {
		chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})...)
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return chain, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

// sign makes a key and its certificate, which is self-signed if the authority has no root yet.
func (a *Authority) sign(template *x509.Certificate) ([]byte, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template.NotBefore = time.Now().Add(-time.Hour)
	template.NotAfter = time.Now().Add(90 * 24 * time.Hour)

	parent, signer := a.Root, a.key
	if parent == nil {
		parent, signer = template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	return der, key, err
}

// Pool returns a pool that has one root, which is in DER. It is empty if that is no certificate.
func Pool(root []byte) *x509.CertPool {
	pool := x509.NewCertPool()
	if cert, err := x509.ParseCertificate(root); err == nil {
		pool.AddCert(cert)
	}
	return pool
}

package streams

import (
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

var errCertificateExpired = errors.New("this gateway's certificate has expired")

// TLS is the configuration for clients' connections. It issues no TLS session
// tickets, which would link one connection of a client to the next.
func TLS(cert tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{cert},
		NextProtos: []string{wire.ALPN, wire.FilesALPN}, SessionTicketsDisabled: true,
	}
}

// WithholdExpired changes a configuration that has GetCertificate, so that a client's handshake fails
// while the certificate has expired. The client could not use it, and would take it to mean that its own
// clock is ahead. The operators' tools still get it, as does any tool that names no server.
func WithholdExpired(cfg *tls.Config) *tls.Config {
	current := cfg.GetCertificate
	cfg.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		cert, err := current(hello)
		isClient := hello.ServerName != "" && !slices.Contains(hello.SupportedProtos, wire.InspectALPN)
		if err == nil && isClient && cert.Leaf != nil && time.Now().After(cert.Leaf.NotAfter) {
			return nil, errCertificateExpired
		}
		return cert, err
	}
	return cfg
}

// Package connlimit bounds the memory and CPU time that the other end of a connection
// can use up before the application has authenticated it, or without the application
// seeing it. Every TLS connection of the servers and clients is made here, and a test
// fails if one is made anywhere else.
//
// crypto/tls accepts a 256 KiB certificate, which can take 25 MB once parsed, and it
// handles messages after the handshake without telling its caller. It has no settings
// for either, so the limits are applied to the bytes below it:
//
//	Conn ─ crypto/tls ─ meter (byte limits) ─ Queue (optional: slots and CPU) ─ socket
//
// The package does not limit application data or the number of established
// connections. Those belong to the protocol above it.
package connlimit

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A peer shows its own certificate and its issuer's. Ours take about 400 bytes each.
	maxChain       = 2
	maxCertificate = 768
)

// A Conn is a TLS 1.3 connection whose handshake has finished.
type Conn struct {
	*tls.Conn

	reading sync.Mutex // guards meter
	meter   meter
}

// Read tells the meter how much of what arrived was application data.
func (c *Conn) Read(b []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()

	n, err := c.Conn.Read(b)
	c.meter.undelivered -= n
	return n, err
}

// NetConn returns the connection below TLS. Closing that one never waits for the peer.
func (c *Conn) NetConn() net.Conn { return c.meter.Conn }

func handshake(ctx context.Context, raw meter, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*Conn, error) {
	c := &Conn{meter: raw}
	c.meter.waiting, _ = ctx.Value(waitKey{}).(func())
	c.Conn = side(&c.meter, config)

	if err := c.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	c.meter.established = true
	return c, nil
}

// Client runs the client's side of a handshake, and closes raw if that fails. The
// server's certificate must name config.ServerName and lead to one of config.RootCAs.
func Client(ctx context.Context, raw net.Conn, config *tls.Config) (*Conn, error) {
	// crypto/tls would search for a chain before it calls VerifyConnection, and would
	// check up to 100 signatures under keys of the peer's choice. So its search is turned
	// off, and the same one runs once checkCertificates has passed.
	restricted := restrict(config, func(chain []*x509.Certificate) error {
		return verifyServer(chain, config, time.Now())
	})
	restricted.InsecureSkipVerify = true

	return handshake(ctx, meter{Conn: raw}, tls.Client, restricted)
}

// RefusedProtocol reports whether a handshake failed because the server has none of the client's application protocols.
func RefusedProtocol(err error) bool {
	return err != nil && strings.Contains(err.Error(), "no application protocol") // crypto/tls exports no type for this alert
}

// A DatesError says that the server has proved that it holds the key of a genuine certificate,
// and that this machine's time is outside that certificate's dates.
type DatesError struct {
	Chain               []*x509.Certificate
	NotBefore, NotAfter time.Time // when all of the chain is valid
	err                 error
}

func (e *DatesError) Error() string { return e.err.Error() }
func (e *DatesError) Unwrap() error { return e.err }

// Excludes reports whether a time is outside the dates.
func (e *DatesError) Excludes(t time.Time) bool { return t.Before(e.NotBefore) || t.After(e.NotAfter) }

// DatedClient is Client for a caller whose clock may be wrong. It fails whenever Client does, but
// with a *DatesError if only the dates are at fault; config.VerifyConnection has then not been
// called. Anyone can replay an old certificate, so it finishes the handshake before it says so.
func DatedClient(ctx context.Context, raw net.Conn, config *tls.Config) (*Conn, error) {
	var outdated *DatesError
	dated := config.Clone()
	dated.VerifyConnection = func(state tls.ConnectionState) error {
		now := time.Now()
		err := verifyServer(state.PeerCertificates, config, now)
		if err == nil && config.VerifyConnection != nil {
			return config.VerifyConnection(state)
		}
		if err == nil || len(state.PeerCertificates) == 0 {
			return err
		}

		dates := datesOf(state.PeerCertificates, err)
		if !dates.Excludes(now) || verifyServer(dates.Chain, config, dates.NotBefore) != nil {
			return err
		}
		outdated = dates
		return nil
	}
	restricted := restrict(dated, nil)
	restricted.InsecureSkipVerify = true

	conn, err := handshake(ctx, meter{Conn: raw}, tls.Client, restricted)
	if err == nil && outdated != nil {
		raw.Close()
		return nil, outdated
	}
	return conn, err
}

func datesOf(chain []*x509.Certificate, err error) *DatesError {
	dates := &DatesError{Chain: chain, NotBefore: chain[0].NotBefore, NotAfter: chain[0].NotAfter, err: err}
	for _, issuer := range chain[1:] {
		if issuer.NotBefore.After(dates.NotBefore) {
			dates.NotBefore = issuer.NotBefore
		}
		if issuer.NotAfter.Before(dates.NotAfter) {
			dates.NotAfter = issuer.NotAfter
		}
	}
	return dates
}

// ErrOtherKey is wrapped in the error of PinnedClient if the server has another key than the pinned one.
var ErrOtherKey = errors.New("the server does not have the key that was certified for it")

// PinnedClient is Client for a caller that already has a verified certificate of the server.
// The server must have that certificate's key, whichever certificate it presents for it.
func PinnedClient(ctx context.Context, raw net.Conn, config *tls.Config, pinned *x509.Certificate) (*Conn, error) {
	restricted := restrict(config, func(chain []*x509.Certificate) error {
		if len(chain) == 0 || !bytes.Equal(chain[0].RawSubjectPublicKeyInfo, pinned.RawSubjectPublicKeyInfo) {
			return ErrOtherKey
		}
		return nil
	})
	restricted.InsecureSkipVerify = true

	return handshake(ctx, meter{Conn: raw}, tls.Client, restricted)
}

func verifyServer(chain []*x509.Certificate, config *tls.Config, now time.Time) error {
	if config.RootCAs == nil || config.ServerName == "" || len(chain) == 0 {
		return errors.New("a server cannot be verified without a root, a name and a certificate")
	}

	issuers := x509.NewCertPool()
	for _, cert := range chain[1:] {
		issuers.AddCert(cert)
	}
	_, err := chain[0].Verify(x509.VerifyOptions{DNSName: config.ServerName, Roots: config.RootCAs, Intermediates: issuers, CurrentTime: now})
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

// A Server runs the server's side of handshakes. It is safe for concurrent use.
type Server struct {
	config      *tls.Config
	longBuffers *atomic.Int64 // see meter
	peer        peerKind
	announces   bool // see AnnounceWaits
}

// NewServer returns a server whose peers may send records of any length.
func NewServer(config *tls.Config) *Server {
	return &Server{config: restrict(config, nil)}
}

// NewPublicServer returns a server for many anonymous peers that send short messages.
// crypto/tls keeps a buffer of up to four times the longest record that a peer has
// announced. So only maxLongBuffers of this server's connections at a time may send
// records longer than shortRecord, and any other that tries is closed.
func NewPublicServer(config *tls.Config) *Server {
	s := NewServer(config)
	s.longBuffers = new(atomic.Int64)
	return s
}

// Handshake closes raw if the handshake fails. The caller sets a deadline on raw, and
// limits how many handshakes run at once; HandshakeQueued does both.
func (s *Server) Handshake(raw net.Conn) (*Conn, error) {
	side := tls.Server
	if s.longBuffers != nil { // it has many connections
		side = func(metered net.Conn, config *tls.Config) *tls.Conn {
			return tls.Server(&splitter{Conn: metered}, config)
		}
	}
	return handshake(context.Background(), meter{Conn: raw, longBuffers: s.longBuffers, peer: s.peer}, side, s.config)
}

// restrict returns a copy of config that allows only cheap algorithms. The peer's
// certificates must pass checkCertificates, then verifyChain if that is not nil, and
// then config's own check.
func restrict(config *tls.Config, verifyChain func([]*x509.Certificate) error) *tls.Config {
	restricted := config.Clone()
	restricted.MinVersion = tls.VersionTLS13
	restricted.SessionTicketsDisabled = true
	// A P-521 key share would cost over ten times as much to answer. A caller may insist on the hybrid one.
	if !slices.Equal(config.CurvePreferences, []tls.CurveID{tls.X25519MLKEM768}) {
		restricted.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768, tls.X25519}
	}

	verifyConnection := config.VerifyConnection
	restricted.VerifyConnection = func(state tls.ConnectionState) error {
		err := checkCertificates(state)
		if err == nil && verifyChain != nil {
			err = verifyChain(state.PeerCertificates)
		}
		if err == nil && verifyConnection != nil {
			err = verifyConnection(state)
		}
		return err
	}
	return restricted
}

// checkCertificates refuses certificates that are expensive to verify or to keep, even
// valid ones: a corrupt organisation can sign anything. It runs before any signature is
// checked, so it also restricts the handshake's signature scheme to Ed25519.
func checkCertificates(state tls.ConnectionState) error {
	if len(state.OCSPResponse) > 0 || len(state.SignedCertificateTimestamps) > 0 {
		return errors.New("the peer's certificate comes with an OCSP response or timestamps")
	}
	return CheckChain(state.PeerCertificates)
}

// CheckChain returns the reason why every handshake refuses a chain, whoever signed it, or nil.
func CheckChain(chain []*x509.Certificate) error {
	if len(chain) > maxChain {
		return fmt.Errorf("the peer sent more than %d certificates", maxChain)
	}

	for _, cert := range chain {
		switch {
		case len(cert.Raw) > maxCertificate:
			return fmt.Errorf("the peer's certificate is longer than %d bytes", maxCertificate)
		case cert.PublicKeyAlgorithm != x509.Ed25519:
			return errors.New("the peer's certificate is not for an Ed25519 key")
		case len(cert.URIs) > 0: // two bytes of these take 150 once parsed
			return errors.New("the peer's certificate names a URI")
		}
	}
	return nil
}

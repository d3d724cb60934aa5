//go:build cluster

package flood

import (
	"bytes"
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A forgery is a certificate that its position's root really signed, as a corrupt
// position can, but that is expensive to parse, to keep or to verify.
type forgery struct {
	name       string
	uris       int // empty URIs among its names
	hosts      int // further host names
	timestamps int // sent beside it
	p521       bool
}

var (
	ordinary = forgery{name: "ordinary"}
	// largest is just under the 256 KiB that crypto/tls accepts.
	largest   = forgery{name: "130,000 URIs", uris: 130_000}
	forgeries = []forgery{
		largest,
		{name: "50 URIs", uris: 50},
		{name: "500 host names", hosts: 500},
		{name: "P-521 key", p521: true},
	}
)

func (f forgery) certificate(root *netconf.Authority, id netconf.ID) tls.Certificate {
	const hostTag, uriTag = 0x82, 0x86
	names := append([]byte{hostTag, byte(len(id.Host()))}, id.Host()...)
	names = append(names, bytes.Repeat([]byte{hostTag, 1, 'a'}, f.hosts)...)
	names = append(names, bytes.Repeat([]byte{uriTag, 0}, f.uris)...)
	subjectAltName := pkix.Extension{
		Id:    asn1.ObjectIdentifier{2, 5, 29, 17},
		Value: nt.Must(asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: names})),
	}

	var key crypto.Signer
	_, key, _ = ed25519.GenerateKey(nil)
	if f.p521 {
		key = nt.Must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))
	}

	template := &x509.Certificate{
		Subject:         pkix.Name{CommonName: id.String()},
		NotBefore:       time.Now().Add(-time.Hour),
		NotAfter:        time.Now().Add(time.Hour),
		KeyUsage:        x509.KeyUsageDigitalSignature,
		ExtKeyUsage:     []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		ExtraExtensions: []pkix.Extension{subjectAltName},
	}
	der := nt.Must(x509.CreateCertificate(rand.Reader, template, root.Cert, key.Public(), root.Key))

	cert := tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
	for range f.timestamps {
		cert.SignedCertificateTimestamps = append(cert.SignedCertificateTimestamps, []byte{0})
	}
	return cert
}

// attackConfig serves for either side of a handshake, and verifies nothing.
func attackConfig(cert tls.Certificate) *tls.Config {
	return &tls.Config{
		InsecureSkipVerify:     true,
		MinVersion:             tls.VersionTLS13,
		NextProtos:             []string{wire.ALPN},
		Certificates:           []tls.Certificate{cert},
		SessionTicketsDisabled: true,
	}
}

// hello returns a ClientHello that offers one curve. Replaying it costs the sender nothing.
func hello(curve tls.CurveID) []byte {
	near, far := net.Pipe()
	defer far.Close()
	config := attackConfig(tls.Certificate{})
	config.CurvePreferences = []tls.CurveID{curve}
	go anyPortsClient(near, config).Handshake()

	b := make([]byte, 4<<10)
	return b[:nt.Must(far.Read(b))]
}

// Content types of TLS records.
const (
	handshakeRecord = 22
	dataRecord      = 23
)

// A tlsSession is a finished handshake whose outgoing records the test seals by itself,
// so that it can send what crypto/tls never would.
type tlsSession struct {
	*tls.Conn
	secret   []byte
	sequence uint64
}

// anyPortsClient also offers the protocol of the port for browsers. A gateway's usual port prefers its own.
func anyPortsClient(raw net.Conn, config *tls.Config) *tls.Conn {
	config.NextProtos = append(config.NextProtos, "http/1.1")
	return tls.Client(raw, config)
}

func clientSession(raw net.Conn, cert tls.Certificate) (*tlsSession, error) {
	return newSession(anyPortsClient, raw, cert, "CLIENT_TRAFFIC_SECRET_0 ")
}

func serverSession(raw net.Conn, cert tls.Certificate) (*tlsSession, error) {
	return newSession(tls.Server, raw, cert, "SERVER_TRAFFIC_SECRET_0 ")
}

func newSession(side func(net.Conn, *tls.Config) *tls.Conn, raw net.Conn, cert tls.Certificate, label string) (*tlsSession, error) {
	var keyLog strings.Builder
	config := attackConfig(cert)
	config.KeyLogWriter = &keyLog
	conn := side(raw, config)
	if err := conn.Handshake(); err != nil {
		return nil, err
	}

	_, line, _ := strings.Cut(keyLog.String(), label)
	return &tlsSession{Conn: conn, secret: nt.Must(hex.DecodeString(strings.Fields(line)[1]))}, nil
}

// expand is HKDF-Expand-Label (RFC 8446, 7.1).
func (s *tlsSession) expand(label string, length int) []byte {
	label = "tls13 " + label
	info := append([]byte{0, byte(length), byte(len(label))}, label...)
	return nt.Must(hkdf.Expand(sha256.New, s.secret, string(append(info, 0)), length))
}

func (s *tlsSession) seal(kind byte, content []byte, padding int) []byte {
	aead := nt.Must(cipher.NewGCM(nt.Must(aes.NewCipher(s.expand("key", 16)))))
	if s.ConnectionState().CipherSuite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		aead = nt.Must(chacha20poly1305.New(s.expand("key", 32)))
	}
	nonce := s.expand("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.sequence)
	s.sequence++

	plain := append(bytes.Clone(content), kind)
	plain = append(plain, make([]byte, padding)...)
	header := binary.BigEndian.AppendUint16([]byte{dataRecord, 3, 3}, uint16(len(plain)+aead.Overhead()))
	return aead.Seal(bytes.Clone(header), nonce, plain, header)
}

// send ignores errors, since the victim is expected to hang up.
func (s *tlsSession) send(kind byte, content []byte, padding int) {
	s.NetConn().Write(s.seal(kind, content, padding))
}

func (s *tlsSession) updateKey() {
	s.send(handshakeRecord, []byte{24, 0, 0, 1, 0}, 0)
	s.secret = s.expand("traffic upd", sha256.Size)
	s.sequence = 0
}

func (s *tlsSession) sendTicket() {
	s.send(handshakeRecord, []byte{4, 0, 0, 14, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 1, 'x', 0, 0}, 0)
}

// beginCertificate sends all but the last four bytes of a 256 KiB handshake message.
func (s *tlsSession) beginCertificate() {
	content := make([]byte, 16<<10)
	copy(content, []byte{11, 4, 0, 0})
	for range 16 {
		s.send(handshakeRecord, content, 0)
		clear(content)
	}
}

// An abuse is what a peer does after the handshake. prefix is the start of a message
// that the victim's application would wait for the rest of.
type abuse struct {
	name string
	play func(s *tlsSession, prefix []byte)
}

// between repeats a step between single bytes of data, because crypto/tls only rejects
// runs of more than 16 useless records.
func between(step func(*tlsSession)) func(*tlsSession, []byte) {
	return func(s *tlsSession, prefix []byte) {
		for i := range prefix {
			s.send(dataRecord, prefix[i:i+1], 0)
			for range 8 {
				step(s)
			}
		}
	}
}

var (
	// harmless must be tolerated. It also shows that the test seals its records correctly.
	harmless = abuse{"two key updates", func(s *tlsSession, prefix []byte) {
		s.updateKey()
		s.updateKey()
		s.send(dataRecord, prefix, 0)
	}}
	abuses = []abuse{
		{"unfinished handshake message", func(s *tlsSession, _ []byte) { s.beginCertificate() }},
		{"key updates", between((*tlsSession).updateKey)},
		{"empty records", between(func(s *tlsSession) { s.send(dataRecord, nil, 0) })},
		{"padding", func(s *tlsSession, prefix []byte) {
			for i := range prefix {
				s.send(dataRecord, prefix[i:i+1], 1000)
			}
		}},
	}
	// Only a server can send tickets.
	tickets = abuse{"tlsSession tickets", between((*tlsSession).sendTicket)}
)

// How long to wait for a hang-up that must come, and for one that must not.
const (
	patience = 3 * time.Second
	glance   = 200 * time.Millisecond
)

// endsWithin reads and discards, and reports whether the connection fails in that time.
func endsWithin(conn net.Conn, limit time.Duration) bool {
	conn.SetReadDeadline(time.Now().Add(limit))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

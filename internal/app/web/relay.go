package web

// A browser sends a journalist's lasting token to whoever listens at the desk's port, and cannot tell who that
// is. So a relay on the journalist's computer gives the browser an address that is new at each start, and
// sends the token only over TLS, to a server that has proved that it is the desk.
//
// The desk keeps the hash of each token. Both sides derive from that hash a name, which the relay sends as
// the TLS server name, and the desk's key for that name. So a journalist's address pins the key, and no
// journalist can pose as the desk to another. TLS and plain HTTP share the desk's port.

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/messenger"
)

// relayDialLimit is how long the desk may take to prove itself.
const relayDialLimit = 20 * time.Second

var (
	errNotAnAddress = errors.New("this is not a journalist's address; give the one that the desk's owner gave you")
	errNotTheDesk   = errors.New("what answers at the desk's port does not know your address, which was not sent to it; " +
		"check your tunnel, and ask the desk's owner whether the desk was wiped or needs an upgrade")
)

// A pin is the hash of a journalist's token.
type pin []byte

func (p pin) derive(label string) []byte {
	mac := hmac.New(sha256.New, p)
	mac.Write([]byte(label))
	return mac.Sum(nil)
}

func (p pin) serverName() string { return hex.EncodeToString(p.derive("deaddrop relay name")[:16]) }

func (p pin) key() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(p.derive("deaddrop relay key")) }

// certificate is the desk's, for the journalist whom a relay has named.
func (s *Server) certificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	open := s.open.Load()
	if open == nil {
		return nil, messenger.ErrNoJournalist
	}
	for _, hash := range open.m.TokenHashes() {
		if subtle.ConstantTimeCompare([]byte(pin(hash).serverName()), []byte(hello.ServerName)) == 1 {
			key := pin(hash).key()
			der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
			return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
		}
	}
	return nil, messenger.ErrNoJournalist
}

// A dualListener accepts connections that speak TLS if their first byte says so.
type dualListener struct {
	net.Listener
	server *connlimit.Server
}

func (s *Server) alsoTLS(l net.Listener) net.Listener {
	return dualListener{l, connlimit.NewServer(&tls.Config{GetCertificate: s.certificate})}
}

func (l dualListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}

	// The choice waits for the first read, so that a silent caller does not hold up Accept.
	return dualConn{raw, sync.OnceValue(func() net.Conn {
		const handshakeRecord = 22
		peeked := peekedConn{raw, bufio.NewReaderSize(raw, 16)}
		if first, err := peeked.buffer.Peek(1); err != nil || first[0] != handshakeRecord {
			return peeked
		}
		secured, err := l.server.Handshake(peeked) // within the HTTP server's deadline for reading
		if err != nil {
			return raw // which is closed now
		}
		return secured
	})}, nil
}

type dualConn struct {
	net.Conn
	stream func() net.Conn
}

func (c dualConn) Read(p []byte) (int, error)  { return c.stream().Read(p) }
func (c dualConn) Write(p []byte) (int, error) { return c.stream().Write(p) }

func (c dualConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

type peekedConn struct {
	net.Conn
	buffer *bufio.Reader
}

func (c peekedConn) Read(p []byte) (int, error) { return c.buffer.Read(p) }

// dial returns a connection whose other end has proved that it holds the pinned key.
func (p pin) dial(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, relayDialLimit)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}

	key, _ := x509.MarshalPKIXPublicKey(p.key().Public()) // it takes any Ed25519 key
	conn, err := connlimit.PinnedClient(ctx, raw, &tls.Config{ServerName: p.serverName()}, &x509.Certificate{RawSubjectPublicKeyInfo: key})

	// A tunnel whose far end is down accepts a connection, and ends it without a word.
	var op *net.OpError
	broken := errors.As(err, &op) && op.Op != "remote error"
	switch {
	case err == nil:
		return conn, nil
	case broken, ctx.Err() != nil, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return nil, err
	}
	return nil, errNotTheDesk
}

// Relay serves a desk's page to the journalist whose address is given, until ctx ends. It returns the page's
// address for this run, and a function that waits for the end.
func Relay(ctx context.Context, address string) (page string, wait func() error, err error) {
	desk, err := url.Parse(strings.TrimSpace(address))
	if err != nil || desk.Scheme != "http" {
		return "", nil, errNotAnAddress // the parser's error would quote the token
	}
	at, err := loopback(net.JoinHostPort(desk.Hostname(), cmp.Or(desk.Port(), "80")))
	token := strings.Trim(desk.Path, "/")
	if err != nil || token == "" || strings.Contains(token, "/") {
		return "", nil, errNotAnAddress
	}

	hash := sha256.Sum256([]byte(token))
	first, err := pin(hash[:]).dial(ctx, "tcp", at.String())
	if errors.Is(err, errNotTheDesk) {
		return "", nil, err
	} else if err != nil {
		return "", nil, fmt.Errorf("the desk does not answer; check that your tunnel to it is open: %w", err)
	}
	first.Close()

	listener, err := listen("")
	if err != nil {
		return "", nil, err
	}
	r := relay{
		host: listener.Addr().String(), secret: strings.ToLower(rand.Text()), desk: at.String(), token: token,
		transport: &http.Transport{DialTLSContext: pin(hash[:]).dial, MaxIdleConnsPerHost: 8, IdleConnTimeout: 2 * longestWatch},
	}
	server := httpServer(r)
	context.AfterFunc(ctx, func() {
		server.Close()
		r.transport.CloseIdleConnections()
	})
	ended := make(chan error, 1)
	go func() { ended <- connlimit.ServeHTTP(server, listener, maxUnauthenticated) }()

	return "http://" + r.host + "/" + r.secret + "/", func() error {
		if err := <-ended; ctx.Err() == nil {
			return err
		}
		return nil
	}, nil
}

// A relay admits requests as a guard admits the owner's, and passes them on with the token in place of its secret.
type relay struct {
	host, secret string
	desk, token  string
	transport    *http.Transport
}

func (l relay) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	given, rest, slash := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if crossOrigin(r) || r.Host != l.host || subtle.ConstantTimeCompare([]byte(given), []byte(l.secret)) != 1 {
		http.NotFound(w, r)
		return
	}
	if !slash { // the desk's own redirect would show the browser the token
		http.Redirect(w, r, r.URL.Path+"/", http.StatusSeeOther)
		return
	}

	connlimit.Authenticated(&httputil.ReverseProxy{
		Transport: l.transport,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL = &url.URL{Scheme: "https", Host: l.desk, Path: "/" + l.token + "/" + rest, RawQuery: r.URL.RawQuery}
		},
		ErrorHandler: relayFailed,
		ErrorLog:     log.New(io.Discard, "", 0), // its lines may quote a request
	}).ServeHTTP(w, r)
}

// relayFailed answers without the desk's proof, which stops the page. A desk that has been wiped answers a
// browser with 404, and the page then clears its drafts too.
func relayFailed(w http.ResponseWriter, _ *http.Request, err error) {
	w.Header().Set("Cache-Control", "no-store")
	if errors.Is(err, errNotTheDesk) {
		http.Error(w, errNotTheDesk.Error(), http.StatusNotFound)
		return
	}
	http.Error(w, "the desk does not answer; check that your tunnel to it is open, and reload", http.StatusBadGateway)
}

// Package websocket is the server's end of the port at which browsers reach a gateway or a table server.
// A WebSocket (RFC 6455) carries exactly the bytes that the node's usual port would:
//
//	socket ─ TLS under a web certificate, unless a proxy has ended it ─ WebSocket ─ the usual TLS, or HTTP for files
//
// The outer TLS is there only because browsers insist on it. Nothing that it or a proxy carries is trusted.
//
// The package keeps no connections. A node accepts those of both ports in one loop, and gives them slots and turns from one
// connlimit.Queue, so each of its limits covers both. An open WebSocket has no goroutine and no buffer.
package websocket

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/wsconn"
)

// maxRequest limits the HTTP request that opens a WebSocket. A browser's takes about 600 bytes, and proxies and cookies add to that.
const maxRequest = 16 << 10

// Config describes a port. It needs Certificate, Proxies or both.
type Config struct {
	// Addresses are those that the port has bound.
	Addresses []net.Addr
	// Certificate, if set, returns the web certificate for each handshake. Otherwise the port speaks plain HTTP.
	Certificate func() *tls.Certificate
	// Proxies, if there are any, are the only addresses that may connect. They must name each client in X-Forwarded-For.
	Proxies []netip.Prefix
}

// A Port opens WebSockets. It is safe for concurrent use.
type Port struct {
	cfg    Config
	secure *connlimit.Server // nil without a certificate
}

// New returns a port.
func New(cfg Config) *Port {
	p := &Port{cfg: cfg}
	if cfg.Certificate != nil {
		p.secure = connlimit.NewWebServer(&tls.Config{
			NextProtos:     []string{"http/1.1"},
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return cfg.Certificate(), nil },
		})
	}
	return p
}

// Took reports whether a connection came to this port. A nil Port takes none.
func (p *Port) Took(conn net.Conn) bool {
	if p == nil {
		return false
	}
	local := addressOf(conn.LocalAddr())
	return slices.ContainsFunc(p.cfg.Addresses, func(a net.Addr) bool {
		bound := addressOf(a)
		return bound.Port() == local.Port() && (bound.Addr().IsUnspecified() || bound.Addr() == local.Addr())
	})
}

func addressOf(a net.Addr) netip.AddrPort {
	parsed, _ := netip.ParseAddrPort(a.String())
	return netip.AddrPortFrom(parsed.Addr().Unmap().WithZone(""), parsed.Port())
}

var (
	errStranger = errors.New("the peer is not one of the proxies")
	errNoClient = ws.RejectConnectionError(ws.RejectionStatus(http.StatusBadRequest),
		ws.RejectionReason("the proxy must put the client's IP address at the end of X-Forwarded-For"))
)

// Open makes a connection's handshakes, and returns the stream inside it and the client's address. It
// computes only in the slot's turns, and closes the slot after timeout. After an error, the caller must close it.
//
// The stream's reads may time out and be repeated, so the socket below can be one that never waits.
func (p *Port) Open(slot *connlimit.Pending, timeout time.Duration) (stream net.Conn, client netip.Addr, err error) {
	peer := addressOf(slot.RemoteAddr()).Addr()
	proxied := len(p.cfg.Proxies) > 0
	if proxied && !slices.ContainsFunc(p.cfg.Proxies, func(proxy netip.Prefix) bool { return proxy.Contains(peer) }) {
		return nil, client, errStranger
	}

	timer := time.AfterFunc(timeout, func() { slot.Close() })
	defer timer.Stop()
	below := slot.Conn
	if p.secure != nil {
		if below, err = p.secure.HandshakeInSlot(slot, timeout); err != nil {
			return nil, client, err
		}
	}

	client, err = upgrade(below, proxied)
	if !proxied {
		client = peer
	}
	return wsconn.New(below, slot.Conn, ws.StateServerSide), client, err
}

// upgrade answers the HTTP request. Any path and any origin will do, since a connection has no cookie or other
// authority that a foreign page could borrow. No extension is agreed, so nothing is compressed.
func upgrade(conn net.Conn, proxied bool) (client netip.Addr, err error) {
	upgrader := ws.Upgrader{
		OnHeader: func(name, value []byte) error {
			if proxied && string(name) == "X-Forwarded-For" {
				client = lastAddress(value)
			}
			return nil
		},
		OnBeforeUpgrade: func() (ws.HandshakeHeader, error) {
			if proxied && !client.IsValid() {
				return nil, errNoClient
			}
			return nil, nil
		},
	}
	_, err = upgrader.Upgrade(struct {
		io.Reader
		io.Writer
	}{io.LimitReader(conn, maxRequest), conn})
	return client, err
}

// lastAddress returns what the nearest proxy has added to a list. The client can forge all that comes before.
func lastAddress(list []byte) netip.Addr {
	last := string(bytes.TrimSpace(list[bytes.LastIndexByte(list, ',')+1:]))
	if host, _, err := net.SplitHostPort(last); err == nil { // some proxies add the port
		last = host
	}
	address, _ := netip.ParseAddr(last)
	return address.Unmap().WithZone("")
}

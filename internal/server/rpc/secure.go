package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
)

// Every connection between servers is made here. Each presents the node's current
// certificate, and is closed when the peer's certificate is revoked or expires.
//
// Two exceptions let a lapsed certificate be renewed. Each rests on a valid renewal of the
// same key, which the side that makes the exception holds. An operator reaches the replicas
// that it is renewing, and a replica lets a node fetch its renewal and nothing else.
//
// Each side first applies any revocation that the other's certificate carries, since that can undo
// a thief's revocation of this very peer. See netconf.Network.LearnFrom.

// Dial connects to a node at the given address.
func Dial(ctx context.Context, node *config.Node, to netconf.ID, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	d := nodeDialer{node, address}
	raw, err := d.connect(ctx, to)
	if err != nil {
		return nil, err
	}
	return d.handshake(ctx, to, raw)
}

// A nodeDialer dials over TCP and TLS, as a node.
type nodeDialer struct {
	node    *config.Node
	address string // if empty, it comes from the node's routes or from the network configuration
}

func (d nodeDialer) addressOf(to netconf.ID) string {
	listed, _ := d.node.Net.Node(to)
	return cmp.Or(d.address, d.node.Routes[to.String()], listed.Address)
}

// nameOf is a peer's name in the node's Refusals.
func (d nodeDialer) nameOf(to netconf.ID) string { return to.String() + " at " + d.addressOf(to) }

func (d nodeDialer) connect(ctx context.Context, to netconf.ID) (net.Conn, error) {
	node := d.node
	if !node.MayDial(to) {
		return nil, errStale
	}
	if err := node.Refusals.Pausing(d.nameOf(to)); err != nil {
		return nil, err
	}

	dialer := net.Dialer{Control: tune(node.PaceMbit)}
	if node.Source != "" {
		dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(node.Source)}
	}
	return dialer.DialContext(ctx, "tcp", d.addressOf(to))
}

func (d nodeDialer) handshake(ctx context.Context, to netconf.ID, raw net.Conn) (net.Conn, error) {
	if to.Position != d.node.ID.Position {
		raw = counted{raw, &d.node.Traffic.WANBytes}
	}
	secure := func() (net.Conn, error) { return authenticate(ctx, d.node, to, raw) }
	if d.node.ID.Role == netconf.Operator {
		return secure() // its few calls may themselves end the refusals, by a renewal
	}
	conn, err := d.node.Refusals.Dial(d.nameOf(to), secure)
	if err != nil {
		raw.Close()
	}
	return conn, err
}

// authenticate runs the caller's side of TLS.
func authenticate(ctx context.Context, node *config.Node, to netconf.ID, raw net.Conn) (net.Conn, error) {
	cfg := node.Present(node.Net.DialTLS(to))
	cfg.DynamicRecordSizingDisabled = true
	if renewal := node.Renewal(to); renewal != nil && node.ID.Role == netconf.Operator {
		cfg.VerifyConnection = nil // Watch checks the renewal in place of what is presented
		conn, err := connlimit.PinnedClient(ctx, raw, cfg, renewal[0])
		if errors.Is(err, connlimit.ErrOtherKey) {
			err = fmt.Errorf("%w; if it was enrolled after this folder's backup, copy cert.pem from its machine to certs/%v.pem", err, to)
		}
		if err != nil {
			return nil, err
		}
		return watched{conn, node.Net.Watch(to, renewal, raw)}, nil
	}

	verify := cfg.VerifyConnection
	cfg.VerifyConnection = func(s tls.ConnectionState) error {
		node.Net.LearnFrom(s.PeerCertificates)
		err := verify(s)
		if errors.Is(err, netconf.ErrRevoked) {
			return &tls.CertificateVerificationError{UnverifiedCertificates: s.PeerCertificates, Err: err} // so that Refusals counts it
		}
		return err
	}
	conn, err := connlimit.Client(ctx, raw, cfg)
	if err != nil {
		return nil, err
	}
	return watched{conn, node.Net.Watch(to, conn.ConnectionState().PeerCertificates, raw)}, nil
}

type watched struct {
	net.Conn
	release func()
}

func (c watched) Close() error {
	c.release()
	return c.Conn.Close()
}

type counted struct {
	net.Conn
	total *atomic.Int64
}

func (c counted) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.total.Add(int64(n))
	return n, err
}

func (c counted) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.total.Add(int64(n))
	return n, err
}

// Peer is the node at the other end of a connection that a node has accepted.
func Peer(s *tls.ConnectionState) netconf.ID {
	id, _ := netconf.Named(s.PeerCertificates[0]) // the handshake verified it
	return id
}

// ServeTLS runs a server of HTTP/1.1 for the nodes of one group.
func ServeTLS(server *http.Server, l net.Listener, node *config.Node, only *Group) error {
	var releases sync.Map
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		conn := c.(*accepted)
		releases.Store(c, watchCaller(node, conn, conn.ConnectionState().PeerCertificates))
		return ctx
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state != http.StateClosed {
			return
		}
		if release, ok := releases.LoadAndDelete(c); ok {
			release.(func())()
		}
	}
	return server.Serve(listenTLS(l, node, only))
}

// listenTLS admits the network's nodes, or only those of one group. With no group it admits lapsed peers too.
func listenTLS(l net.Listener, node *config.Node, only *Group) net.Listener {
	cfg := node.Present(node.Net.ListenTLS(node.TLS))
	cfg.DynamicRecordSizingDisabled = true
	verify := cfg.VerifyConnection
	cfg.VerifyConnection = func(s tls.ConnectionState) error {
		if from := Peer(&s); only != nil && *only != (Group{from.Position, from.Role}) {
			return ErrForbidden
		}
		node.Net.LearnFrom(s.PeerCertificates)
		if only == nil && node.RenewalOfLapsed(s.PeerCertificates) != nil {
			return nil
		}
		return verify(s)
	}

	organisationOf := func(s tls.ConnectionState) int { return organisation(node, Peer(&s).Position) }
	return newListener(l, cfg, organisationOf, serverAddresses(node)...)
}

// watchCaller counts a new connection, and closes it when chain is no longer valid.
func watchCaller(node *config.Node, conn *accepted, chain []*x509.Certificate) (release func()) {
	peer := Peer(new(conn.ConnectionState()))
	if peer.Role != netconf.Operator {
		node.Traffic.Handshakes.Add(1)
	}
	return node.Net.Watch(peer, chain, conn.NetConn())
}

// organisation numbers a position as a listener does: 0 is the node's own.
func organisation(node *config.Node, position int) int {
	if position == node.ID.Position {
		return 0
	}
	return position
}

// serverAddresses lists every server in the newest configuration.
func serverAddresses(node *config.Node) []listedAddress {
	var listed []listedAddress
	for i, position := range node.Net.Newest().Positions {
		for _, server := range slices.Concat(position.Replicas, position.Workers, position.Gateways, position.Tables) {
			listed = append(listed, listedAddress{organisation(node, i+1), server.Address})
		}
	}
	return listed
}

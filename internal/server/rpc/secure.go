package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	return dial(ctx, node, to, address, new(atomic.Int64), idleTimeout)
}

func dial(ctx context.Context, node *config.Node, to netconf.ID, address string, wan *atomic.Int64, timeout time.Duration) (net.Conn, error) {
	if !node.MayDial(to) {
		return nil, errStale
	}
	connect := func() (net.Conn, error) { return dialOnce(ctx, node, to, address, wan, timeout) }
	if node.ID.Role == netconf.Operator {
		return connect() // its few calls may themselves end the refusals, by a renewal
	}
	return node.Refusals.Dial(to.String()+" at "+address, connect)
}

func dialOnce(ctx context.Context, node *config.Node, to netconf.ID, address string, wan *atomic.Int64, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	dialer := net.Dialer{Control: tune(node.PaceMbit)}
	if node.Source != "" {
		dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(node.Source)}
	}
	raw, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if to.Position != node.ID.Position {
		raw = counted{raw, wan}
	}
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
		return verify(s)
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

// Peer is the node at the other end of a connection that ServeTLS accepted.
func Peer(s *tls.ConnectionState) netconf.ID {
	id, _ := netconf.Named(s.PeerCertificates[0]) // the handshake verified it
	return id
}

// ServeTLS runs server for the network's nodes, or only for those of one group. With no
// group it admits lapsed peers too, so the server's handler must check each request with lapsed.
func ServeTLS(server *http.Server, l net.Listener, node *config.Node, only *Group) error {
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

	var releases sync.Map
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		conn := c.(*accepted)
		s := conn.ConnectionState()
		chain := s.PeerCertificates
		if renewal := node.RenewalOfLapsed(chain); renewal != nil && only == nil {
			chain = renewal
			ctx = context.WithValue(ctx, lapsedKey{}, true)
		}
		releases.Store(c, node.Net.Watch(Peer(&s), chain, conn.NetConn()))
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
	organisationOf := func(s tls.ConnectionState) int { return organisation(node, Peer(&s).Position) }
	return server.Serve(newListener(l, cfg, organisationOf, serverAddresses(node)...))
}

type lapsedKey struct{}

// lapsed reports whether a request's connection was made with a lapsed certificate.
func lapsed(r *http.Request) bool { return r.Context().Value(lapsedKey{}) != nil }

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
		for _, server := range slices.Concat(position.Replicas, position.Workers, position.Gateways) {
			listed = append(listed, listedAddress{organisation(node, i+1), server.Address})
		}
	}
	return listed
}

// Package tabletest runs a network's real table servers in memory, for tests on a fake clock.
// Their ledgers, disks and connections are fakes. It also builds blocks whose cells a test can check.
package tabletest

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/permits"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
	"github.com/harborline/deaddrop/internal/server/table"
)

// Servers is all the table servers of a network's newest edition. It is safe for concurrent use.
type Servers struct {
	Net *netconf.Network
	// MaxConns applies to the servers that start from now on.
	MaxConns int

	replicas [onion.Positions]*rpc.Mux
	keys     [onion.Positions]atomic.Pointer[ed25519.PrivateKey]
	nodes    map[netconf.ID]*node
	mu       sync.Mutex
	cutOff   int // a position, or 0
	passes   Filter
}

type node struct {
	address string
	cert    tls.Certificate
	disk    *Disk

	revoked  bool
	isolated atomic.Bool
	server   *table.Server // nil while it is stopped
	listener *listener
	stop     func()
}

// Start starts every server. Call Close before the bubble ends. The servers ask each other for blocks at
// every Step of the timetable, so stop them while a test skips weeks.
func Start(n *netconf.Network, f *nt.Founders) *Servers {
	s := &Servers{Net: n, MaxConns: table.MaxConns, nodes: map[netconf.ID]*node{}}
	for p := 1; p <= onion.Positions; p++ {
		s.replicas[p-1] = rpc.NewMux(p)
		s.Rekey(p, f.SigningKeys[p-1])
		signing := func([]byte) ed25519.PrivateKey { return *s.keys[p-1].Load() }
		api.Permit.Serve(s.replicas[p-1], permits.Signer{Net: n, Ledger: new(ledger), Signing: signing, Now: time.Now}.Serve)
		for _, id := range n.All(p, netconf.Table) {
			listed, _ := n.Node(id)
			cert := nt.Must(nt.Issue(f.Authorities[p-1], id, time.Now(), netconf.IssuerLife))
			s.nodes[id] = &node{address: listed.Address, cert: cert, disk: new(Disk)}
		}
	}
	s.Resume()
	return s
}

// Resume starts every server that is stopped, with the disk that it had.
func (s *Servers) Resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.nodes {
		s.start(id)
	}
}

// Close stops every server.
func (s *Servers) Close() {
	for id := range s.nodes {
		s.Stop(id)
	}
}

// Start starts one server, unless it is running.
func (s *Servers) Start(id netconf.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.start(id)
}

func (s *Servers) start(id netconf.ID) {
	n := s.nodes[id]
	if n.server != nil {
		return
	}
	call := func(ctx context.Context, to netconf.ID, path string, body []byte) []byte {
		return s.Call(ctx, id, rpc.Call{To: to, Path: path, Body: body})
	}
	server := table.New(table.Config{
		Net: s.Net, Self: id, Client: rpc.NewClient(rpctest.Peers(call)), Disk: n.disk, Now: time.Now,
		Log: slog.New(slog.DiscardHandler), MaxConns: s.MaxConns, Processors: 1,
		TLS:         &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{n.cert}, SessionTicketsDisabled: true},
		InContact:   func() bool { return !n.isolated.Load() },
		Certificate: func() *tls.Certificate { return &n.cert },
	})

	ctx, cancel := context.WithCancel(context.Background())
	n.server = server
	n.listener = &listener{conns: make(chan net.Conn), closed: ctx.Done()}
	server.Accept(ctx, n.listener)
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx) })
	n.stop = func() {
		cancel()
		running.Wait()
	}
}

// Stop stops one server. It then refuses connections.
func (s *Servers) Stop(id netconf.ID) {
	s.mu.Lock()
	s.nodes[id].server = nil
	stop := s.nodes[id].stop
	s.mu.Unlock()
	stop()
}

// Revoke makes all other nodes refuse a server's calls, as package rpc does. Clients do not hear of it.
func (s *Servers) Revoke(id netconf.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nodes[id].revoked = true
}

// Rekey sets the key with which a position's replicas sign permits.
func (s *Servers) Rekey(position int, key ed25519.PrivateKey) { s.keys[position-1].Store(&key) }

// CutOff keeps one position's servers from copying blocks to or from the others. Zero ends that.
func (s *Servers) CutOff(position int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cutOff = position
}

// Isolate cuts a server off from all other nodes, its replicas included, or ends that. Clients still reach it.
func (s *Servers) Isolate(id netconf.ID, isolated bool) { s.nodes[id].isolated.Store(isolated) }

// A Filter decides whether a call between two table servers arrives. It may also delay the call.
type Filter func(ctx context.Context, from netconf.ID, call rpc.Call) bool

// SetFilter applies a filter to all later calls.
func (s *Servers) SetFilter(passes Filter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.passes = passes
}

// Disk returns a server's disk.
func (s *Servers) Disk(id netconf.ID) *Disk { return s.nodes[id].disk }

// Certificate returns a server's certificate and key, with which a test can play a corrupt one.
func (s *Servers) Certificate(id netconf.ID) tls.Certificate { return s.nodes[id].cert }

// Report returns a running server's report.
func (s *Servers) Report(id netconf.ID) health.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	report := health.Report{Majority: true}
	s.nodes[id].server.Report(&report)
	return report
}

// Call makes a call to a table server or a replica. It returns nil for a refusal.
func (s *Servers) Call(ctx context.Context, from netconf.ID, call rpc.Call) []byte {
	var handler http.Handler
	s.mu.Lock()
	switch to := s.nodes[call.To]; {
	case s.nodes[from] != nil && (s.nodes[from].revoked || s.nodes[from].isolated.Load()):
	case to != nil && to.isolated.Load():
	case (from.Position == s.cutOff) != (call.To.Position == s.cutOff):
	case call.To.Role == netconf.Replica:
		handler = s.replicas[call.To.Position-1]
	case to != nil && to.server != nil:
		handler = to.server
	}
	passes := s.passes
	s.mu.Unlock()
	if handler == nil || (passes != nil && call.To.Role == netconf.Table && !passes(ctx, from, call)) {
		return nil
	}
	return rpctest.Call(ctx, handler, from, call.Path, call.Body)
}

// At returns the table server that has an address, if one does.
func (s *Servers) At(address string) (netconf.ID, bool) {
	for id, n := range s.nodes {
		if n.address == address {
			return id, true
		}
	}
	return netconf.ID{}, false
}

// Dial can be used in place of net.Dialer's DialContext.
func (s *Servers) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	return s.DialFrom(ctx, net.IPv4(192, 0, 2, 1), address)
}

// DialFrom is Dial from a given address.
func (s *Servers) DialFrom(ctx context.Context, source net.IP, address string) (net.Conn, error) {
	id, ok := s.At(address)
	if !ok {
		return nil, errors.New("no table server has that address")
	}
	s.mu.Lock()
	l := s.nodes[id].listener
	s.mu.Unlock()

	near, far := net.Pipe()
	select {
	case l.conns <- addressed{far, source}:
		return near, nil
	case <-l.closed:
		return nil, errors.New("connection refused")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

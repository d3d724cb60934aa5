package rpc

import (
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

type countingListener struct {
	net.Listener
	accepted atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.accepted.Add(1)
	return conn, err
}

// A node whose clock is days wrong finds every certificate outside its dates, whether it calls or
// is called. Each of its peers has many calls that it repeats, and these must not each cost a handshake.
func TestAPeerThatRefusesCertificatesIsNotDialledForEveryCall(t *testing.T) {
	n, founders := nt.Found()
	caller := netconf.ID{Position: 1, Role: netconf.Replica}
	called := netconf.ID{Position: 1, Role: netconf.Replica, Index: 1}
	issuer := nt.Must(founders.Authorities[0].Delegate(time.Now(), time.Hour))

	for name, outdated := range map[string]netconf.ID{"the caller refuses": called, "the peer refuses": caller} {
		t.Run(name, func(t *testing.T) {
			l := &countingListener{Listener: nt.Must(net.Listen("tcp", "127.0.0.1:0"))}
			defer l.Close()
			address := l.Addr().String()
			node := func(id netconf.ID) *config.Node {
				life := time.Hour
				if id == outdated {
					life = -time.Hour
				}
				return &config.Node{
					File: config.File{Routes: map[string]string{called.String(): address}},
					ID:   id, Net: n, TLS: nt.Must(issuer.Issue(id, time.Now(), life)),
				}
			}
			go Serve(t.Context(), l, node(called), NewMux(1), slog.New(slog.DiscardHandler))

			self := node(caller)
			client := Connect(self)
			began := time.Now()
			for range 50 {
				if _, err := client.Do(t.Context(), Call{To: called, Path: PingPath}); err == nil {
					t.Fatal("an expired certificate was accepted")
				}
				if conn, err := Dial(t.Context(), self, called, address); err == nil { // as the ledger does
					conn.Read(make([]byte, 1))
					conn.Close()
				}
			}

			// The limit grows with the time taken, so a slow machine cannot fail the test.
			took := time.Since(began)
			if dials := l.accepted.Load(); dials > 20+2*int64(took.Seconds()) {
				t.Errorf("100 attempts in %v made %d handshakes", took, dials)
			}
		})
	}
}

func TestARevokedPeerThatStillRunsIsNotDialledForEveryCall(t *testing.T) {
	n, founders := nt.Found()
	caller := netconf.ID{Position: 1, Role: netconf.Replica}
	called := netconf.ID{Position: 1, Role: netconf.Replica, Index: 1}
	node := func(id netconf.ID) *config.Node {
		return &config.Node{ID: id, Net: n, TLS: nt.Must(nt.Issue(founders.Authorities[0], id, time.Now(), time.Hour))}
	}
	revoked := node(called)
	if err := n.Revoke(founders.Authorities[0].Revoke(revoked.TLS.Leaf, time.Now())); err != nil {
		t.Fatal(err)
	}
	l := &countingListener{Listener: nt.Must(net.Listen("tcp", "127.0.0.1:0"))}
	defer l.Close()
	go Serve(t.Context(), l, revoked, NewMux(1), slog.New(slog.DiscardHandler))

	self := node(caller)
	began := time.Now()
	for range 100 {
		if _, err := Dial(t.Context(), self, called, l.Addr().String()); !errors.Is(err, netconf.ErrRevoked) {
			t.Fatalf("a dial ended with %v", err)
		}
	}
	took := time.Since(began)
	if dials := l.accepted.Load(); dials > 20+2*int64(took.Seconds()) {
		t.Errorf("100 attempts in %v made %d handshakes", took, dials)
	}
}

// The caller runs in a bubble, whose clock starts in the year 2000. The peer has the machine's clock.
func TestBugAReplicaWhoseClockIsDaysWrongStillReachesTheOthers(t *testing.T) {
	if knownbug.Fails(t, "certificate has expired or is not yet valid") {
		return
	}
	n, founders, err := nt.Fresh(nt.Describe(), time.Now())
	if err != nil {
		t.Fatal(err)
	}
	caller := netconf.ID{Position: 1, Role: netconf.Replica}
	called := netconf.ID{Position: 1, Role: netconf.Replica, Index: 1}
	node := func(id netconf.ID) *config.Node {
		return &config.Node{ID: id, Net: n, TLS: nt.Must(nt.Issue(founders.Authorities[0], id, time.Now(), netconf.NodeLife))}
	}
	l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	go Serve(t.Context(), l, node(called), NewMux(1), slog.New(slog.DiscardHandler))

	self := node(caller)
	dial := func(t *testing.T) {
		conn, err := Dial(t.Context(), self, called, l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	dial(t)
	bubble.Test(t, dial)
}

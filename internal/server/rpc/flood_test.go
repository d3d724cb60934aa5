package rpc

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A renumberingListener gives each connection the source address that the test chooses.
type renumberingListener struct {
	net.Listener
	sources chan net.IP
}

func (l renumberingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &renumberedConn{conn, <-l.sources}, nil
}

type renumberedConn struct {
	net.Conn
	source net.IP
}

func (c renumberedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.source} }

// A distant peer's handshake takes a round trip, and in that time a flood can open more
// connections than the listener holds.
func TestAFloodDoesNotDisplaceAPeersHandshake(t *testing.T) {
	effort.SkipUnlessFull(t)
	n, founders := nt.Found()
	id := netconf.ID{Position: 1, Role: netconf.Worker}
	cert := nt.Must(nt.Issue(founders.Authorities[0], id, time.Now(), time.Hour))
	tcp := renumberingListener{nt.Must(net.Listen("tcp", "127.0.0.1:0")), make(chan net.IP)}
	guest := func(s tls.ConnectionState) int {
		if s.NegotiatedProtocol == "corrupt" {
			return 2
		}
		return 0
	}
	l := newListener(tcp, &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"corrupt"}}, guest)
	defer l.Close()

	connect := func(source net.IP) net.Conn {
		conn := nt.Must(net.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		tcp.sources <- source
		return conn
	}
	outlast := func(flood string, source func(int) net.IP) {
		peer := connect(net.IPv4(192, 0, 2, 1))
		for i := range maxHandshakes + 10 {
			connect(source(i))
		}
		if err := tls.Client(peer, n.DialTLS(id)).Handshake(); err != nil {
			t.Fatalf("after a flood from %s: %v", flood, err)
		}
		nt.Must(l.Accept()).Close()
	}

	outlast("one address", func(int) net.IP { return net.IPv4(10, 0, 0, 0) })
	// The peer has now authenticated once, so its address is known.
	outlast("many addresses", func(i int) net.IP { return net.IPv4(10, 1, byte(i>>8), byte(i)) })

	corruptAddress := func(i int) net.IP { return net.IPv4(10, 2, byte(i>>8), byte(i)) }
	corrupt := n.DialTLS(id)
	corrupt.NextProtos = []string{"corrupt"}
	for i := range maxHandshakes + 10 {
		conn := tls.Client(connect(corruptAddress(i)), corrupt)
		if err := conn.Handshake(); err != nil {
			t.Fatal(err)
		}
		nt.Must(l.Accept()).Close()
		conn.Close()
	}
	outlast("a corrupt organisation's many known addresses", corruptAddress)
}

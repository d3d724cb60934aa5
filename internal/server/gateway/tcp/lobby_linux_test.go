package tcp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/dualstack"
	"github.com/harborline/deaddrop/internal/lab/fakedns"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestALobbyEmptiesTheQueuesOfBothFamilies(t *testing.T) {
	addresses := fakedns.UseLoopback(t)
	l := nt.Must(dualstack.Listen(t.Context(), "gateway.example:0", func(address string) (net.Listener, error) { return net.Listen("tcp", address) }))
	defer l.Close()
	lobby := NewLobby(l)
	defer func() { lobby.Expire(time.Now()) }()

	const first = 'G'
	for _, ip := range addresses {
		for range 2 { // the merged listener may take one
			conn := nt.Must(net.Dial("tcp", netip.AddrPortFrom(ip, uint16(l.Addr().(*net.TCPAddr).Port)).String()))
			defer conn.Close()
			conn.Write([]byte{first})
		}
	}

	reached := map[string]bool{}
	for began := time.Now(); len(reached) < len(addresses); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the lobby has had connections only at %v", reached)
		}
		lobby.Fill(1, 10)
		if conn := lobby.Take(KindOf(first)); conn != nil {
			reached[conn.LocalAddr().String()] = true
			conn.Close()
		}
	}
}

// Behind a proxy a WebSocket begins with GET, and must not take the place of a reader of boards.
func TestALobbyTakesNobodyAtAHandshakeListenerForAReader(t *testing.T) {
	l := HandshakeListener{nt.Must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)}
	defer l.Close()
	lobby := NewLobby(l)
	conn := nt.Must(net.Dial("tcp", l.Addr().String()))
	defer conn.Close()
	conn.Write([]byte("GET"))

	for len(lobby.waiting[Others])+len(lobby.waiting[Readers]) == 0 {
		lobby.Fill(1, 1)
	}
	if len(lobby.waiting[Readers]) > 0 {
		t.Error("it waits as a reader")
	}
	lobby.Expire(time.Now())
}

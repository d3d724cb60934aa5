package gateway

import (
	"net/netip"
	"testing"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// BenchmarkHandshake is a first ticket by datagram, but for the system calls.
func BenchmarkHandshake(b *testing.B) {
	g := newBench(b.Context())
	defer g.stop()
	from := netip.MustParseAddrPort("192.0.2.1:1")
	key := g.keys.Newest()
	hello, _, err := nt.Must(key.Signed.Verify(g.Net)).Hello(key.Cookie(from.Addr(), 0, 1), 0, 1)
	query := wire.KeyQuery{}.Append(nil)
	datagrams := []Datagram{{Peer: from, Data: query}, {Peer: from, Data: query}, {Peer: from, Data: nt.Must(hello, err)}}

	for b.Loop() {
		g.handleDatagrams(g.in, datagrams)
		h := g.hellos.take()
		g.answerHello(g.in.out, h)
		g.hellos.free.Put(h)
	}
	if g.in.out.flush(); g.sent != 3*b.N {
		b.Errorf("%d handshakes got %d responses", b.N, g.sent)
	}
}

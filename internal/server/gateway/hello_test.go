package gateway

import (
	"net/netip"
	"testing"
	"time"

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

// In a cold start the queue is full, and most of its Hellos have a prefix of their own.
func TestThePaceOfHellosGrowsWithThePrefixesThatWait(t *testing.T) {
	for prefixes, want := range map[int]int{1: 4_010, 256: 6_560, 10_000: 104_000} {
		q := newHelloQueue()
		for k := range 10_000 {
			prefix := k % prefixes
			address := netip.AddrFrom4([4]byte{10, byte(prefix >> 8), byte(prefix), 1})
			q.add(new(wire.Hello), peer{ip: address.As16(), port: uint16(k)})
		}

		now := time.Now()
		var wait time.Duration
		for range want {
			wait = q.pace(now)
		}
		if took := wait + helloBurst; took.Round(time.Millisecond) != time.Second {
			t.Errorf("with %d prefixes, %d Hellos take %v, want a second", prefixes, want, took)
		}
	}
}

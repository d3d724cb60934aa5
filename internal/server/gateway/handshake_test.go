package gateway_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// exchange sends a datagram, and returns those that come back to its address.
func (s *server) exchange(d gateway.Datagram) [][]byte {
	s.in <- d
	time.Sleep(100 * time.Millisecond)
	return s.sentTo(d.Peer)
}

// hello fetches the handshake key and a cookie, and makes a Hello for the open round.
func (s *server) hello(from netip.AddrPort) (gateway.Datagram, wire.Exchange) {
	s.Helper()
	var signed wire.SignedKey
	var cookie ticket.Cookie
	for half := range uint8(2) {
		query := wire.KeyQuery{Half: half}.Append(nil)
		got := s.exchange(gateway.Datagram{Peer: from, Data: query})
		if len(got) != 1 || len(got[0]) > len(query) {
			s.Fatalf("a query for the key got %d datagrams, or too long a one", len(got))
		}
		h := nt.Must(wire.ParseKeyHalf(got[0]))
		signed[half] = *h.Bytes
		cookie = h.Cookie
	}

	hello, x, err := nt.Must(signed.Verify(s.net)).Hello(cookie, uint16(s.index), s.net.RoundAt(time.Now()))
	return gateway.Datagram{Peer: from, Data: nt.Must(hello, err)}, x
}

func TestAHandshakeByDatagram(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		s, other := f.start(0), f.start(1)
		c := &client{address: netip.MustParseAddrPort("[2001:db8::1]:1")}
		hello, x := s.hello(c.address)
		got := s.exchange(hello)
		if len(got) != 1 || len(got[0]) > len(hello.Data) {
			f.Fatalf("a Hello got %d datagrams, or too long a one", len(got))
		}

		w := nt.Must(x.OpenWelcome(got[0]))
		var state [1]ticket.State
		f.issuer.Read(state[:], []ticket.Ticket{w.Credential.Ticket}, 1)
		if want := (ticket.State{Serial: w.Serial, Prefix: ticket.PrefixOf(c.address.Addr()), Handshake: 1}); state[0] != want {
			f.Errorf("the ticket holds %+v, want %+v", state[0], want)
		}
		if w.Status != wire.Ready || (response{answer: &w.Answer}).keysRound() != 1 || w.Share != wire.Everybody || !w.Statement.Verify(f.net) {
			f.Errorf("the Welcome is %+v", w)
		}

		c.Credential = w.Credential
		if got := c.ask(other, upload(1)); got.only() != wire.Accepted {
			f.Errorf("at another gateway, the ticket got %v", got)
		}
	})
}

// The ticket's prefix decides its place in a flood, so it must be one at which the sender can receive.
func TestAHelloNeedsARecentCookieForItsAddressAndGateway(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		s, other := f.start(0), f.start(1)
		good, _ := s.hello(addressOf(0))
		got := slices.Concat(s.exchange(gateway.Datagram{Peer: addressOf(1), Data: good.Data}), other.exchange(good))
		for _, at := range []int{0, 3, 4, 15, 16, 17, wire.HelloSize - 30, wire.HelloSize - 1} {
			changed := bytes.Clone(good.Data)
			changed[at] ^= 1
			got = append(got, s.exchange(gateway.Datagram{Peer: good.Peer, Data: changed})...)
		}
		if len(got) > 0 {
			f.Errorf("bad Hellos got %d responses", len(got))
		}

		f.sleepUntil(2, time.Second)
		if len(s.exchange(good)) != 1 {
			f.Error("the cookie did not last for a period")
		}
		f.sleepUntil(3, time.Second)
		if len(s.exchange(good)) > 0 {
			f.Error("the cookie lasted for three periods")
		}
	})
}

func TestAGatewayWithoutAKeyMakesNoHandshake(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.keys = nil
		s := f.start(0)
		conn := s.connect()
		began := time.Now()
		listen(conn, period)
		if got := s.exchange(gateway.Datagram{Peer: addressOf(0), Data: wire.KeyQuery{}.Append(nil)}); len(got)+len(conn.welcomes) > 0 || time.Since(began) > time.Second {
			f.Error("it responded, or kept a connection waiting")
		}
	})
}

// In a storm such answers would take all the time, and keep every later one too late as well.
func TestAQueryThatItsClientHasGivenUpIsNotAnswered(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		for age, want := range map[time.Duration]int{time.Second: 1, period / 2: 0} {
			if got := s.exchange(gateway.Datagram{Peer: addressOf(0), Data: wire.KeyQuery{}.Append(nil), Age: age}); len(got) != want {
				f.Errorf("a query that had waited for %v got %d responses", age, len(got))
			}
		}
	})
}

// It has a twentieth of a core, so a Hello takes 4 ms of its time.
func TestHandshakesTakeOnlyAPartOfAnOverloadedGatewaysTime(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period*3/4)
		hellos := make([]gateway.Datagram, 30)
		for k := range hellos {
			hellos[k], _ = s.hello(addressOf(k))
		}
		s.sleepUntil(3, -period/2)
		m.fallShort(s, 3, 5)

		for _, hello := range hellos {
			s.in <- hello
		}
		welcomesIn := func(d time.Duration) (n int) {
			time.Sleep(d)
			for _, hello := range hellos {
				n += len(s.sentTo(hello.Peer))
			}
			return n
		}
		if soon, later := welcomesIn(250*time.Millisecond), welcomesIn(time.Second); later == 0 || soon+later != len(hellos) {
			s.Errorf("it made %d handshakes in a quarter of a second, and %d in the next second", soon, later)
		}
	})
}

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

// A slowSocket takes welcomeCost for each Welcome, which stands for the key exchange, and outcomeCost for each Outcome.
type slowSocket struct{ gateway.Socket }

const welcomeCost, outcomeCost = time.Millisecond, 20 * time.Millisecond

func (s slowSocket) WriteBatch(datagrams []gateway.Datagram) {
	for _, d := range datagrams {
		time.Sleep(map[int]time.Duration{wire.WelcomeSize: welcomeCost, wire.OutcomeSize: outcomeCost}[len(d.Data)])
	}
	s.Socket.WriteBatch(datagrams)
}

func slowly(cfg *gateway.Config) { cfg.Sockets[0] = slowSocket{cfg.Sockets[0]} }

func TestHandshakesGiveWayToOutcomesButNeverStop(t *testing.T) {
	const uploaders, hellos = 50, 1000
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, slowly)
		hello, _ := s.hello(addressOf(uploaders))
		round := f.net.RoundAt(time.Now())
		for k := range uploaders {
			s.newClient(k).send(s, upload(round))
		}

		s.sleepUntil(round, commitTime+outcomeCost)
		welcomes := s.floodWithHellos(hello, hellos)
		time.Sleep(uploaders * outcomeCost * 8 / 10)
		if got := welcomes(); got < 80 || got > 112 {
			f.Errorf("beside the outcomes, it made %d handshakes in the time for 800", got)
		}
		time.Sleep(uploaders*outcomeCost*2/10 + 400*welcomeCost)
		if got := welcomes(); got < 480 {
			f.Errorf("with time for 400 more after the outcomes, it had made %d", got)
		}
	})
}

// The machine's worker then needs the cores for the round's transfers.
func TestHandshakesGiveWayToBusyCoresOnlyUntilTheCommit(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, slowly, func(cfg *gateway.Config) { cfg.CoresAreBusy = func() bool { return true } })
		hello, _ := s.hello(addressOf(0))
		welcomesFrom := func(offset time.Duration) int {
			s.sleepUntil(1, offset)
			welcomes := s.floodWithHellos(hello, 800)
			earlier := welcomes()
			time.Sleep(800 * welcomeCost)
			return welcomes() - earlier
		}

		before, during, after := welcomesFrom(-2*time.Second), welcomesFrom(0), welcomesFrom(2*commitTime)
		if before < 700 || during == 0 || during > 112 || after < 700 {
			f.Errorf("in the time for 800 handshakes, it made %d before the deadline, %d after it, and %d after the commit", before, during, after)
		}
	})
}

// Its clients have sent another Hello by then, and each would cost two key exchanges.
func TestAHelloThatHasWaitedForItsRepeatIsNotOpened(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, slowly)
		hello, _ := s.hello(addressOf(0))
		welcomes := s.floodWithHellos(hello, 2000)
		time.Sleep(period)
		if took := time.Duration(welcomes()) * welcomeCost; took < time.Second || took > 1600*time.Millisecond {
			f.Errorf("it opened Hellos for %v", took)
		}
	})
}

func TestHandshakesTakeOnlyAPartOfAStarvedGatewaysTime(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period/2)
		m.fallShort(s, 3, 0)
		s.sleepUntil(4, -period*3/4)
		hello, _ := s.hello(addressOf(0))

		welcomes := s.floodWithHellos(hello, 200)
		time.Sleep(800 * welcomeCost)
		if soon := welcomes(); soon == 0 || soon > 112 {
			s.Errorf("it made %d handshakes in the time for 800", soon)
		}
	}, slowly)
}

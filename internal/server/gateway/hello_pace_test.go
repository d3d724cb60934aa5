package gateway_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// floodWithHellos repeats one Hello from many ports, which costs its sender no key exchange.
// The function that it returns counts the Welcomes so far.
func (s *server) floodWithHellos(hello gateway.Datagram, hellos int) (answered func() int) {
	from := hello.Peer
	port := func(k int) netip.AddrPort { return netip.AddrPortFrom(from.Addr(), uint16(2000+k)) }
	for k := range hellos {
		hello.Peer = port(k)
		s.in <- hello
	}

	welcomes := 0
	return func() int {
		for k := range hellos {
			welcomes += len(s.sentTo(port(k)))
		}
		return welcomes
	}
}

// Promise P39. The address may also be a carrier's NAT, whose clients all need a ticket after a revocation.
func TestOneAddressCannotBuyKeyExchangesWithoutLimit(t *testing.T) {
	const hellos = 4000
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		newcomer, _ := s.hello(addressOf(1))
		hello, _ := s.hello(addressOf(0))
		answered := s.floodWithHellos(hello, hellos)

		time.Sleep(100 * time.Millisecond)
		if got := answered(); got > hellos/4 {
			f.Errorf("one address got %d key exchanges in a tenth of a second", got)
		}

		if len(s.exchange(newcomer)) != 1 {
			f.Error("the flood held up another prefix's Hello")
		}

		time.Sleep(time.Second)
		if got := answered(); got != hellos {
			f.Errorf("in the end, %d of %d Hellos had their Welcome", got, hellos)
		}
	})
}

package ticket

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
)

func issuer(secret byte) *Issuer {
	return NewEpoch(258, &Secret{secret}).Issuer(rand.NewChaCha8([32]byte{}))
}

func TestAnyGatewayReadsWhatAnotherIssued(t *testing.T) {
	// The handshakes lie on both sides of a multiple of 2^24.
	const open = 3<<24 + 5
	r := rand.New(rand.NewPCG(1, 2))
	for n := range 2*lanes + 2 {
		states := make([]State, n)
		for k := range states {
			states[k] = State{Serial: Serial(r.Uint64()), Prefix: Prefix(r.Uint64N(1 << 48)), Handshake: open + 2 - r.Uint64N(30_000)}
			if k%3 > 0 {
				states[k].Accepted = states[k].Handshake + uint64(k%3-1)*65_534
			}
		}
		given, tickets := make([]Credential, n), make([]Ticket, n)
		issuer(1).Issue(given, states)
		for k := range given {
			tickets[k] = given[k].Ticket
		}

		keys, read := make([]ClientKey, n), make([]State, n)
		other := issuer(1)
		other.Keys(keys, tickets)
		other.Read(read, tickets, open)
		for k := range states {
			if read[k] != states[k] || keys[k] != given[k].Key || tickets[k].Epoch() != 2 {
				t.Fatalf("ticket %d of %d: issued %+v, and read %+v", k, n, states[k], read[k])
			}
		}
	}
}

func TestAnAcceptedRoundThatDoesNotFitIsForgotten(t *testing.T) {
	for _, accepted := range []uint64{99, 100 + 65_535, 100 + 65_536} {
		b := make([]byte, stateSize)
		(&State{Handshake: 100, Accepted: accepted}).put(b)
		if got := parseState(b, 100); got != (State{Handshake: 100}) {
			t.Errorf("round %d was read as %+v", accepted, got)
		}
	}
}

// A ticket has no tag, so this is all that protects its state.
func TestAChangedTicketOrAnotherEpochGivesAnotherKey(t *testing.T) {
	given := make([]Credential, 2)
	issuer(1).Issue(given, make([]State, 2))
	tickets := []Ticket{given[1].Ticket}
	for bit := range 8 * Size {
		changed := given[0].Ticket
		changed[bit/8] ^= 1 << (bit % 8)
		tickets = append(tickets, changed)
	}
	keys := make([]ClientKey, len(tickets)+1)
	issuer(1).Keys(keys, tickets)
	issuer(2).Keys(keys[len(tickets):], []Ticket{given[0].Ticket})

	seen := map[ClientKey]bool{given[0].Key: true}
	for k, key := range keys {
		if seen[key] {
			t.Fatalf("key %d is not new", k)
		}
		seen[key] = true
	}
}

func TestTicketsOfOneChainLookUnrelated(t *testing.T) {
	given, states := make([]Credential, 4000), make([]State, 4000)
	issuer(1).Issue(given, states)
	for bit := 8; bit < 8*Size; bit++ {
		set := 0
		for _, c := range given {
			set += int(c.Ticket[bit/8] >> (bit % 8) & 1)
		}
		if set < 1800 || set > 2200 {
			t.Errorf("bit %d is set in %d of %d tickets", bit, set, len(given))
		}
	}
}

func TestACookieBindsItsAddressGatewayRoundAndEpoch(t *testing.T) {
	e := NewEpoch(1, &Secret{1})
	a, b := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	c := e.Cookie(a, 3, 70_000)
	if c.Round() != 70_000 || c != e.Cookie(netip.AddrFrom16(a.As16()), 3, c.Round()) {
		t.Error("the cookie cannot be made again")
	}
	for k, other := range []Cookie{e.Cookie(b, 3, 70_000), e.Cookie(a, 4, 70_000), e.Cookie(a, 3, 70_001), NewEpoch(1, &Secret{2}).Cookie(a, 3, 70_000)} {
		if [12]byte(other[4:]) == [12]byte(c[4:]) {
			t.Errorf("cookie %d has the same MAC", k)
		}
	}
}

func TestPrefixes(t *testing.T) {
	of := func(s string) Prefix { return PrefixOf(netip.MustParseAddr(s)) }
	same := [][]string{{"192.0.2.1", "192.0.2.255", "::ffff:192.0.2.7"}, {"192.0.3.1"}, {"2001:db8:100::1", "2001:db8:1ff::2"}, {"2001:db8:200::1"}, {"0:c0:200::"}}
	seen := map[Prefix]bool{PrefixOf(netip.Addr{}): true}
	for _, group := range same {
		for _, address := range group {
			if of(address) != of(group[0]) || seen[of(address)] {
				t.Errorf("%s has the wrong prefix", address)
			}
		}
		seen[of(group[0])] = true
	}
}

func TestSecretsAreNotPrinted(t *testing.T) {
	e := NewEpoch(7, &Secret{0xab})
	text := fmt.Sprintf("%v %x %+v %#v %v", Secret{0xab}, ClientKey{0xab}, e, *e, Credential{Key: ClientKey{0xab}}.Key)
	if want := "[redacted] [redacted] epoch 7 epoch 7 [redacted]"; text != want {
		t.Errorf("got %q", text)
	}
}

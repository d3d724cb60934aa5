package ticket

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
)

var (
	sealing  = SealingKey{ID: KeyID{1, 2, 3, 4}, Secret: [32]byte{5}}
	contents = Contents{
		Key: ClientKey{6}, Serial: Serial{7}, Prefix: 8, Handshake: 9, Issued: 10, Accepted: 11,
	}
)

func TestATicketOpensOnlyWholeAndUnderItsKey(t *testing.T) {
	sealed := sealing.Seal(&contents)
	if got, err := sealing.Open(&sealed); err != nil || got != contents {
		t.Fatalf("got %+v, %v", got, err)
	}
	if again := sealing.Seal(&contents); bytes.Equal(again[4:12], sealed[4:12]) {
		t.Error("two tickets share a nonce")
	}

	for i := range sealed {
		changed := sealed
		changed[i] ^= 1
		if _, err := sealing.Open(&changed); !errors.Is(err, ErrInvalid) {
			t.Errorf("with byte %d changed: %v", i, err)
		}
	}
	foreign := SealingKey{ID: sealing.ID}
	if _, err := foreign.Open(&sealed); !errors.Is(err, ErrInvalid) {
		t.Errorf("under another key: %v", err)
	}
}

func TestADatagramIsForOneGatewayAndOneDirection(t *testing.T) {
	const gateway = 3
	sealed := sealing.Seal(&contents)
	key := &contents.Key
	request := AppendRequest(nil, &sealed, key, gateway, RequestID{1}, []byte("frame"), 300)
	response := AppendResponse(nil, key, gateway, RequestID{1}, make([]byte, 260))
	openRequest := func(b []byte, gateway int) error {
		_, _, err := OpenRequest(slices.Clone(b), key, gateway)
		return err
	}
	openResponse := func(b []byte, gateway int) error {
		_, err := OpenResponse(slices.Clone(b), key, gateway)
		return err
	}

	if err := errors.Join(openRequest(request, gateway), openResponse(response, gateway)); err != nil {
		t.Fatal(err)
	}
	reissued := sealing.Seal(&contents)
	for name, err := range map[string]error{
		"a request at another gateway":    openRequest(request, gateway+1),
		"a response from another gateway": openResponse(response, gateway+1),
		"a reflected request":             openResponse(request[Size:], gateway),
		"a reflected response":            openRequest(slices.Concat(sealed[:], response), gateway),
		"a request with another ticket":   openRequest(slices.Concat(reissued[:], request[Size:]), gateway),
		"a truncated request":             openRequest(request[:len(request)-1], gateway),
		"an oversized request":            openRequest(append(slices.Clone(request), 0), gateway),
		"a response with another ID":      openResponse(slices.Concat([]byte{2}, response[1:]), gateway),
	} {
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestPrefixes(t *testing.T) {
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"192.0.2.1", "192.0.2.255", true},
		{"192.0.2.1", "::ffff:192.0.2.7", true},
		{"192.0.2.1", "192.0.3.1", false},
		{"2001:db8::1", "2001:db8:ff:ffff::1", true},
		{"2001:db8::1", "2001:db8:100::1", false},
		{"192.0.2.1", "0:c000:200::", false},
	} {
		if same := PrefixOf(netip.MustParseAddr(c.a)) == PrefixOf(netip.MustParseAddr(c.b)); same != c.same {
			t.Errorf("%s and %s share a prefix: %v", c.a, c.b, same)
		}
	}
}

func TestKeysAreNotPrinted(t *testing.T) {
	if got := fmt.Sprintf("%v %x", sealing, contents.Key); got != "[redacted] [redacted]" {
		t.Errorf("got %s", got)
	}
}

// Only the datagrams that were sealed open, and they open to what was sealed.
func FuzzDatagram(f *testing.F) {
	frame := []byte("frame")
	sealed := sealing.Seal(&contents)
	f.Add(AppendRequest(nil, &sealed, &contents.Key, 0, RequestID{}, frame, 300))
	f.Add(AppendResponse(nil, &contents.Key, 0, RequestID{}, frame))

	f.Fuzz(func(t *testing.T, datagram []byte) {
		frames, err := OpenResponse(slices.Clone(datagram), &contents.Key, 0)
		if err == nil && !bytes.Equal(frames, frame) {
			t.Fatalf("a forged response opened to %q", frames)
		}

		shown, err := TicketOf(datagram)
		if err != nil {
			return
		}
		got, err := sealing.Open(shown)
		if err != nil {
			return
		}
		_, padded, err := OpenRequest(slices.Clone(datagram), &got.Key, 0)
		if got != contents || (err == nil && !bytes.Equal(bytes.TrimRight(padded, "\x00"), frame)) {
			t.Fatalf("a forged request opened to %+v and %q", got, padded)
		}
	})
}

// BenchmarkRound is the cryptography that one client costs a gateway in one round.
func BenchmarkRound(b *testing.B) {
	sealed := sealing.Seal(&contents)
	request := AppendRequest(nil, &sealed, &contents.Key, 0, RequestID{}, nil, 920)
	in := make([]byte, len(request))
	out := make([]byte, 0, MaxSize)
	frames := make([]byte, 535)
	b.ReportAllocs()
	for b.Loop() {
		copy(in, request)
		c, _ := sealing.Open((*Ticket)(in))
		id, _, _ := OpenRequest(in, &c.Key, 0)
		sealed = sealing.Seal(&c)
		AppendResponse(out, &c.Key, 0, id, frames)
		AppendResponse(out, &c.Key, 0, id, frames[:156])
		AppendResponse(out, &c.Key, 0, id, frames[:156])
	}
}

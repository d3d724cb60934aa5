package wire

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// docs/vectors has the bytes of each message, and the invalid ones.

func TestTheLengthsAreThoseOfTheSpecification(t *testing.T) {
	got := []int{LongSize, ShortSize, AnswerSize, OutcomeSize, LongDatagram4, LongDatagram6, ShortDatagram, KeyQuerySize, KeyHalfSize, HelloSize, WelcomeSize, PlainWelcomeSize}
	want := []int{323, 83, 394, 130, 552, 572, 130, 711, 710, 1157, 546, 518}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestACountIsRoundedDownByLessThanAnEighth(t *testing.T) {
	if _, known := Count(0).Clients(); known {
		t.Error("zero stands for a number")
	}
	for n := 0; n < 1<<29; n += 1 + n/100 {
		if got, known := CountOf(n).Clients(); !known || got > n || got < n-(n+1)/8 {
			t.Fatalf("%d became %d", n, got)
		}
	}
}

// Anyone can get these two, so they must neither amplify nor pass for requests.
func TestNoResponseOfTheHandshakeLooksLikeARequest(t *testing.T) {
	requests := []int{ShortDatagram, LongDatagram4, LongDatagram6, KeyQuerySize, HelloSize}
	for response, request := range map[int]int{KeyHalfSize: KeyQuerySize, WelcomeSize: HelloSize} {
		if response > request || slices.Contains(requests, response) {
			t.Errorf("a request of %d bytes gets %d", request, response)
		}
	}
}

// One Sealer makes runs of every kind of message, so that its queues fill, and change length, at every point.
func TestASealerLeavesNoMessageUnsealed(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	s := Sealer{Random: source}
	replyKeys := onion.ReplyKeys{{1}, {2}, {3}}

	var checks []func() bool
	var requests [][]byte
	var keys []ticket.ClientKey
	var sent []Request
	for range 200 {
		kind := random.IntN(5)
		for range random.IntN(2*lanes + 2) {
			x := Exchange{Nonce: s.NewNonce(), Gateway: 3}
			source.Read(x.Key[:])
			buffer := bytes.Repeat([]byte{0xff}, MaxDatagram)
			switch kind {
			case 0, 1:
				r := Request{Kind: Claim, Round: uint64(random.Uint32()), Shard: uint16(random.Uint32()), ID: onion.ID(x.Key[:])}
				if kind == 1 {
					r = Request{Kind: Keys, Round: r.Round}
				}
				requests = append(requests, s.Request(buffer, &x, &ticket.Ticket{}, &r))
				keys = append(keys, x.Key)
				sent = append(sent, r)
			case 2:
				a := Answer{Status: Accepted, Share: 7, Congested: random.IntN(2) == 0, HasKeys: true, Keys: PackedKeys{1}, Shard: uint16(random.IntN(onion.MaxShards))}
				b := s.Answer(buffer, &x, &a)
				checks = append(checks, func() bool { return nt.Must(x.OpenAnswer(b)) == a })
			default:
				o := Outcome{Round: 9, Status: Expired, Before: random.Uint64()}
				if kind == 4 {
					o = Outcome{Round: 9, Status: Replied, Reply: replyKeys.Seal(onion.Body{x.Key[0]})}
				}
				o.Shed = x.Key[1]
				b := s.Outcome(buffer, &x, &o)
				checks = append(checks, func() bool { return nt.Must(x.OpenOutcome(b, 9, replyKeys[0].Sealed)) == o })
			}
		}
	}
	s.Flush()

	for k, check := range checks {
		if !check() {
			t.Fatalf("response %d came out changed", k)
		}
	}
	for k := 0; k < len(keys); k += 7 {
		keys[k][0]++
	}
	authentic := make([]bool, len(requests))
	s.OpenRequests(authentic, requests, keys, 3)
	for k, b := range requests {
		if authentic[k] != (k%7 != 0) || (authentic[k] && nt.Must(ParseRequest(b)) != sent[k]) {
			t.Fatalf("request %d: authentic is %v", k, authentic[k])
		}
	}
}

// A reply has no nonce of its own. That is safe only if its mask is no part of the key stream that sealed
// the request, and if a replay gets the very same bytes.
func TestTheMaskOfAReply(t *testing.T) {
	if used := 1 + (LongSize-requestHead+63)/64; maskBlock < used {
		t.Fatalf("a request uses %d blocks, and the mask starts at block %d", used, maskBlock)
	}
	masked := func(seed byte, x Exchange) []byte {
		s := Sealer{Random: rand.NewChaCha8([32]byte{seed})}
		defer s.Flush()
		return s.Outcome(make([]byte, OutcomeSize), &x, &Outcome{Status: Replied})
	}
	first := masked(1, Exchange{})
	if !bytes.Equal(first, masked(2, Exchange{})) {
		t.Error("a restarted gateway gives a replay other bytes")
	}
	if hedged := masked(1, Exchange{Nonce: Nonce{11: 1}}); bytes.Contains(hedged, first[1:9]) || bytes.Contains(first, make([]byte, 8)) {
		t.Error("two copies of a reply can be linked")
	}
}

func TestASpanIsRoundedUpByLessThanASixteenth(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 30 * time.Second, time.Hour} {
		for d := time.Duration(0); d < 7*period; d += 1 + d/100 {
			if got := SpanOf(d, period).Of(period); got < d-1 || got > d+d/16+2*period/spanUnits {
				t.Fatalf("%v of %v became %v", d, period, got)
			}
		}
		if SpanOf(-period, period) != 0 || SpanOf(1000*period, period) != 255 {
			t.Error("a span is not clamped")
		}
	}
}

func FuzzWhatAClientReads(f *testing.F) {
	f.Add(AppendFramed(nil, (&Welcome{Answer: Answer{Status: Ready, HasKeys: true, Shard: 511}}).Plain()))
	f.Add(AppendFramed(nil, make([]byte, AnswerSize)))
	f.Add([]byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := ParseKeyHalf(b); err == nil && !bytes.Equal(h.Append(nil), b) {
			t.Error("a KeyHalf changed")
		}
		message, err := ToClient().Read(bytes.NewReader(b))
		if err != nil {
			return
		}
		if !bytes.HasPrefix(b, AppendFramed(nil, message)) {
			t.Error("a message changed")
		}
		if w, err := ParsePlainWelcome(message); err == nil && nt.Must(ParsePlainWelcome(w.Plain())) != w {
			t.Error("a Welcome changed")
		}
	})
}

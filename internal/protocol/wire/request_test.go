package wire

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

func TestPaddingPaysForEveryAnswer(t *testing.T) {
	const headers = 40 + 8 // IPv6 and UDP
	response := func(frames ...Frame) int {
		size := headers + ticket.ResponseOverhead
		for _, f := range frames {
			size += Size(f)
		}
		return size
	}

	for request, answers := range map[int]int{
		UploadDatagram: response(Waiting{}) + response(Accepted{}, Ticket{}, Announce{}) + response(Outcome{}),
		ClaimDatagram:  response(Waiting{}) + response(Outcome{}),
		HedgeDatagram:  response(Outcome{}),
		PollDatagram:   response(Ticket{}, Announce{}),
	} {
		if answers > headers+request {
			t.Errorf("a request of %d bytes gets %d back", headers+request, answers)
		}
	}
	if ticket.RequestOverhead+Size(Claim{}) > HedgeDatagram {
		t.Error("a Claim does not fit in its datagram")
	}
}

func TestOnlyWholeRequestsParse(t *testing.T) {
	for _, v := range vectors {
		whole := Append(nil, v.frame)
		got, err := ParseRequest(append(whole, 0xff))

		var right bool
		switch f := v.frame.(type) {
		case Upload:
			right = got.Kind == UploadRequest && got.Round == f.Round && *got.Onion == f.Onion
		case Claim:
			right = got == Request{Kind: ClaimRequest, Round: f.Round, ID: onion.ID{0xaa}}
		case Poll:
			right = got == Request{Kind: PollRequest, Round: f.Round}
		default:
			right = err != nil
		}
		if !right {
			t.Errorf("%T parsed as %+v, %v", v.frame, got, err)
		}

		for n := range whole {
			if _, err := ParseRequest(whole[:n]); err == nil {
				t.Errorf("%d bytes of %T parsed", n, v.frame)
			}
		}
	}
}

func TestParsingARequestAllocatesNothing(t *testing.T) {
	for _, f := range []Frame{Upload{}, Claim{}, Poll{}, Outcome{}} {
		b := Append(nil, f)
		if n := testing.AllocsPerRun(100, func() { ParseRequest(b) }); n != 0 {
			t.Errorf("%T takes %v allocations", f, n)
		}
	}
}

func BenchmarkParseRequest(b *testing.B) {
	upload := Append(nil, Upload{Round: round})
	for b.Loop() {
		ParseRequest(upload)
	}
}

package load

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestARequestIsKeptWhileItIsOwedAResponseOrHeld(t *testing.T) {
	table := newRequestTable(1) // so that many paths share a bucket
	pathOf := func(k int) returnPath { return returnPath{address: uint32(k / 2)} }
	var ids []requestID
	for k := range 2*pageLen + 2 {
		ids = append(ids, table.add(sentRequest{path: pathOf(k), owed: paidBy(wire.Claim), round: uint32(k)}))
	}
	owing := func(k int) []requestID { return slices.Collect(table.owing(pathOf(k), anOutcome)) }

	for k, id := range ids {
		if got := owing(k); !slices.Equal(got, []requestID{ids[k|1], ids[k&^1]}) || table.at(id).round != uint32(k) {
			t.Fatalf("request %d is found as %v", k, got)
		}
	}
	if answers := slices.Collect(table.owing(pathOf(0), anAnswer)); len(answers) > 0 {
		t.Error("a claim is owed an Answer")
	}

	for _, id := range ids[1:] {
		table.release(id)
	}
	for range maxAge {
		table.sweep()
	}
	if len(owing(2)) != 2 {
		t.Error("a request was given up early")
	}
	table.sweep()
	for range ids[1:] {
		table.add(sentRequest{round: 1})
	}
	if len(owing(2)) != 0 || int(table.all.len) != len(ids) || table.at(ids[0]).round != 0 {
		t.Error("the places of old requests were not used again, or that of the one that is held was")
	}
}

func TestADatagramThatNoRequestPaidForIsRecorded(t *testing.T) {
	n, _ := nt.Found()
	gateway := netip.MustParseAddrPort("127.0.0.1:1")
	home, other := netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.1.2")
	response := func(size int, to netip.Addr) packet {
		return packet{data: make([]byte, size), peer: gateway, local: to, at: time.Now()}
	}
	answer, outcome := response(wire.AnswerSize, home), response(wire.OutcomeSize, home)

	for _, tc := range []struct {
		name      string
		kind      wire.Kind
		copies    int
		responses []packet
		unpaid    int
	}{
		{"an upload's two", wire.Upload, 1, []packet{answer, outcome}, 0},
		{"a second Outcome", wire.Upload, 1, []packet{answer, outcome, outcome}, 1},
		{"a second Answer", wire.Upload, 1, []packet{answer, answer}, 1},
		{"an Answer to a claim", wire.Claim, 1, []packet{answer}, 1},
		{"a claim that the link doubled", wire.Claim, 2, []packet{outcome, outcome}, 0},
		{"a claim that the link lost", wire.Claim, 0, []packet{outcome}, 1},
		{"at another address", wire.Claim, 1, []packet{response(wire.OutcomeSize, other)}, 1},
		{"of another length", wire.Claim, 1, []packet{response(wire.OutcomeSize+1, home)}, 1},
	} {
		spec := Spec{Workload: workload.Default(), Records: t.TempDir(), To: 1, First: 1}
		g := &generator{Spec: spec, net: n, numbers: newNumbering(spec, n)}
		g.recorder = newRecorder(spec, n, g.numbers)
		l := newLoop(&clientPool{g: g}, 0, 1)
		l.outbox = make([][]packet, 1)
		l.resolve(0, gateway.String())

		id := l.requests.add(sentRequest{path: datagramPath(home, 0, &wire.Exchange{}), use: forNobody})
		for range tc.copies {
			l.enqueue(&outgoing{request: id, pays: paidBy(tc.kind)})
		}
		l.requests.release(id)
		for _, p := range tc.responses {
			l.receive(0, p)
		}

		if err := g.recorder.close(); err != nil {
			t.Fatal(err)
		}
		if report := nt.Must(check.Check(spec.Covers(n), check.Dir(spec.Records))); report.Unpaid != tc.unpaid {
			t.Errorf("%s: %d were unpaid, want %d", tc.name, report.Unpaid, tc.unpaid)
		}
	}
}

package gateway_test

import (
	"bytes"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// The client seals each request in its stream, and writes the stream in pieces, with a pause
// after each. Whatever it says, it gets whole frames, and no answer to what it did not ask.
func FuzzClientStream(f *testing.F) {
	var stream []byte
	for _, fr := range []wire.Frame{
		wire.Upload{Round: 1}, wire.Upload{Round: 1}, wire.Upload{Round: 1, Onion: onion.Onion{1}}, wire.Upload{Round: 2},
		wire.Claim{Round: 1}, wire.Claim{}, wire.Claim{Round: 9}, wire.Poll{Round: 2}, wire.Ticket{}, wire.Waiting{},
	} {
		stream = wire.Append(stream, fr)
	}
	f.Add(stream, []byte{})
	f.Add(stream, []byte{20, 200, 200, 20})
	f.Add(bytes.Repeat(wire.Append(nil, wire.Claim{Round: 1}), 70), []byte{})
	var fetches []byte
	for _, fr := range []wire.Fetch{{Round: 1}, {Round: 1, Page: 1}, {}, {Round: 9}, {Round: 1, Box: 1 << 31}} {
		fetches = wire.Append(fetches, fr)
	}
	f.Add(fetches, []byte{})
	f.Add(append(stream[:wire.HeaderSize+8+onion.Size:wire.HeaderSize+8+onion.Size], fetches...), []byte{})
	f.Fuzz(func(t *testing.T, stream, pauses []byte) {
		asked := map[uint64]int{}
		for r := bytes.NewReader(stream); r.Len() > 0; {
			switch fr, _ := wire.Read(r); fr := fr.(type) {
			case wire.Upload:
				asked[fr.Round]++
			case wire.Claim:
				asked[fr.Round]++
			case wire.Fetch:
				asked[fr.Round]++
			}
		}
		withFixture(t, 1, 1000, func(f *fixture) {
			s := f.start(0, func(cfg *gateway.Config) { cfg.Disk = durable.Dir(t.TempDir()) })
			conn := s.connect()
			stream := sealRequests(conn, stream)
			f.tasks.Go(func() { checkAnswers(f.T, conn, asked) })
			for i, piece := range slices.Collect(slices.Chunk(stream, onion.Size)) {
				conn.Write(piece)
				if i < min(len(pauses), 8) {
					time.Sleep(period * time.Duration(pauses[i]) / 256)
				}
			}
			time.Sleep(period * 3 / 2)
			for round := range asked {
				if f.inRound(round) > 1 {
					f.Errorf("one connection put %d onions into round %d", f.inRound(round), round)
				}
			}
		})
	})
}

// sealRequests seals the requests in a stream, as far as it parses, and leaves the rest alone.
func sealRequests(c *connection, stream []byte) (sealed []byte) {
	for {
		f, rest, err := wire.Parse(stream)
		if err != nil {
			return append(sealed, stream...)
		}
		if _, err := wire.ParseRequest(stream); err == nil {
			f = wire.Sealed(c.sealPadded(c.server, f, 0))
		}
		sealed = wire.Append(sealed, f)
		stream = rest
	}
}

// The client has a real ticket, and sends each piece of its input as one request from a
// victim's address, with as little padding as will be answered.
func FuzzDatagrams(f *testing.F) {
	const pieceSize = 300
	var requests []byte
	for _, frame := range []wire.Frame{wire.Upload{Round: 1}, wire.Upload{Round: 1, Onion: onion.Onion{1}}, wire.Claim{Round: 1}, wire.Poll{Round: 1}, wire.Ticket{}} {
		requests = append(requests, append(wire.Append(nil, frame), make([]byte, pieceSize)...)[:pieceSize]...)
	}
	f.Add(requests, []byte{})
	f.Add(requests, []byte{20, 200, 50, 20})
	f.Fuzz(func(t *testing.T, requests, pauses []byte) {
		withFixture(t, 1, 1000, func(f *fixture) {
			s := f.start(0)
			c := s.newClient(0)
			victim := netip.MustParseAddrPort("192.0.2.1:53")
			balance := 0
			for i, frame := range slices.Collect(slices.Chunk(requests, pieceSize)) {
				size := wire.RequestKind(frame[0]).MinDatagram()
				frame = bytes.TrimRight(frame, "\x00")
				request := ticket.AppendRequest(nil, &c.ticket.Ticket, &c.ticket.Key, 0, ticket.RequestID{}, frame, size)
				s.in <- gateway.Datagram{Peer: victim, Data: request}
				balance += len(request)
				if i < min(len(pauses), 8) {
					time.Sleep(period * time.Duration(pauses[i]) / 256)
				}
			}
			time.Sleep(period * 3 / 2)

			for _, response := range s.sentTo(victim) {
				balance -= len(response)
			}
			if balance < 0 || f.inRound(1) > 1 {
				f.Errorf("the victim got %d bytes more than were sent, and the round has %d onions", -balance, f.inRound(1))
			}
		})
	})
}

func checkAnswers(t *testing.T, conn *connection, asked map[uint64]int) {
	for {
		fr, err := conn.next()
		switch fr := fr.(type) {
		case wire.Accepted:
			if asked[fr.Round] == 0 {
				t.Errorf("%+v, with nothing owed", fr)
			}
		case wire.Outcome:
			if asked[fr.Round]--; asked[fr.Round] < 0 {
				t.Errorf("an outcome too many for round %d", fr.Round)
			}
		case wire.Summary:
			if io.CopyN(io.Discard, conn.in, int64(fr.Pages)*board.EntrySize); asked[fr.Round] == 0 {
				t.Errorf("%+v, unasked", fr)
			}
		case wire.Leaf:
			if io.CopyN(io.Discard, conn.in, int64(fr.Boxes)*onion.BoxSize); asked[fr.Round] == 0 {
				t.Errorf("%+v, unasked", fr)
			}
		case wire.Upload, wire.Claim, wire.Fetch:
			t.Errorf("the gateway sent a %T", fr)
		case nil:
			if err == wire.ErrMalformed {
				t.Error(err)
			}
			return
		}
	}
}

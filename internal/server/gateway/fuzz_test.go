package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// A script has five bytes for each request: its kind, round, shard and onion, and the pause after it.
var seedScript = []byte{
	1, 1, 0, 0, 0, 1, 1, 0, 0, 20, 1, 1, 0, 1, 0, 1, 2, 1, 0, 200, 3, 1, 0, 0, 0, 3, 1, 9, 0, 100,
	3, 0, 0, 0, 0, 3, 9, 255, 0, 0, 2, 2, 0, 0, 0, 1, 2, 255, 0, 0, 0, 1, 0, 0, 0,
}

// play calls send for each request of a script, and waits for their outcomes. One chain may get one onion into a round.
func play(f *fixture, script []byte, send func(wire.Request)) {
	for step := range slices.Chunk(script[:min(len(script)/5, 16)*5], 5) {
		r := wire.Request{Kind: wire.Kind(step[0] % 4), Round: uint64(step[1]), Shard: uint16(int8(step[2])), Onion: &onion.Onion{step[3]}}
		r.ID = r.Onion.ID(r.Shard)
		send(r)
		time.Sleep(period * time.Duration(step[4]) / 512)
	}
	time.Sleep(period * 3 / 2)

	for round := range uint64(256) {
		if f.inRound(round) > 1 {
			f.Errorf("one chain put %d onions into round %d", f.inRound(round), round)
		}
	}
}

// Whatever a client says on a connection, each message that it gets responds to one of its requests.
func FuzzClientStream(f *testing.F) {
	f.Add(seedScript, []byte{})
	f.Add(seedScript[:15], []byte{0, 4, 0, 0, 0, 1, 0, 83})
	f.Fuzz(func(t *testing.T, script, rest []byte) {
		withFixture(t, 1, 1000, func(f *fixture) {
			conn := f.start(0).connect()
			var got responses
			play(f, script, func(r wire.Request) {
				conn.request(r)
				got = append(got, listen(conn, time.Second)...)
			})
			f.tasks.Go(func() { conn.Write(rest) })
			if got = append(got, listen(conn, period)...); len(got.outcomes()) > len(conn.asked) {
				f.Errorf("%d requests got %v", len(conn.asked), got)
			}
		})
	})
}

// The client has a real ticket, and a victim's address.
func FuzzDatagrams(f *testing.F) {
	f.Add(seedScript, wire.KeyQuery{}.Append(nil))
	f.Add(seedScript[:15], make([]byte, wire.HelloSize))
	f.Fuzz(func(t *testing.T, script, raw []byte) {
		withFixture(t, 1, 1000, func(f *fixture) {
			const headers = 28
			s := f.start(0)
			c := s.newClient(0)
			balance := 0
			send := func(datagram []byte) {
				s.in <- gateway.Datagram{Peer: c.address, Data: datagram}
				balance += len(datagram) + headers
			}
			send(raw)
			play(f, script, func(r wire.Request) { send(c.seal(s, r)) })

			for _, response := range s.sentTo(c.address) {
				balance -= len(response) + headers
			}
			if balance < 0 {
				f.Errorf("the victim got %d bytes more than were sent", -balance)
			}
		})
	})
}

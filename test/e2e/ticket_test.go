//go:build cluster

package e2e

import (
	"crypto/rand"
	"net"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// byDatagram repeats a request until it is answered with a frame of type T.
func byDatagram[T wire.Frame](b *fixture, gateway int, held wire.Ticket, request wire.Frame) T {
	b.t.Helper()
	conn, err := net.Dial("udp", b.Node(netconf.ID{Position: 1, Role: netconf.Gateway, Index: gateway}).Address)
	b.must(err)
	defer conn.Close()

	buffer := make([]byte, ticket.MaxSize)
	for time.Now().Before(b.Net.Cutoff(b.round)) {
		conn.Write(ticket.AppendRequest(nil, &held.Ticket, &held.Key, gateway, ticket.RequestID{}, wire.Append(nil, request), wire.UploadDatagram))
		time.Sleep(300 * time.Millisecond)
		conn.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
		n, _ := conn.Read(buffer)

		frames, err := ticket.OpenResponse(buffer[:n], &held.Key, gateway)
		for err == nil {
			var f wire.Frame
			f, frames, err = wire.Parse(frames)
			if answer, ok := f.(T); ok {
				return answer
			}
		}
	}
	b.t.Fatalf("gateway %d did not answer a %T with a %T", gateway, request, *new(T))
	panic("unreachable")
}

// Promise: any gateway honours any ticket, even after every node of position 1 has crashed.
// So neither a failover nor a restart costs clients a handshake.
func TestATicketWorksAtAnotherGatewayAndAfterThePositionRestarts(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	b.start()

	// This is the test's only handshake.
	r := b.dial(0)
	held := r.ticket
	r.Close()

	upload := wire.Upload{Round: b.round}
	rand.Read(upload.Onion[:])
	claim := wire.Claim{Round: b.round, ID: upload.Onion.ID()}
	held = byDatagram[wire.Ticket](b, 1, held, upload)
	want := byDatagram[wire.Outcome](b, 0, held, claim)
	if want.Status != wire.Replied {
		t.Fatalf("the upload's outcome is %v", want.Status)
	}

	cluster.Kill(b.Position(1)...)
	b.restart(b.Position(1))
	for gateway := range 2 {
		if got := byDatagram[wire.Outcome](b, gateway, held, claim); got != want {
			t.Errorf("after the restart, gateway %d gave another outcome: %v", gateway, got.Status)
		}
		byDatagram[wire.Ticket](b, gateway, held, wire.Poll{Round: b.round + 1})
	}
}

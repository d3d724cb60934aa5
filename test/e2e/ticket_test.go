//go:build cluster

package e2e

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// byDatagram repeats a request until it gets a response that is wanted.
func (b *fixture) byDatagram(gateway int, a *asker, request wire.Request, wanted func(wire.Status) bool) response {
	b.t.Helper()
	conn, err := net.Dial("udp", b.gateway(gateway).Address)
	b.must(err)
	defer conn.Close()

	buffer := make([]byte, wire.MaxDatagram)
	for time.Now().Before(b.Net.Cutoff(b.round)) {
		conn.Write(wire.Pad(a.seal(gateway, request), netip.IPv6Loopback()))
		time.Sleep(300 * time.Millisecond)
		conn.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
		if n, _ := conn.Read(buffer); n > 0 {
			if got, err := a.open(buffer[:n]); err == nil && wanted(got.Status) {
				return got
			}
		}
	}
	b.t.Fatalf("gateway %d did not answer a request of kind %d as it should", gateway, request.Kind)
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
	r.Close()

	upload := r.randomUpload(b.round)
	r.ticket = b.byDatagram(1, &r.asker, upload, wire.Status.BringsTicket).answer.Credential
	want := b.byDatagram(0, &r.asker, claimOf(upload), wire.Status.Ends)
	if want.Status != wire.Replied {
		t.Fatalf("the upload's outcome is %v", want.Status)
	}

	cluster.Kill(b.Position(1)...)
	b.restart(b.Position(1))
	for gateway := range 2 {
		if got := b.byDatagram(gateway, &r.asker, claimOf(upload), wire.Status.Ends); got != want {
			t.Errorf("after the restart, gateway %d gave another outcome: %v", gateway, got.Status)
		}
		b.byDatagram(gateway, &r.asker, wire.Request{Kind: wire.Keys, Round: b.round + 1}, wire.Status.BringsTicket)
	}
}

package udp

import (
	"net"
	"slices"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// Nobody reads while the handshakes arrive, and there are far more than the queues hold.
func TestAStormOfHandshakesDisplacesNoClaim(t *testing.T) {
	const clients = 200
	for _, addresses := range [][2]string{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1"}, {"[::1]:0", "::1"}} {
		requests, handshakes, local, err := ListenApart(t.Context(), addresses[0], 2)
		if err != nil && addresses[1] == "::1" {
			continue // this machine has no IPv6
		} else if err != nil {
			t.Fatal(err)
		}
		all := slices.Concat(requests, handshakes)
		defer closeAll(all)
		for _, s := range all {
			s.(*socket).LimitQueue(clients)
		}

		local.IP = net.ParseIP(addresses[1])
		for range clients {
			peer := nt.Must(net.DialUDP("udp", nil, local))
			defer peer.Close()
			for range 10 {
				nt.Must(peer.Write(make([]byte, wire.KeyQuerySize)))
				nt.Must(peer.Write(make([]byte, wire.HelloSize)))
			}
			nt.Must(peer.Write(make([]byte, wire.ShortDatagram)))
		}

		var claims [2]int
		for end := time.Now().Add(10 * time.Second); claims[0]+claims[1] < clients && time.Now().Before(end); time.Sleep(time.Millisecond) {
			for k, s := range requests {
				claims[k] += waitingClaims(s)
			}
		}
		if claims[0]+claims[1] != clients || min(claims[0], claims[1]) == 0 {
			t.Errorf("%s: of %d claims, the sockets for requests had %v", addresses[0], clients, claims)
		}
	}
}

func waitingClaims(s gateway.Socket) (claims int) {
	s.(*socket).lastRead = time.Now() // so that the read does not wait
	batch := buffers(64, wire.MaxDatagram)
	for _, d := range batch[:nt.Must(s.ReadBatch(batch))] {
		if len(d.Data) == wire.ShortDatagram {
			claims++
		}
	}
	return claims
}

package udp

import (
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// Nobody reads while the datagrams arrive, and the storm is far more than the queues hold.
func TestAStormOfOtherDatagramsDisplacesNoneOfAKind(t *testing.T) {
	const clients = 100
	samples := [kinds][][]byte{
		longRequests:   {make([]byte, wire.LongDatagram4), make([]byte, wire.LongDatagram6)},
		handshakes:     {make([]byte, wire.KeyQuerySize), make([]byte, wire.HelloSize)},
		claims:         {make([]byte, wire.ShortDatagram)},
		yieldingClaims: {wire.PadYielding(make([]byte, wire.ShortSize))},
	}
	for _, addresses := range [][2]string{{"127.0.0.1", "127.0.0.1"}, {"", "127.0.0.1"}, {"::1", "::1"}} {
		for calm := range kinds {
			requests, hellos, local, err := ListenApart(t.Context(), net.JoinHostPort(addresses[0], unusedPort()), 2)
			if err != nil && addresses[1] == "::1" {
				continue // this machine has no IPv6
			} else if err != nil {
				t.Fatal(err)
			}
			all := slices.Concat(requests[:2], hellos, requests[2:])
			defer closeAll(all)
			for k, s := range all {
				if s.(*socket).OnlyClaims() != (k/2 >= claims) {
					t.Errorf("socket %d misnames its kind", k)
				}
				s.(*socket).LimitQueue(2 * clients)
			}

			local.IP = net.ParseIP(addresses[1])
			for k := range clients {
				peer := nt.Must(net.DialUDP("udp", nil, local))
				defer peer.Close()
				for kind, some := range samples {
					for i := 0; i < 10 && kind != calm; i++ {
						nt.Must(peer.Write(some[i%len(some)]))
					}
				}
				nt.Must(peer.Write(samples[calm][k%len(samples[calm])]))
			}

			var got [2]int
			for end := time.Now().Add(10 * time.Second); got[0]+got[1] < clients && time.Now().Before(end); time.Sleep(time.Millisecond) {
				for k := range got {
					got[k] += waiting(all[2*calm+k], samples[calm])
				}
			}
			if got[0]+got[1] != clients || min(got[0], got[1]) == 0 {
				t.Errorf("%s: of %d datagrams of kind %d, its sockets had %v", addresses[0], clients, calm, got)
			}
		}
	}
}

// unusedPort is needed because port zero can give a socket the port of any other that allows sharing.
func unusedPort() string {
	alone := nt.Must(net.ListenUDP("udp", nil))
	defer alone.Close()
	return strconv.Itoa(alone.LocalAddr().(*net.UDPAddr).Port)
}

// waiting reads a batch, and counts the datagrams that are one of the samples.
func waiting(s gateway.Socket, samples [][]byte) (n int) {
	s.(*socket).lastRead = time.Now() // so that the read does not wait
	batch := buffers(64, wire.MaxDatagram)
	for _, d := range batch[:nt.Must(s.ReadBatch(batch))] {
		if slices.ContainsFunc(samples, func(sample []byte) bool { return slices.Equal(sample, d.Data) }) {
			n++
		}
	}
	return n
}

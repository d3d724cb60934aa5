package udp

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/fakedns"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

func TestEverySocketOfANameAnswersBothFamilies(t *testing.T) {
	addresses := fakedns.UseLoopback(t)
	requests, handshakes, local, err := ListenApart(t.Context(), "gateway.example:0", 1)
	if err != nil {
		t.Fatal(err)
	}
	all := slices.Concat(requests, handshakes)
	defer closeAll(all)
	requests = requests[:len(requests)/max(len(all)/len(addresses)-1, 1)] // those for long requests come first
	if len(requests) != len(addresses) {
		t.Fatalf("%d sockets for %v", len(requests), addresses)
	}

	// A connected socket takes datagrams only from the address that it sends to.
	var peers []*net.UDPConn
	var asked []gateway.Datagram
	for k, ip := range addresses {
		peer := nt.Must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, uint16(local.Port)))))
		defer peer.Close()
		peer.Write([]byte("ask"))
		in := buffers(1, 8)
		for nt.Must(requests[k].ReadBatch(in)) == 0 {
			time.Sleep(time.Millisecond)
		}
		peers = append(peers, peer)
		asked = append(asked, in...)
	}

	for k, s := range all {
		s.WriteBatch(slices.Clone(asked))
		for _, peer := range peers {
			peer.SetReadDeadline(time.Now().Add(time.Minute))
			if _, err := peer.Read(make([]byte, 8)); err != nil {
				t.Fatalf("socket %d did not answer %v: %v", k, peer.LocalAddr(), err)
			}
		}
	}
}

package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Linux gives a machine every address in 127.0.0.0/8, and would answer from 127.0.0.1.
// A NAT drops an answer that does not come from the address to which the client wrote.
func TestAWildcardListenerAnswersFromTheAddressThatWasAsked(t *testing.T) {
	for _, address := range []string{"0.0.0.0:0", ":0", "127.0.0.5:0"} {
		sockets, local, err := Listen(t.Context(), address, 1)
		if err != nil {
			t.Fatal(err)
		}
		defer sockets[0].Close()
		peer := nt.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer peer.Close()

		asked := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.5"), uint16(local.Port))
		nt.Must(peer.WriteToUDPAddrPort([]byte("ping"), asked))
		in := buffers(1, 4)
		nt.Must(sockets[0].ReadBatch(in))
		sockets[0].WriteBatch(in)

		peer.SetReadDeadline(time.Now().Add(time.Minute))
		if _, from, err := peer.ReadFromUDPAddrPort(make([]byte, 4)); from != asked {
			t.Errorf("listening on %s, it was asked at %v and answered from %v (%v)", address, asked, from, err)
		}
	}
}

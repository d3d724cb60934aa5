package udp

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestASocketCountsWhatOverflowsItsBuffer(t *testing.T) {
	sockets, local, err := Listen(t.Context(), "127.0.0.1:0", 1)
	if err != nil {
		t.Fatal(err)
	}
	s := sockets[0].(*socket)
	defer s.Close()
	if _, err := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_MEMINFO); err != nil {
		t.Skipf("this kernel does not count drops: %v", err)
	}
	if dropped := s.Dropped(); dropped != 0 {
		t.Errorf("a new socket has dropped %d datagrams", dropped)
	}

	const sent = 100
	unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 4096)
	peer := nt.Must(net.DialUDP("udp", nil, local))
	defer peer.Close()
	for range sent {
		peer.Write(make([]byte, 1000))
	}
	if dropped := s.Dropped(); dropped == 0 || dropped >= sent {
		t.Errorf("%d of %d datagrams were dropped", dropped, sent)
	}
}

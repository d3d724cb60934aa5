package udp

import (
	"net"
	"testing"
	"time"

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

func TestASocketCanKeepOnlyOneLength(t *testing.T) {
	sockets, local, err := Listen(t.Context(), "127.0.0.1:0", 1)
	if err != nil {
		t.Fatal(err)
	}
	s := sockets[0].(*socket)
	defer time.AfterFunc(time.Minute, func() { s.Close() }).Stop() // which ends a read that waits
	defer s.Close()
	peer := nt.Must(net.DialUDP("udp", nil, local))
	defer peer.Close()

	read := func() (length int) {
		batch := buffers(1, 1000)
		if nt.Must(s.ReadBatch(batch)) == 0 {
			return 0
		}
		return len(batch[0].Data)
	}
	firstOf := func(lengths ...int) (length int) {
		for _, sent := range lengths {
			nt.Must(peer.Write(make([]byte, sent)))
		}
		for length == 0 {
			length = read()
		}
		return length
	}

	s.KeepOnly(300)
	if length := read(); length != 0 { // an idle socket without a filter would wait here
		t.Errorf("an empty socket returned %d bytes", length)
	}
	if length := firstOf(299, 301, 560, 300); length != 300 {
		t.Errorf("the filter passed %d bytes", length)
	}
	s.KeepOnly(0)
	if length := firstOf(560); length != 560 {
		t.Errorf("without the filter, the socket returned %d bytes", length)
	}
}

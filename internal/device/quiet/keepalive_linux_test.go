package quiet

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// A probe must not be due in each round of 30 s, and must come before a NAT forgets the connection.
func TestKeepAliveProbesBeginAfterAMinute(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial, _ := Defaults(nil, nil, true)
	conn, err := dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	raw.Control(func(fd uintptr) {
		if on, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE); on == 0 || err != nil {
			t.Errorf("SO_KEEPALIVE is %d: %v", on, err)
		}
		if idle, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE); idle != 60 || err != nil {
			t.Errorf("probes begin after %d s: %v", idle, err)
		}
	})
}

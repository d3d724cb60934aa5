package rpc

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/server/config"
)

func TestAcceptedConnectionsKeepThePace(t *testing.T) {
	l, err := Listen(t.Context(), &config.Node{File: config.File{Listen: "127.0.0.1:0", PaceMbit: 8}})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	raw, _ := far.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) {
		if rate, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE); rate != 1e6 {
			t.Errorf("the rate is %d bytes a second (%v)", rate, err)
		}
	})
}

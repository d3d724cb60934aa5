package gateway

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsent makes writes block while the kernel holds that many bytes that it has
// not sent yet. A peer that does not read then cannot have the gateway spend its
// bandwidth allowance on filling a socket buffer.
func limitUnsent(conn *net.TCPConn, bytes int) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return // the connection is closed, and the first write will say so
	}
	raw.Control(func(fd uintptr) {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
	})
}

package gateway

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// limitUnsent makes writes block while the kernel holds that many bytes that it has
// not sent yet. A peer that does not read then cannot have the gateway spend its
// bandwidth allowance on filling a socket buffer.
func limitUnsent(conn net.Conn, bytes int) {
	control(conn, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// sinceLastData is a lower bound on how long ago a connection's latest bytes reached the machine.
func sinceLastData(conn net.Conn) (age time.Duration) {
	const tick = 10 * time.Millisecond // the kernel counts in ticks of at most this length
	control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = max(0, time.Duration(info.Last_data_recv)*time.Millisecond-tick)
		}
	})
	return age
}

// control calls f with the descriptor of an open TCP connection.
func control(conn net.Conn, f func(fd int)) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}

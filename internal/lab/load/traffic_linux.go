package load

import (
	"net"

	"golang.org/x/sys/unix"
)

// CountsTraffic reports whether the generator can count its clients' bytes on this system.
const CountsTraffic = true

// tcpTraffic returns the bytes that a connection has carried both ways, with their headers. It fails once
// the connection has been closed.
func tcpTraffic(conn *net.TCPConn) (total int64, ok bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, false
	}
	raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			total = int64(info.Bytes_sent+info.Bytes_received) + tcpOverhead*int64(info.Segs_out+info.Segs_in)
			ok = true
		}
	})
	return total, ok
}

//go:build !linux

package load

import "net"

// CountsTraffic reports whether the generator can count its clients' bytes on this system.
const CountsTraffic = false

func tcpTraffic(*net.TCPConn) (total int64, ok bool) { return 0, false }

//go:build !linux

package gateway

import "net"

// limitUnsent is implemented only on Linux. Elsewhere the socket's buffer is the limit.
func limitUnsent(*net.TCPConn, int) {}

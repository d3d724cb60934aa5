//go:build !linux

package gateway

import (
	"net"
	"time"
)

// limitUnsent is implemented only on Linux. Elsewhere the socket's buffer is the limit.
func limitUnsent(net.Conn, int) {}

// sinceLastData is implemented only on Linux. Elsewhere a backlog can make an upload late.
func sinceLastData(net.Conn) time.Duration { return 0 }

//go:build !linux

package udp

import (
	"syscall"
	"time"
)

// Other systems get one socket, and a datagram's age is not known.
const maxSockets = 1

func control(_, _ string, _ syscall.RawConn) error { return nil }

func age([]byte, time.Time) time.Duration { return 0 }

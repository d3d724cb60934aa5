package node

import (
	"errors"
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// pace limits the rate of each connection that a listener accepts.
func pace(mbit uint16) func(_, _ string, c syscall.RawConn) error {
	if mbit == 0 {
		return nil
	}
	return func(_, _ string, c syscall.RawConn) (err error) {
		bytesPerSecond := int(min(int64(mbit)*1e6/8, math.MaxInt32))
		failed := c.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond)
		})
		return errors.Join(failed, err)
	}
}

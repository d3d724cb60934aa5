package rpc

import (
	"errors"
	"fmt"
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// tune prepares a socket for a long link of the given rate. The socket sends no faster than
// that, and starts with buffers for an eighth of a second. Linux would reach that size only
// after many round trips, and by then would have concluded that the link is slow.
func tune(mbit uint16) func(_, _ string, c syscall.RawConn) error {
	if mbit == 0 {
		return nil
	}
	rate := int(min(int64(mbit)*1e6/8, math.MaxInt32))
	set := func(fd int) error {
		for option, limit := range map[int]string{unix.SO_RCVBUF: "rmem_max", unix.SO_SNDBUF: "wmem_max"} {
			if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, rate/8); err != nil {
				return err
			}
			// Linux reports twice what it granted.
			if got, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, option); got/2 < rate/8 {
				return fmt.Errorf("pace_mbit = %d needs net.core.%s of %d or more", mbit, limit, rate/8)
			}
		}
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, rate)
	}
	return func(_, _ string, c syscall.RawConn) (err error) {
		failed := c.Control(func(fd uintptr) { err = set(int(fd)) })
		return errors.Join(failed, err)
	}
}

package udp

import (
	"encoding/binary"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const maxSockets = 4

func control(_, _ string, raw syscall.RawConn) (err error) {
	failed := raw.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		)
	})
	return errors.Join(failed, err)
}

// age reads the kernel's timestamp from a datagram's control message.
func age(oob []byte, now time.Time) time.Duration {
	if len(oob) == 0 {
		return 0
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(oob)
	if err != nil || header.Type != unix.SCM_TIMESTAMPNS || len(data) != 16 {
		return 0
	}
	seconds := int64(binary.NativeEndian.Uint64(data))
	nanoseconds := int64(binary.NativeEndian.Uint64(data[8:]))
	return now.Sub(time.Unix(seconds, nanoseconds))
}

//go:build unix

package table

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// mayHaveQueue reports false only if the kernel says that no connection waits for l.
func mayHaveQueue(l net.Listener) bool {
	socket, ok := l.(syscall.Conn)
	if !ok {
		return true
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}

	queued := true
	_ = raw.Control(func(fd uintptr) {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		queued = n > 0 || err != nil
	})
	return queued
}

//go:build unix

package tcp

import (
	"net"
	"syscall"
)

// LongestBacklog stands for the system's limit, which is what a new listener has.
const LongestBacklog = 1<<16 - 1

// SetBacklog sets how many connections may wait to be accepted. It does nothing to a listener that is no socket.
func SetBacklog(l net.Listener, connections int) {
	socket, ok := l.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { syscall.Listen(int(fd), connections) })
	}
}

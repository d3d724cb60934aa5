package load

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortChoice has the kernel pick a socket's port at connect, and not at bind. A port
// picked at bind is lost to every other connection until a minute after the close,
// and the search for a free one takes milliseconds once half are.
func deferPortChoice(_, _ string, c syscall.RawConn) (err error) {
	failed := c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	return errors.Join(failed, err)
}

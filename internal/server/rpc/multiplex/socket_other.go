//go:build !unix

package multiplex

import (
	"errors"
	"net"
	"syscall"
)

// On these systems a Socket does not read ahead, and every flush has a goroutine of its own.

func rawConn(net.Conn) syscall.RawConn     { return nil }
func readNow(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }
func writeNow(uintptr, []byte) int         { return 0 }

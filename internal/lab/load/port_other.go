//go:build !linux

package load

import "syscall"

func portLater(_, _ string, _ syscall.RawConn) error { return nil }

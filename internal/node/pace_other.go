//go:build !linux

package node

import "syscall"

func pace(uint16) func(_, _ string, c syscall.RawConn) error { return nil }

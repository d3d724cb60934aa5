//go:build !linux

package rpc

import "syscall"

func tune(uint16) func(_, _ string, c syscall.RawConn) error { return nil }

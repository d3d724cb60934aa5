// Package stack enlarges a new goroutine's stack in one step. The runtime would otherwise double it several times,
// deep inside TLS, and adjust every frame each time. It has no effect but on speed.
package stack

import "runtime"

// Grow makes room for a frame of the given array type. Call it while the goroutine has few frames.
//
//go:noinline
func Grow[Frame any]() {
	var frame Frame
	runtime.KeepAlive(&frame)
}

//go:build !unix

package tcp

import "net"

// LongestBacklog stands for the system's limit.
const LongestBacklog = 0

// SetBacklog does nothing on this system.
func SetBacklog(net.Listener, int) {}

//go:build !linux

package tcp

import "net"

// A Poller does nothing on this system, where every Socket has a goroutine.
type Poller struct{}

// Poll reports that it need not be called again.
func (*Poller) Poll() (watching bool) { return false }

// Close does nothing.
func (*Poller) Close() {}

func (*Poller) watch(*net.TCPConn, func()) Socket { return nil }

// DelayAcks does nothing.
func DelayAcks(net.Conn) {}

func limitUnsent(*net.TCPConn) {}

//go:build !linux

package tcp

import (
	"net"
	"time"
)

// A Poller does nothing on this system. Input is not batched, and its age is not known.
type Poller struct{}

// NewPoller returns a Poller.
func NewPoller(Pace) *Poller { return new(Poller) }

// Close does nothing.
func (*Poller) Close() {}

// Wrap takes over a connection.
func (*Poller) Wrap(conn *net.TCPConn) Conn {
	tune(conn)
	return plain{conn}
}

type plain struct{ net.Conn }

func (plain) Batch()             {}
func (plain) HasRoom() bool      { return false }
func (plain) HungUp() bool       { return false }
func (plain) Age() time.Duration { return 0 }

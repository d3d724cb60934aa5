package table

import (
	"net"
	"time"
)

// A server that wakes up for each handshake, with cold caches, takes a third more time for a read. So a connection
// that finds it waiting is held for gatherTime, while the kernel queues others. See journal/cheap-arrivals.md.
const (
	gatherTime    = 50 * time.Millisecond
	longestAccept = 200 * time.Microsecond // of a connection that was already queued
)

// Gather returns a listener for Accept that yields connections in groups. l must queue them meanwhile, as a
// TCP listener does. It never pauses while the slots are full, because that queue is fair to nobody.
func (s *Server) Gather(l net.Listener) net.Listener { return gathering{l, s.slots.Full} }

type gathering struct {
	net.Listener
	full func() bool
}

func (l gathering) Accept() (net.Conn, error) {
	began := time.Now()
	c, err := l.Listener.Accept()
	if err == nil && time.Since(began) > longestAccept && !l.full() {
		time.Sleep(gatherTime)
	}
	return c, err
}

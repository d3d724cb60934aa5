package table

import (
	"net"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/dualstack"
)

// A server that wakes up for each handshake, with cold caches, takes a third more time for a read. So a connection
// that finds it waiting is held for gatherTime, while the kernel queues others. See journal/cheap-arrivals.md.
const gatherTime = 50 * time.Millisecond

// Gather returns a listener for Accept that yields connections in groups. It pauses only after the kernel has said that
// its queue is empty, so it limits no rate. It never pauses while the slots are full, because that queue is fair to nobody.
func (s *Server) Gather(l net.Listener) net.Listener {
	parts := dualstack.Parts(l)
	return gathering{l, func() bool { return !slices.ContainsFunc(parts, mayHaveQueue) }, s.slots.Full}
}

type gathering struct {
	net.Listener
	idle, full func() bool
}

func (l gathering) Accept() (net.Conn, error) {
	wasIdle := l.idle()
	c, err := l.Listener.Accept()
	if err == nil && wasIdle && !l.full() {
		time.Sleep(gatherTime)
	}
	return c, err
}

package gateway

import (
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
)

// Clients that hear nothing dial. Merely accepting their connections would take all of an overloaded gateway's
// time, so that more clients heard nothing. So it accepts only a few, and has the kernel drop the other attempts,
// which costs it nothing. A short queue also holds no connection that its client has given up.
//
// The kernel's queue is not fair among prefixes. But a flood does not make a gateway overloaded (estimate.go).

const (
	// handshakeCost is about the processor time of a handshake by datagram, or of a connection whose handshake is given up.
	handshakeCost = 200 * time.Microsecond
	// handshakeShare is the part of an overloaded gateway's time for that.
	handshakeShare = 0.05
	// shortBacklog is then the length of the kernel's queue.
	shortBacklog = 16
)

// handshakePause follows each handshake that is begun while the gateway spares them.
func (l *load) handshakePause() time.Duration {
	return time.Duration(float64(handshakeCost) / handshakeShare / l.coreShare())
}

// A sparingListener has one user.
type sparingListener struct {
	net.Listener
	gateway *Gateway
	short   bool
}

func (l *sparingListener) Accept() (net.Conn, error) {
	g := l.gateway
	if overloaded := g.load.overloaded(); overloaded != l.short {
		l.short = overloaded
		if overloaded {
			tcp.SetBacklog(l.Listener, shortBacklog)
		} else {
			tcp.SetBacklog(l.Listener, tcp.LongestBacklog)
		}
	}
	if l.short {
		sleep.For(g.ctx, g.load.handshakePause())
	}
	return l.Listener.Accept()
}

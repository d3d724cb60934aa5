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
	// acceptCost is about the processor time of a connection whose handshake is given up.
	acceptCost = 200 * time.Microsecond
	// acceptShare is the part of an overloaded gateway's time for that.
	acceptShare = 0.05
	// shortBacklog is then the length of the kernel's queue.
	shortBacklog = 16
)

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
		sleep.For(g.ctx, time.Duration(float64(acceptCost)/acceptShare/g.load.coreShare()))
	}
	return l.Listener.Accept()
}

package session

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Promise P73: a new machine may take over a gateway's name.
func TestASilentNameIsLookedUpAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	listen := func() *net.UDPConn {
		conn := nt.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	machines := []*net.UDPConn{listen(), listen()}
	var lookups atomic.Int32
	s := &udpSocket{UDPConn: listen(), names: map[string]*lookup{}}
	s.LookUpWith(func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", machines[min(lookups.Add(1)-1, 1)].LocalAddr().String())
	})

	for began := time.Now(); time.Since(began) < time.Minute; {
		s.Send("gateway:443", []byte{1})
		machines[1].SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		if _, err := machines[1].Read(make([]byte, 1)); err == nil {
			return
		}
	}
	t.Error("no datagram reached the new machine")
}

package gateway

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A backlog is a listener at which someone is always waiting, until it has run out.
// Every other one says nothing.
type backlog struct {
	net.Listener
	size   int64
	taken  atomic.Int64
	hellos atomic.Int64
}

func (c *backlog) Accept() (net.Conn, error) {
	k := c.taken.Add(1)
	if k > c.size {
		return nil, net.ErrClosed
	}
	near, far := net.Pipe()
	if k%2 == 0 {
		c.hellos.Add(1)
		go tls.Client(near, &tls.Config{ServerName: "gateway"}).Handshake()
	}
	time.Sleep(time.Microsecond) // accepting is quick, but not free
	return far, nil
}

func TestAStormIsTakenInNoFasterThanItIsAnswered(t *testing.T) {
	const handshakes, hellos, cost = 2, 100, 10 * time.Millisecond
	n, _ := nt.Found()
	bubble.Test(t, func(t *testing.T) {
		var answered atomic.Int64
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(cost)
			answered.Add(1)
			return nil, net.ErrClosed
		}}
		g := newGateway(t.Context(), Config{Net: n, TLS: config, Handshakes: handshakes, MaxConns: 10 * hellos})
		l := &backlog{size: 2 * hellos}
		go g.accept(l)
		var longest int64
		for range hellos/handshakes + 1 {
			time.Sleep(cost)
			synctest.Wait()
			longest = max(longest, l.hellos.Load()-answered.Load())
		}
		if longest > 4*handshakes {
			t.Errorf("%d hellos were taken in and left waiting", longest)
		}
		if got := answered.Load(); got != hellos {
			t.Errorf("%d were answered in the time that %d need", got, hellos)
		}
		g.tasks.Wait()
	})
}

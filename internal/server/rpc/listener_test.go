package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestIdleUnauthenticatedConnectionsAreBoundedAndBlockNoPeer(t *testing.T) {
	n, founders := nt.Found()
	id := netconf.ID{Position: 1, Role: netconf.Worker}
	cert := nt.Must(nt.Issue(founders.Authorities[0], id, time.Now(), time.Hour))
	l := newListener(nt.Must(net.Listen("tcp", "127.0.0.1:0")), &tls.Config{Certificates: []tls.Certificate{cert}}, func(tls.ConnectionState) int { return 0 })
	defer l.Close()

	var unauthenticated []net.Conn
	for range maxHandshakes + 10 {
		unauthenticated = append(unauthenticated, nt.Must(net.Dial("tcp", l.Addr().String())))
		defer unauthenticated[len(unauthenticated)-1].Close()
	}
	defer nt.Must(tls.Dial("tcp", l.Addr().String(), n.DialTLS(id))).Close()
	nt.Must(l.Accept()).Close()
	for _, c := range unauthenticated[:10] {
		c.SetReadDeadline(time.Now().Add(time.Second))
		if _, err := c.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("an old unauthenticated connection still holds a file")
		}
	}
}

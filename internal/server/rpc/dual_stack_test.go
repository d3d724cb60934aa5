package rpc

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/fakedns"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

func TestANodeListensOnEveryAddressOfItsName(t *testing.T) {
	addresses := fakedns.UseLoopback(t)
	l := nt.Must(Listen(t.Context(), &config.Node{File: config.File{Listen: "gateway.example:0"}}))
	defer l.Close()

	for _, ip := range addresses {
		at := netip.AddrPortFrom(ip, uint16(l.Addr().(*net.TCPAddr).Port))
		defer nt.Must(net.Dial("tcp", at.String())).Close()
		accepted := nt.Must(l.Accept())
		defer accepted.Close()
		if got := accepted.LocalAddr().String(); got != at.String() {
			t.Errorf("a connection to %v came in at %s", at, got)
		}
	}

	l.Close()
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a closed listener gives %v", err)
	}
}

package rpc

import (
	"net"
	"net/netip"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/fakedns"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

func TestBugANodeListensOnEveryAddressOfItsName(t *testing.T) {
	fakedns.Use(t, func() []netip.Addr { return []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()} })
	l := nt.Must(Listen(t.Context(), &config.Node{File: config.File{Listen: "gateway.example:0"}}))
	defer l.Close()

	conn, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv6loopback, Port: l.Addr().(*net.TCPAddr).Port})
	if err == nil {
		conn.Close()
	}
	knownbug.FailsWith(t, err)
}

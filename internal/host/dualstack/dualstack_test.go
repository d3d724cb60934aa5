package dualstack

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/fakedns"
)

func TestEachBindsOneAddressOfEachFamilyThatTheMachineHas(t *testing.T) {
	fakedns.Use(t, func() []netip.Addr {
		return []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.IPv6Loopback()}
	})
	for _, c := range []struct {
		address string
		fails   map[string]error // by host
		want    string
		err     error
	}{
		{address: "node.example:0", want: "127.0.0.1:0 [::1]:7"},
		{address: "node.example:7", fails: map[string]error{"127.0.0.1": syscall.EADDRNOTAVAIL, "::1": syscall.EAFNOSUPPORT}, want: "127.0.0.2:7"},
		{address: "node.example:7", fails: map[string]error{"::1": syscall.EADDRINUSE}, want: "127.0.0.1:7", err: syscall.EADDRINUSE},
		{
			address: "node.example:7", err: syscall.EADDRNOTAVAIL,
			fails: map[string]error{"127.0.0.1": syscall.EADDRNOTAVAIL, "127.0.0.2": syscall.EADDRNOTAVAIL, "::1": syscall.EADDRNOTAVAIL},
		},
		{address: ":7", want: ":7"},
		{address: "[::1]:7", want: "[::1]:7"},
	} {
		var bound []string
		err := Each(t.Context(), c.address, func(address string) (net.Addr, error) {
			host, _, _ := net.SplitHostPort(address)
			if c.fails[host] == nil {
				bound = append(bound, address)
			}
			return &net.TCPAddr{Port: 7}, c.fails[host]
		})
		if !errors.Is(err, c.err) || !slices.Equal(bound, strings.Fields(c.want)) {
			t.Errorf("%s with %v: bound %v, %v; want %s, %v", c.address, c.fails, bound, err, c.want, c.err)
		}
	}
}

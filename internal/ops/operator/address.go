package operator

import (
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// checkDialable refuses an address that is well formed, but that no other machine could dial. Correcting one
// later takes an edition. Editions are not checked for this, because those that are signed must stay valid.
func checkDialable(address string) error {
	host, _, _ := net.SplitHostPort(address)
	ip, err := netip.ParseAddr(host)
	if err != nil {
		name := strings.TrimSuffix(host, ".")
		lastLabel := name[strings.LastIndexByte(name, '.')+1:]
		if strings.Trim(lastLabel, "0123456789") == "" { // no top-level domain is a number
			return fmt.Errorf("%s is neither an IP address nor a name; check it for a typing error", host)
		}
		return nil
	}

	ip = ip.Unmap()
	switch {
	case ip.IsUnspecified():
		return fmt.Errorf("%s is an address to listen on, and nobody can dial it; list the machine's own address, and set listen in the node's file if it must bind another", host)
	case ip.IsGlobalUnicast(), ip.IsLoopback(), ip.Is4() && ip.IsLinkLocalUnicast():
		return nil
	default:
		return fmt.Errorf("%s is a multicast, broadcast or link-local address, which nobody can dial; list the machine's own address", host)
	}
}

func checkWebSocket(e Entry) error {
	if e.WebSocket == "" {
		return nil
	}
	address, err := netconf.SplitWebSocket(e.WebSocket)
	if err != nil {
		return err
	}
	if address == e.Address {
		return fmt.Errorf("its websocket is at its own address, %s; give it another port or host", address)
	}
	return checkDialable(address)
}

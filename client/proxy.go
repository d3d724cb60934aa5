package client

import (
	"context"
	"net"
	"os"

	"github.com/harborline/deaddrop/internal/device/socks"
)

// DialFromEnvironment returns a function for Config.Dial and NewBoards that connects only through the SOCKS5 proxy which ALL_PROXY,
// HTTPS_PROXY or a similar variable names, or nil if none does. If it returns an error, they name a proxy that
// cannot be used, or the program runs under a wrapper such as torsocks, which cannot redirect it. Do not connect then, because the user may believe that all traffic is hidden.
//
// Nothing else in this package reads the environment, so call it unless the user has chosen a route in another way.
func DialFromEnvironment() (func(ctx context.Context, network, address string) (net.Conn, error), error) {
	proxy, err := socks.FromEnvironment(os.Environ())
	if proxy == "" {
		return nil, err
	}
	return proxy.Dial, nil
}

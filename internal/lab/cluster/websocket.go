package cluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
)

// WebRoot returns the root of the nodes' web certificates in DER, or nil if they have none.
func (c *Cluster) WebRoot() []byte {
	if c.web == nil {
		return nil
	}
	return c.web.Root.Raw
}

// webSocketAddress allocates a node's, if it is to have one.
func (c *Cluster) webSocketAddress(id netconf.ID) (string, error) {
	if c.web == nil || (id.Role != netconf.Gateway && id.Role != netconf.Table) {
		return "", nil
	}
	address, err := c.address(id)
	if runtime.GOOS == "linux" { // no two positions may share a web host
		address = strings.Replace(address, "127.0.0.1:", fmt.Sprintf("127.4.0.%d:", id.Position), 1)
	}
	return "wss://" + address, err
}

// openWebSocket gives a node a port and a certificate for its listed address.
func (n *Node) openWebSocket(url string) error {
	address, err := netconf.SplitWebSocket(url)
	if err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(address)
	chain, key, err := n.cluster.web.Issue(host)
	if err != nil {
		return err
	}

	w := &config.WebSocket{Listen: address, Cert: "web.pem", Key: "web.key.pem"}
	n.File.WebSocket = w
	return errors.Join(os.WriteFile(filepath.Join(n.Dir, w.Cert), chain, 0o644), os.WriteFile(filepath.Join(n.Dir, w.Key), key, 0o600))
}

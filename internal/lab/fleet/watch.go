package fleet

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"path/filepath"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// In a watched run, a host's calls to other positions pass through taps on that
// same host. So a transfer is still recorded if its sender loses power halfway.
const watchFile = "watch.json"

// A tapIdentity is a certificate in a node's name, and its key.
type tapIdentity struct {
	Chain [][]byte
	Key   []byte
}

// neighbours lists the nodes of other positions that a node calls.
func neighbours(n *netconf.Network, id netconf.ID) (all []netconf.ID) {
	for p := 1; p <= onion.Positions; p++ {
		if id.Role == netconf.Replica && p != id.Position || id.Role == netconf.Worker && (p == id.Position-1 || p == id.Position+1) {
			all = append(all, n.All(p, id.Role)...)
		}
	}
	return all
}

// writeTapIdentities gives a host both ends' keys for the calls that its nodes make.
func writeTapIdentities(c *cluster.Cluster, nodes []netconf.ID, dir string) error {
	all := map[netconf.ID]tapIdentity{}
	for _, caller := range nodes {
		for _, id := range append(neighbours(c.Net, caller), caller) {
			cert, err := c.Identity(id)
			if err != nil {
				return err
			}
			key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
			if err != nil {
				return err
			}
			all[id] = tapIdentity{cert.Certificate, key}
		}
	}
	return writeJSON(filepath.Join(dir, watchFile), all)
}

// watch serves taps for a node until ctx ends, and returns the routes to them.
func (h *host) watch(ctx context.Context, caller netconf.ID, w *tap.Recorder) (map[string]string, error) {
	var all map[netconf.ID]tapIdentity
	if err := readJSON(filepath.Join(h.Plan, watchFile), &all); err != nil {
		return nil, err
	}
	identity := func(id netconf.ID) (tls.Certificate, error) {
		key, err := x509.ParsePKCS8PrivateKey(all[id].Key)
		return tls.Certificate{Certificate: all[id].Chain, PrivateKey: key}, err
	}
	routes := map[string]string{}
	for _, server := range neighbours(h.net, caller) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		listed, _ := h.net.Node(server)
		routes[server.String()] = l.Addr().String()
		go (&tap.Tap{Net: h.net, Server: server, Address: listed.Address, Identity: identity, Modify: w.Modify}).Serve(ctx, l)
	}
	return routes, nil
}

package doctor

import (
	"crypto/rsa"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
)

// Authorities renew a web certificate a few weeks before it expires.
const webRenewal = 14 * 24 * time.Hour

// webSocket compares a node's port for browsers with what the edition lists. It cannot see a proxy's certificate.
func (r *Report) webSocket(n *config.Node, now time.Time) {
	const check = "websocket"
	listed, _ := n.Net.Node(n.ID)
	switch {
	case listed.WebSocket == "" && n.WebSocket == nil:
		return
	case n.WebSocket == nil:
		r.add(check, Fail, "add [websocket] to the node's file, and restart it; see docs/operating.md#websockets", "the edition lists %s, and the node opens no such port", listed.WebSocket)
		return
	case listed.WebSocket == "":
		r.add(check, Warn, "add websocket to the node's entry in the inventory, and publish an edition", "the node listens at %s, and no edition lists that", n.WebSocket.Listen)
	case len(n.WebSocket.Proxies) == 0 && !listensAsListed(n.WebSocket.Listen, listed.WebSocket):
		r.add(check, Warn, "listen at the listed port, unless a balancer forwards it", "the edition lists %s, and the node listens at %s", listed.WebSocket, n.WebSocket.Listen)
	default:
		r.add(check, OK, "", "%s, at %s", listed.WebSocket, n.WebSocket.Listen)
	}

	r.keyPermissions(n.WebSocket.Key)
	cert := n.WebCertificate()
	if cert == nil {
		return
	}
	expires := cert.Leaf.NotAfter
	r.add(check, grade(expires.Sub(now) < webRenewal, now.After(expires)), "renew it; the node rereads the files", "its web certificate expires at %s", expires.Format(time.RFC3339))
	if _, slow := cert.Leaf.PublicKey.(*rsa.PublicKey); slow {
		r.add(check, Warn, "get one for an ECDSA P-256 key", "its web certificate has an RSA key, which makes each connection cost several times as much")
	}

	if address, err := netconf.SplitWebSocket(listed.WebSocket); err == nil && len(n.WebSocket.Proxies) == 0 {
		host, _, _ := net.SplitHostPort(address)
		if err := cert.Leaf.VerifyHostname(host); err != nil {
			r.add(check, Fail, "get a certificate for that host, or correct the inventory", "%v", err)
		}
	}
}

func listensAsListed(listen, url string) bool {
	address, _ := netconf.SplitWebSocket(url)
	_, listed, _ := net.SplitHostPort(address)
	_, port, _ := net.SplitHostPort(listen)
	return port == listed
}

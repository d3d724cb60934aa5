package doctor

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

func TestAWebSocketIsComparedWithTheEdition(t *testing.T) {
	withPorts := smallNetwork
	withPorts.WebSockets = true
	node := testnet.Files(t, withPorts).Node(id("gateway0.p1"))
	check(t, node.Save())
	n := netconftest.Must(config.Load(node.Config()))
	examine := func(after time.Duration) (r Report) {
		r.webSocket(n, time.Now().Add(after))
		return r
	}

	const day = 24 * time.Hour
	if r := examine(0); r.Failed() {
		t.Errorf("a sound node got %+v", r)
	}
	expect(t, examine(0), "websocket", OK, "wss://")
	expect(t, examine(80*day), "websocket", Warn, "renew it")
	expect(t, examine(91*day), "websocket", Fail, "renew it")

	n.WebSocket.Listen = ":1"
	expect(t, examine(0), "websocket", Warn, "listen at the listed port")

	n.WebCertificate().Leaf.IPAddresses = nil
	expect(t, examine(0), "websocket", Fail, "get a certificate for that host")
	n.WebSocket = nil
	expect(t, examine(0), "websocket", Fail, "opens no such port")
}

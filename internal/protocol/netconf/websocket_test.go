package netconf_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func withWebSockets(d *netconf.Configuration) {
	nt.Tables(2, 4)(d)
	d.Positions[0].Gateways[0].WebSocket = "wss://p1.example.org"
	for p := range d.Positions {
		for k := range d.Positions[p].Tables {
			d.Positions[p].Tables[k].WebSocket = fmt.Sprintf("wss://p%d.example.org:8443/table%d", p+1, k)
		}
	}
}

func TestWebSocketAddressesAreSignedAndFound(t *testing.T) {
	signed, _ := nt.Found(withWebSockets)
	n := nt.Must(netconf.Parse(signed.Text()))
	if url, _ := n.WebSocketAt(n.Newest().Positions[2].Tables[1].Address); url != "wss://p3.example.org:8443/table1" {
		t.Errorf("got %q", url)
	}
	if url, listed := n.WebSocketAt(n.Newest().Positions[0].Workers[0].Address); listed {
		t.Errorf("a worker has %q", url)
	}

	for _, old := range []string{"wss://p1.example.org\"", "wss://p3.example.org:8443/table1"} {
		forged := strings.Replace(string(n.Text()), old, strings.Replace(old, "example", "forged", 1), 1)
		if _, err := netconf.Parse([]byte(forged)); err == nil || !strings.Contains(err.Error(), "did not sign") {
			t.Errorf("a change of %s: %v", old, err)
		}
	}
}

func TestBadWebSocketsAreRefused(t *testing.T) {
	check := func(want string, change func(positions []netconf.Position)) {
		t.Helper()
		n, _ := nt.Found(withWebSockets)
		d := nt.Must(netconf.Decode(n.Text()))
		change(d.Positions)
		if err := d.Check(); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}

	const malformed, shared = "is not wss://host", "positions 1 and 2 both"
	for url, want := range map[string]string{
		"wss://[2001:db8::1]:8443/a/b": "", "wss://192.0.2.1/": "",
		"ws://a.example": malformed, "a.example:443": malformed, "wss://": malformed, "wss://a.example:0": malformed,
		"wss://user@a.example": malformed, "wss://a.example/?who=1": malformed, "wss://a.example/" + strings.Repeat("a", 64): malformed,
		"wss://p1.example.org:444/other": shared, "wss://P1.Example.org.": shared,
		"wss://p2.example.org:8443/table1": "listed twice",
		"":                                 "position 2: 203.0.113.65:7443 has no websocket",
	} {
		check(want, func(p []netconf.Position) { p[1].Tables[0].WebSocket = url })
	}

	check(shared, func(p []netconf.Position) {
		p[0].Tables[0].WebSocket = "wss://192.0.2.1"
		p[1].Tables[0].WebSocket = "wss://[::ffff:c000:201]"
	})
	check("only gateways and table servers", func(p []netconf.Position) { p[1].Workers[0].WebSocket = "wss://a.example" })
	check("", func(p []netconf.Position) {
		p[0].Gateways = append(p[0].Gateways, netconf.Node{}, netconf.Node{Address: "old.example.org:443", Drained: true})
	})
}

package websocket

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
)

const request = "GET /any/path HTTP/1.1\r\nHost: example.org\r\nOrigin: https://news.example\r\nConnection: keep-alive, Upgrade\r\nUpgrade: websocket\r\n" +
	"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Extensions: permessage-deflate\r\n"

type exchange struct {
	net.Conn
	request  io.Reader
	response bytes.Buffer
}

func (e *exchange) Read(b []byte) (int, error)  { return e.request.Read(b) }
func (e *exchange) Write(b []byte) (int, error) { return e.response.Write(b) }

func TestOnlyAProxysLastWordNamesTheClient(t *testing.T) {
	for name, c := range map[string]struct {
		headers        string
		proxied        bool
		client, status string
	}{
		"no proxy":          {"X-Forwarded-For: 192.0.2.1\r\n", false, "invalid IP", "101"},
		"one address":       {"x-forwarded-for: 2001:db8::1\r\n", true, "2001:db8::1", "101"},
		"with its port":     {"X-Forwarded-For: 192.0.2.1:4711\r\n", true, "192.0.2.1", "101"},
		"IPv6 with a port":  {"X-Forwarded-For: [2001:db8::1]:4711\r\n", true, "2001:db8::1", "101"},
		"large cookies":     {"Cookie: " + strings.Repeat("a", 8000) + "\r\n", false, "invalid IP", "101"},
		"a forged address":  {"X-Forwarded-For: 192.0.2.1, ::ffff:192.0.2.2\r\n", true, "192.0.2.2", "101"},
		"a forged header":   {"X-Forwarded-For: 192.0.2.1\r\nX-Forwarded-For: 192.0.2.2\r\n", true, "192.0.2.2", "101"},
		"no header":         {"", true, "invalid IP", "400"},
		"no address at end": {"X-Forwarded-For: 192.0.2.1\r\nX-Forwarded-For: unknown\r\n", true, "invalid IP", "400"},
	} {
		e := &exchange{request: strings.NewReader(request + c.headers + "\r\n")}
		client, err := upgrade(e, c.proxied)
		response := e.response.String()
		if client.String() != c.client || !strings.HasPrefix(response, "HTTP/1.1 "+c.status) || (err == nil) != (c.status == "101") {
			t.Errorf("%s: got %v, %v and %q", name, client, err, response)
		}
		if strings.Contains(response, "deflate") {
			t.Errorf("%s: it agreed to compression", name)
		}
	}
}

func FuzzUpgrade(f *testing.F) {
	f.Add([]byte(request+"\r\n"), false)
	f.Add([]byte(request+"X-Forwarded-For: 192.0.2.1\r\n\r\n"), true)
	f.Add([]byte(request+"Cookie: "+strings.Repeat("a", maxRequest)+"\r\n\r\n"), false)
	f.Fuzz(func(t *testing.T, input []byte, proxied bool) {
		unread := bytes.NewReader(input)
		e := &exchange{request: unread}
		client, err := upgrade(e, proxied)
		if read := len(input) - unread.Len(); read > maxRequest || e.response.Len() > 512 {
			t.Errorf("it read %d bytes, and wrote %d", read, e.response.Len())
		}
		if opened := bytes.HasPrefix(e.response.Bytes(), []byte("HTTP/1.1 101")); opened != (err == nil) || (opened && client.IsValid() != proxied) {
			t.Errorf("got %v, %v and %q", client, err, &e.response)
		}
	})
}

type arrivedAt struct {
	net.Conn
	local string
}

func tcpAddress(text string) net.Addr { return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(text)) }

func (c arrivedAt) LocalAddr() net.Addr { return tcpAddress(c.local) }

func TestAPortTakesOnlyItsOwnConnections(t *testing.T) {
	p := New(Config{Addresses: []net.Addr{tcpAddress("192.0.2.1:443"), tcpAddress("[::]:8443")}})
	for local, want := range map[string]bool{
		"192.0.2.1:443": true, "[::ffff:192.0.2.1]:443": true, "192.0.2.2:8443": true, "192.0.2.2:443": false, "192.0.2.1:7000": false,
	} {
		if p.Took(arrivedAt{local: local}) != want {
			t.Errorf("%s: want %v", local, want)
		}
	}
}

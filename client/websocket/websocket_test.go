package websocket_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/client/websocket"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/webcert"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

const gateway = "gateway.example.org:443"

// scripted returns a dialer whose one web host has a certificate for a name, and runs serve after its TLS handshake.
func scripted(t *testing.T, name string, serve func(net.Conn)) *websocket.Dialer {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Positions[0].Gateways[0].WebSocket = "wss://web.example/gateway0" })
	authority := nt.Must(webcert.New())
	chain, key, _ := authority.Issue(name)
	config := &tls.Config{Certificates: []tls.Certificate{nt.Must(tls.X509KeyPair(chain, key))}, SessionTicketsDisabled: true}

	return &websocket.Dialer{
		Network: nt.Must(client.ParseNetwork(n.Text())),
		Roots:   webcert.Pool(authority.Root.Raw),
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			if address != "web.example:443" {
				t.Errorf("it dialed %s", address)
			}
			near, far := bufferedPipe()
			far.SetDeadline(time.Now().Add(time.Hour))
			go func() {
				defer far.Close()
				serve(tls.Server(far, config))
			}()
			return near, nil
		},
	}
}

// bufferedPipe lets both ends write at once, as they do when a handshake fails.
func bufferedPipe() (near, far net.Conn) {
	near, nearInner := net.Pipe()
	far, farInner := net.Pipe()
	relay := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go relay(nearInner, farInner)
	go relay(farInner, nearInner)
	return near, far
}

func respond(response string) func(net.Conn) {
	return func(conn net.Conn) {
		conn.Read(make([]byte, 4096))
		io.WriteString(conn, response)
		io.Copy(io.Discard, conn)
	}
}

func TestAWebHostThatMisbehavesGetsAnErrorInTime(t *testing.T) {
	for want, c := range map[string]struct{ name, address, response string }{
		"lists no WebSocket":      {"web.example", "other.example:443", ""},
		"valid for other.example": {"other.example", gateway, ""},
		"deadline exceeded":       {"web.example", gateway, ""},
		"302":                     {"web.example", gateway, "HTTP/1.1 302 Found\r\nLocation: wss://other.example\r\n\r\n"},
		"EOF":                     {"web.example", gateway, "HTTP/1.1 101 OK\r\nA: " + strings.Repeat("a", 1<<20)},
	} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			defer time.Sleep(2 * time.Hour) // for the host to end

			_, err := scripted(t, c.name, respond(c.response)).DialContext(ctx, "tcp", c.address)
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		})
	}
}

// A host could otherwise time the client's work on secrets by its pongs.
func TestAPongWaitsAtTheGate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		shuts := time.Now().Add(time.Second)
		opens := shuts.Add(time.Second)
		gate := quiet.Gate(func() time.Duration {
			if time.Now().Before(shuts) {
				return 0
			}
			return time.Until(opens)
		})

		d := scripted(t, "web.example", func(conn net.Conn) {
			ws.Upgrade(conn)
			time.Sleep(time.Until(shuts))
			conn.Write(slices.Concat(ws.CompiledPing, ws.MustCompileFrame(ws.NewBinaryFrame([]byte("content")))))
			if pong, err := ws.ReadHeader(conn); err != nil || pong.OpCode != ws.OpPong || !time.Now().Equal(opens) {
				t.Errorf("got %+v and %v, %v before the gate opens", pong, err, time.Until(opens))
			}
		})
		dial, _ := gate.Transport(t.Context(), 0, d.DialContext, nil)
		conn := nt.Must(dial(t.Context(), "tcp", gateway))
		defer conn.Close()
		if got, _ := io.ReadAll(conn); !bytes.Equal(got, []byte("content")) {
			t.Errorf("it read %q", got)
		}
	})
}

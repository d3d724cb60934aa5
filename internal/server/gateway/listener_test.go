//go:build linux

package gateway

import (
	"io"
	"math"
	"net"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
	"github.com/harborline/deaddrop/internal/server/websocket"
)

// The gateway has time for a handshake in 1.4 s, so in one queue the reader would wait for minutes.
func TestAReaderGetsPastTheDialsAtAnOverloadedGateway(t *testing.T) {
	effort.SkipUnlessFull(t)
	const dials = 100
	b := newBench(t.Context())
	defer b.stop()
	b.MaxConns = 1000
	listener := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	l := newSparingListener(listener, b.Gateway, func() int { return 0 })
	defer l.emptyLobby()

	dial := func(first byte) {
		conn := nt.Must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		conn.Write([]byte{first})
	}
	accept := func() byte {
		conn := nt.Must(l.Accept())
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Minute))
		return nt.Must(io.ReadAll(io.LimitReader(conn, 1)))[0]
	}

	const handshake = 22
	for range dials {
		dial(handshake)
	}
	dial('G')
	b.setCores(0.005)
	passed := 0
	for accept() != 'G' {
		passed++
	}
	if passed > dials/4 {
		t.Fatalf("the reader waited for %d of %d handshakes", passed, dials)
	}

	b.setCores(0)
	for range dials - passed {
		if first := accept(); first != handshake {
			t.Fatalf("after the overload, a connection that had waited began with %d", first)
		}
	}
}

func TestHandshakesOverTLSFollowTheRoomOnACongestedLink(t *testing.T) {
	b := newBench(t.Context())
	defer b.stop()
	l := &sparingListener{gateway: b.Gateway}
	paceAfter := func(ticks int, busyLooks uint64) (pace float64) {
		for range ticks {
			b.load.link.busyLooks.Add(busyLooks)
			pace = l.paceOfLink()
			l.setPace(tcp.Others, pace)
		}
		return pace
	}

	free, full, freeAgain := paceAfter(25, 0), paceAfter(8, 1), paceAfter(25, 0)
	if full <= 0 || full > free/50 || freeAgain != free {
		t.Errorf("the pace went from %.0f to %.0f on a full link, and then to %.0f", free, full, freeAgain)
	}
}

type arrival struct {
	net.Conn
	port int
}

func (a arrival) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: a.port} }

func TestAWebSocketTakesTwoHandshakesOfThePace(t *testing.T) {
	usual, web := arrival{port: 443}, arrival{port: 8443}
	g := new(Gateway)
	g.Web = websocket.New(websocket.Config{Addresses: []net.Addr{web.LocalAddr()}})
	l := &sparingListener{gateway: g, paces: [tcp.Kinds]rate.Limiter{tcp.Others: *rate.NewLimiter(1e-9, 4)}}

	for _, step := range []struct {
		conn arrival
		left float64
	}{{usual, 3}, {web, 1}, {web, -1}, {web, -1}} {
		l.charge(tcp.Others, step.conn)
		if left := math.Round(l.paces[tcp.Others].Tokens()); left != step.left {
			t.Errorf("after a connection to port %d, %v are left, and not %v", step.conn.port, left, step.left)
		}
	}
}

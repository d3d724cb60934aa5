package survey

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
)

// A scripted gateway gives every Greeting one Welcome, and every request for a board one status.
type scripted struct {
	protocol    string
	welcome     wire.Answer
	boards      int
	noDatagrams bool

	skew  time.Duration // of the caller's clock
	wait  time.Duration // for the handshake; a minute if it is zero
	delay time.Duration // before the Welcome
}

// try runs the gateway in the middle of round 2, and tries it.
func (g scripted) try(t *testing.T) (Gateway, error) {
	listener, socket := listenOnBoth(t)
	n, founders := nt.Found(func(d *netconf.Configuration) {
		d.Period = time.Hour
		d.Genesis = time.Now().Add(-90*time.Minute - g.skew).UTC()
		d.Positions[0].Gateways[0].Address = listener.Addr().String()
	})
	id := netconf.ID{Position: 1, Role: netconf.Gateway}
	issuer := nt.Must(founders.Authorities[0].Delegate(time.Now(), time.Hour))
	secure := &tls.Config{
		Certificates: []tls.Certificate{nt.Must(issuer.Issue(id, time.Now(), time.Hour))},
		NextProtos:   []string{cmp.Or(g.protocol, wire.ALPN), wire.FilesALPN},
	}

	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go g.serve(t, tls.Server(raw, secure))
		}
	}()
	if g.noDatagrams {
		socket.Close()
	}
	go func() {
		request := make([]byte, wire.MaxDatagram)
		if _, from, err := socket.ReadFrom(request); err == nil {
			sealer := wire.Sealer{Random: rand.Reader}
			answer := sealer.Answer(make([]byte, wire.AnswerSize), &wire.Exchange{Nonce: wire.NonceOf(request)}, &g.welcome)
			sealer.Flush()
			socket.WriteTo(answer, from)
		}
	}()
	clocks := slices.Values([]time.Time{time.Now().Add(-g.skew)})
	return tryGateway(t.Context(), &config.Node{Net: n}, id, cmp.Or(g.wait, time.Minute), clocks)
}

func (g scripted) serve(t *testing.T, conn *tls.Conn) {
	defer conn.Close()
	if conn.Handshake() != nil {
		return
	}
	if conn.ConnectionState().NegotiatedProtocol == wire.FilesALPN {
		fmt.Fprintf(conn, "HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n", g.boards)
		io.Copy(io.Discard, conn)
		return
	}

	for {
		greeting, err := wire.ToGateway().Read(conn)
		if err != nil {
			return
		}
		welcome := wire.Welcome{Answer: g.welcome}
		if round := wire.ParseGreeting(greeting); round != 2 {
			welcome.HasKeys = false
			if g.skew == 0 {
				t.Errorf("the greeting is for round %d; want one for the open round", round)
			}
		}
		if welcome.Status == 0 || !sleep.For(t.Context(), g.delay) {
			return
		}
		conn.Write(wire.AppendFramed(nil, welcome.Plain()))
	}
}

func TestAGatewayIsNotBlamedForTheCallersClockOrLink(t *testing.T) {
	t.Parallel()
	for _, g := range []scripted{{skew: -time.Hour}, {skew: 5 * time.Hour}, {wait: 2 * time.Second, delay: 2 * time.Second}} {
		g.welcome = wire.Answer{Status: wire.Ready, HasKeys: true}
		g.boards = http.StatusTooEarly
		if got, err := g.try(t); err != nil || got.report().Waiting != "" {
			t.Errorf("with a skew of %v and a delay of %v, got %+v and %v", g.skew, g.delay, got, err)
		}
	}
}

func TestAGatewayThatFallsSilentHasGivenNoAnswer(t *testing.T) {
	t.Parallel()
	g := scripted{welcome: wire.Answer{Status: wire.Ready}, delay: time.Hour}
	if got, err := g.try(t); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestAGatewayIsReadyOnlyIfItShowsThatItWorks(t *testing.T) {
	ready := wire.Answer{Status: wire.Ready, HasKeys: true}
	const fine, failing = http.StatusTooEarly, http.StatusServiceUnavailable
	for _, c := range []struct {
		gateway scripted
		want    string
	}{
		{scripted{welcome: ready, boards: fine}, ""},
		{scripted{welcome: wire.Answer{Status: wire.Busy}, boards: fine}, ""},
		{scripted{}, "a key for tickets"},
		{scripted{welcome: wire.Answer{Status: wire.Stalled}, boards: fine}, "the open round's keys"},
		{scripted{welcome: ready, boards: fine, noDatagrams: true}, "datagrams: it answers by TLS, but not by UDP"},
		{scripted{welcome: wire.Answer{Status: wire.Elsewhere, HasKeys: true}, boards: fine}, "an answer from a worker"},
		{scripted{welcome: ready, boards: failing}, "a data folder that takes writes"},
	} {
		if got, err := c.gateway.try(t); err != nil || got.report().Waiting != c.want {
			t.Errorf("got %+v and %v, want it to wait for %q", got, err, c.want)
		}
	}
}

func TestAGatewayOfVersion5GivesAClearError(t *testing.T) {
	if _, err := (scripted{protocol: "deaddrop/6"}).try(t); err == nil || !strings.Contains(err.Error(), "does not speak deaddrop/7") {
		t.Errorf("the error is %v", err)
	}
}

// listenOnBoth finds a port that is free for both TCP and UDP.
func listenOnBoth(t *testing.T) (net.Listener, net.PacketConn) {
	for range 100 {
		listener := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		if socket, err := net.ListenPacket("udp", listener.Addr().String()); err == nil {
			t.Cleanup(func() { socket.Close() })
			return listener, socket
		}
	}
	t.Fatal("no port is free")
	return nil, nil
}

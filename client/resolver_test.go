package client

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/fakedns"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// privacySlowDNS stands in for someone on the client's link who delays DNS answers. Every name is
// 127.0.0.1. The channel is closed at the first query, and nothing is answered before release.
func privacySlowDNS(t *testing.T) (asked <-chan struct{}, release func()) {
	first, released := make(chan struct{}), make(chan struct{})
	noteQuery := sync.OnceFunc(func() { close(first) })
	fakedns.Use(t, func() []netip.Addr {
		noteQuery()
		<-released
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}
	})

	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return first, release
}

// Promise: "A client sends nothing while it handles a reply, even if it is provoked"
// (docs/promises.md). A gateway has a host name, and the answer to its lookup comes just after the
// line has shut its gate. This needs real sockets, so it runs on the real clock.
func TestADNSAnswerProvokesNoTrafficWhileTheGateIsShut(t *testing.T) {
	effort.SkipUnlessFull(t)
	probe := func(t *testing.T, w *gw.World, at net.Addr, cfg Config, arrived <-chan time.Time) {
		asked, release := privacySlowDNS(t)
		_, port, _ := net.SplitHostPort(at.String())
		w.Publish(1, func(d *netconf.Configuration) { d.Positions[0].Gateways[0].Address = "gateway.example.org:" + port })

		cfg.Network = &Network{w.Net}
		cfg.Store = new(memoryStore)
		line, err := New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { line.Run(ctx) })
		defer running.Wait()
		defer stop()

		select {
		case <-asked:
		case <-time.After(10 * time.Second):
			t.Fatal("the name was never looked up")
		}
		shut := time.Now()
		line.hold() // as before a reply is opened
		release()

		select {
		case when := <-arrived:
			if after := when.Sub(shut); after < gw.Period/20 {
				t.Errorf("a packet left %v after the gate had shut for %v", after, gw.Period/20)
			}
		case <-time.After(gw.Period / 20):
		}
	}

	t.Run("a connection", func(t *testing.T) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		arrived := make(chan time.Time, 1)
		go func() {
			if conn, err := listener.Accept(); err == nil {
				arrived <- time.Now()
				conn.Close()
			}
		}()
		probe(t, gw.New(t, 1), listener.Addr(), Config{}, arrived)
	})

	t.Run("a datagram", func(t *testing.T) {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		arrived := make(chan time.Time, 1)
		go func() {
			if _, _, err := socket.ReadFrom(make([]byte, 2000)); err == nil {
				arrived <- time.Now()
			}
		}()
		w := gw.New(t, 1)
		probe(t, w, socket.LocalAddr(), Config{Dial: w.Dial, Listen: session.ListenUDP}, arrived)
	})
}

package streams

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	peer "golang.org/x/net/websocket" // not the library that the server uses

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/lab/webcert"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/websocket"
)

var (
	webAddress = net.TCPAddrFromAddrPort(netip.MustParseAddrPort("192.0.2.1:443"))
	proxy      = netip.MustParseAddr("192.0.2.2")
)

func behindProxy(cfg *Config) {
	cfg.Web = websocket.New(websocket.Config{Addresses: []net.Addr{webAddress}, Proxies: []netip.Prefix{netip.PrefixFrom(proxy, 32)}})
}

type atWebPort struct{ addressed }

func (atWebPort) LocalAddr() net.Addr { return webAddress }

func (f *fixture) dialWebPort(from netip.Addr) net.Conn {
	near, far := net.Pipe()
	f.arriving <- atWebPort{addressed{far, from}}
	synctest.Wait()
	return near
}

func openWebSocket(conn net.Conn, client netip.Addr) (net.Conn, error) {
	config := nt.Must(peer.NewConfig("wss://gateway.example/", "https://news.example"))
	config.Header.Set("X-Forwarded-For", client.String())
	opened, err := peer.NewClient(config, conn)
	if err != nil {
		return nil, err
	}
	opened.PayloadType = peer.BinaryFrame
	return opened, nil
}

// proxied connects through the proxy, from a prefix of the given number.
func (f *fixture) proxied(prefix int) net.Conn {
	return nt.Must(openWebSocket(f.dialWebPort(proxy), netip.AddrFrom4([4]byte{10, 0, byte(prefix), 1})))
}

// The flood and the clients all come from the proxy's address, and share their slots with those of the usual port.
func TestAFloodThroughAProxyDisplacesOnlyItself(t *testing.T) {
	withFixture(t, behindProxy, func(f *fixture) {
		f.echo()
		direct, early := f.idle(1), f.proxied(2)
		answers(early, wire.Greeting(1))
		for range 3 * slots {
			answers(f.proxied(3), wire.Greeting(1))
		}
		synctest.Wait()
		if f.Len() != slots {
			f.Errorf("it holds %d connections", f.Len())
		}
		allServed(f.T, "client", direct, early, f.proxied(4))
	})
}

func TestMessagesThroughAProxyHaveTheirClientsPrefix(t *testing.T) {
	withFixture(t, behindProxy, func(f *fixture) {
		var got []Message[int]
		for _, c := range []net.Conn{f.dial(1), f.proxied(1), f.proxied(2)} {
			go c.Write(framedRequests(1, 1))
			batch, _ := f.Read(f.ctx)
			got = append(got, batch...)
		}
		if len(got) != 3 || got[0].Prefix != got[1].Prefix || got[1].Prefix == got[2].Prefix {
			f.Errorf("got %v", got)
		}
	})
}

func TestTheServerOfFilesSeesTheClientBehindAProxy(t *testing.T) {
	seen := make(chan string, 1)
	withFiles := func(cfg *Config) {
		behindProxy(cfg)
		cfg.Files = func(_ context.Context, conn net.Conn) {
			seen <- conn.RemoteAddr().String()
			conn.Close()
		}
	}
	withFixture(t, withFiles, func(f *fixture) {
		go f.proxied(7).Write([]byte("GET"))
		if got := <-seen; got != "10.0.7.1:0" {
			f.Errorf("it saw %s", got)
		}
	})
}

func TestTheWebPortClosesWhatTheUsualOneWould(t *testing.T) {
	const patience = period + handshakeTimeout
	for name, c := range map[string]struct {
		connect func(*fixture) net.Conn
		sent    []byte
		within  time.Duration
	}{
		"a stranger":         {func(f *fixture) net.Conn { return f.dialWebPort(proxy.Next()) }, nil, 0},
		"no request":         {func(f *fixture) net.Conn { return f.dialWebPort(proxy) }, nil, patience},
		"half a request":     {func(f *fixture) net.Conn { return f.dialWebPort(proxy) }, []byte("GET / HTTP/1.1\r\n"), patience},
		"an endless request": {func(f *fixture) net.Conn { return f.dialWebPort(proxy) }, filled(17_000, 'A'), 0},
		"no first byte":      {func(f *fixture) net.Conn { return f.proxied(1) }, nil, patience},
		"an idle client":     {func(f *fixture) net.Conn { return f.proxied(1) }, framedRequests(1, 1), (idlePeriods + 1) * period},
		"a wrong length":     {func(f *fixture) net.Conn { return f.proxied(1) }, []byte{0, 5}, time.Second},
		"too many messages":  {func(f *fixture) net.Conn { return f.proxied(1) }, framedRequests(maxMessages+1, 1), time.Second},
	} {
		withFixture(t, behindProxy, func(f *fixture) {
			f.echo()
			conn := c.connect(f)
			if c.sent != nil {
				go conn.Write(c.sent)
			}
			began := time.Now()
			conn.SetReadDeadline(began.Add(time.Hour))
			io.Copy(io.Discard, conn)
			if took := time.Since(began); took > c.within {
				f.Errorf("%s: the connection lasted %v", name, took)
			}
		})
	}
}

// Both layers of TLS, and the frames between them, are read from a socket that never waits.
func TestAnIdleWebSocketHasNoGoroutine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems have no poller")
	}
	authority := nt.Must(webcert.New())
	chain, key, _ := authority.Issue("gateway.example")
	cert := nt.Must(tls.X509KeyPair(chain, key))
	l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	inner, innerClient := certified()
	s := New[int](Config{
		TLS: inner, Period: time.Minute, MaxConns: 1000, Handshakes: 1, Log: slog.New(slog.DiscardHandler),
		Web: websocket.New(websocket.Config{Addresses: []net.Addr{l.Addr()}, Certificate: func() *tls.Certificate { return &cert }}),
	})
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { s.Serve(ctx, l) })
	tasks.Go(func() { echo(ctx, s) })

	wantNoGoroutines(t, s, func() net.Conn {
		raw := nt.Must(net.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { raw.Close() })
		outer := nt.Must(connlimit.WebClient(ctx, raw, &tls.Config{ServerName: "gateway.example", RootCAs: webcert.Pool(authority.Root.Raw)}))
		return nt.Must(connlimit.Client(ctx, nt.Must(openWebSocket(outer, proxy)), innerClient))
	})
}

package socks

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/socks/sockstest"
)

func listen(t *testing.T) *net.TCPListener {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func TestTheProxyResolvesNamesAndSeesANewLoginEachTime(t *testing.T) {
	server, err := sockstest.Start()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	gateway := listen(t)
	_, port, _ := net.SplitHostPort(gateway.Addr().String())
	for range 2 {
		near, err := Proxy(server.Addr().String()).Dial(t.Context(), "tcp", "gateway.invalid:"+port)
		if err != nil {
			t.Fatal(err)
		}
		far, _ := gateway.Accept()
		io.WriteString(far, "hello")
		far.Close()
		if got, _ := io.ReadAll(near); string(got) != "hello" {
			t.Errorf("read %q", got)
		}
		near.Close()
	}
	if r := server.Requests(); len(r) != 2 || r[0].Name != "gateway.invalid" || r[0].User == r[1].User {
		t.Errorf("the proxy saw %v", r)
	}
}

func TestNoDirectConnectionWhenTheProxyFails(t *testing.T) {
	gateway, silent, gone := listen(t), listen(t), listen(t)
	gone.Close()
	for _, proxy := range []net.Listener{gone, silent} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if _, err := Proxy(proxy.Addr().String()).Dial(ctx, "tcp", gateway.Addr().String()); err == nil {
			t.Error("connected without a proxy")
		}
		cancel()
	}
	gateway.SetDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := gateway.Accept(); err == nil {
		t.Error("the gateway was reached directly")
	}
}

func TestAProxyThatTakesNoLoginIsToldNoDestination(t *testing.T) {
	proxy := listen(t)
	heard := make(chan []byte)
	go func() {
		conn, _ := proxy.Accept()
		defer conn.Close()
		io.ReadFull(conn, make([]byte, 4))
		conn.Write([]byte{5, 0, 5, 0, 0, 1, 127, 0, 0, 1, 0, 1}) // no login, and then success
		rest, _ := io.ReadAll(conn)
		heard <- rest
	}()

	conn, err := Proxy(proxy.Addr().String()).Dial(t.Context(), "tcp", "gateway.invalid:1")
	if err == nil {
		conn.Close()
	}
	if rest := <-heard; !errors.Is(err, ErrNoLogin) || len(rest) > 0 {
		t.Errorf("got %v, and the proxy was sent %q", err, rest)
	}
}

func TestCheck(t *testing.T) {
	for p, good := range map[Proxy]bool{
		"127.0.0.1:9050": true, "[::1]:9150": true, "localhost:9050": true,
		"": false, "9050": false, ":9050": false, "tor": false, "tor:0": false, "socks5://127.0.0.1:9050": false,
	} {
		if err := p.Check(); (err == nil) != good {
			t.Errorf("%q: %v", p, err)
		}
	}
}

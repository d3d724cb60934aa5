package gateway

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestOnlyLiveHandshakesTakeATurn(t *testing.T) {
	n, _ := nt.Found()
	bubble.Test(t, func(t *testing.T) {
		reached := make(chan time.Time, 100)
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			reached <- time.Now()
			time.Sleep(time.Second / 10)
			return nil, net.ErrClosed
		}}
		g := &Gateway{Config: Config{Net: n, TLS: config}, ctx: t.Context(), handshakes: make(chan struct{}, 1)}
		dial := func(hello bool) net.Conn {
			near, far := net.Pipe()
			go func() { g.handshake(far); far.Close() }()
			if hello {
				go tls.Client(near, &tls.Config{ServerName: "gateway"}).Handshake()
			}
			synctest.Wait()
			return near
		}
		start := time.Now()
		dial(true)
		for i := range 50 {
			if conn := dial(i%2 == 0); i%2 == 0 {
				conn.Close()
			}
		}
		dial(true)
		dial(true)
		time.Sleep(time.Minute)
		if len(reached) != 3 {
			t.Fatalf("%d handshakes were worked on, want 3", len(reached))
		}
		for turn := range 3 {
			if at := (<-reached).Sub(start).Round(time.Millisecond); at != time.Duration(turn)*time.Second/10 {
				t.Errorf("turn %d came after %v", turn, at)
			}
		}
	})
}

// A client can provoke a HelloRetryRequest and send its second hello with the first.
func TestAHelloThatWasReadAheadTakesATurn(t *testing.T) {
	g := &Gateway{ctx: t.Context(), handshakes: make(chan struct{}, 1)}
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		near.Write([]byte("12"))
		near.Read(make([]byte, minAnswer))
	}()

	c := &handshakeGate{Conn: far, gateway: g}
	c.Read(make([]byte, 1))
	c.Write([]byte("retry"))
	c.Read(make([]byte, 1))
	if len(g.handshakes) != 1 {
		t.Error("the second hello was returned without a turn")
	}
}

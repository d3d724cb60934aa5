package load

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The kinds of socket that occupy a gateway's connection slots and never upload.
const (
	mute       = iota // TCP, and then nothing
	abandoning        // the start of a handshake, and then a reset
	idle              // a whole handshake, and then nothing
	trickling         // then claims, a byte at a time
	idlerKinds
)

// adjustIdlers opens or closes idle sockets until there are as many as the round asks for.
func (c *clientPool) adjustIdlers(ctx context.Context, p *plan) {
	h := p.Hostile
	for kind, each := range [idlerKinds]float64{h.Mute, h.Abandoning, h.Idle, h.Trickling} {
		have, want := c.idlers[kind], int(each*float64(c.g.numbers.regular)+0.5)
		for ; len(have) > want; have = have[1:] {
			have[0]()
		}
		for len(have) < want {
			ctx, end := context.WithCancel(ctx)
			client := len(have) % c.g.numbers.regular // supplies the source address and the pinned gateway
			have = append(have, end)
			c.tasks.Go(func() {
				for sleep.For(ctx, rand.N(c.g.net.Period/5)); ctx.Err() == nil; {
					c.holdIdle(ctx, client, kind)
					sleep.For(ctx, c.g.net.Period/5+rand.N(c.g.net.Period/5))
				}
			})
		}
		c.idlers[kind] = have
	}
}

// holdIdle holds one socket open until the gateway closes it.
func (c *clientPool) holdIdle(ctx context.Context, client, kind int) {
	dialing, cancel := context.WithTimeout(ctx, c.g.net.Period)
	defer cancel()
	var tcp net.Conn
	var secure *rawConn
	var err error
	if kind == mute || kind == abandoning {
		gateway, _ := c.g.net.Node(netconf.ID{Position: 1, Role: netconf.Gateway, Index: c.drawGateway(client)})
		address := gateway.Address
		if c.g.usesWebSocket(client) {
			address, _ = netconf.SplitWebSocket(gateway.WebSocket)
		}
		tcp, err = c.g.dialFrom(c.g.source(client, 0), nil)(dialing, "tcp", address)
	} else if secure, err = c.dialRaw(dialing, client, c.drawGateway(client), nil); err == nil {
		tcp = socketOf(secure.Conn)
	}
	if err != nil {
		return
	}

	tcp.(*socket).tcp().SetLinger(0) // so that no port is held afterwards
	defer tcp.Close()
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	switch kind {
	case mute:
		io.Copy(io.Discard, tcp)
	case abandoning:
		tcp.Write(hello(c.g.usesWebSocket(client)))
		sleep.For(ctx, tick)
	case idle:
		io.Copy(io.Discard, secure)
	case trickling:
		trickle(secure, c.g.net.Period/10)
	}
}

// trickle sends claims a byte at a time, until the connection ends.
func trickle(conn *rawConn, perByte time.Duration) {
	claim, _ := conn.seal(fillerClaim())
	for i := 0; ; i++ {
		conn.Write(claim[i%len(claim):][:1])
		conn.SetReadDeadline(time.Now().Add(perByte))
		_, err := io.Copy(io.Discard, conn)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// hello returns a real ClientHello for one of a gateway's ports. An attacker can replay one at no cost.
func hello(webSocket bool) []byte {
	if webSocket {
		return webHello()
	}
	return usualHello()
}

var (
	usualHello = sync.OnceValue(func() []byte { return helloFor(wire.ALPN) })
	webHello   = sync.OnceValue(func() []byte { return helloFor("http/1.1") })
)

func helloFor(protocol string) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: "gateway", MinVersion: tls.VersionTLS13, NextProtos: []string{protocol}}).Handshake()
	buf := make([]byte, 16<<10)
	n, _ := far.Read(buf)
	return buf[:n]
}

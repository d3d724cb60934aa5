package load

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/sleep"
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
		have, want := c.idlers[kind], int(each*float64(len(c.clients))+0.5)
		for ; len(have) > want; have = have[1:] {
			have[0]()
		}
		for len(have) < want {
			ctx, end := context.WithCancel(ctx)
			from := c.clients[len(have)%len(c.clients)] // supplies the source address and the pinned gateway
			have = append(have, end)
			c.tasks.Go(func() {
				for sleep.For(ctx, rand.N(c.g.net.Period/5)); ctx.Err() == nil; {
					from.holdIdle(ctx, kind)
					sleep.For(ctx, c.g.net.Period/5+rand.N(c.g.net.Period/5))
				}
			})
		}
		c.idlers[kind] = have
	}
}

// holdIdle holds one socket open until the gateway closes it.
func (c *client) holdIdle(ctx context.Context, kind int) {
	gateway := c.pinned(c.nth(rand.Int()))
	dialing, cancel := context.WithTimeout(ctx, c.g.net.Period)
	defer cancel()
	var conn, raw net.Conn
	var err error
	if kind == mute || kind == abandoning {
		conn, err = c.dialTCP(dialing, "tcp", c.address(gateway))
		raw = conn
	} else if conn, err = c.connect(ctx, gateway, c.g.net.Period); err == nil {
		raw = socketOf(conn)
	}
	if err != nil {
		return
	}
	raw.(*socket).tcp().SetLinger(0) // so that no port is held afterwards
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	switch kind {
	case abandoning:
		conn.Write(hello())
		sleep.For(ctx, tick)
	case trickling:
		claim, buf := wire.Append(nil, wire.Claim{}), make([]byte, 256)
		for i := 0; ; i++ {
			conn.Write(claim[i%len(claim):][:1])
			conn.SetReadDeadline(time.Now().Add(c.g.net.Period / 10))
			for err = nil; err == nil; {
				_, err = conn.Read(buf)
			}
			if timeout, ok := err.(net.Error); !ok || !timeout.Timeout() {
				return
			}
		}
	default:
		io.Copy(io.Discard, conn)
	}
}

// hello is a real ClientHello. An attacker can replay one at no cost.
var hello = sync.OnceValue(func() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: "gateway", MinVersion: tls.VersionTLS13, NextProtos: []string{wire.ALPN}}).Handshake()
	buf := make([]byte, 16<<10)
	n, _ := far.Read(buf)
	return buf[:n]
})

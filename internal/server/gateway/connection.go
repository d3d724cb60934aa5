package gateway

import (
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/streams"
)

// A connection is what the gateway keeps about a TLS client. Only readConnections uses it.
type connection struct {
	chain ticket.State // as its last Welcome began it
	epoch uint8        // of that Welcome
	// lastRound is that of its last upload, or the one that was open at its first message.
	lastRound uint64
}

func (g *Gateway) readConnections() {
	in := newInbox(g)
	for g.ctx.Err() == nil {
		batch, more := g.streams.Read(g.ctx)
		in.begin()
		in.waited(g.streams.Lag())
		for _, m := range batch {
			if m.State.lastRound == 0 {
				m.State.lastRound = in.open
			}
			if len(m.Bytes) == wire.GreetingSize {
				in.greet(m)
			} else {
				in.add(m.Bytes, peer{conn: m.Conn}, 0, m.State, false)
			}
		}
		in.run()
		in.afterBatch(more)
	}
}

// greet answers a Greeting. A connection has one chain at a time, so that serials cost a handshake each.
// If the gateway has no key for tickets, it hangs up, and the client tries another.
func (in *inbox) greet(m streams.Message[connection]) {
	g := in.gateway
	newest := g.keys.Newest()
	if newest == nil {
		g.streams.Close(m.Conn)
		return
	}

	c := m.State
	key := g.keys.Find(c.epoch)
	if c.chain.Handshake == 0 || key == nil || key.ReplacedIn != 0 || g.chainHasEnded(key, c.chain.Handshake, in.open) {
		c.chain = g.newChain(m.Prefix, in.open)
	}
	c.epoch = uint8(newest.Number)
	welcome := in.out.welcome(newest, c.chain, wire.ParseGreeting(m.Bytes), in.open)
	g.streams.Write(m.Conn, welcome.Plain())
}

package gateway

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/sleep"
)

// A new description goes out to the open connections in this many lots, over two
// periods. That is less than the notice which an edition gives.
const editionLots = 100

// A description is the newest that the gateway knows, as frames that all its
// connections share. Each is sent it once, unasked: a client that said what it
// lacks could be told from others by that.
type description struct {
	edition int
	frames  []byte
}

// newest packs each description once.
func (g *Gateway) newest() description {
	g.packing.Lock()
	defer g.packing.Unlock()
	// A network's first description is not sent, since nobody connects without it.
	if e := g.Net.Newest(); e.Edition > g.packed.edition && (e.Edition > 1 || len(e.Earlier) > 0) {
		frames, err := wire.Pack(uint64(e.Edition), g.Net.Text())
		if g.packed = (description{e.Edition, frames}); err != nil {
			g.Log.Warn("clients cannot follow this edition; sign a shorter one", "err", err)
		}
	}
	return g.packed
}

// spread hands each new description to the connections that are older than it.
func (g *Gateway) spread() {
	for sent := 0; sleep.For(g.ctx, g.Net.Period/10); {
		if g.newest().edition == sent {
			continue
		}
		sent = g.newest().edition
		all := g.connections()
		for lot := range slices.Chunk(all, 1+len(all)/editionLots) {
			for _, c := range lot {
				c.describe()
			}
			sleep.For(g.ctx, 2*g.Net.Period/editionLots)
		}
	}
}

func (c *conn) describe() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pushDescription()
}

// pushDescription puts the description ahead of the outbox, unless it has been sent.
func (c *conn) pushDescription() {
	if d := c.gateway.newest(); c.ready && c.edition < d.edition {
		c.edition, c.ahead = d.edition, d.frames
		c.flush()
	}
}

// describe comes before a board, whose pages a reader counts by its edition.
func (r *reader) describe() (err error) {
	r.mu.Lock()
	d, had := r.gateway.newest(), r.edition
	r.edition = d.edition
	r.mu.Unlock()
	if had < d.edition {
		err = r.writeBytes(d.frames)
	}
	return err
}

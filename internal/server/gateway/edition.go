package gateway

import "github.com/harborline/deaddrop/internal/protocol/wire"

// A packedEdition is the newest edition that the gateway knows, as frames that all its
// TLS connections share. Each is sent it once, unasked: a client that said what it
// lacks could be told from others by that.
type packedEdition struct {
	number int
	frames []byte
}

// newestEdition packs each edition once.
func (g *Gateway) newestEdition() packedEdition {
	g.packing.Lock()
	defer g.packing.Unlock()

	// A network's first edition is not sent, since nobody connects without it.
	e := g.Net.Newest()
	first := e.Edition == 1 && len(e.Earlier) == 0
	if e.Edition > g.packed.number && !first {
		frames, err := wire.Pack(uint64(e.Edition), g.Net.Text())
		if err != nil {
			g.Log.Warn("clients cannot follow this edition; sign a shorter one", "err", err)
		}
		g.packed = packedEdition{e.Edition, frames}
	}
	return g.packed
}

// describe sends the newest edition before a board, because a reader needs its signing key.
func (r *reader) describe() error {
	newest := r.gateway.newestEdition()
	if r.edition >= newest.number {
		return nil
	}
	r.edition = newest.number
	return r.write(newest.frames)
}

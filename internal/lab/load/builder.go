package load

import (
	"math/rand/v2"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// ephemeralSize is the length of one onion's private keys.
const ephemeralSize = onion.Positions * onion.KeySize

// A builder wraps one chunk of onions after another in the same memory. Only one goroutine may use it.
type builder struct {
	g       *generator
	all     []builtOnion
	streams []rand.ChaCha8

	// These are for the onions that are wrapped together.
	bare      []*builtOnion
	cores     []onion.Core
	ephemeral []byte
	wrapped   []byte
	keys      []onion.ReplyKeys
}

func newBuilder(g *generator) *builder {
	return &builder{
		g:         g,
		all:       make([]builtOnion, g.maxChunk),
		streams:   make([]rand.ChaCha8, g.maxChunk),
		ephemeral: make([]byte, g.maxChunk*ephemeralSize),
		wrapped:   make([]byte, g.maxChunk*onion.Size),
		keys:      make([]onion.ReplyKeys, g.maxChunk),
	}
}

// build wraps the clients' onions, and saves their reply keys.
func (b *builder) build(p *plan, clients []int, due time.Time, keys []onion.ReplyKeys) []onion.Onion {
	g := b.g
	all := b.all[:len(clients)]
	for i, c := range clients {
		var heard quote
		if p.parts[c].Quote {
			heard = g.recorder.quote(c)
		}
		client := g.numbers.inRecord(c)
		p.beginIn(&all[i], &b.streams[i], client, heard)
		all[i] = *p.prepare(client, &all[i])
	}
	b.finish(p.route, all)

	onions := make([]onion.Onion, len(clients))
	for i, c := range clients {
		onions[i] = all[i].onion
		keys[c] = all[i].keys
		event := all[i].event(p, p.parts[c], due, g.net.Period)
		if !p.parts[c].TLS && !g.Workload.Direct {
			event.Marks |= check.Datagram
		}
		g.recorder.built(p.round, c, event)
	}
	return onions
}

// finish adds the layers that each onion lacks. Those that have none yet, which
// is nearly all, are wrapped together, to the bytes that wrap would give.
func (b *builder) finish(route *onion.Route, all []builtOnion) {
	b.bare = b.bare[:0]
	b.cores = b.cores[:0]
	for i := range all {
		f := &all[i]
		if f.layer <= onion.Positions {
			f.wrap(route, 1)
			continue
		}
		for ; f.layer > 1; f.layer-- {
			f.random.Read(b.ephemeral[len(b.bare)*ephemeralSize+(f.layer-2)*onion.KeySize:][:onion.KeySize])
		}
		b.bare = append(b.bare, f)
		b.cores = append(b.cores, f.core)
	}

	n := len(b.bare)
	route.WrapBatch(b.wrapped[:n*onion.Size], 1, b.cores, b.ephemeral[:n*ephemeralSize], b.keys[:n])
	for i, f := range b.bare {
		f.onion = onion.Onion(b.wrapped[i*onion.Size:])
		f.keys = b.keys[i]
	}
}

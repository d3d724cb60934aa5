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
	shards    []uint16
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

// A parcel is an onion that is ready to be sent.
type parcel struct {
	onion onion.Onion
	shard uint16
	fixed bool // it must not be built again for another shard
	junk  bool // it does not open at position 1, which therefore cannot seal its reply
}

func (p *parcel) take(f *builtOnion) {
	p.onion = f.onion
	p.shard = f.shard
	p.junk = f.badAt == 1
}

// build wraps the clients' onions, saves their reply keys, and records them.
func (b *builder) build(p *plan, clients []int, due time.Time) []parcel {
	g := b.g
	all := b.all[:len(clients)]
	parcels := make([]parcel, len(clients))
	for i, c := range clients {
		if p.parts[c].Quote {
			p.heard[c] = g.recorder.quote(c)
		}
		shard, fixed := p.fixedShard(g.numbers.inRecord(c))
		if !fixed {
			shard = g.backend.shard(p, c)
		}
		parcels[i].fixed = fixed
		b.begin(i, p, c, shard)
	}
	b.finish(p.route, all)

	for i, c := range clients {
		parcels[i].take(&all[i])
		p.keys[c] = all[i].keys
		event := all[i].event(p, p.parts[c], due, g.net.Period)
		if !p.parts[c].TLS && !g.Workload.Direct {
			event.Marks |= check.Datagram
		}
		if g.turn(p.turnover, c).Happens() {
			event.Marks |= check.Passing
		}
		g.recorder.built(p.round, c, event)
	}
	return parcels
}

// redirect wraps a client's onion anew, for another shard. What the record says about it still holds.
func (b *builder) redirect(p *plan, client int, shard uint16, into *parcel) {
	b.begin(0, p, client, shard)
	b.finish(p.route, b.all[:1])
	p.keys[client] = b.all[0].keys
	into.take(&b.all[0])
}

// begin prepares a client's onion in the i'th place.
func (b *builder) begin(i int, p *plan, client int, shard uint16) {
	var heard quote
	if p.parts[client].Quote {
		heard = p.heard[client]
	}
	number := b.g.numbers.inRecord(client)
	p.beginIn(&b.all[i], &b.streams[i], number, heard)
	b.all[i].shard = shard
	b.all[i] = *p.prepare(number, &b.all[i])
}

// finish adds the layers that each onion lacks. Those that have none yet, which
// is nearly all, are wrapped together, to the bytes that wrap would give.
func (b *builder) finish(route *onion.Route, all []builtOnion) {
	b.bare = b.bare[:0]
	b.cores = b.cores[:0]
	b.shards = b.shards[:0]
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
		b.shards = append(b.shards, f.shard)
	}

	n := len(b.bare)
	route.WrapEach(b.wrapped[:n*onion.Size], b.cores, b.shards, b.ephemeral[:n*ephemeralSize], b.keys[:n])
	for i, f := range b.bare {
		f.onion = onion.Onion(b.wrapped[i*onion.Size:])
		f.keys = b.keys[i]
	}
}

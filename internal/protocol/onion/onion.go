// Package onion defines the bytes that travel the chain: three layers of HPKE
// around a mailbox and a body, and the reply, which each position encrypts on its way back.
//
// A client names the shard of position 1 that is to take its onion. The shard is part of the outer
// layer's HPKE info and of the onion's ID, so a copy in another shard neither opens nor stands in for the original.
//
// Everything here is a pure function. Randomness is passed in, so that a
// position can rebuild its noise byte for byte after a crash.
package onion

import (
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/harborline/deaddrop/internal/crypto/aead16"
	"github.com/harborline/deaddrop/internal/crypto/x25519"
)

// Sizes on the wire, in bytes.
const (
	Positions = 3

	KeySize     = 32 // an X25519 public key
	TagSize     = 16 // a Poly1305 tag
	MailboxSize = 16
	PayloadSize = 80 // what two partners trade in one round

	LayerSize = KeySize + TagSize
	BodySize  = PayloadSize + TagSize
	CoreSize  = MailboxSize + BodySize
	Size      = Positions*LayerSize + CoreSize
	ReplySize = BodySize + 2*TagSize // see reply.go
)

// SizeAt is the size of an onion as it enters a position, counted from 1.
// Past the last position it is CoreSize.
func SizeAt(position int) int { return Size - (position-1)*LayerSize }

// ReplySizeAt is the size of a reply as it leaves a position. Past the last
// position it is BodySize.
func ReplySizeAt(position int) int {
	switch position {
	case 1:
		return ReplySize
	case Positions + 1:
		return BodySize
	}
	return BodySize + TagSize
}

type (
	// An Onion is what a client sends each round.
	Onion [Size]byte
	// A Reply is what it gets back.
	Reply [ReplySize]byte
	// A Core is a mailbox, then a body: what the last position finds inside.
	Core [CoreSize]byte
	// A Body is a payload sealed end to end. All zeros is the empty reply.
	Body [BodySize]byte
	// An ID names an onion when its sender claims the reply.
	ID [16]byte
)

// ShardByID is the shard that a claim names for an onion from before version 6, when a hash of the ID chose
// the shard. No upload may name it.
const ShardByID = 0xFFFF

// ID is the first half of the SHA-256 of the onion and of the number of the shard that it was sent to.
// For ShardByID, it covers the onion alone.
func (o *Onion) ID(shard uint16) ID {
	var buffer [Size + 2]byte
	text := append(buffer[:0], o[:]...)
	if shard != ShardByID {
		text = binary.BigEndian.AppendUint16(text, shard)
	}
	sum := sha256.Sum256(text)
	return ID(sum[:])
}

// A Route is the three positions' public keys for one round, ready for wrapping onions. It is safe
// for concurrent use.
type Route struct {
	set    KeySet
	hash   [32]byte
	keys   [Positions]*ecdh.PublicKey
	layers [Positions]layer
	entry  func() []layer // position 1's layer, for each shard
	tables [Positions]func() *x25519.Table
}

// NewRoute prepares for the round of a key set, which it validates. The route leads to shard 0; see To.
func NewRoute(set KeySet) (*Route, error) {
	if err := set.Validate(); err != nil {
		return nil, err
	}
	r := &Route{set: set, hash: set.Hash()}
	for i, offer := range set.Offers {
		r.keys[i] = must(ecdh.X25519().NewPublicKey(offer.Key[:]))
		r.layers[i] = newLayer(set.Info(i+1, 0), offer.Key)
		r.tables[i] = lazyTable(offer.Key)
	}
	r.entry = sync.OnceValue(func() []layer {
		layers := make([]layer, r.Shards())
		for shard := range layers {
			layers[shard] = r.To(uint16(shard)).layers[0]
		}
		return layers
	})
	return r, nil
}

// Shards is the number of shards at position 1.
func (r *Route) Shards() int { return int(r.set.Offers[0].Shards) }

// To returns the route whose onions open in the given shard of position 1, and in no other.
func (r *Route) To(shard uint16) *Route {
	to := *r
	to.layers[0] = newLayer(r.set.Info(1, shard), r.set.Offers[0].Key)
	return &to
}

// Round is the only round in which the route's onions open.
func (r *Route) Round() uint64 { return r.set.Round }

// Wrap builds a client's onion for one shard of position 1, and returns the keys that open its reply.
func (r *Route) Wrap(core *Core, shard uint16, random io.Reader) (o Onion, keys ReplyKeys, err error) {
	if int(shard) >= r.Shards() {
		return o, keys, fmt.Errorf("wrap onion: the round has no shard %d", shard)
	}

	var ephemeral [Positions * KeySize]byte
	defer clear(ephemeral[:])
	if _, err := io.ReadFull(random, ephemeral[:]); err != nil {
		return o, keys, fmt.Errorf("wrap onion: %w", err)
	}
	keys = r.To(shard).WrapFrom(o[:], 1, core, ephemeral[:])
	return o, keys, nil
}

// WrapFrom fills dst with an onion as it would enter a position. It takes one
// private key from ephemeral for each layer, outermost first. Noise onions have the
// same format, so no later position can tell them from a client's.
func (r *Route) WrapFrom(dst []byte, position int, core *Core, ephemeral []byte) (keys ReplyKeys) {
	copy(dst[(Positions+1-position)*KeySize:], core[:])
	for p := Positions; p >= position; p-- {
		at := (p - position) * KeySize
		keys[p-1] = r.Seal(dst[at:at+SizeAt(p)], p, ephemeral[at:at+KeySize])
	}
	return keys
}

// Seal adds one position's layer in place. The plaintext lies in buf, with
// KeySize bytes of room before it and TagSize after.
func (r *Route) Seal(buf []byte, position int, ephemeral []byte) ReplyKey {
	private := must(ecdh.X25519().NewPrivateKey(ephemeral))
	shared := must(private.ECDH(r.keys[position-1])) // the key has prime order
	defer clear(shared)
	var s schedule
	defer s.erase()
	enc := [32]byte(private.PublicKey().Bytes())
	messages, replyKeys := s.derive([][32]byte{[32]byte(shared)}, [][32]byte{enc}, &r.layers[position-1])
	frame(&messages[0], buf, &enc)
	aead16.Seal(messages)
	return replyKeys[0]
}

// An Opener removes one position's layer. It is safe for concurrent use.
type Opener struct {
	key   *PrivateKey
	layer layer
	route *Route // nil except at position 1
}

// Format keeps the key out of logs.
func (Opener) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Opener checks that key is the position's key in this round.
func (r *Route) Opener(position int, key *PrivateKey) (*Opener, error) {
	if key.Public() != r.set.Offers[position-1].Key {
		return nil, errors.New("the key set does not hold this position's round key")
	}
	o := &Opener{key: new(*key), layer: r.layers[position-1]}
	if position == 1 {
		o.route = r
	}
	return o, nil
}

// In returns the Opener for one input shard. They differ only at position 1.
func (o *Opener) In(shard int) *Opener {
	if o.route == nil {
		return o
	}
	return &Opener{o.key, o.route.To(uint16(shard)).layers[0], o.route}
}

// Open writes what is inside the layer to dst, which is LayerSize shorter than
// sealed. It reports false for anything that was not sealed for this position,
// shard, round and key set.
func (o *Opener) Open(dst, sealed []byte) (ReplyKey, bool) {
	if len(sealed) != len(dst)+LayerSize {
		return ReplyKey{}, false
	}
	keys := []ReplyKey{{}}
	ok := []bool{true}
	o.OpenBatch(dst, sealed, keys, ok)
	return keys[0], ok[0]
}

// must is for errors that only a bug of ours can cause, such as a key length.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

package load

import (
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A verifier is the core.Verifier of one loop's machines. They all get the same signed messages, so it
// verifies each once, and compares the copies with that byte by byte.
type verifier struct {
	pool *clientPool
	told *roundSet // of the client whose message is being handled

	rounds [4]uint64 // by round modulo the length
	keys   [4]wire.PackedKeys

	signed    wire.SignedKey
	handshake *wire.HandshakeKey
}

func (v *verifier) Keys(round uint64, keys *wire.PackedKeys) bool {
	k := round % uint64(len(v.rounds))
	if v.rounds[k] != round || v.keys[k] != *keys {
		if _, err := v.pool.verify(keys.Announcement(v.pool.g.net.ID, round)); err != nil {
			return false
		}
		v.rounds[k] = round
		v.keys[k] = *keys
	}
	v.told.add(round)
	return true
}

func (v *verifier) HandshakeKey(signed *wire.SignedKey) (*wire.HandshakeKey, error) {
	if v.handshake == nil || v.signed != *signed {
		key, err := signed.Verify(v.pool.g.net)
		if err != nil {
			return nil, err
		}
		v.signed = *signed
		v.handshake = key
	}
	return v.handshake, nil
}

func (v *verifier) Proved(o *wire.Outcome) bool { return v.pool.g.recorder.proved(o) }

// An outcomeOpener opens outcomes for the record. A datagram client's two copies come one after the other,
// so it remembers the last reply. It is also the machines' core.ReplyKey, which spares them the same work.
type outcomeOpener struct {
	recorder *recorder

	client  int
	last    wire.Outcome // a reply, whether or not position 1 sealed it
	event   check.Event
	sealed  bool
	vouches bool // a machine is to take it
}

// Sealed implements core.ReplyKey.
func (p *outcomeOpener) Sealed(reply *onion.Reply) bool { return p.vouches && *reply == p.last.Reply }

// open opens a response of an Outcome's length. sent is nil if the onion is no longer at hand.
// A response that is not authentic is returned as a reply that position 1 did not seal, which is what an onion gets
// that did not open there. The event has no stream or time yet, and is zero if the checker does not need it.
func (p *outcomeOpener) open(x *wire.Exchange, response []byte, round uint64, client int, sent *parcel) (o wire.Outcome, e check.Event, authentic bool) {
	o, err := x.OpenOutcome(response, round, func(reply *onion.Reply) bool {
		if p.client != client || p.last.Round != round || p.last.Reply != *reply {
			p.client = client
			p.last = wire.Outcome{Round: round, Status: wire.Replied, Reply: *reply}
			p.event, p.sealed = p.recorder.replyEvent(round, client, &p.last.Reply)
		}
		return p.sealed
	})

	switch {
	case err != nil:
		return p.last, p.event, false
	case o.Status == wire.Replied:
		e = p.event
	case o.Status == wire.Stalled:
		e.Kind = check.Stalled
	case o.Status.Ends():
		e = check.Event{Kind: check.Outcome, Status: o.Status}
		if sent != nil && o.Status == wire.NotIncluded {
			o.Shard = sent.shard
			o.ID = sent.onion.ID(sent.shard)
		}
		if p.recorder.proved(new(o)) {
			e.Marks = check.Proved
		}
	}
	return o, e, true
}

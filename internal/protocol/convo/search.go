package convo

// This file is the desk's side of a post.

import (
	"encoding/binary"
	"slices"
)

// FindPieces returns the pieces that the source has on a board: at most one for each generation. A piece may be one that Cancels.
func (c *Conversation) FindPieces(b TipBoard) (found []PostPiece) {
	if c.s.Host {
		return nil
	}

	for i := range c.s.Generations {
		g := &c.s.Generations[i]
		key, kept := newPostKey(&g.Up, b.round)
		piece := key.find(b)
		if !kept || piece == nil || (g.Until != 0 && b.round > g.Until) {
			continue
		}
		p := PostPiece(append(binary.BigEndian.AppendUint32(nil, g.tag()), piece...))
		if (p.Index() < p.Count() && p.Count() <= MaxPostPieces) || p.Cancels() {
			found = append(found, p)
		}
	}
	return found
}

// MayRenew reports whether a post is long enough to hold a renewal.
func MayRenew(pieces []PostPiece) bool { return len(pieces)*TipPieceSize > renewalSize }

// HandlePost processes all the pieces of one post, which was whole by the given round. Posts may come
// in any order, and more than once. It changes c. Save c and the events in one write.
func (c *Conversation) HandlePost(pieces []PostPiece, round uint64, offers Offers) (events Events) {
	s := &c.s
	content := joinPost(pieces)
	defer clear(content)
	p, valid := decodePost(content)
	if !valid || s.Host {
		return events
	}
	i := slices.IndexFunc(s.Generations, func(g generation) bool { return g.tag() == pieces[0].generation() })
	if i < 0 {
		return events
	}

	events.Heard = true
	events.Continues = claimOf(p.continues)
	g := &s.Generations[i]
	g.Shared = true
	s.retireBelow(g.rank, round)
	if p.renewal != nil {
		s.acceptRenewal(g, p.renewal, offers, round)
	}

	s.receiveSetting(p.setting, c.dates())
	s.Out.Delivered.doubt(p.lacking, &events)
	s.deliverNamed(p.stored, round, &events)
	if p.unopened {
		s.Out.Forgotten = p.forgotten
		s.Out.dropEntries()
	}
	if p.id != nil {
		s.In.receiveOffLine(p.id, p.body, p.notBefore, round, &events)
	}
	s.hear(round)
	return events
}

// dropEntries makes Prepare seal every text anew.
func (o *outbox) dropEntries() {
	for i := range o.Queue {
		o.Queue[i].Entry = entry{}
	}
}

// Searched erases a desk's keys for the posts up to a round. Call it once the pieces of every board up to that round
// have been saved, and HandlePost has had those that make whole posts. It changes c.
func (c *Conversation) Searched(round uint64) {
	s := &c.s
	if s.Host {
		return
	}
	s.Generations.drop(func(g generation) bool { return g.Until != 0 && g.Until <= round })
	for i := range s.Generations {
		s.Generations[i].Up.erase(round)
	}
}

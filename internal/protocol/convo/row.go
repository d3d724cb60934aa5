package convo

// This file is the desk's side of a row. Every text that is not yet delivered is in every row, as far as there is room.

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/table"
)

// An entry is a queued record's place in the row. Its key is for a round after every issue that was built without
// it, and not after any that was built with it. So the source still has that key when it first reads the
// entry, and erases it straight afterwards.
type entry struct {
	Round      uint64
	Key        storedKey
	Generation uint32 // the tag of the one that gave the key
}

// tag tells a conversation's generations apart.
func (g *generation) tag() uint32 {
	sum := child(g.Chain, 0)
	return binary.BigEndian.Uint32(sum[:])
}

// needsLine reports whether a record is too large or too old for a row or a post, whichever this side would use.
func (s *saved) needsLine(r *outgoing) bool {
	most := MaxRowBody
	if s.Host {
		most = MaxPostBody
	}
	return r.File || r.size() > most || mayBeForgotten(r.Earliest, s.Out.Forgotten)
}

// wanted lists the records that the user wants to be sent, in the order of writing.
func (o *outbox) wanted() (list []*outgoing) {
	for i := range o.Queue {
		if r := &o.Queue[i]; !r.Cancelled && r.Hold != held && r.Size == len(r.apart) {
			list = append(list, r)
		}
	}
	slices.SortFunc(list, func(a, b *outgoing) int { return cmp.Compare(a.Number, b.Number) })
	return list
}

// UnknownIssue is the argument of Prepare for a desk that cannot tell yet which blocks have been built. It is after every real issue.
const UnknownIssue = 1<<depth - 2

// Prepare gives a desk's queued texts their places in the row. Call it before every save of a contact that has a row.
// Built is the latest issue whose block may be made from an earlier state of c. A text that was sealed for a later
// issue than the next is sealed again, since no source can have opened it. It changes c.
func (c *Conversation) Prepare(built uint64) {
	s := &c.s
	g := s.Generations.sending()
	if s.Host || g == nil {
		return
	}
	s.HasRow = true

	var waiting []*outgoing
	round := max(built+1, g.Down.From)
	tag, room, places := g.tag(), entryRoom, maxEntries
	for _, r := range s.Out.wanted() {
		if r.Entry.Round != 0 && r.Entry.Round <= round && r.Entry.Generation == tag {
			room -= entryOverhead + r.size()
			places--
		} else if !s.needsLine(r) {
			r.Entry = entry{}
			waiting = append(waiting, r)
		}
	}

	var anyWaits, shortWaits bool // as on a line, only a short text may overtake, and only a long one
	for _, r := range waiting {
		short := r.channel() == 0
		if places == 0 || entryOverhead+r.size() > room || shortWaits || (anyWaits && !short) {
			anyWaits, shortWaits = true, shortWaits || short
			continue
		}
		room -= entryOverhead + r.size()
		places--
		if down, ok := g.Down.at(round); ok {
			r.Entry = entry{Round: round, Key: entryKey(down, r.ID[:]), Generation: tag}
			r.OffLine = true
		}
	}
}

// A Build is what the cells of one block are made from.
type Build struct {
	Issue  uint64
	Salt   table.Salt
	Offers Offers
	// Searched is a round up to which the conversation has been given every post and addition.
	Searched uint64
}

// Cell fills a desk's cell for this conversation. Without the conversation's ID, it cannot be told from random bytes.
func (c *Conversation) Cell(b Build, cell *table.Cell) {
	s := &c.s
	var hello [32]byte
	if n := len(s.Generations); n > 0 {
		hello, _ = s.Generations[n-1].sign(b.Issue, b.Salt)
	}
	if s.Meeting != nil {
		hello = s.Meeting.Public
	}

	body := rowBody{
		rowStart:  rowStart{Searched: b.Searched, Forgotten: s.In.forgotten(), Setting: s.Setting, Offer: b.Offers.newest()},
		stored:    s.In.latestStored(),
		delivered: s.Out.Delivered.IDs,
		doubted:   s.Out.Delivered.Doubted,
	}
	room := s.addEntries(&body)
	body.earlier = s.In.earlierStored()
	body.namesEarlier = 2+len(body.earlier) <= room
	for i := range s.Generations {
		body.Held[i] = s.Generations[i].tag()
	}

	down := random() // if we have no key, nobody can open the body
	if g := s.Generations.sending(); g != nil {
		if key, ok := g.Down.at(b.Issue); ok {
			down = key
		}
	}
	sealCell(cell, s.ID, b.Salt, hello, down, body.encode())
}

// addEntries seals as many texts and bytes for an empty row as for a full one. It returns the room that is left.
func (s *saved) addEntries(body *rowBody) (left int) {
	room := entryRoom
	for _, r := range s.Out.wanted() {
		switch {
		case s.needsLine(r):
			body.NeedLine++
		case r.Entry.Round == 0 || len(body.entries) == maxEntries || entryOverhead+r.size() > room:
			body.Unfit++
		default:
			room -= entryOverhead + r.size()
			plain := append(binary.BigEndian.AppendUint64(nil, r.Earliest), r.body()...)
			body.entries = append(body.entries, sealedEntry{r.ID[:], r.Entry.Round, sealOnce(nil, r.Entry.Key, plain, nil)})
			clear(plain)
		}
	}

	left = room
	for range maxEntries + 1 - len(body.entries) {
		sealOnce(nil, [32]byte{}, make([]byte, room), nil)
		room = 0
	}
	return left
}

// DummyCell fills a cell that belongs to nobody, with about the work of Cell.
func DummyCell(b Build, cell *table.Cell) {
	id := random()
	g := generation{Shared: true, Down: ladder{From: max(b.Issue, blur/2) - blur/2}}
	for i := range g.Down.Node {
		g.Down.Node[i] = random()
	}

	c := Conversation{s: saved{ID: ID(hex.EncodeToString(id[:16])), Generations: generations{g}}}
	c.Cell(b, cell)
}

package convo

import (
	"io"
	"slices"
)

const (
	// window is how many pieces may be unacknowledged. An acknowledgement takes
	// a round, and a round more for each side whose result is late.
	window = 4

	idSize = 4

	// stalledAfter is in how many rounds a partner may be heard without storing anything, before
	// the user is told.
	stalledAfter = 10
)

// An outgoing is a queued item. It travels as a record: its ID and then its body, cut into pieces.
type outgoing struct {
	Item
	Number   uint64
	ID       [idSize]byte // random, so that the receiver can tell a repeat from a new item
	Earliest uint64       // no copy of this state can have sent it before this round
}

func (r outgoing) pieces() int {
	return (idSize + len(r.encode()) + PieceSize - 1) / PieceSize
}

func (r outgoing) piece(i int) piece {
	control := byte(typeText)
	data := append(r.ID[:], r.encode()...)[i*PieceSize:]
	if len(data) <= PieceSize {
		control |= flagLast
	}
	return piece{Control: control, Data: slices.Clone(data[:min(len(data), PieceSize)])}
}

// An outbox is the sending half of a stream. A piece gets its place in the stream
// when it enters Window, which is saved before it is sent. So a crash cannot make two
// versions of a stream; only a rollback or a copy can.
type outbox struct {
	Queue []outgoing `json:",omitzero"`
	Count uint64     // items so far
	Cut   int        // how many pieces of Queue have entered Window

	Acked  position // what the partner has stored
	Window []piece  `json:",omitzero"` // the pieces that follow Acked
	Next   uint64   // the count of pieces that the partner has probably got

	Diverged  bool   `json:",omitzero"` // the last acknowledgement matched no position in Window
	Restarted uint64 `json:",omitzero"` // the round of the last restart

	SettingDue bool `json:",omitzero"` // the setting has yet to enter Window
	Ignored    int  `json:",omitzero"` // rounds in which the partner was heard and stored nothing, up to stalledAfter
}

func (o *outbox) end() uint64 { return o.Acked.Count + uint64(len(o.Window)) }

func (o *outbox) valid() bool {
	total := 0
	for _, r := range o.Queue {
		total += r.pieces()
	}

	// Each last piece in Window must belong to a record that is wholly cut.
	cut := o.Cut
	ends := 0
	for _, p := range o.Window {
		if p.Control&flagLast == 0 {
			continue
		}
		if ends == len(o.Queue) {
			return false
		}
		cut -= o.Queue[ends].pieces()
		ends++
	}
	return cut >= 0 && o.Cut <= total && len(o.Window) <= window && o.Acked.Count <= o.Next && o.Next <= o.end()
}

func (o *outbox) add(it Item, earliest uint64, random io.Reader) (uint64, error) {
	if len(o.Queue) >= MaxQueue {
		return 0, ErrFull
	}

	o.Count++
	r := outgoing{Item: it, Number: o.Count, Earliest: earliest}
	must(io.ReadFull(random, r.ID[:]))
	o.Queue = append(o.Queue, r)
	return r.Number, nil
}

// fill moves pieces into Window. It alone decides the order of the stream.
func (o *outbox) fill(current setting) {
	if o.SettingDue && len(o.Window) < window {
		o.SettingDue = false
		if current != (setting{}) {
			o.Window = append(o.Window, current.piece())
		}
	}

	start := 0
	for _, r := range o.Queue {
		for o.Cut < start+r.pieces() {
			if len(o.Window) == window {
				return
			}
			o.Window = append(o.Window, r.piece(o.Cut-start))
			o.Cut++
		}
		start += r.pieces()
	}
}

// choose picks a round's piece. It does not wait for acknowledgements, which
// would halve the speed.
func (c *Conversation) choose(round uint64) (number uint64, ok bool) {
	o := &c.s.Out
	number = o.Next

	// The partner was there two rounds ago, and the last result is not in yet.
	last, _ := c.history.find(round - 1)
	if last.carried && last.piece == number && c.s.Round+2 == round && c.s.HeardAt == c.s.Round {
		number++
	}

	if number >= o.end() {
		number = o.Acked.Count
	}
	return number, number < o.end()
}

// piece returns a piece of Window, and the mark of the position before it.
func (o *outbox) piece(number, round uint64) (piece, mark) {
	i := number - o.Acked.Count
	at := o.Acked
	for _, p := range o.Window[:i] {
		at = at.after(p)
	}
	return o.Window[i], at.mark(round)
}

// acknowledge processes the partner's acknowledgement from a round in which the partner
// probably received the frame that s describes.
func (o *outbox) acknowledge(ack mark, s step, events *Events) {
	at := o.Acked
	stored := 0
	for at.mark(s.round) != ack && stored < len(o.Window) {
		at = at.after(o.Window[stored])
		stored++
	}
	o.Diverged = at.mark(s.round) != ack
	if o.Diverged || (stored == 0 && len(o.Window) > 0) {
		o.Ignored = min(o.Ignored+1, stalledAfter)
	} else {
		o.Ignored = 0
	}
	if o.Diverged {
		return
	}

	for _, p := range o.Window[:stored] {
		if p.Control&flagLast != 0 {
			events.Delivered = append(events.Delivered, o.Queue[0].Number)
			events.Receipt = Receipt{Round: s.round - 1, Count: at.Count}
			o.Cut -= o.Queue[0].pieces()
			o.Queue = slices.Delete(o.Queue, 0, 1)
		}
	}
	o.Acked = at
	o.Window = slices.Delete(o.Window, 0, stored)

	if s.carried && s.piece <= max(o.Next, at.Count) {
		o.Next = s.piece + 1
	}
	o.Next = min(max(o.Next, at.Count), o.end())
}

// restart continues the stream from where the partner really is, and sends every
// queued record again from its start. A record fails instead if the partner could
// have received it and since forgotten its ID, because it might be shown twice.
func (o *outbox) restart(theirs status, round uint64, events *Events) {
	// The partner has either lost pieces that it acknowledged, or is a copy that our
	// last restart did not reach. Otherwise it has pieces from another copy of us.
	if theirs.At.Count < o.Acked.Count || theirs.LastPiece < o.Restarted {
		events.Restored |= RestoredThere
		events.PartnerHas = &Receipt{Round: theirs.LastPiece, Count: theirs.At.Count}
	} else {
		events.Restored |= RestoredHere
	}

	o.Queue = slices.DeleteFunc(o.Queue, func(r outgoing) bool {
		return theirs.Forgotten > 0 && r.Earliest <= theirs.Forgotten
	})
	first := restart{Mine: events.PartnerHas == nil, Resent: uint16(len(o.Queue))}

	o.Cut = 0
	o.Acked = theirs.At
	o.Window = []piece{first.piece()}
	o.Next = theirs.At.Count
	o.Diverged = false
	o.Restarted = round
	o.SettingDue = true // the partner may have lost it
}

// Stalled reports whether the partner's messenger takes part in rounds, but has stopped storing
// what we send, as when its disk is full.
func (c *Conversation) Stalled() bool { return c.s.Out.Ignored >= stalledAfter }

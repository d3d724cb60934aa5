package convo

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

const (
	// window is how many pieces may be unacknowledged. An acknowledgement takes
	// a round, and a round more for each side whose result is late.
	window = 4

	idSize = 4

	// shortPieces is the most that a short record has. Short records overtake long ones.
	shortPieces = 8

	// stalledAfter is in how many rounds a partner may be heard without storing anything, before
	// the user is told.
	stalledAfter = 10
)

// An outgoing is a queued item. It travels as a record: its ID and then its body, cut into pieces.
type outgoing struct {
	Number   uint64
	ID       [idSize]byte // mostly random, except for a tip, so that the receiver can tell a repeat from a new item
	Body     []byte       // never changed
	Size     int          `json:",omitzero"` // if it is not zero, the body has this length and is stored apart
	File     bool         `json:",omitzero"` // see transfer.go
	Earliest uint64       // no copy of this state can have sent it before this round

	Cut       int  `json:",omitzero"` // how many of its pieces have entered Window
	Resent    bool `json:",omitzero"` // it was queued before the last restart
	Cancelled bool `json:",omitzero"`
	Exposed   bool `json:",omitzero"` // its last piece may have reached the partner; see exposure.go
	Stopped   bool `json:",omitzero"` // it is cancelled, and no round that carried its last piece awaits a result
	Hold      hold `json:",omitzero"` // see hold.go
	Again     bool `json:",omitzero"` // it is a file that another copy of this state may have sent

	OffLine  bool   `json:",omitzero"` // it has been given to a row, a post or an addition
	Added    bool   `json:",omitzero"` // it has been an addition, or was posted under the first renewal before a row confirmed that
	PostedBy uint64 `json:",omitzero"` // a round by which it was last whole on the boards
	Entry    entry  `json:",omitzero"` // see row.go
	Named    bool   `json:",omitzero"` // it was delivered off the line, and so is cancelled on it

	apart []byte // the body, if that is stored apart; never changed
}

func (r outgoing) record() Record {
	return Record{ID: RecordID(binary.BigEndian.Uint32(r.ID[:])), Written: r.Earliest}
}

// piecesFor is how many pieces a record with a body of this size has.
func piecesFor(bodySize int) int { return (idSize + bodySize + PieceSize - 1) / PieceSize }

func (r outgoing) size() int { return max(r.Size, len(r.Body)) }

func (r outgoing) body() []byte {
	if r.Size != 0 {
		return r.apart
	}
	return r.Body
}

func (r outgoing) pieces() int {
	if r.File {
		return filePieces(r.size())
	}
	return piecesFor(r.size())
}

// start is what comes before the body.
func (r outgoing) start() []byte {
	if !r.File {
		return r.ID[:]
	}
	s := fileStart{ID: r.ID, Length: uint32(r.size())}
	if r.Again {
		s.Again = r.Earliest + 1
	}
	return must(binary.Append(nil, binary.BigEndian, s))
}

func (r outgoing) channel() byte {
	if r.File {
		return flagFile
	}
	if r.pieces() > shortPieces {
		return flagLong
	}
	return 0
}

func (r outgoing) piece(i int) piece {
	p := piece{Control: typeText | r.channel()}
	if i == r.pieces()-1 {
		p.Control |= flagLast
	}

	start, body := r.start(), r.body()
	if i > 0 {
		body = body[i*PieceSize-len(start):]
		start = nil
	}
	p.Data = slices.Concat(start, body[:min(len(body), PieceSize-len(start))])
	return p
}

// A slot is a place in the window.
//
// When a record is cancelled, the partner may or may not have the pieces that are in the window.
// From then on their slots are sent as cancel pieces, and both versions of the stream are kept
// in mind. The partner can store only one, and its acknowledgement shows which.
type slot struct {
	piece
	Number    uint64 `json:",omitzero"` // of the record that the piece belongs to
	Cancelled bool   `json:",omitzero"`

	Erased erasedPiece `json:",omitzero"` // in place of Data; see erased.go
}

func cancelPiece(channel byte) piece { return piece{Control: typeCancel | channel} }

// current is the piece that is sent for a slot now.
func (s slot) current() piece {
	if s.Cancelled {
		return cancelPiece(s.Control & (flagLong | flagFile))
	}
	return s.piece
}

// A version is one thing that the partner may have stored for a slot.
type version struct {
	piece
	verdict Verdict // zero unless the piece is a file's
	erased  erasedPiece
}

func (v version) from(p position) position {
	if v.erased != nil {
		return v.erased.from(p)
	}
	return p.after(v.judged(v.verdict))
}

// ends reports whether the partner stores nothing after it until we have heard of it.
func (v version) ends() bool { return v.verdict > taken }

// versions lists all that the partner may have stored for a slot, the expected one first.
func (s slot) versions() (list []version) {
	if s.Cancelled {
		list = append(list, version{piece: s.current()})
	}
	if !s.isOfFile() {
		return append(list, version{piece: s.piece, erased: s.Erased})
	}
	for v := taken; v <= Skipped; v++ {
		list = append(list, version{piece: s.piece, verdict: v})
	}
	return list
}

// An outbox is the sending half of a stream. A piece gets its place in the stream
// when it enters Window, which is saved before it is sent. So a crash cannot make two
// versions of a stream; only a rollback or a copy can.
type outbox struct {
	Queue []outgoing `json:",omitzero"`
	Count uint64     // items so far
	Drawn drawnIDs   `json:",omitzero"`

	Delivered deliveries `json:",omitzero"`
	Forgotten uint64     `json:",omitzero"` // the partner takes no record off the line that can have been sent by this round

	Acked  position // what the partner has stored
	Window []slot   `json:",omitzero"` // the pieces that follow Acked
	Next   uint64   // the count of pieces that the partner has probably got

	Diverged  bool   `json:",omitzero"` // the last acknowledgement matched no position in Window, or see needsRestart
	Restarted uint64 `json:",omitzero"` // the round of the last restart

	SettingDue bool `json:",omitzero"` // the setting has yet to enter Window
	FilesGo    bool `json:",omitzero"` // no renewal of the keys makes files wait
	Ignored    int  `json:",omitzero"` // rounds in which the partner was heard and stored nothing, up to stalledAfter

	// These are never changed, only replaced.
	Due   []piece `json:",omitzero"` // pieces of no record that have yet to enter Window
	Query []byte  `json:",omitzero"` // the data of our query, until its report comes

	OwnQuery bool `json:",omitzero"` // the latest query is from askAboutOffLine, and not from the caller

	// Continues is a source's Claim, as it is sent. It enters Window whenever the
	// setting is due, and so before any record. It is never changed.
	Continues []byte `json:",omitzero"`
}

func (o *outbox) end() uint64 { return o.Acked.Count + uint64(len(o.Window)) }

func (o *outbox) valid() bool {
	overcut := func(r outgoing) bool { return r.Cut < 0 || r.Cut > r.pieces() }
	inWindow := len(o.Window) <= window && o.Acked.Count <= o.Next && o.Next <= o.end()
	return !slices.ContainsFunc(o.Queue, overcut) && inWindow && o.Delivered.valid() && o.Drawn.valid()
}

func (o *outbox) add(body []byte, earliest uint64, random io.Reader) (uint64, error) {
	if len(o.Queue) >= MaxQueue {
		return 0, ErrFull
	}

	o.Count++
	r := outgoing{Number: o.Count, Body: body, Earliest: earliest}
	must(io.ReadFull(random, r.ID[:]))
	r.ID[idSize-1] = byte(o.Count) // so it is unlike the 255 before it, with which a row or post is compared
	o.Drawn = o.Drawn.avoid(&r.ID)
	o.Queue = append(o.Queue, r)
	return r.Number, nil
}

// pointerTo returns a queued record, or nil.
func (o *outbox) pointerTo(number uint64) *outgoing {
	if i := slices.IndexFunc(o.Queue, func(r outgoing) bool { return r.Number == number }); i >= 0 {
		return &o.Queue[i]
	}
	return nil
}

// find returns a queued record, or an empty one.
func (o *outbox) find(number uint64) outgoing { return *cmp.Or(o.pointerTo(number), &outgoing{}) }

// cancelSlots makes Window send cancel pieces in place of a record's.
func (o *outbox) cancelSlots(number uint64) {
	for i := range o.Window {
		if o.Window[i].Number == number {
			o.Window[i].Cancelled = true
		}
	}
}

func (o *outbox) remove(number uint64) {
	o.Queue = slices.DeleteFunc(o.Queue, func(r outgoing) bool { return r.Number == number })
}

// byTurn orders records as their pieces enter Window. Resent records come first, because the
// receiver checks only that many for repeats. Short records come before long ones, and files last.
func byTurn(a, b outgoing) int {
	switch {
	case a.Resent && !b.Resent:
		return -1
	case b.Resent && !a.Resent:
		return 1
	case a.File && b.File && (a.Cut > 0) != (b.Cut > 0): // a released file waits for one that has begun
		return cmp.Compare(b.Cut, a.Cut)
	}
	return cmp.Or(cmp.Compare(a.channel(), b.channel()), cmp.Compare(a.Number, b.Number))
}

// fill moves pieces into Window. It alone decides the order of the stream.
func (o *outbox) fill(current setting) {
	if o.SettingDue && len(o.Window) < window {
		o.SettingDue = false
		if current != (setting{}) {
			o.Window = append(o.Window, slot{piece: current.piece()})
		}
		if o.Continues != nil {
			o.queue(piece{Control: typeContinues, Data: o.Continues})
		}
	}

	for len(o.Due) > 0 && len(o.Window) < window {
		o.Window = append(o.Window, slot{piece: o.Due[0]})
		o.Due = append([]piece(nil), o.Due[1:]...)
	}

	slices.SortFunc(o.Queue, byTurn)
	filesGo := o.FilesGo && !o.awaitsRestart()
	for i := 0; i < len(o.Queue) && len(o.Window) < window; {
		switch r := &o.Queue[i]; {
		case r.File && r.Hold == released && r.Cut == 0:
			r.Hold = notHeld
			r.Again = true
		case r.Cut == r.pieces(), r.Hold != notHeld && r.Cut == 0:
			i++
		case r.Cancelled:
			o.Window = append(o.Window, slot{piece: cancelPiece(r.channel())})
			o.remove(r.Number)
		case r.Hold != notHeld:
			o.Window = append(o.Window, slot{piece: cancelPiece(r.channel())})
			r.Cut = 0
		case r.File && !filesGo, r.Size != len(r.apart): // the latter until Attach
			i++
		default:
			o.Window = append(o.Window, slot{piece: r.piece(r.Cut), Number: r.Number})
			r.Cut++
		}
	}
}

// ErrNotPending is the error of Cancel.
var ErrNotPending = errors.New("this message is no longer on its way, so it cannot be cancelled")

// Cancel stops sending an item, and makes the partner discard what it has of it. If the last
// piece may have left already, Cancel reports that it is not certain. The item then stays pending
// until it is named in Events.Withdrawn or Events.Delivered. Nor is it ever certain of an item that has been in a row,
// a post or an addition, but such an item may leave the queue at once. It changes c.
func (c *Conversation) Cancel(number uint64) (certain bool, err error) {
	o := &c.s.Out
	i := slices.IndexFunc(o.Queue, func(r outgoing) bool { return r.Number == number && !r.Cancelled })
	if i < 0 {
		return false, ErrNotPending
	}
	if number == TipItem && c.tipMayBeWhole() {
		return false, ErrTipPosted
	}

	c.notice = cmp.Or(c.s.noticeFor(number), c.notice)
	r := &o.Queue[i]
	r.OffLine = r.OffLine && !c.s.cannotBeWhole(number)
	certain = !r.OffLine
	if c.s.Host && r.OffLine {
		o.Delivered.addCancelled()
	}
	if p := c.s.Post; p != nil && p.Item == number {
		c.s.stopPost()
	}
	if !c.s.Met {
		c.s.withdrawUnsent(number)
		return certain, nil
	}

	certain = certain && r.Cut < r.pieces()
	o.stop(r)
	o.fill(c.s.Setting)
	return certain, nil
}

// stop erases a record's text, and sends cancel pieces in place of whatever has entered Window.
func (o *outbox) stop(r *outgoing) {
	r.Cancelled = true
	r.Hold = notHeld
	r.Body = make([]byte, len(r.Body)) // the record may stay for as long as the partner is away
	r.apart = nil
	r.Entry = entry{}
	o.cancelSlots(r.Number)
	o.eraseSlots(r.Number)
	if r.Cut == 0 {
		o.remove(r.Number)
	}
}

// withdrawUnsent is like removeUnsent, and also ends the tip or addition that carries the item.
func (s *saved) withdrawUnsent(number uint64) {
	switch m := s.Meeting; {
	case m == nil:
	case m.Tip.Item == number:
		s.stopAddition()
	case m.Tip.Item == 0 && number == TipItem:
		s.CutShort = true
		m.Tip.finish()
	}
	s.removeUnsent(number)
}

// removeUnsent erases every trace of an item from the outbox. Call it only while no piece has been sent.
func (s *saved) removeUnsent(number uint64) {
	s.Out.remove(number)
	s.refill()
}

// refill fills the window afresh. Call it only while no piece has been sent.
func (s *saved) refill() {
	o := &s.Out
	for i := range o.Queue {
		o.Queue[i].Cut = 0
	}
	*o = outbox{Queue: o.Queue, Count: o.Count, Drawn: o.Drawn, Delivered: o.Delivered, Continues: o.Continues, Acked: o.Acked, Next: o.Acked.Count, SettingDue: true}
	o.fill(s.Setting)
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
	for _, s := range o.Window[:i] {
		at = s.versions()[0].from(at)
	}
	return o.Window[i].current(), at.mark(round)
}

// pathTo finds the versions that lead from a position, through the first few slots, to the one that
// has the given mark.
func pathTo(ack mark, round uint64, from position, slots []slot) (path []version, found bool) {
	if from.mark(round) == ack {
		return nil, true
	}
	if len(slots) == 0 {
		return nil, false
	}

	for _, v := range slots[0].versions() {
		later := slots[1:]
		if v.ends() {
			later = nil
		}
		if rest, found := pathTo(ack, round, v.from(from), later); found {
			return append([]version{v}, rest...), true
		}
	}
	return nil, false
}

// acknowledge processes the partner's acknowledgement from a round in which the partner
// probably received the frame that s describes.
func (o *outbox) acknowledge(ack mark, s step, events *Events) {
	stored, found := pathTo(ack, s.round, o.Acked, o.Window)
	o.Diverged = !found
	if o.Diverged || (len(stored) == 0 && len(o.Window) > 0) {
		o.Ignored = min(o.Ignored+1, stalledAfter)
	} else {
		o.Ignored = 0
	}
	if o.Diverged {
		return
	}

	for _, p := range stored {
		o.Acked = p.from(o.Acked)
		slot := o.Window[0]
		o.Window = slices.Delete(o.Window, 0, 1)
		if p.ends() {
			o.endFile(slot.Number, p.verdict, s.round, events)
			s.carried = false // that piece did not fit
			break
		}
		if slot.Control&flagLast == 0 {
			continue
		}

		r := o.find(slot.Number)
		if r.Hold != notHeld && p.Control&flagLast == 0 {
			o.pointerTo(r.Number).Cut = 0
			continue
		}
		o.remove(slot.Number)
		if p.Control&flagLast == 0 {
			r.Number = slot.Number
			events.withdraw(r)
		} else {
			o.deliver(r, s.round, events)
		}
	}

	if s.carried && s.piece <= max(o.Next, o.Acked.Count) {
		o.Next = s.piece + 1
	}
	o.Next = min(max(o.Next, o.Acked.Count), o.end())
	o.Diverged = o.needsRestart()
}

// withdraw reports a cancelled item that the line has not brought to the partner.
func (e *Events) withdraw(r outgoing) {
	if r.Named {
		return
	}
	e.Withdrawn = append(e.Withdrawn, r.Number)
	if r.Exposed || r.OffLine {
		e.Exposed = append(e.Exposed, r.Number)
	}
}

// deliver reports an item that the partner's acknowledgement in a round has shown to be stored.
func (o *outbox) deliver(r outgoing, round uint64, events *Events) {
	if r.Named {
		return
	}
	o.Delivered.add(r.ID[:], round-1)
	events.Delivered = append(events.Delivered, r.Number)
	events.Records = append(events.Records, r.record())
	events.Receipt = Receipt{Round: round - 1, Count: o.Acked.Count}
}

// restart continues the stream from where the partner really is, and sends every
// queued record again from its start. A record fails instead if the partner could
// have received it and since forgotten its ID, because it might be shown twice.
// A file is judged by the partner instead, and goes on where it was if the two sides agree on that.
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
		return r.Cancelled || (!r.File && theirs.Forgotten > 0 && r.Earliest <= theirs.Forgotten)
	})
	first := restart{Mine: events.PartnerHas == nil}
	var keepsFile byte
	for i := range o.Queue {
		r := &o.Queue[i]
		if r.File && r.Cut > 0 && r.Hold == notHeld && theirs.At == o.Acked && len(o.Window) == 0 {
			keepsFile = flagFile
			continue
		}
		r.Cut = 0
		if r.File {
			r.Again = true
			continue
		}
		r.Resent = r.Hold != held
		if r.Resent {
			r.Hold = notHeld
			first.Resent++
		}
	}

	o.Acked = theirs.At
	o.Window = []slot{{piece: first.piece()}}
	o.Window[0].Control |= keepsFile
	o.Next = theirs.At.Count
	o.Diverged = false
	o.Restarted = round
	o.SettingDue = true // the partner may have lost it

	o.Query = nil
	o.Due = slices.DeleteFunc(slices.Clone(o.Due), func(p piece) bool { return p.Control == typeQuery })
	events.Restarted = true
}

// Progress is how far an undelivered item has got.
type Progress struct {
	Number      uint64
	Sent, Total int  // pieces; Sent can fall when one turns out lost
	Bytes, Size int  // how much of the item's body is in the pieces that are sent, and in all
	Ahead       int  // pieces of other items that have yet to be sent before its next
	Rounds      int  // until it is acknowledged, if the partner stays and nothing is lost
	Held        bool // see HoldAll

	NeedsLine bool      // it is a file, or too long or too old for a row or a post
	Entered   uint64    // at a desk: it is in the row of every issue from this round on; 0 if it is in none
	Post      PostState // at a source
}

// Pending lists the undelivered items, oldest first. An item that leaves the list without being
// cancelled or named in Events.Delivered has failed, and is not sent again.
func (c *Conversation) Pending() []Progress {
	o := &c.s.Out

	lead := 0 // pieces that belong to no item, and go first
	if c.s.holdsTextBack() {
		lead = c.s.Turn.offerersPiecesLeft()
	}
	unsent := o.Window[o.Next-o.Acked.Count:]
	before := lead + len(unsent) // the rounds before the next piece that has yet to enter Window
	pause := max(c.FilesWait()-lead, 0)

	var list []Progress
	for _, r := range o.Queue {
		p := Progress{Number: r.Number, Total: r.pieces(), Size: r.size(), Held: r.Hold == held}
		if r.Named || (r.Cancelled && r.Cut < p.Total) {
			continue
		}
		p.NeedsLine = c.s.needsLine(&r)
		p.Entered = r.Entry.Round
		p.Post = c.postState(&r)
		if p.Held {
			list = append(list, p)
			continue
		}

		p.Sent = r.Cut
		p.Rounds = 1
		if r.Cut < p.Total {
			if r.File {
				before += pause
				pause = 0
			}
			p.Ahead = before
			before += p.Total - r.Cut
			p.Rounds = before + 1
		}
		for i, s := range slices.Backward(unsent) {
			if s.Number == r.Number {
				p.Sent--
				p.Ahead = lead + i
				p.Rounds = max(p.Rounds, lead+i+2)
			}
		}
		p.Bytes = min(max(p.Sent*PieceSize-len(r.start()), 0), p.Size)
		list = append(list, p)
	}

	slices.SortFunc(list, func(a, b Progress) int { return cmp.Compare(a.Number, b.Number) })
	return list
}

// Stalled reports whether the partner's messenger takes part in rounds, but has stopped storing
// what we send, as when its disk is full.
func (c *Conversation) Stalled() bool { return c.s.Out.Ignored >= stalledAfter }

package convo

// This file is the source's side of a row.
//
// Everybody can see when a client reads the table. So a row never starts, stops or changes a knock, a tip or a
// post, and never moves the line to another mailbox. A desk could match the round of that change with the reads.

import (
	"encoding/binary"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/table"
)

// A lastRow is what a source keeps of the newest row that it has opened. Its slices are never changed.
type lastRow struct {
	Issue    uint64  `json:",omitzero"`
	Searched uint64  `json:",omitzero"`
	Setting  setting `json:",omitzero"`
	Offer    []byte  `json:",omitzero"`

	Unfit, NeedLine int    `json:",omitzero"`
	Stored          idList `json:",omitzero"` // the entries that we hold
	Unopened        int    `json:",omitzero"` // the other entries
	Lacking         idList `json:",omitzero"` // see lacking

	// These are about the issues since then.
	AbsentSince uint64 `json:",omitzero"` // the first of those that had no row for us
	LockedSince uint64 `json:",omitzero"` // the first of those with a row for which we lack the keys
	ConfirmedBy uint64 `json:",omitzero"` // the end of our first post after that
	Advice      Advice `json:",omitzero"`
	ForADay     bool   `json:",omitzero"` // one of them came a day after the desk was last heard
}

func (r *lastRow) valid() bool { return r.Stored.valid(maxEntries) && r.Lacking.valid(namedDelivered) }

// withdrawAdvice is for a source that hears its desk on the line, and so has keys in common with it.
func (r *lastRow) withdrawAdvice() {
	r.LockedSince = 0
	r.ConfirmedBy = 0
	r.Advice = AdviseNothing
	r.ForADay = false
}

// Advice is what to offer a user whose rows no longer open. It is stored.
type Advice uint8

// The kinds of advice.
const (
	AdviseNothing   Advice = iota
	AdviseConfirm          // any post may tell the desk which keys we have
	AdviseReconnect        // one side's store is too old, or the desk has removed us; see KnockToContinue
)

// A RowStatus describes the newest row that a source has opened.
type RowStatus struct {
	Issue       uint64 // 0 if none has opened
	Unfit       int    // texts that follow once we have confirmed some
	NeedLine    int    // items that come only on a line
	Unconfirmed int    // texts that we hold, and that any post would confirm
	Unopened    int    // texts that we could not take; any post makes the desk seal them again
	Missing     int    // texts that the desk calls delivered, and that we lack
	Advice      Advice
	// CutOff says that no row opens any more, so the desk may have lost the conversation and what it had confirmed.
	CutOff bool
}

// Row describes the newest row.
func (c *Conversation) Row() RowStatus {
	r := &c.s.Row
	return RowStatus{
		Issue: r.Issue, Unfit: r.Unfit, NeedLine: r.NeedLine,
		Unconfirmed: r.Stored.count(), Unopened: r.Unopened, Missing: r.Lacking.count(), Advice: r.Advice,
		CutOff: r.ForADay || r.Advice == AdviseReconnect,
	}
}

// answered reports whether a source has heard its desk in a row, while its line still waits at the rendezvous.
// The line moves on when it hears the desk, or when the user posts.
func (s *saved) answered() bool { return s.Host && !s.Met && s.Keys != nil }

// HandleCell processes the cell that a source has read from a block with this issue and salt. The cell may be
// anybody's, and the block old. It changes c. Save c and the events in one write.
func (c *Conversation) HandleCell(issue uint64, salt table.Salt, cell *table.Cell) (events Events) {
	s := &c.s
	header, sealed := cell[:cellHeaderSize], cell[cellHeaderSize:]
	hello, ours := openOnce(headerKey(s.ID, salt), header, nil)
	if !s.Host || issue <= s.Row.Issue {
		return events
	}
	if !ours {
		s.noteAbsentRow(issue)
		return events
	}

	trial := c.Clone()
	if m := s.Meeting; s.Keys == nil && m != nil && m.Desk != nil {
		trial.s.agreeAsHost([32]byte(hello))
	}
	for _, g := range slices.Backward(trial.s.Generations) {
		down, kept := g.Down.at(issue)
		plain, opened := openOnce(rowKey(down, salt), sealed, header)
		if body, valid := decodeRowBody(plain); kept && opened && valid {
			*s = trial.s
			s.takeSetting(body.Setting, c.dates())
			s.takeRow(&body, issue, g, &events)
			return events
		}
	}
	s.noteLockedRow(issue, salt, [32]byte(hello))
	return events
}

// takeRow takes a body that has opened under g.
func (s *saved) takeRow(body *rowBody, issue uint64, g generation, events *Events) {
	events.Heard = true
	if s.tipHeld() && s.Meeting != nil { // or else delivering it would set it going again
		s.stopKnocking()
	}

	s.TipNamed = s.TipNamed || body.stored.has(s.tipID())

	d := &s.Out.Delivered
	by := d.By
	if by <= body.Searched { // so the row was made after all of those
		d.check(body, events)
	}
	s.deliverNamed(body.stored, issue, events)
	d.By = max(by, min(d.By, body.Searched))
	s.Out.Forgotten = body.Forgotten

	row := lastRow{
		Issue: issue, Searched: body.Searched, Setting: body.Setting, Offer: slices.Clone(body.Offer[:]),
		Unfit: int(body.Unfit), NeedLine: int(body.NeedLine),
	}
	for _, e := range body.entries {
		if s.takeEntry(e, issue, &g, events) {
			row.Stored = row.Stored.with(e.id)
		} else {
			row.Unopened++
		}
	}
	row.Lacking = s.lacking(body, events)
	s.Row = row

	// The desk sends under no lower generation again. We keep the renewals that it has searched past.
	s.Generations.drop(func(other generation) bool { return other.compare(g.rank) <= 0 })
	for i := range s.Generations {
		if renewal := &s.Generations[i]; renewal.Until != 0 && renewal.Until <= body.Searched {
			renewal.Until = 0
			renewal.Lapsed = true
		}
	}
	g.Lapsed = false
	g.Whole = false
	g.Shared = true
	g.Until = 0
	g.Down.erase(issue)
	s.Generations.add(g)

	// A desk that is restored from before the last turn can still be read, but cannot read us.
	afterTurn := body.Searched+renewEvery >= s.Turn.Due
	if afterTurn && !slices.Contains(body.Held[:], s.Generations.sending().tag()) {
		s.Row.Advice = AdviseReconnect
	}
}

// lacking returns the delivered records that we do not hold, until the desk shows that it knows.
func (s *saved) lacking(body *rowBody, events *Events) idList {
	noticed := body.delivered.without(s.In.holds).without(s.Row.Lacking.has)
	if noticed != nil {
		events.Restored |= RestoredHere
	}
	settled := func(id []byte) bool { return s.In.holds(id) || (body.doubted.has(id) && !body.delivered.has(id)) }
	return slices.Concat(s.Row.Lacking, noticed).without(settled).last(namedDelivered)
}

// takeEntry reports whether we now hold an entry's record.
func (s *saved) takeEntry(e sealedEntry, issue uint64, g *generation, events *Events) bool {
	if s.In.holds(e.id) {
		s.In.admit(e.id, 0, issue) // so that it is remembered for as long as it is in the row
		return true
	}

	down, kept := g.Down.at(e.round)
	plain, opened := openOnce(entryKey(down, e.id), e.sealed, nil)
	defer clear(plain)
	if !kept || !opened || e.round > issue || len(plain) < 8 {
		return false
	}
	return s.In.receiveOffLine(e.id, plain[8:], binary.BigEndian.Uint64(plain), issue, events)
}

// noteAbsentRow takes a block without a row for us.
func (s *saved) noteAbsentRow(issue uint64) {
	r := &s.Row
	switch {
	case s.Keys == nil: // the desk has yet to accept
	case r.AbsentSince == 0 || r.AbsentSince <= s.HeardAt:
		r.AbsentSince = issue
		r.Advice = AdviseNothing
	case issue >= r.AbsentSince+daysPerWeek*day:
		r.Advice = AdviseReconnect
	}
	s.noteUnopened(issue)
}

// noteLockedRow takes a row that is ours, and opens under none of our generations. Hello is what its header holds.
func (s *saved) noteLockedRow(issue uint64, salt table.Salt, hello [32]byte) {
	r := &s.Row
	r.AbsentSince = 0
	if issue+renewEvery <= s.Turn.Due { // it is from before our last turn
		return
	}

	if r.LockedSince == 0 {
		r.LockedSince = issue
	}
	s.noteUnopened(issue)

	g := s.Generations.sending()
	if g == nil {
		r.Advice = AdviseReconnect
		return
	}
	sign, kept := g.sign(issue, salt)
	r.Advice = AdviseConfirm
	switch {
	case r.ConfirmedBy == 0 || issue <= r.ConfirmedBy+blur:
	case kept && sign == hello: // the desk has our keys, so it has missed or lost the post
		r.ConfirmedBy = 0
	default:
		r.Advice = AdviseReconnect
	}
}

func (s *saved) noteUnopened(issue uint64) {
	if s.Keys != nil && issue >= max(s.Row.Issue, s.HeardAt)+day {
		s.Row.ForADay = true
	}
}

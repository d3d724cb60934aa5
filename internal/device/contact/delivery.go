package contact

// This file carries a history's messages over a line: it queues them in the conversation, and
// tells the history what each round has brought.

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// Limits, in bytes.
const (
	MaxQueued = 16 * convo.MaxText // of text that is not yet delivered
	MaxUnread = 1 << 20            // of what a contact can make us store unasked
)

// Owns reports whether a round on the given line belongs to this contact. The rounds before
// From may belong to another contact, or to this one on another line.
func (s *Snapshot) Owns(line int, round uint64) bool { return s.Line == line && round >= s.From }

// Send queues a message, whose text has been packed, and returns its number once it is on the disk.
func (c *Contact) Send(e history.Entry, packed []byte) (uint64, error) {
	return c.queue(e, func(t *convo.Conversation) (item uint64, body []byte, err error) {
		if item, err = t.SayPacked(packed); err == nil && len(e.Text) > longText {
			body = t.StoreApart(item)
		}
		return item, body, err
	})
}

// SendFile is Send for a file, by a journalist if one is named.
func (c *Contact) SendFile(by string, f convo.PackedFile) (uint64, error) {
	e := history.Entry{By: by, File: &history.File{FileInfo: f.FileInfo}}
	return c.queue(e, func(t *convo.Conversation) (uint64, []byte, error) { return t.SendFile(f) })
}

// queue adds one of our messages. If say returns a body, that is written first. A crash in between leaves
// a body without a message, which the next opening deletes.
func (c *Contact) queue(e history.Entry, say func(*convo.Conversation) (item uint64, body []byte, err error)) (number uint64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	err = c.update(func(s *Snapshot) (err error) {
		queued := len(e.Text)
		for _, e := range s.Recent {
			if e.Item != 0 {
				queued += len(e.Text)
			}
		}
		if err := s.Usable(); err != nil {
			return err
		} else if queued > MaxQueued {
			return convo.ErrFull
		}

		var body []byte
		if e.Item, body, err = say(s.Talk); err == nil && body != nil {
			e.Body, err = c.writeBody(body, e.Text)
		}
		e.Mine = true
		e.Keep = s.Talk.Lifetime()
		number = s.Add(e, c.env.Clock.Now())
		return err
	})
	if err != nil {
		c.sweepDue = c.sweepDue || e.Body != ""
		return 0, err
	}
	return number, nil
}

// StopSending cancels one of our messages.
func (s *Snapshot) StopSending(number uint64) error {
	e := s.Find(number)
	if e == nil || e.Item == 0 || s.Talk == nil {
		return convo.ErrNotPending
	}
	isTip := s.Talk.IsTip(e.Item)
	certain, err := s.Talk.Cancel(e.Item)
	if err == nil {
		s.InQueue = s.InQueue && !isTip // or its bare knock would leave later
		s.Cancel(number, certain)
	}
	return err
}

// Release sends a held message, or with the number zero all of them.
func (s *Snapshot) Release(number uint64) error {
	err := convo.ErrNotHeld
	for _, e := range s.Recent {
		chosen := number == 0 || number == e.Number
		if chosen && s.Talk != nil && s.Talk.Release(e.Item) == nil {
			err = nil
		}
	}
	return err
}

// HandleResult applies a round's result, and reports whether the round was this contact's. If
// the result cannot be saved, the effect is that of a lost reply: nothing is acknowledged, and
// the partner sends it again.
//
// If spare is set, it makes one more write of a fixed size. See SpareEvery.
func (c *Contact) HandleResult(line int, r client.Result, spare bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.removed || !c.Now().Owns(line, r.Round) {
		return false
	}

	if spare {
		c.writeSpare(line)
	}

	net, now := c.env.Network, c.env.Clock.Now()
	err := c.update(func(s *Snapshot) error {
		if (!s.hasRoom(now) || len(s.Files.Tail) >= maxTail) && r.Outcome == client.Delivered {
			s.Talk.ExposeAll()
			r.Outcome = client.PartnerAbsent
		}
		if s.LeftKnocking {
			r.Dropped += client.Backlog // it never gets the results that were due on its last line
			s.LeftKnocking = false
		}
		if convo.Confirmed(r.Outcome) {
			s.Talk.Redate(c.card, r.Round+1)
		}
		s.Talk.BoardRounds = uint64(net.BoardKeptUntil(r.Round).Sub(net.Deadline(r.Round)) / net.Period())
		c.tellTime(s, c.env.Clock.Round())
		s.Talk.FileRoom = func() int { return c.fileRoom(s) }
		events := s.Talk.HandleResult(r)
		c.takeClaim(s, events.Continues)
		s.apply(events, now)
		s.Talk.FileRoom = nil
		if s.Talk.LastHeard() == r.Round {
			s.noteHeard()
		}
		s.Age(c.env.Clock.TimerStart(), time.Time{})
		return nil
	})
	if err == nil && convo.Confirmed(r.Outcome) {
		c.erased = max(c.erased, r.Round)
	}
	return true
}

// tellTime prepares a conversation for something from the partner. The stopwatch dates the user's choice of a lifetime,
// even if the clock was wrong then.
func (c *Contact) tellTime(s *Snapshot, present uint64) {
	s.Talk.Present = present
	if s.ChoseLifetime != 0 {
		since := max(c.env.Clock.Stopwatch()-s.ChoseLifetime, 0)
		s.Talk.ChosenBy = c.env.Network.RoundAt(c.env.Clock.Now().Add(-since))
	}
}

// noteHeard takes any sign that the partner is there, and has our keys.
func (s *Snapshot) noteHeard() {
	s.Notice.KnockedAgain = time.Time{}
	if s.Unheard || s.Notice.FromBackup {
		s.Unheard = false
		s.Notice.FromBackup = false
		s.Notice.Restored |= convo.RestoredHere // the histories also agree if both stores have lost the same
	}
}

func entryOf(item convo.Item) history.Entry {
	e := history.Entry{Text: item.Text, Keep: item.Lifetime}
	if item.Packed != "" {
		e.Packed = []byte(item.Packed)
	}
	return e
}

// apply takes what a round, a row or a post has brought.
func (s *Snapshot) apply(events convo.Events, now time.Time) {
	if events.Heard {
		s.Heard = now.UTC().Truncate(time.Hour)
		s.noteHeard()
	}
	if events.Knocked {
		s.Knocks = s.Talk.Knocks()
		s.Knocked = now.UTC().Truncate(time.Hour).Add(time.Hour)
	}
	for i, item := range events.Delivered {
		s.Deliver(item, events.Receipt, events.Records[i])
	}
	for _, item := range events.Withdrawn {
		if s.Withdraw(item, slices.Contains(events.Exposed, item)) {
			s.Notice.FailedAndGone = true
		}
	}
	for _, r := range events.Refused {
		if s.Fail(r.Number, r.Verdict) {
			s.Notice.FailedAndGone = true
		}
	}

	s.Notice.Unreadable = s.Notice.Unreadable || events.Unreadable
	s.Notice.Restored |= events.Restored
	if events.Restored != 0 {
		s.NoteRestore()
	}
	if has := events.PartnerHas; has != nil {
		s.Notice.PartnerLost = true
		s.Doubt(func(e *history.Entry) bool { return !has.Covers(e.Receipt) })
	}
	s.recheckDelivered(events)
	s.doubtMissing(events)

	for _, item := range events.Arrived {
		if s.Tip.State != TipWhole && !events.Heard {
			s.Tip = Tip{} // a tip that the boards did not bring comes as the line's first message
		}
		if shown := s.Find(s.UnconfirmedTip); shown != nil && shown.Text == item.Text {
			s.UnconfirmedTip = 0
			continue
		}
		s.Add(entryOf(item), now)
	}
	s.forgetMissedTip()
	s.receiveFile(events.File, now)
}

// noteFailures marks the messages that have left the queue without being delivered.
func (s *Snapshot) noteFailures() {
	if s.Talk == nil {
		return
	}
	pending := s.Talk.Pending()
	queued := func(item uint64) bool {
		return slices.ContainsFunc(pending, func(p convo.Progress) bool { return p.Number == item })
	}
	switch {
	case !s.Abandon(queued):
	case s.State() == Expired:
		s.Notice.FailedToMeet = true
	default:
		s.Notice.FailedAsRepeat = true
	}
}

// PresentFor is how many rounds a partner may miss and still count as there.
const PresentFor = 3

// Present reports whether the partner was heard shortly before a round, and is storing what we send.
func (s *Snapshot) Present(round uint64) bool {
	return !s.Parked() && s.Talk.LastHeard() > 0 && s.Talk.LastHeard()+PresentFor >= round && !s.Talk.Stalled()
}

// Transits says how far each item that is queued in one of the contact's snapshots has come, by any way.
func (c *Contact) Transits(s *Snapshot) map[uint64]history.Transit {
	if s.Talk == nil {
		return nil
	}

	transits := map[uint64]history.Transit{}
	for _, p := range s.Talk.Pending() {
		t := history.Transit{Held: p.Held, Unmet: s.State() != Active, Done: p.Bytes, Size: p.Size, Rounds: p.Rounds}
		t.Moving = s.Present(c.env.Clock.Round()) && (p.Ahead == 0 || p.Sent > 0)
		if s.Parked() {
			t.Rounds = 0
		}
		if p.Number == convo.TipItem {
			s.followTip(&t)
		}
		c.followOffLine(s, p, &t)
		transits[p.Number] = t
	}
	return transits
}

// followOffLine adds what has become of an item in a row or a post.
func (c *Contact) followOffLine(s *Snapshot, p convo.Progress, t *history.Transit) {
	t.NeedsLine = p.NeedsLine && (s.Accepted || s.Fingerprint != "")
	t.Published = c.HasRow(s) && p.Entered != 0 && p.Entered <= c.env.Publishing().Uploaded

	switch p.Post {
	case convo.BeingPosted:
		post, _ := s.Talk.Posting()
		t.Moving = s.Line > 0
		t.Done = post.Posted
		t.Size = post.Pieces
		t.Rounds = post.Pieces - post.Posted
	case convo.OnBoards:
		t.Posted = true
		t.Done = t.Size
		t.Rounds = 0
	}
}

// followTip corrects the first item's transit, if that is a tip on the boards.
func (s *Snapshot) followTip(t *history.Transit) {
	p, ok := s.Talk.Tip()
	left := p.Pieces - p.Posted
	if !ok || (left > 0 && !p.Sending) { // a tip that has failed waits for the conversation
		return
	}

	t.Done = p.Posted
	t.Size = p.Pieces
	t.Posted = left == 0 && s.State() != Active   // or else a row has failed to confirm it
	t.Moving = left > 0 && !p.Stuck && s.Line > 0 // or else it waits for the user to knock again, or to give it a line
	t.Rounds = 0
	if t.Moving {
		t.Rounds = left
	}
}

package contact

// This file is a source's side of a conversation that needs no line: the rows that it reads, and its posts.

import (
	"errors"
	"time"

	"github.com/harborline/deaddrop/internal/device/filelog"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// readSize is the size of each write that follows a read. It leaves room for a whole cell, in JSON.
const readSize = PaddedSize + 3*filelog.PageSize

// ErrCannotPost is the error for a conversation that has no way but a line.
var ErrCannotPost = errors.New("nothing can be posted in this conversation; your messages are sent when you are both online")

var errParkedKnock = errors.New("this conversation was parked before its knock or tip was posted; knock again first")

// HandleCell applies the cell that a read has brought, which may be anybody's. It makes three writes of one size,
// whatever the cell holds, and leaves nothing for a later write to show. A dummy does the same.
func (c *Contact) HandleCell(head table.Head, cell *table.Cell) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.updatePadded(readSize, func(s *Snapshot) error {
		if now := c.env.Clock.Now(); s.hasRoom(now) {
			if convo.Fingerprint(head.Desk[:]) != s.Fingerprint {
				head.Issue = 0 // another desk's block does not show that our row is absent
			}
			c.tellTime(s, c.env.Clock.Round())
			s.apply(s.Talk.HandleCell(head.Issue, head.Salt, cell), now)
		}
		s.Age(c.env.Clock.TimerStart(), time.Time{})
		return nil
	})
	if err == nil {
		err = c.archivePadded(readSize)
	}
	if err == nil {
		err = c.updatePadded(readSize, func(*Snapshot) error { return nil })
	}
	return err
}

// CutOff reports whether a listed desk's blocks suggest that it has lost this source's conversation.
func (c *Contact) CutOff(s *Snapshot) bool {
	return s.State() == Active && s.Talk.Row().CutOff && c.env.Listed(s.Fingerprint)
}

// A PostWish is what the user asks to post. The zero value is a confirmation with no text.
type PostWish struct {
	Number uint64 // of a queued message
	Packed []byte // in its place, a text that is not queued; it can only be planned
	Renew  bool   // renew the keys, even if that is not due
}

// A PostPlan is how a wish would be carried out.
type PostPlan struct {
	convo.Post
	Addition    bool // it goes as another tip, because the desk has not been heard
	Usual, Most int  // knocks
}

// PlanPost changes nothing.
func (c *Contact) PlanPost(s *Snapshot, wish PostWish) (p PostPlan, err error) {
	t, round := s.Talk, c.env.Clock.Round()
	switch {
	case s.Usable() != nil:
		return p, s.Usable()
	case s.Reconnecting() && (s.Line == 0 || !t.Knocking()):
		return p, errReconnectionWaits
	case s.Fingerprint == "":
		return p, ErrCannotPost
	case wish.Packed != nil:
		t = t.Clone()
		if p.Item, err = t.SayPacked(wish.Packed); err != nil {
			return p, err
		}
	case wish.Number != 0:
		e := s.Find(wish.Number)
		if e == nil || e.Item == 0 {
			return p, convo.ErrNotQueued
		}
		p.Item = e.Item
	}

	if s.Line == 0 && t.Knocking() { // that would never finish
		if s.State() != Active {
			return p, errParkedKnock
		}
		t = t.Clone()
		t.StopKnocking()
	}

	p.Addition = s.State() != Active && p.Item != 0
	if p.Addition && (c.card == nil || c.card.Identity == nil) { // it began in the first release
		return p, ErrCannotPost
	}
	if p.Addition {
		p.Usual, p.Most, err = t.AdditionCost(p.Item)
		return p, err
	}

	worthIt := p.Item != 0 || t.Weak() // the weekly renewal waits for a text, since it makes a receipt 26 times as dear
	p.Renew = wish.Renew || (worthIt && t.RenewalDue(round))
	p.Missing = t.Row().Missing > 0
	p.Usual, p.Most, err = t.PostCost(p.Post, round)
	return p, err
}

// explainLostAddition says what to do about an addition to a tip that cannot be posted again until the keys are renewed.
func (c *Contact) explainLostAddition(s *Snapshot) string {
	if s.Fingerprint == "" || s.State() != Active {
		return ""
	}
	for _, p := range s.Talk.Pending() {
		if p.Post != convo.PostLost {
			continue
		}
		if _, _, err := s.Talk.PostCost(convo.Post{Item: p.Number}, c.env.Clock.Round()); errors.Is(err, convo.ErrRenewFirst) {
			return "The desk has answered without confirming something that you added to your tip, so it may lack it. Post any other message, which renews your keys. " +
				"If the addition is still queued after the desk's next answer or receipt, post it too."
		}
	}
	return ""
}

// StartPost carries out a plan that was made from the same snapshot. Call it within Update.
func (c *Contact) StartPost(s *Snapshot, p PostPlan) error {
	if p.Addition {
		return s.Talk.AddToTip(c.env.Network, c.card, p.Item, c.env.Clock.Round())
	}
	return s.Talk.StartPost(p.Post, c.env.Clock.Round())
}

// Posting reports whether a post or an addition is under way.
func (s *Snapshot) Posting() (underWay bool) {
	if s.Talk != nil {
		_, underWay = s.Talk.Posting()
	}
	return underWay
}

// Parked reports whether the conversation visits no mailbox.
func (s *Snapshot) Parked() bool { return s.Line == 0 || s.Borrows }

// UsesLine is false if the contact has no line, or has finished with one that it borrowed.
func (s *Snapshot) UsesLine() bool {
	return s.Line > 0 && (!s.Borrows || s.Posting() || (s.Talk != nil && s.Talk.Knocking()))
}

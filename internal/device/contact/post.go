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

// ErrTooLongToPost is convo.ErrNeedsLine for a text that has not been queued, and so will not go on a line either.
var ErrTooLongToPost error = tooLongToPost{}

type tooLongToPost struct{}

func (tooLongToPost) Unwrap() error { return convo.ErrNeedsLine }
func (tooLongToPost) Error() string {
	return "this text is too long to post, and nothing was sent; shorten it, or post it in parts"
}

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
	case s.Reconnecting() && !s.WantsLine() && (s.Line == 0 || !t.Knocking()):
		return p, errReconnectionWaits
	case s.Fingerprint == "":
		return p, ErrCannotPost
	case wish.Packed != nil:
		if len(wish.Packed) > convo.MaxPostBody {
			return p, ErrTooLongToPost
		}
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

	if s.Line == 0 && t.Knocking() && !s.WantsLine() { // that would never finish
		if s.State() != Active {
			return p, errParkedKnock
		}
		t = t.Clone()
		t.StopKnocking()
	}

	p.Addition = s.State() != Active && p.Item != 0
	if p.Addition && !c.canAdd() {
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

// canAdd is false for a conversation that began in the first release, or whose card could not be saved.
func (c *Contact) canAdd() bool { return c.card != nil && c.card.Identity != nil }

// RepeatCost is how many knocks RepeatTip would spend if every round commits, and at most.
func (c *Contact) RepeatCost(s *Snapshot) (usual, most int, err error) {
	usual, most, err = s.Talk.RepeatCost()
	if err == nil && !c.canAdd() {
		err = ErrCannotPost
	}
	return usual, most, err
}

// RepeatTip knocks again, and posts the tip's text once more. Call it within Update.
func (c *Contact) RepeatTip(s *Snapshot) error {
	return s.Talk.RepeatTip(c.env.Network, c.card, c.env.Clock.Round())
}

const postLost = "Something that you posted has not reached the desk, so it is queued again. Post it once more."

// explainLostText says what to do about a tip or a later text that was posted, and that the desk lacks.
func (c *Contact) explainLostText(s *Snapshot) (advice string) {
	if s.Fingerprint == "" || s.State() != Active {
		return ""
	}
	for _, p := range s.Talk.Pending() {
		if p.Post != convo.PostLost {
			continue
		}
		_, _, err := s.Talk.PostCost(convo.Post{Item: p.Number}, c.env.Clock.Round())
		if errors.Is(err, convo.ErrRenewFirst) && s.Talk.IsTip(p.Number) {
			return tipUnconfirmed
		} else if errors.Is(err, convo.ErrRenewFirst) {
			return "The desk has answered without confirming something that you added to your tip, so it may lack it. Post any other message, which renews your keys. " +
				"If the addition is still queued after the desk's next answer or receipt, post it too."
		} else if err == nil && !s.Present(c.env.Clock.Round()) { // or else the line carries it
			advice = postLost
		}
	}
	return advice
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

package convo

// A desk may have missed, dropped or declined a tip, and the source has erased its keys for it. So knocking
// again repeats the request's note, and then sends the text as an addition. The desk knows that one by its record's ID.

import (
	"encoding/binary"
	"errors"
)

// ErrNoTipToRepeat says that KnockAgain is all that a conversation needs, because it has no tip, or has pieces of it left to send.
var ErrNoTipToRepeat = errors.New("this conversation has no finished tip to post again")

// TipRecord is the ID of the record that holds a conversation's tip.
func TipRecord(id ID) RecordID { return RecordID(binary.BigEndian.Uint32((&saved{ID: id}).tipID())) }

// IsTip reports whether an item is the source's tip.
func (c *Conversation) IsTip(item uint64) bool { return c.s.isTip(item) }

func (s *saved) isTip(item uint64) bool { return s.TipNeeded > 0 && item == TipItem }

// HoldsTip reports whether a desk has had the source's tip, by whichever way.
func (c *Conversation) HoldsTip() bool { return c.s.In.holds(c.s.tipID()) }

// Announced reports whether the source's latest request is on a board, whatever has become of an addition since.
func (c *Conversation) Announced() bool {
	m := c.s.Meeting
	return m != nil && (m.Posted || (m.Tip.Item != 0 && m.Tip.sending() && !m.Tip.AfterNote))
}

// RepeatingTip reports whether what RepeatTip has begun is still under way.
func (c *Conversation) RepeatingTip() bool {
	p, _ := c.Posting()
	return c.s.Meeting != nil && c.s.isTip(p.Item)
}

// firstTip is the better of the tip and its repeat.
func (s *saved) firstTip() *tip {
	m := s.Meeting
	if m.Tip.Item == 0 || (s.isTip(m.Tip.Item) && m.Tip.posted() == m.Tip.Pieces) {
		return &m.Tip
	}
	return &m.FirstTip
}

// RepeatCost is how many knocks RepeatTip would spend if every round commits, and at most.
func (c *Conversation) RepeatCost() (usual, most int, err error) {
	s := &c.s
	if s.Meeting == nil || !s.tipQueued() || (s.Meeting.Tip.Item == 0 && s.Meeting.Tip.sending()) {
		return 0, 0, ErrNoTipToRepeat
	}
	usual, most, err = s.additionOf(s.Out.pointerTo(TipItem)).knocks()
	return usual + 1, most + MaxTries, err
}

// RepeatTip is KnockAgain, and posts the tip's text once more. Call it only when the user asks. It changes c, even if it fails.
func (c *Conversation) RepeatTip(n Network, card *CardKeys, round uint64) error {
	if _, _, err := c.RepeatCost(); err != nil {
		return err
	}
	if err := c.KnockAgain(round); err != nil {
		return err
	}
	if err := c.startAddition(n, card, TipItem, round); err != nil {
		return err
	}
	c.s.Meeting.Tip.AfterNote = true
	c.s.Meeting.Tip.First = false
	return nil
}

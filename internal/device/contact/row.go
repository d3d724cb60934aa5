package contact

// This file is a desk's side of a conversation that needs no line: its row in the desk's blocks, and what
// its source posts on the boards.
//
// What the boards bring changes only the snapshot. The desk's log holds it until the contact is next saved,
// and gives it to the contact again after a crash. So nothing that a source posts causes a write.

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// maxAdditions is how many additions to its tip a request can hold.
const maxAdditions = 16

// Publishing is what contacts know of their desk's blocks. A value that has been given to an Env is never changed.
type Publishing struct {
	Listed   bool
	Rowless  map[ID]bool // the accepted contacts for which the block has no room
	Built    uint64      // the latest issue whose build has begun, or convo.UnknownIssue
	Uploaded uint64      // the latest issue whose block a server has taken, unless a listing has ended since
}

// SetPublishing must return before the desk asks any contact for its RowState.
func (e *Env) SetPublishing(p Publishing) { e.publishing.Store(&p) }

// Publishing returns the value that was last set, or zero.
func (e *Env) Publishing() (p Publishing) {
	if set := e.publishing.Load(); set != nil {
		p = *set
	}
	return p
}

// IsSource reports whether the contact is a source that this desk has accepted.
func (s *Snapshot) IsSource() bool { return s.Accepted && s.Talk != nil }

// HasRow reports whether the desk's blocks carry answers for one of the contact's snapshots.
func (c *Contact) HasRow(s *Snapshot) bool {
	p := c.env.Publishing()
	return p.Listed && s.IsSource() && !p.Rowless[c.id]
}

// prepareRow is the last step of every change.
func (c *Contact) prepareRow(s *Snapshot, built uint64) {
	s.prepared = c.HasRow(s)
	s.preparedAfter = built
	if s.prepared {
		s.Talk.Prepare(built)
	}
}

// RowState returns the conversation from which to make the contact's cell, or nil if the contact has been removed.
// It waits for any change that began before the build did. Previous is the issue of the build before this one.
func (c *Contact) RowState(previous uint64) *convo.Conversation {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.Now()
	if c.removed {
		return nil
	}
	if !s.prepared || s.preparedAfter > previous { // it may have been saved before it had a row, or under a wrong clock
		s = s.clone()
		c.prepareRow(s, previous)
		c.now.Store(s)
	}
	return s.Talk
}

// show changes the snapshot without a write.
func (c *Contact) show(change func(*Snapshot)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.showLocked(change)
}

func (c *Contact) showLocked(change func(*Snapshot)) {
	s := c.Now().clone()
	change(s)
	s.Unsaved = true
	s.Age(c.env.Clock.TimerStart(), time.Time{})
	c.prepareRow(s, c.env.Publishing().Built)
	c.now.Store(s)
}

func (s *Snapshot) hasRoom(now time.Time) bool {
	_, size := s.Unread(now)
	return size < MaxUnread
}

// HasRoom reports whether the contact may be shown another post or addition.
func (c *Contact) HasRoom() bool {
	s := c.Now()
	return len(s.Additions) < maxAdditions && s.hasRoom(c.env.Clock.Now())
}

// ShowPost applies a post that was whole by a round.
func (c *Contact) ShowPost(pieces []convo.PostPiece, round uint64, offers convo.Offers) {
	c.preview.Store(nil)
	c.show(func(s *Snapshot) {
		if s.IsSource() {
			c.tellTime(s, max(c.env.Clock.Round(), round))
			events := s.Talk.HandlePost(pieces, round, offers)
			c.takeClaim(s, events.Continues)
			s.apply(events, c.env.Clock.Now())
		}
	})
}

// ShowAddition adds a text that the source of a conversation sent after its tip, in so many pieces, with a knock in the given
// round. It may be the tip itself, once more.
func (c *Contact) ShowAddition(to convo.ID, tip convo.TipContent, pieces int, round uint64) {
	c.show(func(s *Snapshot) {
		isTip := tip.Record == convo.TipRecord(to)
		if isTip && s.Tip.State == TipWhole {
			return
		}

		isNew := false
		if s.Note != nil && !slices.Contains(s.Additions, tip.Record) {
			s.Additions = append(slices.Clip(s.Additions), tip.Record)
			isNew = true
		} else if s.IsSource() {
			isNew, _ = s.Talk.TakeAddition(tip.Record, round)
		}
		if isNew {
			c.takeClaim(s, tip.Continues)
			s.Add(entryOf(tip.Item), c.env.Network.Deadline(round))
		}
		if isNew && isTip {
			s.Tip = Tip{State: TipWhole, Pieces: pieces, Total: pieces}
		}
	})
}

// ShowKnock notes that the source has knocked again in a round.
func (c *Contact) ShowKnock(round uint64) {
	c.show(func(s *Snapshot) {
		if s.State() == Joining { // otherwise the source has been heard since
			s.Notice.KnockedAgain = c.env.Network.Deadline(round).UTC().Truncate(time.Hour)
		}
	})
}

// Accept turns a request into a conversation, and tells that what the boards have brought so far.
func (s *Snapshot) Accept(keys *convo.Desk) (err error) {
	s.Talk, err = keys.Accept(*s.Note, nil) // a contact's ID prevents a note from being accepted twice
	if err != nil {
		return err
	}
	s.Note = nil
	s.Accepted, s.Unpaid = true, false

	if s.Tip.State == TipWhole {
		s.confirmTip()
	}
	for _, record := range s.Additions {
		s.Talk.TakeAddition(record, 0)
	}
	s.Additions = nil
	return nil
}

// Tend saves one of a desk's sources, erases its old keys, and moves its finished messages to the archive. It makes two
// writes of one size, whatever has happened since the last call. The contact must have been shown every post up to
// the round searched.
func (c *Contact) Tend(searched uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.removed {
		return nil
	}

	err := c.updatePadded(PaddedSize, func(s *Snapshot) error {
		s.Tended = c.env.Clock.Over()
		s.Talk.Advance(s.Tended)
		s.Talk.Searched(searched)
		s.forgetMissedTip() // an earlier version went on waiting after a post
		return nil
	})
	if err != nil {
		return err
	}
	return c.archivePadded(PaddedSize)
}

// archivePadded makes exactly one write, which archives the finished messages if there are enough.
// The contact's record keeps a copy of them until it is next saved.
func (c *Contact) archivePadded(size int) error {
	log := c.Now().Log
	moved, err := log.Archive(func(part int, entries []history.Entry) error { return c.writePaddedPart(part, entries, size) })
	if !moved && err == nil {
		return c.env.Storage.PutPadded(SpareRecordName(0), []byte{0}, size)
	}
	c.replaceLog(log)
	c.repeats = c.repeats || moved
	return err
}

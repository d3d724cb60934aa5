package messenger

import (
	"errors"
	"slices"
)

var (
	errNoMessage  = errors.New("there is no such message")
	errUnfinished = errors.New("this message is still on its way, so cancel it first")
)

// DeleteMessage overwrites one message in this store. The partner keeps their copy, and is not
// told. A message that is still being sent cannot be deleted.
func (m *Messenger) DeleteMessage(id ID, number uint64) error {
	return m.do(func() error {
		c, err := m.find(id)
		if err != nil {
			return err
		}
		c.mu.Lock()
		err = c.deleteMessage(number)
		c.mu.Unlock()
		if err != nil {
			return err
		}
		return m.pruneKnocks() // it may have been a tip
	})
}

func (c *contact) deleteMessage(number uint64) error {
	isIt := func(e entry) bool { return e.Number == number }

	// The contact's record is written even for a message in the history, because the record on
	// the disk may still hold a message that has just been archived.
	err := c.updateLocked(func(s *snapshot) error {
		i := slices.IndexFunc(s.Recent, isIt)
		switch {
		case i < 0 && !slices.ContainsFunc(s.history, isIt):
			return errNoMessage
		case i >= 0 && s.Recent[i].Item != 0 && !s.Recent[i].Cancelled:
			return errUnfinished
		}
		s.Recent = slices.DeleteFunc(s.Recent, isIt)
		return nil
	})
	if err != nil {
		return err
	}

	s := *c.now.Load()
	i := slices.IndexFunc(s.history, isIt)
	if i < 0 {
		return c.archive() // it rewrites a history part whose failed write may hold the message
	}
	part := s.history[i].part
	s.history = slices.Delete(slices.Clone(s.history), i, i+1)
	rest := slices.DeleteFunc(slices.Clone(s.history), func(e entry) bool { return e.part != part })
	if err := c.writePart(part, rest); err != nil {
		return err
	}
	c.now.Store(&s)
	return nil
}

package convo

// A state that comes from a backup cannot know which of its queued items the user cancelled later. So it
// holds them until the user releases each one. Other items pass them meanwhile.
//
// The pieces of a held record that are in the window are sent as cancel pieces, just as for a cancelled
// record, but the record stays in the queue. Another copy of the state may have delivered it, and the
// receiver looks for repeats only after a restart. So a released record waits for one, and causes one
// when nothing else is on its way. A file needs none, because its own first piece says that it may be a repeat.

import (
	"errors"
	"slices"
)

// ErrNotHeld is the error of Release.
var ErrNotHeld = errors.New("no such message is held, so there is nothing to confirm")

var errTipHeld = errors.New("no knock leaves while the tip is held; confirm the tip first, and then knock again")

// HoldAll sends no more of any queued item, a tip included, until Release. It ends any post or addition. It changes c.
func (c *Conversation) HoldAll() {
	if m := c.s.Meeting; m != nil {
		m.Tip.Restored = m.Tip.sending()
	}
	c.s.stopPost()
	for i := range c.s.Generations { // an earlier backup may have finished any of them
		c.s.Generations[i].Abandoned = false
	}
	c.s.stopAddition()

	o := &c.s.Out
	o.dropEntries()
	for i := range o.Queue {
		if r := &o.Queue[i]; !r.Cancelled {
			r.Hold = held
			o.cancelSlots(r.Number)
		}
	}
	o.fill(c.s.Setting)
}

// Release lets a held item be sent. It changes c.
func (c *Conversation) Release(number uint64) error {
	r := c.s.Out.pointerTo(number)
	if r == nil || r.Hold != held {
		return ErrNotHeld
	}
	r.Hold = released
	c.s.Out.fill(c.s.Setting)
	return nil
}

// A hold says why a record stays out of the window. It is stored.
type hold uint8

const (
	notHeld  hold = iota
	held          // it waits for the user
	released      // it waits for a restart
)

// needsRestart reports whether it is time to restart the stream for released records.
func (o *outbox) needsRestart() bool { return len(o.Window) == 0 && o.awaitsRestart() }

func (o *outbox) awaitsRestart() bool {
	return slices.ContainsFunc(o.Queue, func(r outgoing) bool { return r.Hold == released && !r.File })
}

func (s *saved) tipHeld() bool { return s.TipNeeded > 0 && s.Out.find(TipItem).Hold == held }

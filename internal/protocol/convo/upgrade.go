package convo

import (
	"encoding/json"
	"slices"
)

// Upgrade converts a conversation that was loaded from the given JSON, of a store in format 3, and reports
// whether it must be saved again. It changes c.
func (c *Conversation) Upgrade(data []byte) (changed bool) {
	var old struct{ Meeting struct{ HasTip bool } } // ConfirmTip used to set this
	json.Unmarshal(data, &old)                      // c came from these bytes
	if old.Meeting.HasTip {
		c.ConfirmTip()
	}
	return c.s.deriveTipID() || old.Meeting.HasTip
}

// deriveTipID replaces a random ID of the tip's record, as long as no piece of the stream can have been sent.
func (s *saved) deriveTipID() (changed bool) {
	o := &s.Out
	if !s.tipQueued() || (s.Met && !s.holdsTextBack()) || o.Acked.Count > 0 {
		return false
	}
	r := o.pointerTo(TipItem)
	changed = r.ID != [idSize]byte(s.tipID())
	r.ID = [idSize]byte(s.tipID())
	if first := slices.IndexFunc(o.Window, func(w slot) bool { return w.Number == TipItem }); first >= 0 {
		o.Window[first].piece = r.piece(0)
	}
	return changed
}

package convo

import (
	"encoding/json"
	"slices"
)

// Upgrade converts a conversation that was loaded from the given JSON, of a store in format 3, and reports
// whether it must be saved again. It changes c.
func (c *Conversation) Upgrade(data []byte) (changed bool) {
	var old struct {
		Meeting struct{ HasTip bool }    // ConfirmTip used to set this
		Turn    struct{ Chain [32]byte } // UnmarshalJSON has replaced this
	}
	json.Unmarshal(data, &old) // c came from these bytes
	if old.Meeting.HasTip {
		c.ConfirmTip()
	}
	return c.s.deriveTipID() || old.Meeting.HasTip || old.Turn.Chain != [32]byte{}
}

// spendChains begins the generations of a conversation that the first release has stored, and erases its
// chain keys. The partner gets the same generations whenever it is upgraded.
func (s *saved) spendChains() {
	t := &s.Turn
	if s.Keys == nil || t.OldChain == [32]byte{} {
		return
	}
	convert := func(epoch uint64, chain *[32]byte) spentChain {
		defer clear(chain[:])
		s.beginGeneration(epoch, *chain, max(t.Due, renewEvery)-renewEvery)
		return spend(*chain)
	}

	if s.First != nil {
		s.First.Chain = convert(0, &s.First.OldChain)
	}
	t.Chain = convert(t.Epoch, &t.OldChain)
	for i := range s.Generations {
		s.Generations[i].Shared = true
	}
	if t.Pending != nil {
		t.Pending.Chain = convert(t.Epoch+1, &t.Pending.OldChain)
	}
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

package contact

import (
	"fmt"
	"time"

	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A TipState is how far a tip has come. Package messenger documents each.
type TipState string

// The states of a tip, at its source and at a desk.
const (
	TipSending TipState = "sending"
	TipHeld    TipState = "held"
	TipPosted  TipState = "posted"
	TipFailed  TipState = "failed"

	TipArriving   TipState = "arriving"
	TipWhole      TipState = "whole"
	TipIncomplete TipState = "incomplete"
	TipDamaged    TipState = "damaged"
)

// A Tip is the progress of a first message that travels on the boards.
type Tip struct {
	State  TipState `json:"state"`
	Pieces int      `json:"pieces"`
	Total  int      `json:"total"`
}

// A TipContent is what a whole tip says.
type TipContent struct {
	Text      string
	Secret    convo.TipSecret
	Continues ID
}

// NewRequest returns a source's request, which has no record until the user changes it. The tip is zero if
// there is none, and its content matters only if it is whole.
func NewRequest(env *Env, id ID, note convo.Note, posted time.Time, paid bool, tip Tip, content TipContent) *Contact {
	s := Snapshot{Name: "Source " + string(id[:6]), Added: posted, Note: &note, Unpaid: !paid}
	s.showTip(tip, content)
	return New(env, id, s)
}

// ShowTip brings an arriving tip up to date, without a write. It reports false, and does not wait, if the
// contact is being saved.
func (c *Contact) ShowTip(tip Tip, content TipContent) bool {
	if !c.mu.TryLock() {
		return false
	}
	defer c.mu.Unlock()

	if c.Now().AwaitsTip() {
		c.showLocked(func(s *Snapshot) { s.showTip(tip, content) })
	}
	return true
}

func (s *Snapshot) showTip(tip Tip, content TipContent) {
	s.Unsaved = true
	s.Tip = tip
	if tip.State != TipWhole {
		return
	}
	s.Add(history.Entry{Text: content.Text}, s.Added)
	s.TipSecret = content.Secret
	s.Continues = content.Continues
	if s.Talk != nil {
		s.confirmTip()
	}
}

func (s *Snapshot) confirmTip() {
	s.Talk.ConfirmTip()
	s.Talk.UseTipSecret(s.TipSecret)
	s.TipSecret = convo.TipSecret{}
}

// AwaitsTip is false once the source has been met, because it then sends the text again.
func (s *Snapshot) AwaitsTip() bool {
	return s.Tip.State == TipArriving && (s.State() == Request || s.State() == Joining)
}

// TipProgress returns the progress of a contact's tip, at either end, or nil.
func (s *Snapshot) TipProgress() *Tip {
	if s.Tip.State != "" {
		return new(s.Tip)
	}
	if s.Talk == nil {
		return nil
	}
	p, ok := s.Talk.Tip()
	if !ok {
		return nil
	}

	t := &Tip{State: TipFailed, Pieces: p.Posted, Total: p.Pieces}
	if p.Sending && s.Talk.Pending()[0].Held {
		t.State = TipHeld
	} else if p.Sending {
		t.State = TipSending
	} else if p.Posted == p.Pieces {
		t.State = TipPosted
	}
	return t
}

// missedTip reports whether a desk has met a source whose tip it could not read. If the source has
// cancelled the tip, it never comes.
func (s *Snapshot) missedTip() bool {
	return s.Tip.State != "" && s.Tip.State != TipWhole && s.State() == Active
}

// explainTip says what is wrong with a contact's tip, if anything.
func (s *Snapshot) explainTip() string {
	t := s.TipProgress()
	if t == nil {
		return ""
	}

	again := "If you accept, the source's messenger sends it again as its first message, unless the source has cancelled it."
	if s.AfterRestore > 0 { // another copy may have confirmed it
		again = "This store has been restored, so ask the source to repeat it if it does not come by itself."
	} else if s.Note == nil {
		again = "The source's messenger sends it again while you are both online, unless the source has cancelled it."
	}
	pieces := "None of its pieces has come."
	if t.Pieces > 0 {
		pieces = fmt.Sprintf("%d of its %d pieces have come.", t.Pieces, t.Total)
	}

	switch {
	case (t.State == TipPosted || t.State == TipFailed) && s.State() == Active:
		return "The desk has answered without confirming your tip, so it may lack it. Post any message, which renews your keys. If the tip is still queued after the desk's next answer, post it too."
	case t.State == TipFailed:
		return "The tip could not be posted in full, so the desk may not be able to read it yet. It is sent as your first message once the desk has accepted and you are both online."
	case t.State == TipDamaged:
		return "This source's tip is damaged or forged, and cannot be read. " + again
	case t.State == TipIncomplete || (t.State == TipArriving && !s.AwaitsTip()):
		return "This source's tip is incomplete, and none of it can be read. " + pieces + " " + again
	case t.State == TipArriving:
		return "A tip from this source is on its way, and can be read once it is whole. " + pieces
	}
	return ""
}

package contact

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A TipState is how far a tip has come. Package messenger documents each.
type TipState string

// The states of a tip, at its source and at a desk.
const (
	TipSending TipState = "sending"
	TipWaiting TipState = "waiting"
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
	Earlier   *Snapshot // that conversation, or at least its readers, if the desk has them
	Family    Family
	// Former is the restriction that this same source had when it was last removed, if any.
	Former *Restriction
}

// A Family is what a desk knows of a source's other conversations, apart from those that a request descends from.
type Family struct {
	ID      ID
	Readers [][]string // of each that is restricted
}

// A Restriction is the readers of a source that has been removed.
type Restriction struct {
	Readers []string `json:",omitzero"`
	Own     bool     `json:",omitzero"` // they did not merely follow those of an earlier conversation
}

// NewRequest returns a source's request, which has no record until the user changes it. The tip is zero if
// there is none, and its text and secret matter only if it is whole.
func NewRequest(env *Env, id ID, note convo.Note, posted time.Time, paid bool, tip Tip, content TipContent) *Contact {
	s := Snapshot{Name: nameSource(env, id), Added: posted, Note: &note, Unpaid: !paid}
	if former := content.Former; former != nil {
		s.Restricted = true
		s.Readers = former.Readers
		s.OwnReaders = former.Own
	}
	s.showTip(tip, content)
	return New(env, id, s)
}

// nameSource uses six digits of an ID, or all of it if that name is taken. IDs are unique.
func nameSource(env *Env, id ID) string {
	if short := "Source " + string(id[:6]); !env.NameTaken(short) {
		return short
	}
	return "Source " + string(id)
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
	s.continueFrom(content.Continues, content.Earlier)
	s.join(content.Family)
	if old := content.Earlier; old != nil && old.Talk != nil {
		s.EarlierLifetime = old.Talk.LifetimeChoice()
	}
	if tip.State != TipWhole {
		return
	}
	s.Add(history.Entry{Text: content.Text}, s.Added)
	s.TipSecret = content.Secret
	if s.Talk != nil {
		s.confirmTip()
	}
}

// continueFrom takes a source's claim to continue a conversation, and keeps out whoever may not read that one.
func (s *Snapshot) continueFrom(id ID, old *Snapshot) {
	s.Continues = cmp.Or(id, s.Continues)
	if old == nil || !old.Restricted {
		return
	}

	s.Restricted = true
	s.Readers = slices.DeleteFunc(slices.Clone(s.Readers), func(name string) bool { return !old.ReadableBy(name) })
	if len(s.Readers) == 0 {
		s.Readers = old.Readers
		s.OwnReaders = false
	}
}

// join keeps out whoever may not read one of the source's other conversations. That may leave only the owner.
func (s *Snapshot) join(f Family) {
	s.Family = cmp.Or(f.ID, s.Family)
	for _, readers := range f.Readers {
		other := Snapshot{Restricted: true, Readers: readers}
		if s.Restricted {
			readers = slices.DeleteFunc(slices.Clone(s.Readers), func(name string) bool { return !other.ReadableBy(name) })
		}
		s.OwnReaders = s.OwnReaders || !s.Restricted || len(readers) < len(s.Readers)
		s.Restricted = true
		s.Readers = readers
	}
}

// FollowsReadersOf reports whether a request has the readers of the conversation that it continues, and only for that reason.
func (s *Snapshot) FollowsReadersOf(old *Snapshot) bool {
	return !s.OwnReaders && s.Restricted == old.Restricted && slices.Equal(s.Readers, old.Readers)
}

// takeClaim is continueFrom for a claim that has come by another way than the tip. Only the first counts, so that a
// repeat undoes no later choice of readers.
func (c *Contact) takeClaim(s *Snapshot, claim convo.Claim) {
	if claim.Earlier != "" && s.Continues == "" && c.env.Find != nil && (s.Accepted || s.Note != nil) {
		s.continueFrom(c.env.Find(claim.Earlier))
		s.join(c.env.Family(c.id, s.Continues, claim))
	}
}

func (s *Snapshot) confirmTip() {
	s.Talk.ConfirmTip()
	s.Talk.UseTipSecret(s.TipSecret)
	s.TipSecret = convo.TipSecret{}
	s.Talk.InheritLifetime(s.EarlierLifetime)
	s.EarlierLifetime = convo.LifetimeChoice{}
}

// forgetMissedTip ends a desk's wait for a tip whose text has come by another way.
func (s *Snapshot) forgetMissedTip() {
	if s.Tip.State != "" && s.Tip.State != TipWhole && s.Talk.HoldsTip() {
		s.Tip = Tip{}
	}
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

var (
	errReconnectionFailed = errors.New("this request to continue has failed; remove it, and reconnect again from the earlier conversation")
	errReconnectionWaits  = errors.New("this request to continue has not been posted in full; confirm it if it is held, and resume it if it is parked")
)

// Reconnecting reports whether a source has yet to tell its desk which conversation this one continues. Until then it
// sends nothing else, because the desk would show that to journalists from whom the earlier one is hidden.
func (s *Snapshot) Reconnecting() bool {
	return s.Continues != "" && s.Talk != nil && s.Talk.TipUnreadable()
}

// Continuable says why a source cannot reconnect from this conversation, if it cannot. A desk of an earlier
// release reads only a claim's first ID, so it must be able to learn which conversation that one continues in turn.
func (s *Snapshot) Continuable() error {
	if err := s.Usable(); err != nil || !s.Reconnecting() {
		return err
	}
	return errReconnectionWaits
}

func (s *Snapshot) reconnectionFailed() bool {
	if !s.Reconnecting() {
		return false
	}
	tip, _ := s.Talk.Tip()
	return !tip.Sending
}

// missedTip reports whether a desk has met a source whose tip it could not read. If the source has
// cancelled the tip, it never comes.
func (s *Snapshot) missedTip() bool {
	return s.Tip.State != "" && s.Tip.State != TipWhole && s.State() == Active
}

const tipUnconfirmed = "The desk has answered without confirming your tip, so it may lack it. Post any message, which renews your keys. If the tip is still queued after the desk's next answer, post it too."

// explainTip says what is wrong with a contact's tip, if anything.
func (s *Snapshot) explainTip() string {
	if s.reconnectionFailed() {
		return "The request to continue could not be posted in full, so nothing is sent here. Remove this contact, and reconnect again from the earlier one."
	}
	t := s.TipProgress()
	if t == nil {
		return ""
	}

	again := "If you accept, the source's messenger sends it again, or asks them to, unless the source has cancelled it."
	if s.AfterRestore > 0 { // another copy may have confirmed it
		again = "This store has been restored, so ask the source to repeat it if it does not come by itself."
	} else if s.Note == nil {
		again = "The source's messenger sends it again while you are both online, or asks them to, unless the source has cancelled it."
	}
	pieces := "None of its pieces has come."
	if t.Pieces > 0 {
		pieces = fmt.Sprintf("%d of its %d pieces have come.", t.Pieces, t.Total)
	}

	switch {
	case (t.State == TipPosted || t.State == TipFailed) && s.State() == Active:
		return tipUnconfirmed
	case t.State == TipFailed && s.Parked():
		return "The tip could not be posted in full, so the desk may not be able to read it yet. Knock again, which posts it once more."
	case t.State == TipFailed:
		return "The tip could not be posted in full, so the desk may not be able to read it yet. It is sent as your first message once the desk has accepted and you are both online."
	case t.State == TipDamaged:
		return "This source's tip is damaged or forged, and cannot be read. " + again
	case t.State == TipIncomplete || (t.State == TipArriving && !s.AwaitsTip()):
		return "This source's tip is incomplete, and none of it can be read. " + pieces + " " + again
	case t.State == TipArriving:
		return "This source has begun a tip, which can be read once it is whole. The rest comes only while they are online, and never if they have cancelled it. " + pieces
	}
	return ""
}

package messenger

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A MessageState is how far a message has come.
type MessageState string

// The states of a message.
const (
	Queued    MessageState = "queued"    // saved here, and waiting its turn or for the partner
	Held      MessageState = "held"      // it was queued in the backup that this store came from; Confirm or Cancel it
	Sending   MessageState = "sending"   // on its way
	Posted    MessageState = "posted"    // a tip that is on the boards, whether or not the desk has read it
	Delivered MessageState = "delivered" // saved on the partner's disk
	Failed    MessageState = "failed"    // it will not be delivered; the contact's Problem says why
	Cancelled MessageState = "cancelled" // the user stopped it; see Message.MayHaveArrived
	Received  MessageState = "received"  // the partner's
)

// A Message is one message, as of one moment. Text is valid UTF-8 without
// control characters other than newline and tab; it may hold markup, so escape it. Right-to-left
// text may hold direction marks, so isolate it from the text around it.
type Message struct {
	// Number counts the messages of one contact, both ways, from 1.
	Number uint64       `json:"number"`
	Mine   bool         `json:"mine"`
	Text   string       `json:"text"`
	At     time.Time    `json:"at"`
	State  MessageState `json:"state"`
	// Stripped is how many invisible characters were removed from it before it was sent.
	Stripped int `json:"stripped,omitempty"`
	// Label puts State, MayBeMissing and MayHaveArrived into English, for the user.
	Label string `json:"label"`
	// By is the journalist who wrote it, at a desk that several share.
	By string `json:"by,omitempty"`
	// Sent is how many of the message's Total bytes have been sent. Left is how long the rest
	// takes if both ends stay online. All are zero for a received message.
	Sent  int           `json:"sent"`
	Total int           `json:"total"`
	Left  time.Duration `json:"left"`
	// MayBeMissing says that it was delivered, and that the partner's store has since been
	// restored from a backup that may not have it.
	MayBeMissing bool `json:"mayBeMissing,omitempty"`
	// MayHaveArrived says that it was cancelled when its last piece may already have left. If the
	// partner turns out to have it, the state becomes Delivered. If they do not, the mark stays only
	// if that piece has left, since they may have restored a backup. It is also set, for good, on a cancelled message
	// that another copy of the store may have delivered, before a restore or while this one took no part in rounds,
	// and on one that was queued in a backup from before the partners met.
	MayHaveArrived bool `json:"mayHaveArrived,omitempty"`
	// Lifetime is how long it stays once delivered or read, as its writer chose. Zero is for ever.
	Lifetime time.Duration `json:"lifetime,omitempty"`
	// Expires is when the message disappears, once its timer has started.
	Expires time.Time `json:"expires,omitzero"`
}

// Messages lists a contact's messages, oldest first.
func (m *Messenger) Messages(id ID) []Message {
	c, err := m.find(id)
	if err != nil {
		return []Message{}
	}
	s := c.now.Load()
	now := m.now()
	entries := slices.DeleteFunc(slices.Concat(s.history, s.Recent), func(e entry) bool { return e.expired(now) })
	slices.SortFunc(entries, byNumber)
	return m.show(s, entries)
}

func (m *Messenger) show(s *snapshot, entries []entry) []Message {
	var pending []convo.Progress
	if s.Talk != nil {
		pending = s.Talk.Pending()
	}
	list := make([]Message, len(entries))
	for i, e := range entries {
		v := &list[i]
		*v = Message{Number: e.Number, Mine: e.Mine, Text: e.Text, At: e.At, State: Received, Lifetime: e.Keep, Expires: e.Expires}
		if e.Mine {
			m.showOwn(s, e, pending, v)
		}
		v.Label = v.label()
	}
	return list
}

// showOwn decides the state of one of our messages.
func (m *Messenger) showOwn(s *snapshot, e entry, pending []convo.Progress, v *Message) {
	v.By = e.By
	v.Stripped = e.Stripped
	v.Total = len(e.Text)
	beforeRestore := e.Number < s.AfterRestore

	at := slices.IndexFunc(pending, func(p convo.Progress) bool { return p.Number == e.Item })
	switch {
	case e.Failed:
		v.State = Failed
	case e.Cancelled:
		v.State = Cancelled
		v.MayHaveArrived = e.MayHaveArrived || e.Resent || e.CopyHadTime || beforeRestore
	case at < 0:
		v.State = Delivered
		v.Sent = v.Total
		v.MayBeMissing = s.mayBeMissing(e)
	case pending[at].Held:
		v.State = Held
		v.MayHaveArrived = true
	default:
		p := pending[at]
		v.State = Queued
		v.Sent = v.Total * p.Bytes / max(p.Size, 1)
		v.Left = time.Duration(p.Rounds) * m.net.Period()
		if m.present(s) && (p.Ahead == 0 || p.Sent > 0) {
			v.State = Sending
		}
		v.MayHaveArrived = s.state() != Active && beforeRestore
		m.showOwnTip(s, e.Item, v)
	}
}

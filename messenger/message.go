package messenger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A MessageState is how far a message has come.
type MessageState = history.State

// The states of a message.
const (
	Queued    = history.Queued    // saved here, and waiting its turn or for the partner
	Held      = history.Held      // it was queued in the backup that this store came from; Confirm or Cancel it
	Sending   = history.Sending   // on its way
	Posted    = history.Posted    // a tip or a post that is on the boards, whether or not the desk has read it
	Published = history.Published // a desk's answer that waits in the table, whether or not the source has read it
	Delivered = history.Delivered // saved on the partner's disk
	Failed    = history.Failed    // it will not be delivered; its Label or the contact's Problem says why
	Cancelled = history.Cancelled // the user stopped it; see Message.MayHaveArrived
	Received  = history.Received  // the partner's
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
	// File is set if the message is a file, and Text is then empty. ReadFile returns its bytes.
	File *File `json:"file,omitempty"`
	// Stripped is how many invisible characters were removed from it before it was sent.
	Stripped int `json:"stripped,omitempty"`
	// Label puts State, MayBeMissing and MayHaveArrived into English, for the user.
	Label string `json:"label"`
	// Next is what moves it next. It is empty once it is finished.
	Next Step `json:"next,omitempty"`
	// By is the journalist who wrote it, at a desk that several share.
	By string `json:"by,omitempty"`
	// Sent is how many of the message's Total bytes have been sent. Left is how long the rest
	// takes if both ends stay online. All are zero for a received message.
	Sent  int           `json:"sent"`
	Total int           `json:"total"`
	Left  time.Duration `json:"left"`
	// CanPost says that a source could give it to Post now. NeedsLine says that it is too large for
	// a post or for the table.
	CanPost   bool `json:"canPost,omitempty"`
	NeedsLine bool `json:"needsLine,omitempty"`
	// MayBeMissing says that it was delivered, and that the partner's store has since been
	// restored from a backup that may not have it, or that a listed desk no longer publishes anything for this source.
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

	// These are for the Label.
	refusal convo.Verdict
	isTip   bool
}

// Messages lists a contact's messages, oldest first. It starts no lifetime, so call MarkShownTo or
// MarkReadTo once they have been put out. Show does both steps.
func (m *Messenger) Messages(id ID) []Message {
	c, err := m.find(id)
	if err != nil {
		return []Message{}
	}
	return m.messages(c)
}

// Show is Messages, but first starts the lifetimes of all that it returns. They still count as unread.
func (m *Messenger) Show(id ID) ([]Message, error) {
	c, err := m.find(id)
	if err != nil {
		return nil, err
	}
	count := c.Now().Count
	if err := m.MarkShownTo(id, count); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(m.messages(c), func(v Message) bool { return v.Number > count }), nil
}

func (m *Messenger) messages(c *contact.Contact) []Message {
	s := c.Now()
	now := m.clock.Now()
	transits := c.Transits(s)
	list := make([]Message, 0, s.Archived()+len(s.Recent))
	for e := range s.Backward() {
		if !e.Expired(now) && !m.withholds(s, e) {
			list = append(list, m.message(c, s, e, transits).withContent(e))
		}
	}
	slices.Reverse(list)
	return list
}

// last returns a contact's newest message, or nil. It leaves out the content of a disappearing one whose
// lifetime has not started, so that no list of contacts can show it.
func (m *Messenger) last(c *contact.Contact, s *contact.Snapshot) *Message {
	now := m.clock.Now()
	for e := range s.Backward() {
		if e.Expired(now) {
			continue
		}
		v := m.describe(c, s, e)
		if !s.Sealed(e) {
			v = v.withContent(e)
		}
		return &v
	}
	return nil
}

// describe is message for a single entry.
func (m *Messenger) describe(c *contact.Contact, s *contact.Snapshot, e *history.Entry) Message {
	if e.Item == 0 {
		return m.message(c, s, e, nil)
	}
	return m.message(c, s, e, c.Transits(s))
}

// message describes an entry, without its content.
func (m *Messenger) message(c *contact.Contact, s *contact.Snapshot, e *history.Entry, transits map[uint64]history.Transit) Message {
	f := s.Fate(e, transits[e.Item])
	v := Message{
		Number: e.Number, Mine: e.Mine, At: e.At, By: e.By, Stripped: e.Stripped, Lifetime: e.Keep, Expires: e.Expires,
		State: f.State, MayBeMissing: f.MayBeMissing, MayHaveArrived: f.MayHaveArrived, refusal: f.Refusal,
		Sent: f.Sent, Total: f.Total, Left: time.Duration(f.Rounds) * m.net.Period(),
	}
	v.NeedsLine = f.NeedsLine
	v.Next = c.NextOf(s, e, transits[e.Item])
	v.MayBeMissing = v.MayBeMissing || (v.State == Delivered && c.CutOff(s))
	if v.State == Queued && s.Fingerprint != "" {
		_, err := m.planPost(c, s, contact.PostWish{Number: e.Number})
		v.CanPost = err == nil
	}
	v.isTip = s.Talk != nil && s.Talk.IsTip(e.Item)
	v.Label = v.label()
	return v
}

func (m Message) withContent(e *history.Entry) Message {
	m.Text = e.Text
	if e.File != nil {
		m.File = new(File(e.File.FileInfo))
	}
	return m
}

// Send queues a message, and returns its number once it is on the disk. After
// ErrUncertain, the next opening may find that it has been queued.
func (m *Messenger) Send(id ID, text string) (number uint64, err error) {
	return m.SendAs(m.journalist, id, text)
}

// SendAs is Send for a desk's journalist, whose name is stored with the message and is not sent.
func (m *Messenger) SendAs(journalist string, id ID, text string) (number uint64, err error) {
	journalist = cmp.Or(m.journalist, journalist)
	// A refusal would let a journalist test guesses at the owner's passphrase.
	if journalist == "" && m.passphrases.occurIn(text) {
		return 0, ErrHasPassphrase
	}
	stripped := Stripped(text)
	text, packed, err := m.prepare(text)
	if err != nil {
		return 0, err
	}

	err = m.write(id, func(c *contact.Contact) (err error) {
		if !c.Now().ReadableBy(journalist) {
			return ErrNoContact
		}
		number, err = c.Send(history.Entry{By: journalist, Text: text, Stripped: stripped}, packed)
		return err
	})
	return number, err
}

// Rounds says how many rounds a text would take to reach a contact, if nothing is ahead of it
// and both ends stay online. It sends nothing.
func (m *Messenger) Rounds(id ID, text string) (int, error) {
	c, err := m.Contact(id)
	if err != nil {
		return 0, err
	}
	_, packed, err := m.prepare(text)
	if err != nil {
		return 0, err
	}
	return convo.Rounds(packed, c.Expiry), nil
}

// Cancel stops sending a message or a file. The partner discards what they have of it, and is shown none
// of it. If its last piece may have left already, it is marked MayHaveArrived until the partner
// is next heard. It then becomes Delivered, or loses that mark if the piece never left.
// It keeps the mark if it was written before the store was last opened. A folder that was put back cannot be
// told from one that was not, and the copy that it replaced may have sent the message.
func (m *Messenger) Cancel(id ID, number uint64) error {
	return m.edit(id, func(s *contact.Snapshot) error {
		if e := s.Find(number); e != nil && e.By != m.journalist && m.isColleagues(s) {
			return ErrColleagues
		}
		return s.StopSending(number)
	})
}

// Confirm sends a Held message, or with the number zero all that are held for the contact. If the partner
// already has one from the original store, it is not shown again.
func (m *Messenger) Confirm(id ID, number uint64) error {
	return m.edit(id, func(s *contact.Snapshot) error {
		tip := s.TipProgress()
		err := s.Release(number)
		if err == nil && tip != nil && tip.State == TipHeld && s.Line == 0 {
			s.InQueue = true
		}
		return err
	})
}

// DeleteMessage overwrites one message in this store. The partner keeps their copy, and is not
// told. A message that is still being sent cannot be deleted.
func (m *Messenger) DeleteMessage(id ID, number uint64) error {
	return m.withOwn(id, func(c *contact.Contact) error {
		if err := c.DeleteMessage(number); err != nil {
			return err
		}
		m.logAction(DeletedMessage)
		return m.pruneKnocks() // it may have been a tip
	})
}

// MarkRead says that the user has seen a contact's messages. The partner is not told.
func (m *Messenger) MarkRead(id ID) error { return m.MarkReadTo(id, math.MaxUint64) }

// MarkReadTo is like MarkRead, but only up to the given message number. Messages that have
// arrived since the caller looked stay unread.
func (m *Messenger) MarkReadTo(id ID, number uint64) error { return m.markTo(id, number, number) }

// MarkShownTo says that a contact's messages up to the given number have been printed for a command or
// a script. Their lifetimes start, as if they had been read, but they still count as unread.
func (m *Messenger) MarkShownTo(id ID, number uint64) error { return m.markTo(id, 0, number) }

// MarkShown is MarkShownTo for one message alone.
func (m *Messenger) MarkShown(id ID, number uint64) error {
	return m.mark(id, func(l *history.Log) bool { return l.MarkOne(number) })
}

func (m *Messenger) markTo(id ID, read, shown uint64) error {
	return m.mark(id, func(l *history.Log) bool { return l.Mark(read, shown) })
}

func (m *Messenger) mark(id ID, mark func(*history.Log) (changed bool)) error {
	c, err := m.find(id)
	if err != nil {
		return err
	}
	if log := c.Now().Log; m.isColleagues(c.Now()) || !mark(&log) {
		return nil
	}
	return m.do(func() error {
		err := c.Mark(mark)
		if err == nil {
			m.pruneKnocks() // the desk's log may have a copy of a post; if this fails, the next board tries again
		}
		return err
	})
}

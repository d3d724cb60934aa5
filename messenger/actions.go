package messenger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

var (
	errRequest      = errors.New("accept this request first")
	errNotRequest   = errors.New("this contact is not a request")
	errEnded        = errors.New("this conversation cannot go on; remove it, and start another")
	errContactLimit = fmt.Errorf("there are %d contacts already; remove some", MaxContacts)
)

func cleanName(name, otherwise string) (string, error) {
	name = cmp.Or(strings.Join(strings.Fields(convo.CleanName(name)), " "), otherwise)
	if name == "" || len(name) > MaxName {
		return "", fmt.Errorf("a name must have from 1 to %d bytes", MaxName)
	}
	return name, nil
}

// usable returns the reason why nothing can be sent to a contact, or nil.
func (s *snapshot) usable() error {
	switch s.state() {
	case Request:
		return errRequest
	case Expired:
		return errEnded
	}
	return nil
}

func (m *Messenger) find(id ID) (*contact, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.life.Err() != nil {
		return nil, ErrClosed
	} else if m.contacts[id] == nil {
		return nil, ErrNoContact
	}
	return m.contacts[id], nil
}

func (m *Messenger) all() []*contact {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Values(m.contacts))
}

// known reports whether there is such a contact, or one was recently removed.
func (m *Messenger) known(id ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, removed := m.settings.Removed[id]
	return removed || m.contacts[id] != nil
}

func (m *Messenger) requests() (ids []ID) {
	for _, c := range m.all() {
		if c.now.Load().Note != nil {
			ids = append(ids, c.id)
		}
	}
	return ids
}

func (m *Messenger) atContactLimit() bool { return len(m.all())-len(m.requests()) >= MaxContacts }

// edit changes one contact's record.
func (m *Messenger) edit(id ID, change func(*snapshot) error) error {
	return m.do(func() error {
		c, err := m.find(id)
		if err != nil {
			return err
		}
		defer m.saving.begin()()
		return c.update(change)
	})
}

// Invite makes a contact whose Invitation one person can use. Like every new
// contact it takes a free line, or else starts parked.
func (m *Messenger) Invite(name string) (ID, error) {
	return m.add(name, "New contact", saved{}, nil, func() (*convo.Conversation, error) { return convo.Invite(m.net, m.round()), nil })
}

// Join takes someone's invitation.
func (m *Messenger) Join(name, invitation string) (ID, error) {
	return m.add(name, "New contact", saved{}, nil, func() (*convo.Conversation, error) {
		var others []*convo.Conversation
		for _, c := range m.all() {
			if t := c.now.Load().Talk; t != nil {
				others = append(others, t)
			}
		}
		return convo.Join(m.net, invitation, m.round(), others)
	})
}

// A Claim is the identity that a card states. Anybody can make a card with any name, and only
// the fingerprint tells desks apart, so show it before knocking.
type Claim struct {
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
}

// Inspect reads a card, and sends nothing.
func (m *Messenger) Inspect(card string) (Claim, error) {
	desk, err := convo.ParseCard(m.net, card)
	if err != nil {
		return Claim{}, err
	}
	return Claim{desk.Name, desk.Fingerprint}, nil
}

// Knock asks a card's desk for a conversation. An empty name means the name on the card. The
// knock is tried until it reaches a board, but three times at most.
func (m *Messenger) Knock(name, card string) (ID, error) {
	desk, err := convo.ParseCard(m.net, card)
	if err != nil {
		return "", err
	}
	return m.add(name, desk.Name, saved{Fingerprint: desk.Fingerprint}, desk, func() (*convo.Conversation, error) { return convo.Knock(m.net, card, m.round()) })
}

// KnockAgain allows three more tries. The desk still sees one request.
func (m *Messenger) KnockAgain(id ID) error {
	return m.edit(id, func(s *snapshot) error {
		if err := s.usable(); err != nil {
			return err
		}
		return s.Talk.KnockAgain(m.round())
	})
}

// add makes a contact whose record begins as s. Desk is nil unless it begins with a knock.
func (m *Messenger) add(name, otherwise string, s saved, desk *convo.Card, start func() (*convo.Conversation, error)) (ID, error) {
	name, err := cleanName(name, otherwise)
	if err != nil {
		return "", err
	}
	if keys, err := m.deskKeys(); err == nil && desk != nil && desk.Fingerprint == keys.Fingerprint() {
		return "", errors.New("this is your own desk's card; to test it, knock from another store")
	}

	var id ID
	defer m.saving.begin()()
	err = m.doExclusive(func() error {
		t, err := start()
		switch {
		case err != nil:
			return err
		case m.known(m.localID(t.ID())):
			return convo.ErrUsed
		case m.atContactLimit():
			return errContactLimit
		}
		s.Name = name
		s.Added = time.Now()
		s.Talk = t
		c := m.newContact(m.localID(t.ID()), s)
		if desk != nil {
			c.card = desk.SpareKeys(m.round())
		}
		if err := m.move(c, freeLine(m.lines), nil); err != nil {
			m.store.Delete(contactRecord(c.id))
			return err
		}
		if c.card != nil {
			// A full disk must not stop a knock. Without this record, the user may be told to start again.
			m.put(cardRecord(c.id), encode(c.card))
		}
		id = m.register(c)
		return nil
	})
	return id, err
}

func (m *Messenger) newContact(id ID, s saved) *contact {
	c := &contact{m: m, id: id, record: contactRecord(id)}
	c.now.Store(&snapshot{saved: s})
	return c
}

func (m *Messenger) register(c *contact) ID {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.contacts[c.id] = c
	return c.id
}

// Send queues a message, and returns its number once it is on the disk. After
// ErrUncertain, the next opening may find that it has been queued.
func (m *Messenger) Send(id ID, text string) (number uint64, err error) {
	return m.SendAs("", id, text)
}

// SendAs is Send for a desk's journalist, whose name is stored with the message and is not sent.
func (m *Messenger) SendAs(journalist string, id ID, text string) (number uint64, err error) {
	// A refusal would let a journalist test guesses at the owner's passphrase.
	if journalist == "" && m.passphrases.occurIn(text) {
		return 0, ErrHasPassphrase
	}
	stripped := Stripped(text)
	text, packed, err := m.prepare(text)
	if err != nil {
		return 0, err
	}

	err = m.edit(id, func(s *snapshot) error {
		if err := s.usable(); err != nil {
			return err
		}
		item, err := s.Talk.SayPacked(packed)
		if err != nil {
			return err
		}
		s.add(entry{Mine: true, By: journalist, Text: text, Stripped: stripped, Item: item, Keep: s.Talk.Lifetime()}, m.now())
		queued := 0
		for _, e := range s.Recent {
			if e.Item != 0 {
				queued += len(e.Text)
			}
		}
		number = s.Count
		if queued > MaxQueued {
			return ErrQueueFull
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return number, nil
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

// Cancel stops sending a message. The partner discards what they have of it, and is shown none
// of it. If its last piece may have left already, it is marked MayHaveArrived until the partner
// is next heard. It then becomes Delivered, or loses that mark if the piece never left.
// It keeps the mark if it was written before the store was last opened. A folder that was put back cannot be
// told from one that was not, and the copy that it replaced may have sent the message.
func (m *Messenger) Cancel(id ID, number uint64) error {
	return m.edit(id, func(s *snapshot) error {
		i := slices.IndexFunc(s.Recent, func(e entry) bool { return e.Number == number && e.Item != 0 })
		if i < 0 || s.Talk == nil {
			return ErrNotPending
		}

		e := &s.Recent[i]
		e.CopyHadTime = !e.written
		certain, err := s.Talk.Cancel(e.Item)
		e.Cancelled = true
		e.MayHaveArrived = !certain
		if !e.MayHaveArrived {
			e.Item = 0
		}
		return err
	})
}

// Confirm sends a Held message, or with the number zero all that are held for the contact. If the partner
// already has one from the original store, it is not shown again.
func (m *Messenger) Confirm(id ID, number uint64) error {
	return m.edit(id, func(s *snapshot) error {
		err := ErrNotHeld
		for _, e := range s.Recent {
			chosen := number == 0 || number == e.Number
			if chosen && s.Talk != nil && s.Talk.Release(e.Item) == nil {
				err = nil
			}
		}
		return err
	})
}

// MarkRead says that the user has seen a contact's messages. The partner is not told.
func (m *Messenger) MarkRead(id ID) error { return m.MarkReadTo(id, math.MaxUint64) }

// MarkReadTo is like MarkRead, but only up to the given message number. Messages that have
// arrived since the caller looked stay unread.
func (m *Messenger) MarkReadTo(id ID, number uint64) error { return m.mark(id, number, number) }

// MarkShownTo says that a contact's messages up to the given number have been printed for a command or
// a script. Their lifetimes start, as if they had been read, but they still count as unread.
func (m *Messenger) MarkShownTo(id ID, number uint64) error { return m.mark(id, 0, number) }

func (m *Messenger) mark(id ID, read, shown uint64) error {
	c, err := m.find(id)
	if err != nil {
		return err
	}
	if s := c.now.Load(); min(read, s.Count) <= s.Read && min(shown, s.Count) <= s.Shown {
		return nil
	}

	return m.do(func() error {
		c.mu.Lock()
		defer c.mu.Unlock()
		start := m.timerStart()
		err := c.updateLocked(func(s *snapshot) error {
			s.Read = max(s.Read, min(read, s.Count))
			s.Shown = max(s.Shown, min(shown, s.Count))
			s.Recent, _ = s.aged(s.Recent, start, time.Time{})
			return nil
		})
		if err != nil {
			return err
		}
		return c.ageHistory(start, time.Time{})
	})
}

// Rename changes a contact's name, which only this store knows.
func (m *Messenger) Rename(id ID, name string) error {
	return m.edit(id, func(s *snapshot) (err error) {
		s.Name, err = cleanName(name, "")
		return err
	})
}

// SetVerified records whether the user has compared safety numbers.
func (m *Messenger) SetVerified(id ID, verified bool) error {
	return m.edit(id, func(s *snapshot) error {
		s.Verified = verified
		if verified && s.state() != Active {
			return errors.New("there is no safety number until you have met")
		}
		return nil
	})
}

// SetExpiry makes later messages disappear, on both sides, that long after they
// are delivered or read. Zero keeps them. Either side can change the setting, and the later
// choice wins. A message keeps the lifetime that it was written with. Nothing makes a partner
// honour it.
//
// It is off by default, because a message that has disappeared cannot be had back. Turn it on if
// either device may be seized: the thief then finds fewer messages. That gain was not measured. See
// journal/lifetimes.md.
func (m *Messenger) SetExpiry(id ID, d time.Duration) error {
	return m.edit(id, func(s *snapshot) error {
		if err := s.usable(); err != nil {
			return err
		}
		return s.Talk.SetLifetime(d, m.round())
	})
}

// Remove erases a contact with its messages, and frees its line. To the partner
// it looks as if we had gone offline.
func (m *Messenger) Remove(id ID) error {
	return m.doExclusive(func() error { return m.remove(id) })
}

// remove erases contacts. The caller must hold m.admin.
func (m *Messenger) remove(ids ...ID) (err error) {
	gone := make([]*contact, len(ids))
	for i, id := range ids {
		gone[i], err = m.find(id)
		if err != nil {
			return err
		}
	}
	err = m.configure(func(s *settings) {
		oldest := slices.SortedFunc(maps.Keys(s.Removed), func(a, b ID) int { return s.Removed[a].Compare(s.Removed[b]) })
		for _, id := range oldest[:max(0, len(oldest)+len(ids)-maxRemoved)] {
			delete(s.Removed, id)
		}
		for _, c := range gone {
			s.Removed[c.id] = m.removalTime(c.now.Load())
			s.RemovedKnocks += c.now.Load().Knocks
		}
	})
	if err != nil {
		for _, c := range gone {
			c.mu.Lock()
			c.maybeRemoved = true
			c.mu.Unlock()
		}
		return err
	}
	for _, c := range gone {
		if line := c.now.Load().Line; line > 0 {
			m.lines[line-1].assign(nil)
		}
		m.mu.Lock()
		delete(m.contacts, c.id)
		m.mu.Unlock()
		err = cmp.Or(c.erase(), err)
	}
	return cmp.Or(m.pruneKnocks(), err)
}

// Park takes a contact's line away; the line goes on sending. The network sees
// nothing. The contact sees us go offline, and two contacts who compare notes
// can tell that one's line went to the other.
func (m *Messenger) Park(id ID) error {
	return m.doExclusive(func() error {
		c, err := m.find(id)
		if err != nil {
			return err
		}
		return m.move(c, nil, nil)
	})
}

// Resume gives a parked contact a free line, from the next round.
func (m *Messenger) Resume(id ID) error {
	return m.doExclusive(func() error {
		c, err := m.find(id)
		if err != nil || c.now.Load().Line > 0 {
			return err
		}
		if err := c.now.Load().usable(); err != nil {
			return err
		}
		if l := freeLine(m.lines); l != nil {
			return m.move(c, l, nil)
		}
		return ErrNoLine
	})
}

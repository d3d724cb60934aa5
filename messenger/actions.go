package messenger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

var (
	errNotRequest   = errors.New("this contact is not a request")
	errContactLimit = fmt.Errorf("there are %d contacts already; remove some", MaxContacts)
)

func cleanName(name, otherwise string) (string, error) {
	name = cmp.Or(strings.Join(strings.Fields(convo.CleanName(name)), " "), otherwise)
	if name == "" || len(name) > MaxName {
		return "", fmt.Errorf("a name must have from 1 to %d bytes", MaxName)
	}
	return name, nil
}

// CheckName returns the error that a new contact with this name would give.
func CheckName(name string) error {
	_, err := cleanName(name, "unnamed")
	return err
}

// all lists every contact, whoever asks. What a caller is shown must come from visible.
func (m *Messenger) all() []*contact.Contact {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Values(m.contacts))
}

func (m *Messenger) nameTaken(name string) bool {
	return slices.ContainsFunc(m.all(), func(c *contact.Contact) bool { return c.Now().Name == name })
}

// known reports whether there is such a contact, or one was recently removed.
func (m *Messenger) known(id ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, removed := m.settings.Removed[id]
	return removed || m.contacts[id] != nil
}

func (m *Messenger) requests() []ID { return requestsAmong(m.all()) }

func requestsAmong(contacts []*contact.Contact) (ids []ID) {
	for _, c := range contacts {
		if c.Now().Note != nil {
			ids = append(ids, c.ID())
		}
	}
	return ids
}

func (m *Messenger) atContactLimit() bool { return len(m.all())-len(m.requests()) >= MaxContacts }

// with runs a call that may change one contact.
func (m *Messenger) with(id ID, call func(*contact.Contact) error) error {
	return m.do(func() error {
		c, err := m.find(id)
		if err != nil {
			return err
		}
		defer m.writer.Begin()()
		return call(c)
	})
}

// edit changes one contact's record.
func (m *Messenger) edit(id ID, change func(*contact.Snapshot) error) error {
	return m.with(id, func(c *contact.Contact) error { return c.Update(change) })
}

// Invite makes a contact whose Invitation one person can use. Like every new
// contact it takes a free line, or else starts parked.
func (m *Messenger) Invite(name string) (ID, error) {
	return m.add(name, "New contact", contact.Snapshot{}, nil, func() (*convo.Conversation, error) { return convo.Invite(m.net, m.clock.Round()), nil })
}

// Join takes someone's invitation.
func (m *Messenger) Join(name, invitation string) (ID, error) {
	return m.add(name, "New contact", contact.Snapshot{}, nil, func() (*convo.Conversation, error) {
		var others []*convo.Conversation
		for _, c := range m.all() {
			if t := c.Now().Talk; t != nil {
				others = append(others, t)
			}
		}
		return convo.Join(m.net, invitation, m.clock.Round(), others)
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
// knock is tried until it reaches a board, but three times at most. If no line is free, it starts parked, and
// borrows the first that is.
func (m *Messenger) Knock(name, card string) (ID, error) {
	desk, err := convo.ParseCard(m.net, card)
	if err != nil {
		return "", err
	}
	return m.add(name, desk.Name, contact.Snapshot{Fingerprint: desk.Fingerprint}, desk, func() (*convo.Conversation, error) { return convo.Knock(m.net, card, m.clock.Round()) })
}

// add makes a contact whose record begins as s. Desk is nil unless it begins with a knock.
func (m *Messenger) add(name, otherwise string, s contact.Snapshot, desk *convo.Card, start func() (*convo.Conversation, error)) (ID, error) {
	name, err := cleanName(name, otherwise)
	if err != nil {
		return "", err
	}
	if desk != nil && m.journalist != "" {
		return "", ErrOwnerOnly
	}
	if keys, err := m.deskKeys(); err == nil && desk != nil && desk.Fingerprint == keys.Fingerprint() {
		return "", errors.New("this is your own desk's card; to test it, knock from another store")
	}

	var id ID
	defer m.writer.Begin()()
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
		s.Assignee = m.journalist
		s.Added = m.clock.Now()
		s.Talk = t
		s.InQueue = desk != nil
		c := contact.New(&m.env, m.localID(t.ID()), s)
		if desk != nil {
			c.KeepCard(desk.Keys())
		}
		if err := m.move(c, freeLine(m.lines), nil); err != nil {
			c.Erase()
			return err
		}
		c.SaveCard()
		id = m.register(c)
		return nil
	})
	return id, err
}

func (m *Messenger) register(c *contact.Contact) ID {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.contacts[c.ID()] = c
	return c.ID()
}

// Dismiss says that the user has read a contact's Problem. The part of it that is
// about the past is not shown again, unless it happens again.
func (m *Messenger) Dismiss(id ID) error { return m.DismissShown(id, "") }

// DismissShown is like Dismiss, but fails if it would clear something that is not in shown, the
// Problem that the user has read. An empty text stands for whatever the Problem is now.
func (m *Messenger) DismissShown(id ID, shown string) error {
	return m.withOwn(id, func(c *contact.Contact) error {
		err := c.Update(func(s *contact.Snapshot) error { return s.Dismiss(shown) })
		m.pruneKnocks() // if this fails, a repeated knock may be shown once more
		return err
	})
}

// Rename changes a contact's name, which only this store knows.
func (m *Messenger) Rename(id ID, name string) error {
	return m.editOwn(id, func(s *contact.Snapshot) (err error) {
		s.Name, err = cleanName(name, "")
		return err
	})
}

// SetVerified records whether the user has compared safety numbers.
func (m *Messenger) SetVerified(id ID, verified bool) error {
	return m.editOwn(id, func(s *contact.Snapshot) error {
		s.Verified = verified
		if verified && s.State() != Active {
			return errors.New("there is no safety number until you have met")
		}
		return nil
	})
}

// SetExpiry makes later messages disappear, on both sides, that long after they
// are delivered or read. Zero keeps them. Either side can change the setting, and the later
// choice wins. A message keeps the lifetime that it was written with. Nothing makes a partner
// honour it. The setting travels like a message, so it also resumes a conversation that had only a tip.
//
// It is off by default, because a message that has disappeared cannot be had back. Turn it on if
// either device may be seized: the thief then finds fewer messages. That gain was not measured. See
// journal/lifetimes.md.
func (m *Messenger) SetExpiry(id ID, d time.Duration) error {
	return m.write(id, func(c *contact.Contact) error {
		stopwatch := m.readStopwatch()
		return c.Update(func(s *contact.Snapshot) error {
			if m.isColleagues(s) {
				return ErrColleagues
			}
			if err := s.Usable(); err != nil {
				return err
			}
			s.ChoseLifetime = stopwatch
			return s.Talk.SetLifetime(d, m.clock.Round())
		})
	})
}

// Remove erases a contact with its messages, and frees its line. To the partner
// it looks as if we had gone offline.
func (m *Messenger) Remove(id ID) error {
	return m.doExclusive(func() error { return m.remove(id) })
}

// remove erases contacts. The caller must hold m.admin.
func (m *Messenger) remove(ids ...ID) (err error) {
	gone := make([]*contact.Contact, len(ids))
	for i, id := range ids {
		gone[i], err = m.findOwn(id)
		if err != nil {
			return err
		}
	}
	if err := m.bequeath(gone); err != nil {
		return err
	}
	restrictions := m.restrictionsAfter(gone)
	commit := func(s *settings) {
		s.Restrictions = restrictions
		oldest := slices.SortedFunc(maps.Keys(s.Removed), func(a, b ID) int { return s.Removed[a].Compare(s.Removed[b]) })
		for _, id := range oldest[:max(0, len(oldest)+len(ids)-maxRemoved)] {
			delete(s.Removed, id)
		}
		for _, c := range gone {
			s.Removed[c.ID()] = m.removalTime(c.Now())
			s.RemovedKnocks += c.Now().Knocks
		}
	}
	if err := m.store.Urgently(settingsRecord, func() error { return m.configure(commit) }); err != nil {
		for _, c := range gone {
			c.BeforeNextSave(func() error { return m.writer.Undo(settingsRecord) })
		}
		return err
	}

	defer m.logActions(removals(gone)) // last, when the erasure has made room
	for _, c := range gone {
		if line := c.Now().Line; line > 0 {
			m.lines[line-1].assign(nil)
		}
		m.mu.Lock()
		delete(m.contacts, c.ID())
		m.mu.Unlock()
		err = cmp.Or(c.Erase(), err)
	}
	return cmp.Or(m.pruneKnocks(), err)
}

// removalTime is what the store records about the removal of a contact. That is normally rounded up to
// the hour. For a source that may knock again it is a time that has certainly passed, so that no
// later knock counts as declined, whatever the clock says.
func (m *Messenger) removalTime(s *contact.Snapshot) time.Time {
	if s.Note == nil && (!s.Accepted || s.State() == Active) {
		return m.clock.Now().UTC().Truncate(time.Hour).Add(time.Hour)
	}
	return slices.MaxFunc([]time.Time{m.clock.Passed(), s.Added}, time.Time.Compare).UTC().Add(time.Second - 1).Truncate(time.Second)
}

// Park takes a contact's line away; the line goes on sending. The network sees
// nothing. The contact sees us go offline, and two contacts who compare notes
// can tell that one's line went to the other. A post that is under way keeps the line until it ends.
func (m *Messenger) Park(id ID) error {
	return m.doExclusive(func() error {
		c, err := m.findOwn(id)
		if err != nil {
			return err
		}
		park := func(s *contact.Snapshot) error {
			s.Borrows = s.Line > 0
			s.OnlyTipped = false
			s.InQueue = false
			if s.WantsLine() && s.Talk.RepeatingTip() { // or it would still take the next free line
				s.Talk.StopKnocking()
			}
			return nil
		}
		if s := c.Now(); s.Line > 0 && s.Posting() {
			return c.Update(park)
		}
		return m.move(c, nil, park)
	})
}

// Resume gives a parked contact a free line, from the next round.
func (m *Messenger) Resume(id ID) error {
	return m.doExclusive(func() error {
		c, err := m.find(id)
		if err != nil || !(c.Now().Parked() || c.Now().OnlyTipped) {
			return err
		}
		resume := func(s *contact.Snapshot) error {
			s.Borrows = false
			s.OnlyTipped = false
			return nil
		}
		if c.Now().Line > 0 {
			return c.Update(resume)
		}
		if err := c.Now().Usable(); err != nil {
			return err
		}
		if l := freeLine(m.lines); l != nil {
			return m.move(c, l, resume)
		}
		return ErrNoLine
	})
}

// write is with for a call that queues a message or a setting. It also resumes a conversation that had only a tip. If no line is
// free, or that cannot be saved, the message waits in a conversation that is shown as parked.
func (m *Messenger) write(id ID, queue func(*contact.Contact) error) error {
	resumes := false
	err := m.with(id, func(c *contact.Contact) error {
		resumes = c.Now().OnlyTipped
		return queue(c)
	})
	if err == nil && resumes {
		m.Resume(id)
	}
	return err
}

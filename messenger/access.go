package messenger

// This file alone decides which contacts a caller can reach. Every call that takes an ID goes through find,
// and every list that a caller gets through visible.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/deaddrop/internal/device/contact"
)

// MaxReaders is how many journalists a conversation can be restricted to.
const MaxReaders = 10

// Errors of a journalist's view of a desk.
var (
	ErrOwnerOnly  = errors.New("only the person who runs this desk can do that")
	ErrRestricted = errors.New("a backup would hold conversations that you may not read; ask the person who runs this desk")

	errTooManyReaders = fmt.Errorf("a conversation can be restricted to %d journalists at most", MaxReaders)
	errNotAReader     = errors.New("you must be among the readers yourself")
)

// As returns the same open store, as one of a desk's journalists sees it. Use it for all that they ask.
//
// A conversation that SetReaders has closed to them does not exist in that view: it is in no list or search,
// and any call on it gives ErrNoContact. Someone without access sees no conversation, and can change nothing.
// What a journalist writes is stored with their name. They cannot give or revoke access, change the lines or the
// proxy, knock, wipe the store, or back up what they cannot read. Assign says what they cannot do to a colleague's conversation.
//
// The empty name is the owner's, who sees everything. In a journalist's view, As returns that view.
func (m *Messenger) As(journalist string) *Messenger {
	if m.journalist != "" || journalist == "" {
		return m
	}
	return &Messenger{m.shared, cmp.Or(m.newsroom.Named(journalist), journalist)}
}

func (m *Messenger) hasAccess() bool {
	return m.journalist == "" || m.newsroom.Named(m.journalist) != ""
}

func (m *Messenger) find(id ID) (*contact.Contact, error) {
	m.mu.Lock()
	c := m.contacts[id]
	m.mu.Unlock()
	switch {
	case m.life.Err() != nil:
		return nil, ErrClosed
	case c == nil || !m.hasAccess() || !c.Now().ReadableBy(m.journalist):
		return nil, ErrNoContact
	}
	return c, nil
}

func (m *Messenger) visible() []*contact.Contact {
	if !m.hasAccess() {
		return nil
	}
	return slices.DeleteFunc(m.all(), func(c *contact.Contact) bool { return !c.Now().ReadableBy(m.journalist) })
}

// SetReaders lets only these journalists, and the desk's owner, see a conversation or a request. With no
// names, every journalist can. A name stays on the list while its access is revoked. A request that claims to continue
// the conversation gets the same readers, unless it has been given others.
//
// This keeps journalists' views apart. It is no protection against someone who has the store's passphrase.
func (m *Messenger) SetReaders(id ID, journalists []string) error {
	var readers []string
	for _, name := range journalists {
		if name = m.newsroom.Named(name); name == "" {
			return ErrNoJournalist
		}
		readers = append(readers, name)
	}
	slices.Sort(readers)
	if readers = slices.Compact(readers); len(readers) > MaxReaders {
		return errTooManyReaders
	}

	restrict := func(s *contact.Snapshot) error {
		s.Restricted = len(readers) > 0
		s.Readers = readers
		if !s.ReadableBy(m.journalist) {
			return errNotAReader
		}
		return nil
	}
	c, err := m.findOwn(id)
	if err != nil {
		return err
	}
	// The requests go first, so that a call that fails can be repeated.
	for _, other := range m.all() {
		if s := other.Now(); s.Note != nil && s.Continues == id && s.FollowsReadersOf(c.Now()) {
			if err := m.urgently(other, func() error { return m.edit(other.ID(), restrict) }); err != nil {
				return err
			}
		}
	}
	choose := func(s *contact.Snapshot) error {
		s.OwnReaders = len(readers) > 0
		return restrict(s)
	}
	return m.do(func() error {
		if err := m.urgently(c, func() error { return m.editOwn(id, choose) }); err != nil {
			return err
		}
		if len(readers) > 0 {
			m.logAction(ChoseReaders)
		} else {
			m.logAction(LiftedRestriction)
		}
		return nil
	})
}

// urgently runs a call that saves a contact's readers. That must work in a full store, although a request may have no record yet.
func (m *Messenger) urgently(c *contact.Contact, save func() error) error {
	return m.store.Urgently(contact.RecordName(c.ID()), save)
}

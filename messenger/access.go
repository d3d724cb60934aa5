package messenger

// This file alone decides which contacts a caller can reach. Every call that takes an ID goes through find,
// and every list that a caller gets through visible. Both ask sight. Heirs.go carries a conversation's readers over to
// whatever comes later from its source.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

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

// sight returns the test of whether the caller may see a contact.
//
// A tip that is still arriving may turn out to continue any source's conversation. So unless someone has said who is to
// have it, only those see it who may read every source.
func (m *Messenger) sight() func(*contact.Snapshot) bool {
	hasAccess := m.hasAccess()
	readsAll := sync.OnceValue(m.readsEverySource)
	return func(s *contact.Snapshot) bool {
		switch {
		case !hasAccess || !s.ReadableBy(m.journalist):
			return false
		case m.journalist == "" || s.Restricted || strings.EqualFold(s.Assignee, m.journalist):
			return true
		}
		return !s.AwaitsTip() || s.Continues != "" || readsAll()
	}
}

func (m *Messenger) readsEverySource() bool {
	for _, c := range m.all() {
		if s := c.Now(); (s.Note != nil || s.Accepted) && !s.ReadableBy(m.journalist) {
			return false
		}
	}
	return !slices.ContainsFunc(m.formerSources(), func(f formerSource) bool { return !includes(f.Readers, m.journalist) })
}

func includes(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
}

func (m *Messenger) find(id ID) (*contact.Contact, error) {
	m.mu.Lock()
	c := m.contacts[id]
	m.mu.Unlock()
	switch {
	case m.life.Err() != nil:
		return nil, ErrClosed
	case c == nil || !m.sight()(c.Now()):
		return nil, ErrNoContact
	}
	return c, nil
}

func (m *Messenger) visible() []*contact.Contact {
	sees := m.sight()
	return slices.DeleteFunc(m.all(), func(c *contact.Contact) bool { return !sees(c.Now()) })
}

// SetReaders lets only these journalists, and the desk's owner, see a conversation or a request. With no
// names, every journalist can. A name can stay on the list while its access is revoked. A request that claims to continue
// the conversation gets the same readers, unless it has been given others or is in the care of the caller's colleague.
// The readers outlast a removal, in case the source knocks again or reconnects.
//
// This keeps journalists' views apart. It is no protection against someone who has the store's passphrase.
func (m *Messenger) SetReaders(id ID, journalists []string) error {
	return m.doExclusive(func() error {
		c, err := m.findOwn(id)
		if err != nil {
			return err
		}
		before := c.Now()
		readers, err := m.checkReaders(journalists, before.Readers)
		if err != nil {
			return err
		}

		// The heirs go first, so that a call that fails can be repeated.
		defer m.writer.Begin()()
		if err := m.passOnReaders(id, before, readers); err != nil {
			return err
		}
		err = m.saveAccess(c, func(s *contact.Snapshot) error {
			if m.isColleagues(s) {
				return ErrColleagues
			}
			setReaders(s, readers)
			s.OwnReaders = s.Restricted
			return nil
		})
		if err != nil {
			return err
		}

		if len(readers) == 0 && before.Restricted {
			m.logAction(LiftedRestriction)
		} else if !slices.Equal(readers, before.Readers) {
			m.logAction(ChoseReaders)
		}
		return nil
	})
}

func setReaders(s *contact.Snapshot, readers []string) {
	s.Restricted = len(readers) > 0
	s.Readers = readers
}

// checkReaders returns a choice of readers as it is stored. Each must have access, or be a reader already.
func (m *Messenger) checkReaders(chosen, present []string) (readers []string, err error) {
	for _, name := range chosen {
		stored := m.newsroom.Named(name)
		if i := slices.IndexFunc(present, func(reader string) bool { return strings.EqualFold(reader, name) }); i >= 0 {
			stored = cmp.Or(stored, present[i])
		}
		if stored == "" {
			return nil, ErrNoJournalist
		}
		readers = append(readers, stored)
	}

	slices.Sort(readers)
	readers = slices.Compact(readers)
	if len(readers) > MaxReaders {
		return nil, errTooManyReaders
	}
	if m.journalist != "" && len(readers) > 0 && !includes(readers, m.journalist) {
		return nil, errNotAReader
	}
	return readers, nil
}

// saveAccess changes who has a contact. That must work in a full store, although a request may have no record yet.
func (m *Messenger) saveAccess(c *contact.Contact, change func(*contact.Snapshot) error) error {
	return m.store.Urgently(contact.RecordName(c.ID()), func() error { return c.Update(change) })
}

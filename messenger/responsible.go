package messenger

// A conversation that is assigned to a journalist is in their care. Their colleagues can read and answer it, and
// add notes. Whatever would destroy or hide some of it is left to that journalist and to the desk's owner.

import (
	"cmp"
	"errors"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/history"
)

// ErrColleagues is what a journalist gets for a call that would destroy or hide some of a colleague's conversation.
var ErrColleagues = errors.New("this conversation is a colleague's, so only they or the person who runs this desk can do that")

// assignee returns the journalist to whom a conversation is assigned, if they still have access to it.
func (m *Messenger) assignee(s *contact.Snapshot) string {
	if !s.ReadableBy(s.Assignee) {
		return ""
	}
	return m.newsroom.Named(s.Assignee)
}

// maxEarlier is how far back claims are followed. Sources can make them form a circle.
const maxEarlier = 16

// responsible returns the journalist in whose care a conversation is, if any. A request that nobody
// has taken belongs with the conversation that it claims to continue.
func (m *Messenger) responsible(s *contact.Snapshot) string {
	at := s
	for range maxEarlier {
		if name := m.assignee(at); name != "" && s.ReadableBy(name) {
			return name
		}
		old := inbox{m}.Contact(string(at.Continues))
		if at.Note == nil || old == nil {
			break
		}
		at = old.Now()
	}
	return ""
}

// isColleagues reports whether the caller is a journalist, and the conversation is in another's care.
func (m *Messenger) isColleagues(s *contact.Snapshot) bool {
	if m.journalist == "" {
		return false
	}
	responsible := m.responsible(s)
	return responsible != "" && responsible != m.newsroom.Named(m.journalist)
}

// take gives a request that is being accepted to whoever has it in their care, or else to the caller.
func (m *Messenger) take(s *contact.Snapshot) error {
	if m.isColleagues(s) {
		return ErrColleagues
	}
	s.Assignee = cmp.Or(m.responsible(s), m.journalist, s.Assignee)
	return nil
}

// withholds reports whether a message is a disappearing one that waits for a colleague. Showing it
// would have to start its lifetime, and it could be gone before they had looked.
func (m *Messenger) withholds(s *contact.Snapshot, e *history.Entry) bool {
	return e != nil && s.Sealed(e) && m.isColleagues(s)
}

func countSealed(s *contact.Snapshot) (count int) {
	for e := range s.Backward() {
		if e.Number <= s.Shown {
			break
		}
		if s.Sealed(e) {
			count++
		}
	}
	return count
}

// findOwn is find, for a call that colleagues may not make.
func (m *Messenger) findOwn(id ID) (*contact.Contact, error) {
	c, err := m.find(id)
	if err == nil && m.isColleagues(c.Now()) {
		return nil, ErrColleagues
	}
	return c, err
}

// withOwn is with, for a call that colleagues may not make.
func (m *Messenger) withOwn(id ID, call func(*contact.Contact) error) error {
	return m.with(id, func(c *contact.Contact) error {
		if m.isColleagues(c.Now()) {
			return ErrColleagues
		}
		return call(c)
	})
}

// editOwn is edit, for a change that colleagues may not make. Of two who take a conversation at once, one fails.
func (m *Messenger) editOwn(id ID, change func(*contact.Snapshot) error) error {
	return m.edit(id, func(s *contact.Snapshot) error {
		if m.isColleagues(s) {
			return ErrColleagues
		}
		return change(s)
	})
}

package messenger

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk"
)

// MaxJournalists limits the journalists that a desk remembers. The earliest revoked one is
// forgotten when room is needed.
const MaxJournalists = desk.MaxJournalists

// Errors about journalists.
var (
	ErrNoJournalist = desk.ErrNoJournalist
	ErrRevoked      = desk.ErrRevoked
)

// ownersNames are what the page and the commands call the owner, or the user, beside the names of journalists.
var ownersNames = []string{"You", "The owner", "The desk's owner", "Nobody", "Usted", "Responsable de la mesa", "Nadie"}

var errOwnersName = errors.New("that name could be mistaken for the desk's owner or for nobody; choose another")

// A Journalist is someone who has, or once had, access to a desk.
type Journalist struct {
	Name    string    `json:"name"`
	Added   time.Time `json:"added"`
	Revoked bool      `json:"revoked"`
}

// Journalists lists a desk's journalists, the earliest first.
func (m *Messenger) Journalists() []Journalist {
	list := []Journalist{}
	for _, j := range m.newsroom.Journalists() {
		list = append(list, Journalist(j))
	}
	return list
}

func (m *Messenger) manageNewsroom(call func() error) error {
	return m.do(func() error {
		if m.origin.Desk == "" {
			return ErrNoDesk
		}
		if m.journalist != "" { // who could otherwise take the name of a revoked reader
			return ErrOwnerOnly
		}
		return call()
	})
}

// AddJournalist gives someone access to a desk, and returns their secret token. The token
// cannot be shown again.
func (m *Messenger) AddJournalist(name string) (token string, err error) {
	name, err = cleanName(name, "")
	if err != nil {
		return "", err
	}
	if includes(ownersNames, name) {
		return "", errOwnersName
	}
	err = m.manageNewsroom(func() (err error) {
		token, err = m.newsroom.Add(name, m.clock.Now())
		return err
	})
	return token, err
}

// RevokeJournalist ends someone's access. Their answers keep their name, and their
// conversations keep their lines and count as unassigned. Every open invitation ends too, because they could
// use one to pass for its source. Even a restricted one was visible when it was made.
func (m *Messenger) RevokeJournalist(name string) error {
	return m.manageNewsroom(func() error {
		m.admin.Lock()
		defer m.admin.Unlock()
		if m.newsroom.Named(name) == "" {
			return ErrNoJournalist
		}

		open := m.withdrawInvitations() // first, so that a revocation which a crash cuts short can be repeated
		if err := m.newsroom.Revoke(name); err != nil {
			return err
		}
		m.logAction(RevokedJournalist)
		if open == nil {
			return nil
		}
		return fmt.Errorf("their access is revoked, but an invitation that they may know is still open, so remove it: %w", open)
	})
}

func (m *Messenger) withdrawInvitations() (err error) {
	for _, c := range m.all() {
		if c.Now().State() == Invited {
			err = cmp.Or(c.Update(func(s *contact.Snapshot) error {
				s.WithdrawInvitation()
				return nil
			}), err)
		}
	}
	return err
}

// Authenticate returns the name of the journalist who was given a token. It returns ErrRevoked
// if their access has ended, and ErrNoJournalist for any other token.
func (m *Messenger) Authenticate(token string) (string, error) { return m.newsroom.Authenticate(token) }

// TokenHashes returns the SHA-256 of each token that Authenticate knows, revoked ones too. Only the desk and
// that token's journalist know one, so the desk can prove itself with it.
func (m *Messenger) TokenHashes() [][]byte { return m.newsroom.Hashes() }

// Assign makes a journalist responsible for a conversation, or nobody if the name is empty.
// SetReaders decides who can read and answer it, and nobody else counts as responsible. A journalist is assigned
// whatever they accept, invite or join.
//
// From then on, other journalists get ErrColleagues if they accept, decline, remove, reassign, restrict, rename, verify or park
// it, set its lifetime, dismiss its notice, refuse its file, delete a message, or cancel a message or delete a note that is not their own.
// What they look at stays unread, and they are shown no disappearing message before its lifetime has started.
func (m *Messenger) Assign(id ID, journalist string) error {
	assignee := m.newsroom.Named(journalist)
	if journalist != "" && assignee == "" {
		return ErrNoJournalist
	}
	return m.editOwn(id, func(s *contact.Snapshot) error {
		if !s.ReadableBy(assignee) {
			return errors.New("that journalist cannot read this conversation; add them to its readers first")
		}
		s.Assignee = assignee
		return nil
	})
}

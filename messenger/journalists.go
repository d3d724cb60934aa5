package messenger

// Several journalists can share a desk. The store records who they are, who is responsible for
// each conversation, and who wrote each answer. None of that is ever sent to a source.

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// MaxJournalists limits the journalists that a desk remembers. The earliest revoked one is
// forgotten when room is needed.
const MaxJournalists = 200

const journalistsRecord = "journalists"

// Errors about journalists.
var (
	ErrNoJournalist = errors.New("no journalist with access to this desk has that name")
	ErrRevoked      = errors.New("your access to this desk has been revoked; ask the person who runs it")
)

// A Journalist is someone who has, or once had, access to a desk.
type Journalist struct {
	Name    string    `json:"name"`
	Added   time.Time `json:"added"`
	Revoked bool      `json:"revoked"`
}

// A grant is a journalist's stored access. Only a hash of the token is kept.
type grant struct {
	Journalist
	Hash []byte
}

// A newsroom holds a desk's grants.
type newsroom struct {
	changing sync.Mutex // held across writes

	mu     sync.Mutex
	grants []grant // replaced, and never changed in place
}

func (n *newsroom) all() []grant {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.grants)
}

func (n *newsroom) allRevoked() []grant {
	grants := n.all()
	for i := range grants {
		grants[i].Revoked = true
	}
	return grants
}

// activeGrant returns the index of the unrevoked grant with a name, or -1.
func activeGrant(grants []grant, name string) int {
	return slices.IndexFunc(grants, func(g grant) bool { return !g.Revoked && strings.EqualFold(g.Name, name) })
}

func (m *Messenger) changeGrants(change func([]grant) ([]grant, error)) error {
	return m.do(func() error {
		if m.origin.Desk == "" {
			return ErrNoDesk
		}
		n := &m.newsroom
		n.changing.Lock()
		defer n.changing.Unlock()

		grants, err := change(n.all())
		if err != nil {
			return err
		}
		if err := m.put(journalistsRecord, encode(grants)); err != nil {
			return err
		}
		m.store.Reserve(journalistsRecord, len(encode(grants))) // so that a full disk cannot prevent a revocation

		n.mu.Lock()
		defer n.mu.Unlock()
		n.grants = grants
		return nil
	})
}

// Journalists lists a desk's journalists, the earliest first.
func (m *Messenger) Journalists() []Journalist {
	list := []Journalist{}
	for _, g := range m.newsroom.all() {
		list = append(list, g.Journalist)
	}
	return list
}

// AddJournalist gives someone access to a desk, and returns their secret token. The token
// cannot be shown again.
func (m *Messenger) AddJournalist(name string) (token string, err error) {
	name, err = cleanName(name, "")
	if err != nil {
		return "", err
	}
	token = strings.ToLower(rand.Text())
	hash := sha256.Sum256([]byte(token))

	err = m.changeGrants(func(grants []grant) ([]grant, error) {
		if activeGrant(grants, name) >= 0 {
			return nil, errors.New("a journalist with that name has access already; revoke it first, or choose another name")
		}
		if len(grants) >= MaxJournalists {
			oldest := slices.IndexFunc(grants, func(g grant) bool { return g.Revoked })
			if oldest < 0 {
				return nil, fmt.Errorf("%d journalists have access already; revoke some", MaxJournalists)
			}
			grants = slices.Delete(grants, oldest, oldest+1)
		}
		added := Journalist{Name: name, Added: time.Now().UTC().Truncate(time.Second)}
		return append(grants, grant{added, hash[:]}), nil
	})
	if err != nil {
		return "", err
	}
	return token, nil
}

// RevokeJournalist ends someone's access. Their answers keep their name, and their
// conversations keep their lines and count as unassigned.
func (m *Messenger) RevokeJournalist(name string) error {
	return m.changeGrants(func(grants []grant) ([]grant, error) {
		i := activeGrant(grants, name)
		if i < 0 {
			return nil, ErrNoJournalist
		}
		grants[i].Revoked = true
		return grants, nil
	})
}

// Authenticate returns the name of the journalist who was given a token. It returns ErrRevoked
// if their access has ended, and ErrNoJournalist for any other token.
func (m *Messenger) Authenticate(token string) (string, error) {
	hash := sha256.Sum256([]byte(token))
	for _, g := range m.newsroom.all() {
		if subtle.ConstantTimeCompare(hash[:], g.Hash) != 1 {
			continue
		}
		if g.Revoked {
			return "", ErrRevoked
		}
		return g.Name, nil
	}
	return "", ErrNoJournalist
}

// Assign makes a journalist responsible for a conversation, or nobody if the name is empty.
// It is only a label: every journalist can still read and answer.
func (m *Messenger) Assign(id ID, journalist string) error {
	assignee := m.journalistNamed(journalist)
	if journalist != "" && assignee == "" {
		return ErrNoJournalist
	}
	return m.edit(id, func(s *snapshot) error {
		s.Assignee = assignee
		return nil
	})
}

// journalistNamed returns a journalist's name as it was added, or nothing if nobody with that
// name has access.
func (m *Messenger) journalistNamed(name string) string {
	n := &m.newsroom
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := activeGrant(n.grants, name); i >= 0 {
		return n.grants[i].Name
	}
	return ""
}

package desk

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

	"github.com/harborline/deaddrop/internal/device/records"
)

// MaxJournalists limits the journalists that a desk remembers. The earliest revoked one is
// forgotten when room is needed.
const MaxJournalists = 200

// JournalistsRecord is the name of a Newsroom's record.
const JournalistsRecord = "journalists"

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

// A Newsroom holds a desk's grants. It is safe for concurrent use.
type Newsroom struct {
	storage  Storage
	changing sync.Mutex // held across writes

	mu     sync.Mutex
	grants []grant // replaced, and never changed in place
}

// LoadNewsroom reads a store's grants. If their record is lost, no journalist has access.
func LoadNewsroom(storage Storage, set records.Set) *Newsroom {
	n := &Newsroom{storage: storage}
	set.Decode(JournalistsRecord, &n.grants)
	return n
}

func (n *Newsroom) all() []grant {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.grants)
}

// RevokeIn revokes every grant in a copy of the store's records. Otherwise a restore would bring back the
// access of someone who was revoked since.
func (n *Newsroom) RevokeIn(set records.Set) {
	grants := n.all()
	for i := range grants {
		grants[i].Revoked = true
	}
	if len(grants) > 0 {
		set[JournalistsRecord] = records.Encode(grants)
	}
}

// activeGrant returns the index of the unrevoked grant with a name, or -1.
func activeGrant(grants []grant, name string) int {
	return slices.IndexFunc(grants, func(g grant) bool { return !g.Revoked && strings.EqualFold(g.Name, name) })
}

func (n *Newsroom) change(change func([]grant) ([]grant, error)) error {
	n.changing.Lock()
	defer n.changing.Unlock()
	grants, err := change(n.all())
	if err != nil {
		return err
	}
	data := records.Encode(grants)
	if err := n.storage.Put(JournalistsRecord, data); err != nil {
		return err
	}
	n.storage.Reserve(JournalistsRecord, len(data)) // so that a full disk cannot prevent a revocation

	n.mu.Lock()
	defer n.mu.Unlock()
	n.grants = grants
	return nil
}

// Journalists lists a desk's journalists, the earliest first.
func (n *Newsroom) Journalists() []Journalist {
	list := []Journalist{}
	for _, g := range n.all() {
		list = append(list, g.Journalist)
	}
	return list
}

// Add gives someone access to a desk, and returns their secret token. The token
// cannot be shown again.
func (n *Newsroom) Add(name string, now time.Time) (token string, err error) {
	token = strings.ToLower(rand.Text())
	hash := sha256.Sum256([]byte(token))

	err = n.change(func(grants []grant) ([]grant, error) {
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
		added := Journalist{Name: name, Added: now.UTC().Truncate(time.Second)}
		return append(grants, grant{added, hash[:]}), nil
	})
	if err != nil {
		return "", err
	}
	return token, nil
}

// Revoke ends someone's access.
func (n *Newsroom) Revoke(name string) error {
	return n.change(func(grants []grant) ([]grant, error) {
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
func (n *Newsroom) Authenticate(token string) (string, error) {
	hash := sha256.Sum256([]byte(token))
	for _, g := range n.all() {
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

// Hashes returns the hash of every grant's token.
func (n *Newsroom) Hashes() (hashes [][]byte) {
	for _, g := range n.all() {
		hashes = append(hashes, slices.Clone(g.Hash))
	}
	return hashes
}

// Named returns a journalist's name as it was added, or nothing if nobody with that
// name has access.
func (n *Newsroom) Named(name string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := activeGrant(n.grants, name); i >= 0 {
		return n.grants[i].Name
	}
	return ""
}

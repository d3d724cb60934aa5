package contact

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/records"
)

// Limits on one contact's memos.
const (
	MaxMemos     = 200
	MaxMemoBytes = 200_000
)

// Errors about memos.
var (
	ErrNoMemo    = errors.New("there is no such note")
	errMemosFull = errors.New("this contact has too many notes; delete some")
)

// A Memo is something that the user has noted about a contact. It is never sent.
type Memo struct {
	Number uint64
	By     string `json:",omitzero"` // the journalist who wrote it
	At     time.Time
	Text   string
}

// Memos are stored as JSON, in a record that is written only when they change.
type Memos struct {
	Count uint64 // so far
	List  []Memo // oldest first; never changed, only replaced
}

// AddMemo returns the memo's number once it is on the disk.
func (c *Contact) AddMemo(by, text string) (number uint64, err error) {
	err = c.changeMemos(func(m *Memos) error {
		size := len(text)
		for _, memo := range m.List {
			size += len(memo.Text)
		}
		if len(m.List) >= MaxMemos || size > MaxMemoBytes {
			return errMemosFull
		}
		m.Count++
		m.List = append(m.List, Memo{m.Count, by, c.env.Clock.Now().UTC().Truncate(time.Second), text})
		number = m.Count
		return nil
	})
	if err != nil {
		return 0, err
	}
	return number, nil
}

// DeleteMemo overwrites one memo.
func (c *Contact) DeleteMemo(number uint64) error {
	return c.changeMemos(func(m *Memos) error {
		i := slices.IndexFunc(m.List, func(memo Memo) bool { return memo.Number == number })
		if i < 0 {
			return ErrNoMemo
		}
		m.List = slices.Delete(m.List, i, i+1)
		return nil
	})
}

func (c *Contact) changeMemos(change func(*Memos) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	memos := Memos{c.Now().Memos.Count, slices.Clone(c.Now().Memos.List)}
	if err := change(&memos); err != nil {
		return err
	}

	// A request may have no record yet, and a failed removal may have to be undone.
	if err := c.update(func(*Snapshot) error { return nil }); err != nil {
		return err
	}
	if err := c.env.Storage.Put(memosPrefix+string(c.id), records.Encode(memos)); err != nil {
		return err
	}
	s := *c.Now()
	s.Memos = memos
	c.now.Store(&s)
	return nil
}

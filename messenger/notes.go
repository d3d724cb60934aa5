package messenger

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// ErrNoNote is the error of DeleteNote.
var ErrNoNote = contact.ErrNoMemo

// A Note is something that the user has written down about a contact. It is never sent, and never
// disappears by itself. Everybody who can read the conversation can read its notes.
type Note struct {
	Number uint64    `json:"number"`
	By     string    `json:"by,omitempty"` // the journalist who wrote it
	At     time.Time `json:"at"`
	Text   string    `json:"text"`
}

// AddNote stores a note on a contact or a request, and returns its number. Its text is checked like a message's.
func (m *Messenger) AddNote(id ID, text string) (number uint64, err error) {
	if text, err = convo.CheckText(text); err != nil {
		return 0, err
	}
	err = m.with(id, func(c *contact.Contact) (err error) {
		number, err = c.AddMemo(m.journalist, text)
		return err
	})
	return number, err
}

// Notes lists the notes on a contact, oldest first.
func (m *Messenger) Notes(id ID) []Note {
	list := []Note{}
	if c, err := m.find(id); err == nil {
		for _, memo := range c.Now().Memos.List {
			list = append(list, Note(memo))
		}
	}
	return list
}

// DeleteNote overwrites one note.
func (m *Messenger) DeleteNote(id ID, number uint64) error {
	return m.with(id, func(c *contact.Contact) error {
		own := func(note Note) bool { return note.Number == number && note.By == m.journalist }
		if m.isColleagues(c.Now()) && !slices.ContainsFunc(m.Notes(id), own) {
			return ErrColleagues
		}
		if err := c.DeleteMemo(number); err != nil {
			return err
		}
		m.logAction(DeletedNote)
		return nil
	})
}

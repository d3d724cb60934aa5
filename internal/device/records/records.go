// Package records is the one way in which a messenger's parts write to its store.
//
// A write that fails is tried again and then undone, so an error means that nothing changed, unless it
// is a store.ErrUncertain. Every error is fit to show a user.
package records

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/store"
)

// A Store keeps named records, with the promises of *store.Store.
type Store interface {
	Get(name string) []byte
	HalfFull() bool
	PutPadded(name string, data []byte, size int) error
	Delete(name string) error
	Reserve(name string, size int) error
	Undo(name string) error
	UndoAll() error
}

// Spare is how many bytes are kept free in a record that grows, for when the disk has filled up.
const Spare = 8000

// maxWriters bounds the writes that can be ahead of a line's own at the disk.
const maxWriters = 16

// A Writer writes to a Store. It is safe for concurrent use.
type Writer struct {
	store   Store
	writers chan struct{} // a semaphore that limits concurrent calls of Put

	mu    sync.Mutex
	began map[*time.Time]bool // see Begin
}

// NewWriter returns a Writer for a store.
func NewWriter(s Store) *Writer {
	return &Writer{store: s, writers: make(chan struct{}, maxWriters), began: map[*time.Time]bool{}}
}

// Put writes a record, after waiting for its turn. A write that fails is undone. If that fails too,
// the error says so, and UndoAll tries again.
func (w *Writer) Put(name string, data []byte) error { return w.PutPadded(name, data, 0) }

// PutPadded is Put with a write of at least the given size. The padding takes no room in the store.
func (w *Writer) PutPadded(name string, data []byte, size int) error {
	w.writers <- struct{}{}
	defer func() { <-w.writers }()
	if err := w.put(name, data, size); err != nil {
		return cmp.Or(w.Undo(name), err)
	}
	return nil
}

// PutNow is for a line's own record, which waits for no other and is never undone. It tries a few
// times, so that a transient fault does not cost a round.
func (w *Writer) PutNow(name string, data []byte) error { return w.put(name, data, 0) }

func (w *Writer) put(name string, data []byte, size int) (err error) {
	defer w.Begin()()
	for range 3 {
		if err = w.store.PutPadded(name, data, size); err == nil {
			return nil
		}
	}
	return Explain(err)
}

// Get returns a copy of a record, or nil.
func (w *Writer) Get(name string) []byte { return w.store.Get(name) }

// HalfFull reports whether half of the store's largest size is taken.
func (w *Writer) HalfFull() bool { return w.store.HalfFull() }

// Delete overwrites a record, if there is one.
func (w *Writer) Delete(name string) error { return Explain(w.store.Delete(name)) }

// Reserve sets room aside for a record, if there is any.
func (w *Writer) Reserve(name string, size int) { w.store.Reserve(name, size) }

// Undo takes back a record's failed write.
func (w *Writer) Undo(name string) error {
	defer w.Begin()()
	return Explain(w.store.Undo(name))
}

// UndoAll keeps the next opening from finding a change that was reported as failed.
func (w *Writer) UndoAll() error {
	defer w.Begin()()
	return Explain(w.store.UndoAll())
}

// hungAfter is well within the minute for which a command waits for an answer.
const hungAfter = 20 * time.Second

// Begin notes the start of a write, or of a change that may wait for one. A disk that hangs returns
// no error, and the views show only what has been saved, so only these times reveal it.
func (w *Writer) Begin() (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := new(time.Now())
	w.began[now] = true
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.began, now)
	}
}

// Hangs reports whether anything that has begun has waited for the disk for too long.
func (w *Writer) Hangs() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for began := range w.began {
		if time.Since(*began) > hungAfter {
			return true
		}
	}
	return false
}

// Explain adds advice to the error of a write.
func Explain(err error) error {
	if err == nil || errors.Is(err, store.ErrGone) || errors.Is(err, store.ErrWiped) {
		return err
	}
	return fmt.Errorf("the store could not be written; check that the disk has room: %w", err)
}

// Encode returns the JSON of a value that is known to have one.
func Encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

// A Set is a store's records, by name, as they were at one moment.
type Set map[string][]byte

// Decode loads a record of JSON, and reports whether there was one.
func (s Set) Decode(name string, into any) bool { return json.Unmarshal(s[name], into) == nil }

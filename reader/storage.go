package reader

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harborline/deaddrop/client"
)

// Storage keeps five records, which need no encryption:
//
//	"edition"             the newest configuration of the network
//	"line"                the last round that got an onion
//	"issue"               the last issue of the table that was read, and its row, sealed for the vault
//	"vault.1", "vault.2"  two copies of a vault, used or not; each has 128 KiB, and is saved in every round
//
// Whoever reads them learns which network was used, and when it last was. One Storage must serve one Reader at
// a time, across all processes and tabs. Calls for different names may overlap.
type Storage interface {
	// Load returns what was last saved under a name, or nothing if nothing ever was.
	Load(name string) ([]byte, error)
	// Save replaces it. Once it returns nil, the data must survive a power cut. One that is cut short may damage that record.
	Save(name string, data []byte) error
}

type records struct {
	edition, line, issue *record
	vault                vaultCopies
}

// loadRecords reads the Storage, which may be nil, for the only time.
func loadRecords(storage Storage) (*records, error) {
	all := &records{
		edition: newRecord("edition", storage),
		line:    newRecord("line", storage),
		issue:   newRecord("issue", storage),
	}
	all.vault.saving = newTurn()
	all.vault.copies = [2]*record{newRecord("vault.1", storage), newRecord("vault.2", storage)}
	if storage == nil {
		all.vault.load(false)
		return all, nil
	}

	for _, r := range all.list() {
		data, err := storage.Load(r.name)
		if err != nil {
			return nil, fmt.Errorf("load the reader's record %q: %w", r.name, err)
		}
		r.data = bytes.Clone(data)
	}
	all.vault.load(len(all.line.data) > 0) // the line's record is only ever saved after them
	return all, nil
}

func (all *records) list() []*record {
	return append([]*record{all.line, all.edition, all.issue}, all.vault.copies[:]...)
}

// failure returns why some record's latest write failed, or an error if one has been under way for longer than patience.
func (all *records) failure(patience time.Duration) error {
	for _, r := range all.list() {
		if err := r.trouble(); err != nil {
			return err
		}
		if r.hangs(patience) {
			return errors.New("a write has not finished")
		}
	}
	return nil
}

// A turn is a lock that is held across writes. It is a channel, because a fake clock stands still while a mutex is awaited.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) take() (release func()) {
	t <- struct{}{}
	return func() { <-t }
}

// A record is a client.Store. It keeps what it was last given even if the Storage did not, so that this run can use it.
type record struct {
	name    string
	storage Storage // may be nil
	saving  turn

	mu           sync.Mutex // never held across a write
	data         []byte
	failure      error     // of the latest write
	writingSince time.Time // zero unless one is under way
}

func newRecord(name string, storage Storage) *record {
	return &record{name: name, storage: storage, saving: newTurn()}
}

func (r *record) Load() ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.data, nil
}

func (r *record) Save(data []byte) error {
	r.mu.Lock()
	r.data = data
	r.mu.Unlock()
	return r.write()
}

// retry writes the record if the latest write has failed.
func (r *record) retry() {
	if r.trouble() != nil {
		r.write()
	}
}

func (r *record) write() error {
	if r.storage == nil {
		return nil
	}
	defer r.saving.take()()
	r.mu.Lock()
	data := bytes.Clone(r.data)
	r.writingSince = time.Now()
	r.mu.Unlock()

	err := r.storage.Save(r.name, data)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = err
	r.writingSince = time.Time{}
	return err
}

// trouble returns why the latest write failed, or nil.
func (r *record) trouble() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failure
}

func (r *record) hangs(patience time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.writingSince.IsZero() && time.Since(r.writingSince) > patience
}

func (r *record) begins(data []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return bytes.HasPrefix(r.data, data)
}

// forget drops the copy, and reports whether there was one.
func (r *record) forget() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	had := len(r.data) > 0
	r.data = nil
	return had
}

const issueSize = 32 + 8

// sealedRead is what follows the issue in its record.
func (all *records) sealedRead() []byte {
	data, _ := all.issue.Load()
	return data[min(issueSize, len(data)):]
}

// issueRecord begins the record. It is only ever compared, so a damaged one costs a read and needs no checksum.
func issueRecord(n *client.Network, issue uint64) []byte {
	id := n.ID()
	return binary.BigEndian.AppendUint64(id[:], issue)
}

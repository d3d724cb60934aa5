package reader

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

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
		edition: &record{name: "edition", storage: storage},
		line:    &record{name: "line", storage: storage},
		issue:   &record{name: "issue", storage: storage},
	}
	all.vault.saving = newTurn()
	all.vault.copies = [2]*record{{name: "vault.1", storage: storage}, {name: "vault.2", storage: storage}}
	if storage == nil {
		all.vault.load()
		return all, nil
	}

	for _, r := range all.list() {
		data, err := storage.Load(r.name)
		if err != nil {
			return nil, fmt.Errorf("load the reader's record %q: %w", r.name, err)
		}
		r.data = bytes.Clone(data)
	}
	all.vault.load()
	return all, nil
}

func (all *records) list() []*record {
	return append([]*record{all.line, all.edition, all.issue}, all.vault.copies[:]...)
}

// failure returns why some record's latest save failed, or nil.
func (all *records) failure() error {
	for _, r := range all.list() {
		r.mu.Lock()
		err := r.failure
		r.mu.Unlock()
		if err != nil {
			return err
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

// A record is a client.Store with one writer. It keeps a copy of what it last saved.
type record struct {
	name    string
	storage Storage // may be nil

	mu      sync.Mutex // never held across a write
	data    []byte
	failure error // of the latest save
}

func (r *record) Load() ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.data, nil
}

func (r *record) Save(data []byte) (err error) {
	if r.storage != nil {
		err = r.storage.Save(r.name, bytes.Clone(data))
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = err
	if err == nil {
		r.data = data
	}
	return err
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

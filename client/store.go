package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/lockfile"
)

// A Store keeps one line's state, which is replaced once a round, or twice if an onion is refused. The state is normally about
// 1 KB, and at most about 30 KB. Whoever reads it learns the line's last upload time, and for the
// last few rounds whether it talked and what it received. It never holds a pair's secret.
//
// One store must serve one line at a time, across all processes and machines.
// Two lines with copies of one state would each send an onion.
type Store interface {
	// Load returns what was last saved, or nothing if nothing ever was.
	Load() ([]byte, error)
	// Save replaces it. Once it returns nil the data must survive a power
	// cut; until then a cut must leave either the old data or the new.
	Save(data []byte) error
}

// ErrLocked says that a FileStore is open elsewhere.
var ErrLocked = errors.New("it is in use by another process; stop that one first")

// A FileStore is a Store in one file, which only its owner can read. It is not
// encrypted. A lock on a second file keeps other processes out until Close, or
// until this process dies.
type FileStore struct {
	path string
	lock *lockfile.Lock
}

// OpenFileStore opens the store at path, and makes its folder if need be.
func OpenFileStore(path string) (*FileStore, error) {
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	lock, err := lockfile.Exclusive(path + ".lock")
	if errors.Is(err, lockfile.ErrHeld) {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return &FileStore{path, lock}, nil
}

// Load implements Store.
func (s *FileStore) Load() ([]byte, error) {
	data, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// Save implements Store.
func (s *FileStore) Save(data []byte) error {
	if !s.lock.Held() {
		return fs.ErrClosed // another process may own the file
	}
	temporary := s.path + ".new"
	if err := durable.WriteAt(temporary, os.O_CREATE|os.O_TRUNC, 0, data); err != nil {
		return err
	}
	return durable.Rename(temporary, s.path)
}

// Close releases the lock.
func (s *FileStore) Close() error { return s.lock.Close() }

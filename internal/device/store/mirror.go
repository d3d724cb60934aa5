package store

// An open store repairs a mirror that has been deleted or damaged, so that it never runs for long on one copy.

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/host/durable"
)

var errReplaced = errors.New("one of the store's files pages.1 and pages.2 has been replaced, so only the other is kept up to date; restart deaddrop")

// A mirrorFile is a File that can move to a new copy of itself while it is in use.
type mirrorFile struct {
	path string
	tap  Tap

	mu     sync.RWMutex
	opened *os.File
	info   os.FileInfo // of opened
	tapped File
}

// use needs m.mu held, once m is shared.
func (m *mirrorFile) use(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return errors.Join(err, f.Close())
	}
	if m.opened != nil {
		m.opened.Close()
	}
	m.opened, m.info, m.tapped = f, info, f
	if m.tap != nil {
		m.tapped = m.tap(f)
	}
	return nil
}

func (m *mirrorFile) ReadAt(data []byte, at int64) (int, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.tapped.ReadAt(data, at)
}

func (m *mirrorFile) WriteAt(data []byte, at int64) (int, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.tapped.WriteAt(data, at)
}

func (m *mirrorFile) Sync() error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.tapped.Sync()
}

func (m *mirrorFile) Stat() (os.FileInfo, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.tapped.Stat()
}

func (m *mirrorFile) Close() error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.tapped.Close()
}

func (m *mirrorFile) identity() os.FileInfo {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.info
}

// recreate copies the open file to its path, unless something is there. A crash leaves a short mirror, which Open repairs.
func (m *mirrorFile) recreate() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, err := os.OpenFile(m.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, io.NewSectionReader(m.opened, 0, maxPages*pageSize))
	if err := cmp.Or(err, f.Sync(), durable.SyncDir(filepath.Dir(m.path))); err != nil {
		return errors.Join(err, f.Close(), os.Remove(m.path))
	}
	return m.use(f)
}

// A watch is what KeepMirrors remembers between calls.
type watch struct {
	missing   [2]bool  // at the last call
	unchecked []string // the records that the present pass has yet to read
}

// KeepMirrors makes a mirror again that was also missing at the last call, which gives whoever is moving or deleting the
// folder time to finish. It also reads one record from both mirrors. If either is damaged, it repairs all records, and
// calls pace before each. Call it regularly.
func (v *Store) KeepMirrors(pace func()) (repaired bool, err error) {
	if !v.keying.TryLock() {
		return false, nil // a change of the passphrase writes every page
	}
	defer v.keying.Unlock()
	if v.Moved() || v.keyLost.Load() != nil {
		return false, nil
	}

	for i, m := range v.files {
		now, statErr := os.Stat(m.path)
		missing := errors.Is(statErr, fs.ErrNotExist)
		if missing && v.watch.missing[i] {
			err = m.recreate()
			repaired, missing = err == nil, err != nil
		} else if statErr == nil && !os.SameFile(now, m.identity()) {
			err = errReplaced
		}
		v.watch.missing[i] = missing
	}

	rewritten, scrubErr := v.scrubNext()
	if rewritten { // damage seldom comes alone
		v.watch.unchecked = nil
		for more := true; more && scrubErr == nil; more = len(v.watch.unchecked) > 0 {
			pace()
			_, scrubErr = v.scrubNext()
		}
		rewritten = scrubErr == nil
	}
	return repaired || rewritten, cmp.Or(err, scrubErr)
}

func (v *Store) scrubNext() (repaired bool, err error) {
	w := &v.watch
	if len(w.unchecked) == 0 {
		w.unchecked = slices.Collect(maps.Keys(v.allRecords()))
		for _, m := range v.files {
			durable.Evict(m.opened) // the kernel's cache would hide damage on the disk
		}
	}
	name := w.unchecked[0]
	w.unchecked = w.unchecked[1:]

	v.mu.Lock()
	r := v.records[name]
	v.mu.Unlock()
	if r == nil || name == sizeRecord || !r.mu.TryLock() { // one that is locked is being written
		return false, nil
	}
	defer r.mu.Unlock()
	if len(r.value) == 0 || r.failed {
		return false, nil
	}

	for i, f := range v.mirrors {
		data, whole := v.readMirror(f, name, r)
		whole = whole && slices.Equal(data, r.value)
		clear(data)
		if !whole {
			r.first = i
			err = v.rewrite(r, name)
			return err == nil, err
		}
	}
	return false, nil
}

// cutTo gives back the room that a failed growth has taken, which a desk needs for its spool.
func (v *Store) cutTo(pages int) {
	for _, m := range v.files {
		if m != nil {
			m.mu.RLock()
			m.opened.Truncate(int64(pages) * pageSize) // if this fails, so does the next growth, which repeats it
			m.mu.RUnlock()
		}
	}
}

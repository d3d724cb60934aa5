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

// ErrNoCopy is the error of KeepMirrors while some record is only in memory.
var ErrNoCopy = errors.New("the disk gives back neither copy of what has been saved; make a backup on another disk now, and do not stop deaddrop before that")

var errOneCopy = errors.New("the disk does not give back what is written to one of the files pages.1 and pages.2; make a backup, and have the disk checked")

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
	// unreadable has the records that did not read back after a repair, with ErrNoCopy or errOneCopy.
	unreadable map[string]error
}

// KeepMirrors makes a mirror again that was also missing at the last call, which gives whoever is moving or deleting the
// folder time to finish. It also reads one record from both mirrors. If either is damaged, it repairs all records, and
// calls pace before each. A repair counts only if it reads back, and is otherwise an error of every call until it does.
// Call it regularly.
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
	if name, _ := v.watch.worst(); name != "" && scrubErr == nil {
		var again bool
		again, scrubErr = v.scrub(name)
		rewritten = rewritten || again || v.watch.unreadable[name] == nil
	}
	if rewritten { // damage seldom comes alone
		v.watch.unchecked = nil
		for more := true; more && scrubErr == nil; more = len(v.watch.unchecked) > 0 {
			pace()
			_, scrubErr = v.scrubNext()
		}
	}

	_, lasting := v.watch.worst()
	rewritten = rewritten && scrubErr == nil && lasting == nil
	return repaired || rewritten, cmp.Or(lasting, err, scrubErr)
}

// worst returns one of the unreadable records that have the fewest copies, if there is any.
func (w *watch) worst() (name string, err error) {
	for name, err = range w.unreadable {
		if err == ErrNoCopy {
			break
		}
	}
	return name, err
}

func (v *Store) scrubNext() (repaired bool, err error) {
	w := &v.watch
	if len(w.unchecked) == 0 {
		w.unchecked = slices.Collect(maps.Keys(v.allRecords()))
		v.evict()
	}
	name := w.unchecked[0]
	w.unchecked = w.unchecked[1:]
	return v.scrub(name)
}

// evict empties the kernel's cache, which would hide damage on the disk.
func (v *Store) evict() {
	for _, m := range v.files {
		durable.Evict(m.opened)
	}
}

// scrub writes a record again unless both mirrors have it, and reports whether they then do.
func (v *Store) scrub(name string) (repaired bool, err error) {
	w := &v.watch
	v.mu.Lock()
	r := v.records[name]
	v.mu.Unlock()
	if r == nil || name == sizeRecord {
		delete(w.unreadable, name)
		return false, nil
	}
	if !r.mu.TryLock() { // it is being written
		return false, nil
	}
	defer r.mu.Unlock()
	if r.failed {
		return false, nil
	}

	delete(w.unreadable, name)
	if len(r.value) == 0 {
		return false, nil
	}
	bad := v.mirrorsWithout(r, name)
	if len(bad) == 0 {
		return false, nil
	}

	r.first = bad[0]
	if err = v.rewrite(r, name); err == nil {
		v.evict()
		bad = v.mirrorsWithout(r, name)
	}
	if w.unreadable == nil {
		w.unreadable = map[string]error{}
	}
	if len(bad) == len(v.mirrors) {
		w.unreadable[name] = ErrNoCopy
	} else if len(bad) > 0 && err == nil {
		w.unreadable[name] = errOneCopy
	}
	return len(bad) == 0, err
}

// mirrorsWithout lists the mirrors from which a record's value cannot be read. It needs r.mu held.
func (v *Store) mirrorsWithout(r *record, name string) (bad []int) {
	for i, f := range v.mirrors {
		data, whole := v.readMirror(f, name, r)
		if !whole || !slices.Equal(data, r.value) {
			bad = append(bad, i)
		}
		clear(data)
	}
	return bad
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

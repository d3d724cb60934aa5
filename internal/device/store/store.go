// Package store keeps named records in a folder, encrypted under a passphrase.
//
// Each record is stored in two files, called mirrors. Once Put has returned nil, the record
// survives a power cut or the loss of either mirror, and its old value has been overwritten in
// place. A Put that failed or was interrupted leaves the old value or the new one, until
// Undo has restored the old one. A page that is lost from both mirrors is counted, and affects
// no other record. If one mirror is older than
// the other, as after an interrupted restore, it is brought up to date, unless it may
// belong to another copy of the store. A page that the disk
// fails to read is not taken for damaged: Open fails, and changes nothing.
//
// Without the passphrase, the folder reveals four files with fixed names, a size that is a
// power of two, and when it was last written. Two snapshots of it reveal which pages changed
// in between. A rollback of the whole folder to an older copy is not detected. A desk's folder
// may also hold the files of package spool, which a wipe removes too.
//
// Overwriting is all that a program can do. Flash memory, copy-on-write file
// systems, snapshots and backups may keep old pages, and whoever recovers one
// can read it with the passphrase and the key file, old copies of that included.
package store

// Records are split into pages. Both mirrors have the same pages at the same offsets, and a
// write is synced in one mirror before it begins in the other, so one of them always holds a
// complete version. Writes to different records share no lock while they wait for the disk,
// though each waits for the syncs that overlap its own. The files grow before the space is needed.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/lockfile"
)

// MaxName is the longest name of a record, in bytes.
const MaxName = 47

const (
	firstPages = 256     // a new mirror is 1 MiB
	maxPages   = 1 << 18 // and none passes 1 GiB
	growStep   = 256     // pages written between two syncs, which other writes may have to wait for
	sizeRecord = "\x00"  // how many pages there should be, so that truncation shows; and the ancestry
)

// Errors from Create, Open and Wipe.
var (
	ErrPassphrase = errors.New("that passphrase is wrong")
	ErrDamaged    = errors.New("the store is damaged")
	ErrMixed      = errors.New("the store's files pages.1 and pages.2 come from two copies of it that were both used, and nothing has been changed; " +
		"restore both from one backup, or move one of them out of the folder to go on with the other")
	ErrTooFarApart = errors.New("one of the store's files pages.1 and pages.2 is so much older than the other that it may come from another copy of the store, and nothing has been changed; " +
		"restore both from one backup, or move the file that you put back out of the folder to go on with the other")
	ErrUnreadable = errors.New("the disk failed to read the store, and nothing has been changed; try again, and if that keeps failing, " +
		"copy the store's files to a good disk with a tool that skips unreadable blocks, such as ddrescue; " +
		"if only one of pages.1 and pages.2 fails, you can instead move that file out of the folder, and go on with the other")
	ErrLocked  = errors.New("the store is in use by another process; stop that one first")
	ErrMissing = errors.New("there is no store here")
	ErrMoved   = errors.New("the store's folder has been moved since it was opened; stop deaddrop, and run the command on the folder's new name")
	ErrExists  = errors.New("there is a store here already")

	// ErrGone is the error of a write to files that no later Open would find.
	ErrGone = errors.New("the store's files have been deleted, replaced or moved to another disk, so nothing can be saved; " +
		"stop deaddrop, and start it again on the folder that has them now")

	ErrInMemory error = inMemoryError{}
)

// An inMemoryError is also an ErrLocked.
type inMemoryError struct{}

func (inMemoryError) Unwrap() error { return ErrLocked }

func (inMemoryError) Error() string {
	return "the store's key is destroyed, but another process still has the store's messages and keys in its memory; " +
		"end that process or turn the computer off, and then wipe again to remove the remaining files"
}

// A File is a mirror, or the key file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Stat() (os.FileInfo, error)
}

// A Store is an open folder. It is safe for concurrent use.
type Store struct {
	dir     string
	folder  os.FileInfo    // what dir named when the store was opened
	files   [2]*mirrorFile // the mirrors, except in tests
	lock    *lockfile.Lock
	keys    *keyring
	mirrors [2]File
	syncs   [2]syncs
	version atomic.Uint64 // the last version number that was assigned
	opening uint64        // see stamp

	writeKey func(path string, flags int, at int64, data []byte) error // durable.WriteAt, except in tests

	sealedKey   []byte                // a page of the key file as it should be; guarded by keying
	nextKey     []byte                // the latest page that was given to the key file, even if that failed; guarded by keying
	heldKeys    []*os.File            // see holdKey; guarded by keying
	keyChecks   int                   // calls of KeepKey; guarded by keying
	watch       watch                 // guarded by keying
	keyRestored bool                  // see KeepKey; guarded by keying
	keyLost     atomic.Pointer[error] // why the folder has no key, or nil

	ancestry    []byte      // encoded; nil for a new store
	ancestryDue atomic.Bool // this opening has yet to write it
	describing  sync.Mutex  // held while it does, so that no other write comes first

	anyFailed atomic.Bool // whether failed has an entry

	growing      sync.Mutex // held across writes
	blanked      int        // both mirrors have this many pages, even if the size record does not say so; guarded by growing
	keying       sync.Mutex // held while the key file is read or rewritten
	borrowed     record     // the free pages that a change of key is writing; guarded by keying
	snapshotting sync.Mutex // held for the whole of a Snapshot

	mu      sync.Mutex // never held across a write
	pages   int
	free    []int
	records map[string]*record
	failed  map[string]*record // those that Undo has yet to write
	written map[string][]byte  // what has been put since a Snapshot began; nil if none is running
}

type record struct {
	mu    sync.Mutex // held across its writes
	pages []int      // the pages that it owns, with the spare ones last
	dirty int        // how many of them may hold anything
	first int        // the mirror to write first, since the other is whole
	// confirmed is the stamp of its last write that reached both mirrors. An older page is not believed.
	confirmed stamp
	// erasing says that a Delete failed while it was overwriting the pages.
	erasing bool
	// value is what the last successful Put wrote, or empty once a Delete has begun.
	value []byte
	// failed says that the disk may hold something else.
	failed bool
	// urgent counts the calls of Urgently that are running for it.
	urgent atomic.Int32
}

func (v *Store) record(name string) *record {
	if name == "" || len(name) > MaxName {
		panic("store: bad record name")
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.records[name] == nil {
		v.records[name] = new(record)
	}
	return v.records[name]
}

// deleted reports whether a record has been deleted since the caller found it.
func (v *Store) deleted(r *record, name string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.records[name] != r
}

// Put replaces a record. The data must not be empty.
func (v *Store) Put(name string, data []byte) error { return v.PutPadded(name, data, 0) }

// PutPadded is Put with as many page writes as a record of the given size needs. The pages that the data
// does not fill are free again afterwards. A store that has no room for them writes only the data.
func (v *Store) PutPadded(name string, data []byte, size int) error {
	r := v.record(name)
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := len(r.pages)
	if size > len(data) && v.reserve(r, pagesFor(size)) == nil {
		r.dirty = max(r.dirty, pagesFor(size))
	}
	if err := v.put(r, name, data); err != nil {
		return err
	}

	kept = max(kept, r.dirty)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.free = append(v.free, r.pages[kept:]...)
	r.pages = r.pages[:kept]
	return nil
}

func (v *Store) put(r *record, name string, data []byte) error {
	if v.Gone() {
		return ErrGone
	}
	if lost := v.keyLost.Load(); lost != nil {
		return *lost
	}
	if name != sizeRecord {
		if err := v.writeAncestryIfDue(); err != nil {
			return err
		}
	}
	if r.erasing {
		if err := v.erase(r); err != nil {
			return err
		}
	}
	need := pagesFor(len(data))
	if err := v.reserve(r, need); err != nil && !v.drawOnSlack(r, need) {
		return err
	}
	r.dirty = max(r.dirty, need)
	s := v.newStamp()
	err := v.write(r, func(i int) page { return pageOf(name, s, data, i) })
	v.setFailed(r, name, err != nil)
	if err == nil {
		r.remember(data)
		r.dirty = need
		r.confirmed = s
		v.noteWritten(name, data)
	}
	return err
}

func (v *Store) newStamp() stamp { return stamp{version: v.version.Add(1), opening: v.opening} }

// write replaces a record's dirty pages in one mirror, and then in the other.
func (v *Store) write(r *record, content func(index int) page) error {
	for range v.mirrors {
		f := v.mirrors[r.first]
		err := v.syncs[r.first].writeAndSync(f, func() error {
			for i, at := range r.pages[:r.dirty] {
				if _, err := f.WriteAt(content(i).seal(v.keys, at), int64(at)*pageSize); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		r.first = 1 - r.first
	}
	if v.Gone() {
		return ErrGone // they went during the write
	}
	return nil
}

// Delete overwrites a record, if there is one, and frees its pages. It must not
// run at the same time as another call for that name, except Undo. Its error is an ErrUncertain.
func (v *Store) Delete(name string) error {
	r := v.record(name)
	r.mu.Lock()
	defer r.mu.Unlock()
	if v.keys.changing() {
		r.dirty = len(r.pages) // its spare pages may have the previous key
	}
	if err := v.blank(r, name); err != nil {
		return uncertain(err)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.free = append(v.free, r.pages...)
	delete(v.records, name)
	return nil
}

// blank leaves nothing of a record on the disk. The record keeps its pages.
func (v *Store) blank(r *record, name string) (err error) {
	r.remember(nil)
	if r.dirty > 0 {
		// Write an empty version first, because a partly erased record would look like damage.
		if err = v.put(r, name, nil); err == nil {
			err = v.erase(r)
		}
	}
	v.setFailed(r, name, err != nil)
	return err
}

// erase overwrites a record's pages with free ones. Its next write then begins in the first mirror, as a new
// record's must: recovery takes pieces in the second to mean that the record was once whole.
func (v *Store) erase(r *record) error {
	if err := v.writeAncestryIfDue(); err != nil {
		return err
	}
	freed := page{stamp: v.newStamp()}
	r.erasing = true
	if err := v.write(r, func(int) page { return freed }); err != nil {
		return err
	}
	r.erasing = false
	r.dirty = 0
	r.first = 0
	return nil
}

// Reserve sets room aside until Close, so that a Put of up to size bytes needs
// nothing that other records could have used up.
func (v *Store) Reserve(name string, size int) error {
	r := v.record(name)
	r.mu.Lock()
	defer r.mu.Unlock()
	return v.reserve(r, pagesFor(size))
}

func (v *Store) reserve(r *record, pages int) error {
	for len(r.pages) < pages {
		v.mu.Lock()
		fits := pages-len(r.pages) <= len(v.free)
		total := v.pages
		if fits {
			movePages(&v.free, &r.pages, pages-len(r.pages))
		}
		v.mu.Unlock()
		if !fits {
			if err := v.double(total, unpaced); err != nil {
				return err
			}
		}
	}
	return nil
}

// Grow doubles the files if less than a quarter is free. Calling it regularly keeps that work
// out of Put, and reports a full disk while the store still has room. It calls pace before each
// step, which takes a few milliseconds.
func (v *Store) Grow(pace func()) error {
	v.mu.Lock()
	free := len(v.free)
	total := v.pages
	v.mu.Unlock()
	if free >= total/4 {
		return nil
	}
	return v.double(total, pace)
}

// HalfFull reports whether the records take half of the most that a store can ever hold.
func (v *Store) HalfFull() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.pages-len(v.free) >= maxPages/2
}

func unpaced() {}

func (v *Store) double(from int, pace func()) error {
	if err := v.writeAncestryIfDue(); err != nil { // other writes cannot do so while the files grow
		return err
	}
	v.growing.Lock()
	defer v.growing.Unlock()
	if v.pages != from {
		return nil // another caller has already grown the files
	}
	to := max(2*from, firstPages)
	if to > maxPages {
		return fmt.Errorf("the store has reached %d MiB; remove some conversations", maxPages*pageSize>>20)
	}
	// A size record whose write failed may be on the disk. The new pages then count, so they must not be torn again.
	kept := max(from, v.blanked)
	v.cutTo(kept)
	if free, known := durable.Free(v.dir); known && free < 2*int64(to-kept)*pageSize {
		return syscall.ENOSPC // trying would fill the disk for a moment, again and again
	}
	for m, f := range v.mirrors {
		for start := kept; start < to; start += growStep {
			pace()
			blank := make([]byte, growStep*pageSize)
			for i := range growStep {
				page{}.sealIn(blank[i*pageSize:][:pageSize], v.keys, start+i)
			}
			err := v.syncs[m].writeAndSync(f, func() error {
				_, err := f.WriteAt(blank, int64(start)*pageSize)
				return err
			})
			if err != nil {
				v.cutTo(kept)
				return err
			}
		}
	}
	v.blanked = to
	if r := v.record(sizeRecord); len(r.pages) == 0 {
		r.pages = []int{from} // the store is new, or this record was lost
	}
	if err := v.putSize(to); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for at := to - 1; at >= from; at-- {
		if at != v.records[sizeRecord].pages[0] {
			v.free = append(v.free, at)
		}
	}
	v.pages = to
	return nil
}

// Close lets another process in. No write may be under way.
func (v *Store) Close() error {
	v.evictKey()
	_, err := v.KeepKey()
	if v.keyLost.Load() == nil || errors.Is(err, ErrWiped) {
		err = nil
	}
	return errors.Join(err, v.closeMirrors(), v.lock.Close())
}

func (v *Store) closeMirrors() (err error) {
	v.forget()
	for _, f := range v.heldKeys {
		f.Close()
	}
	for _, f := range v.mirrors {
		if f != nil {
			err = errors.Join(err, f.Close())
		}
	}
	return err
}

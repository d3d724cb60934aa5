package store

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/deaddrop/internal/device/spool"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/lockfile"
)

// The folder's files. The key file is created last and destroyed first, so a folder holds a
// store exactly while it holds a key.
const (
	keyFile  = "key"
	newFile  = "key.new" // the key, until Create has finished
	lockFile = "lock"
)

var mirrorFiles = [2]string{"pages.1", "pages.2"}

// A Tap wraps a store's mirror files, so that tests can watch or disturb their writes. It may
// be nil.
type Tap func(File) File

// Exists reports whether dir holds a store, or what damage has left of one.
func Exists(dir string) bool {
	has := func(name string) bool { _, err := os.Lstat(filepath.Join(dir, name)); return err == nil }
	return has(keyFile) || !has(newFile) && (has(mirrorFiles[0]) || has(mirrorFiles[1]))
}

// Remains reports whether dir holds a store, or what an unfinished Create has left of one.
func Remains(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, newFile))
	return err == nil || Exists(dir)
}

// InUse reports whether a process has the store in dir open, or is making one there.
func InUse(dir string) bool {
	if _, err := os.Lstat(filepath.Join(dir, lockFile)); err != nil {
		return false
	}
	lock, err := lockFolder(dir)
	if err == nil {
		lock.Close()
	}
	return errors.Is(err, ErrLocked)
}

// Create makes a store with its first records, whole or not at all.
func Create(dir string, secret Secret, records map[string][]byte) error {
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if Exists(dir) {
		return ErrExists
	}
	keys, key := newKey(secret)
	if err := errors.Join(durable.WriteAt(filepath.Join(dir, newFile), os.O_CREATE, 0, key), durable.SyncDir(dir)); err != nil {
		return err
	}
	v, err := attach(dir, keys, os.O_TRUNC, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(v.fill(records), v.closeMirrors()); err != nil {
		return err
	}
	return durable.Rename(filepath.Join(dir, newFile), filepath.Join(dir, keyFile))
}

// fill writes a new store's records, and syncs only at the end. Nobody can open the store before that.
func (v *Store) fill(records map[string][]byte) error {
	files := v.mirrors
	v.mirrors = [2]File{unsynced{files[0]}, unsynced{files[1]}}
	err := v.double(0, unpaced)
	for name, data := range records {
		if err == nil {
			err = v.Put(name, data)
		}
	}
	return errors.Join(err, files[0].Sync(), files[1].Sync())
}

type unsynced struct{ File }

func (unsynced) Sync() error { return nil }

// Open locks a store, reads it, and repairs what a crash or damage has left.
func Open(dir string, secret Secret, tap Tap) (_ *Store, c Contents, err error) {
	if !Exists(dir) {
		return nil, c, ErrMissing
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return nil, c, err
	}
	early := &Store{dir: dir} // the key may be shredded while the passphrase is being stretched
	early.holdKey()
	defer func() {
		if err != nil {
			early.closeMirrors()
			lock.Close()
		}
	}()
	if err := clearWipeMark(dir); err != nil {
		return nil, c, err
	}
	copies, readErr := readKey(filepath.Join(dir, keyFile))
	keys, sealed, err := openKey(copies, readErr, secret)
	defer clear(keys)
	if err != nil {
		return nil, c, err
	}
	v, err := attach(dir, newKeyring(keys), 0, tap)
	if err != nil {
		return nil, c, err
	}
	v.sealedKey = sealed
	repaired, err := v.repairKey(0, copies)
	if err == nil {
		c, err = v.recover()
	}
	if err == nil && keys.changing() {
		err = repairError(v.changeKey(keys, secret, unpaced))
	}
	if err != nil {
		v.closeMirrors()
		return nil, c, err
	}
	v.lock = lock
	v.heldKeys = early.heldKeys
	c.Repaired += repaired
	return v, c, nil
}

// attach opens the mirrors. It creates a missing one, which recover then fills.
func attach(dir string, keys *keyring, flags int, tap Tap) (*Store, error) {
	folder, err := os.Stat(dir)
	if err != nil {
		return nil, err
	}

	v := &Store{dir: dir, folder: folder, keys: keys, writeKey: durable.WriteAt, opening: newOpening(), records: map[string]*record{}}
	for m, name := range mirrorFiles {
		file := &mirrorFile{path: filepath.Join(dir, name), tap: tap}
		f, err := os.OpenFile(file.path, os.O_RDWR|os.O_CREATE|flags, 0o600)
		if err == nil {
			err = file.use(f)
		}
		if err != nil {
			v.closeMirrors()
			return nil, err
		}
		v.files[m], v.mirrors[m] = file, file
	}
	if err := durable.SyncDir(dir); err != nil {
		v.closeMirrors()
		return nil, err
	}
	return v, nil
}

func newOpening() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// Wipe destroys a store, or what an unfinished Create has left of one. It needs no passphrase,
// and touches no file but the store's own. If a process has the store open, Wipe destroys only
// the key, and returns ErrInMemory.
func Wipe(dir string) error {
	if !Remains(dir) {
		return ErrMissing
	}

	// The key goes first, because the lock may be held, or may need room on a full disk.
	keyErr := DestroyKey(dir)
	lock, err := lockFolder(dir)
	if keyErr == nil && errors.Is(err, ErrLocked) {
		return ErrInMemory
	} else if err != nil {
		return errors.Join(keyErr, err)
	}

	// A Create that held the lock until now may have written a key since.
	return errors.Join(cmp.Or(keyErr, DestroyKey(dir)), removeAll(dir, lock))
}

// Moved reports whether the store's folder, or both of its mirrors, are known to be no longer at
// their paths. Another store may be there now.
func (v *Store) Moved() bool {
	gone := func(opened os.FileInfo, name string) bool {
		now, err := os.Stat(filepath.Join(v.dir, name))
		return errors.Is(err, fs.ErrNotExist) || (err == nil && !os.SameFile(opened, now))
	}
	return gone(v.folder, ".") || (gone(v.files[0].identity(), mirrorFiles[0]) && gone(v.files[1].identity(), mirrorFiles[1]))
}

// Gone reports whether both mirrors have been deleted, or replaced in their folder. A store that has
// only been renamed is not gone.
func (v *Store) Gone() bool {
	if v.folder == nil || !v.Moved() {
		return false
	}
	folder, err := os.Stat(v.dir)
	sameFolder := err == nil && os.SameFile(v.folder, folder)
	for m, f := range v.mirrors {
		now, err := os.Stat(filepath.Join(v.dir, mirrorFiles[m]))
		replaced := sameFolder && err == nil && !os.SameFile(v.files[m].identity(), now)
		if !replaced && !unlinked(f) {
			return false
		}
	}
	return true
}

// Wipe closes the store and destroys it. No write may be under way. If the folder has moved, it can
// reach only the files that it has open. It overwrites those, and returns ErrMoved.
func (v *Store) Wipe() error {
	v.ancestryDue.Store(false)
	if v.Moved() {
		return errors.Join(ErrMoved, v.destroyMovedKey(), overwriteOpen(v.mirrors[0]), overwriteOpen(v.mirrors[1]), v.Close())
	}

	err := errors.Join(v.destroyMovedKey(), DestroyKey(v.dir))
	v.closeMirrors()
	return errors.Join(err, removeAll(v.dir, v.lock))
}

// destroyMovedKey overwrites the key file, unless it has stayed at its path, where it may hold the
// key of another store by now.
func (v *Store) destroyMovedKey() (err error) {
	for _, f := range v.heldKeys {
		if !v.isKeyFile(f) {
			err = errors.Join(err, overwriteOpen(f))
		}
	}
	return err
}

// DestroyKey is the first step of a wipe, after which the pages cannot be decrypted. It waits
// for nothing else, and may be called while the store is in use.
func DestroyKey(dir string) error {
	// In this order, a key that a running Create renames meanwhile is found under one of its names.
	// The second mark is for a process that has opened the store since the first.
	return errors.Join(markWipe(dir), shred(filepath.Join(dir, newFile)), shred(filepath.Join(dir, keyFile)), markWipe(dir), durable.SyncDir(dir))
}

func removeAll(dir string, lock *lockfile.Lock) error {
	// The pages are overwritten too, in case the disk has kept the key.
	err := errors.Join(shred(filepath.Join(dir, mirrorFiles[0])), shred(filepath.Join(dir, mirrorFiles[1])))
	err = errors.Join(err, spool.Destroy(dir), lock.Remove(), durable.SyncDir(dir))
	os.Remove(dir) // if nothing else is in it
	return err
}

// shred overwrites a file, if it is there, and removes it even if it could not be overwritten.
func shred(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(overwrite(path, info.Size()), os.Remove(path))
}

// overwrite replaces a file's pages with noise. It skips those that read as zeros, which may be
// holes: they hold nothing, and filling them fails on a full disk.
func overwrite(path string, size int64) error {
	old, openErr := os.Open(path)
	if openErr == nil {
		defer old.Close()
	}
	page := make([]byte, pageSize)
	isBlank := func(at int64) bool {
		if openErr != nil {
			return false
		}
		n, _ := old.ReadAt(page, at)
		return n == pageSize && bytes.Count(page, []byte{0}) == pageSize
	}

	noise := make([]byte, min(size, growStep*pageSize))
	for at := int64(0); at < size; {
		end := at
		for end < size && end-at < int64(len(noise)) && !isBlank(end) {
			end += pageSize
		}
		if end == at {
			at += pageSize
			continue
		}

		run := noise[:min(end, size)-at]
		rand.Read(run)
		if err := durable.WriteAt(path, 0, at, run); err != nil {
			return err
		}
		at = end
	}
	return nil
}

// overwriteOpen replaces all of an open file with noise.
func overwriteOpen(f File) error {
	info, err := f.Stat()
	noise := make([]byte, growStep*pageSize)
	for at := int64(0); err == nil && at < info.Size(); at += int64(len(noise)) {
		rand.Read(noise)
		_, err = f.WriteAt(noise[:min(int64(len(noise)), info.Size()-at)], at)
	}
	return errors.Join(err, f.Sync())
}

// lockFolder keeps other processes out until Close, or until this one dies.
func lockFolder(dir string) (*lockfile.Lock, error) {
	lock, err := lockfile.Exclusive(filepath.Join(dir, lockFile))
	if errors.Is(err, lockfile.ErrHeld) || errors.Is(err, lockfile.ErrRemoved) {
		return nil, ErrLocked
	}
	return lock, err
}

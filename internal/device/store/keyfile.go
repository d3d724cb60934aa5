package store

// An open store keeps its sealed key in memory, and puts it back if the key file is damaged, replaced or
// deleted. A wipe destroys that file too, so it first gives the lock file a special date, which needs no room on
// the disk. A store that finds that date never writes its key again.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
)

// ErrWiped is the error of a write to a store whose key has been destroyed.
var ErrWiped = errors.New("the store's key has been destroyed, so nothing can be saved; stop deaddrop")

// KeepKey checks the key file, and restores it if need be. While no later Open would find the key, every
// write fails. It reports whether the file has been restored since the last call.
func (v *Store) KeepKey() (restored bool, err error) {
	if !v.keying.TryLock() {
		return false, nil // a check or a change of the passphrase does the same
	}
	defer v.keying.Unlock()
	if v.keyChecks++; v.keyChecks%evictEvery == 0 {
		v.evictKey()
	}
	err = v.restoreKey()
	restored, v.keyRestored = v.keyRestored, false
	return restored, err
}

// evictEvery says how often KeepKey reads the disk, and not the kernel's cache, which would hide damage there.
const evictEvery = 100

func (v *Store) evictKey() {
	for _, f := range v.heldKeys {
		durable.Evict(f)
	}
}

// restoreKey needs v.keying held.
func (v *Store) restoreKey() error {
	copies, readErr := readKey(filepath.Join(v.dir, keyFile))
	sound := func(page []byte) bool { return bytes.Equal(page, v.sealedKey) }
	if v.nextKey != nil && bytes.Equal(copies[0], v.nextKey) && !sound(v.nextKey) { // a failed write has reached the file, so Open would use it
		v.sealedKey = v.nextKey
		v.keyLost.Store(new(error(syscall.EIO)))
	}
	if v.Moved() {
		return nil
	}
	if v.keyLost.Load() != nil {
		copies = [2][]byte{} // what a failed write left may be only in the kernel's cache
	} else if sound(copies[0]) && sound(copies[1]) {
		return nil
	}
	for i := range copies {
		copies[i] = append([]byte{}, copies[i]...) // so that a page which cannot be read is written too
	}

	err := v.rewriteKey(copies)
	if err == nil {
		v.keyLost.Store(nil)
		v.keyRestored = true
	} else if !sound(copies[0]) && !sound(copies[1]) && !errors.Is(readErr, syscall.EMFILE) { // that says nothing about the file
		v.keyLost.Store(&err)
	}
	return err
}

func (v *Store) rewriteKey(copies [2][]byte) error {
	if wiped(v.dir) || v.keyShredded() {
		return ErrWiped
	}
	_, err := v.repairKey(os.O_CREATE, copies)
	v.holdKey()
	if wiped(v.dir) {
		return errors.Join(ErrWiped, DestroyKey(v.dir))
	}
	if err := cmp.Or(err, durable.SyncDir(v.dir)); err != nil {
		return fmt.Errorf("the store's key file is damaged and cannot be written again, so make a backup before you stop deaddrop: %w", err)
	}
	return nil
}

// repairKey overwrites the copies that are not as they should be, and returns 1 if there were any.
func (v *Store) repairKey(flags int, copies [2][]byte) (repaired int, err error) {
	for i, page := range copies {
		if err == nil && page != nil && !bytes.Equal(page, v.sealedKey) {
			repaired = 1
			err = v.writeKey(filepath.Join(v.dir, keyFile), flags, int64(i)*pageSize, v.sealedKey)
		}
	}
	return repaired, err
}

// keyShredded reports whether the key file has been overwritten and then deleted, which no accident does.
func (v *Store) keyShredded() bool {
	if len(v.heldKeys) == 0 {
		return false
	}
	f, start := v.heldKeys[len(v.heldKeys)-1], make([]byte, len(magic))
	_, err := f.ReadAt(start, 0)
	return err == nil && !bytes.HasPrefix(v.sealedKey, start) && unlinked(f)
}

// wipeDate is a date that every file system can store, and at which no reset clock starts.
var wipeDate = time.Date(1991, 6, 15, 0, 0, 0, 0, time.UTC)

func wiped(dir string) bool {
	info, err := os.Stat(filepath.Join(dir, lockFile))
	return err == nil && info.ModTime().Sub(wipeDate).Abs() < 48*time.Hour // FAT stores local times
}

func markWipe(dir string) error {
	path := filepath.Join(dir, lockFile)
	err := os.Chtimes(path, time.Time{}, wipeDate)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !Remains(dir) {
		return nil
	}
	return cmp.Or(os.WriteFile(path, nil, 0o600), os.Chtimes(path, time.Time{}, wipeDate))
}

// clearWipeMark removes the mark of an earlier store. Call it before reading the key.
func clearWipeMark(dir string) error {
	if !wiped(dir) {
		return nil
	}
	return os.Chtimes(filepath.Join(dir, lockFile), time.Time{}, time.Now())
}

// holdKey opens the key file, so that Wipe can reach it after a move. It does nothing if it cannot,
// or on Windows, where an open file can be neither moved nor removed by another process's wipe.
func (v *Store) holdKey() {
	if runtime.GOOS == "windows" || slices.ContainsFunc(v.heldKeys, v.isKeyFile) {
		return
	}
	if f, err := os.OpenFile(filepath.Join(v.dir, keyFile), os.O_RDWR, 0); err == nil {
		v.heldKeys = append(v.heldKeys, f)
	}
}

// isKeyFile reports whether an open file is the one at the key file's path.
func (v *Store) isKeyFile(f *os.File) bool {
	held, _ := f.Stat()
	named, _ := os.Stat(filepath.Join(v.dir, keyFile))
	return os.SameFile(held, named)
}

// readKey returns the two pages of the key file. One that the disk failed to read is nil, and
// the error says why. What the file lacks is zeros.
func readKey(path string) (copies [2][]byte, err error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return readKeyPages(bytes.NewReader(nil))
	} else if err != nil {
		return copies, err
	}
	defer f.Close()
	return readKeyPages(f)
}

func readKeyPages(f io.ReaderAt) (copies [2][]byte, failed error) {
	for i := range copies {
		page := make([]byte, pageSize)
		if _, err := f.ReadAt(page, int64(i)*pageSize); err != nil && err != io.EOF {
			failed = readError(err)
		} else {
			copies[i] = page
		}
	}
	return copies, failed
}

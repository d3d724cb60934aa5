package store

// A change of passphrase also changes the master key, in place and while the store is in use:
//
//  1. The key file gets the new key and the previous one, both sealed under the new passphrase.
//  2. Every page is written again under the new key, by the same code as any other write.
//  3. The key file loses the previous key.
//
// A crash in step 1 leaves a store that one of the two passphrases opens. After that the key file opens
// every page, and the next Open or ChangeSecret repeats the steps.

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

// CheckSecret returns ErrPassphrase unless secret is the one that opens the store.
func (v *Store) CheckSecret(secret Secret) error {
	v.keying.Lock()
	defer v.keying.Unlock()
	if v.Moved() {
		return ErrMoved
	}
	if err := v.restoreKey(); errors.Is(err, ErrWiped) { // after any other failure, a backup can still save the store
		return err
	}

	keys, _, err := openKey([2][]byte{v.sealedKey}, nil, secret)
	clear(keys)
	return err
}

// ChangeSecret gives the store a new secret and a new master key, so that the old secret opens no later
// copy of the pages, even with an old copy of the key file. After a crash or an error, one of the two
// secrets opens the store. It needs no room on the disk, and calls pace before each write.
func (v *Store) ChangeSecret(old, next Secret, pace func()) error {
	v.keying.Lock()
	defer v.keying.Unlock()
	if v.Moved() {
		return ErrMoved
	}
	if err := v.restoreKey(); err != nil {
		return err
	}

	keys, _, err := openKey([2][]byte{v.sealedKey}, nil, old)
	defer clear(keys)
	if err == nil && keys.changing() {
		err = v.changeKey(keys, old, pace)
	}
	if err != nil {
		return err
	}

	fresh := masterKeys(slices.Concat(drawKey(), keys.current()))
	defer clear(fresh)
	if err := v.changeKey(fresh, next, pace); err != nil {
		return fmt.Errorf("the change was interrupted, so either the old or the new passphrase may open the store; keep both, check the disk, and change it again: %w", err)
	}
	return nil
}

func (v *Store) changeKey(keys masterKeys, secret Secret, pace func()) error {
	if err := v.installKeys(keys, secret); err != nil {
		return err
	}
	if err := v.awaitEarlierWrites(pace); err != nil {
		return err
	}

	// Free pages go first. From here on a page can leave the free list unwritten, but cannot join it so.
	if err := v.resealFree(pace); err != nil {
		return err
	}
	for name, r := range v.allRecords() {
		pace()
		if err := v.reseal(r, name); err != nil {
			return err
		}
	}

	only := settledKeys(keys.current())
	defer clear(only)
	return v.installKeys(only, secret)
}

// installKeys overwrites the key file in place, and then begins to use the keys.
func (v *Store) installKeys(keys masterKeys, secret Secret) error {
	// Open uses the first intact copy, and then repairs the other from it.
	page := keyPage(keys, secret)
	v.nextKey = page
	for _, at := range []int64{0, pageSize} {
		if v.Moved() {
			return ErrMoved
		}
		if err := v.writeKey(filepath.Join(v.dir, keyFile), 0, at, page); err != nil {
			return err
		}
	}
	v.sealedKey = page
	v.keys.use(keys)
	return nil
}

func (v *Store) allRecords() map[string]*record {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.records)
}

// awaitEarlierWrites returns once no deletion or growth can still free a page that has the previous key.
func (v *Store) awaitEarlierWrites(pace func()) error {
	for _, r := range v.allRecords() {
		r.awaitWrite()
	}

	v.growing.Lock()
	pages := v.pages
	unfinished := v.blanked > pages
	v.growing.Unlock()
	if unfinished {
		return v.double(pages, pace)
	}
	return nil
}

func (r *record) awaitWrite() {
	r.mu.Lock()
	defer r.mu.Unlock()
}

// resealFree borrows the free pages a few at a time, so that other writes still find room. After a failure
// it keeps those that it has, because one of their mirrors may be torn.
func (v *Store) resealFree(pace func()) error {
	v.mu.Lock()
	pages := v.pages
	v.mu.Unlock()

	step := min(pages/16, growStep)
	for start := 0; start < pages; start += step {
		pace()
		v.borrowFree(start, start+step)
		if v.borrowed.dirty == 0 {
			continue
		}
		if err := v.erase(&v.borrowed); err != nil {
			return err
		}

		v.mu.Lock()
		v.free = slices.Insert(v.free, 0, v.borrowed.pages...)
		v.mu.Unlock()
		v.borrowed.pages = nil
	}
	return nil
}

func (v *Store) borrowFree(from, to int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	rest := v.free[:0]
	for _, at := range v.free {
		if at >= from && at < to {
			v.borrowed.pages = append(v.borrowed.pages, at)
		} else {
			rest = append(rest, at)
		}
	}
	v.free = rest
	v.borrowed.dirty = len(v.borrowed.pages)
}

// reseal writes all of a record's pages again, with its spare ones.
func (v *Store) reseal(r *record, name string) error {
	if name == sizeRecord {
		v.growing.Lock()
		defer v.growing.Unlock()
		return v.rewriteSize()
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if v.deleted(r, name) {
		return nil
	}
	r.dirty = len(r.pages)
	return v.rewrite(r, name)
}

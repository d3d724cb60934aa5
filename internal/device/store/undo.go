package store

// A write that fails may have left its value whole in one mirror, where the next Open would find it,
// however much later that is. So the store keeps each record's value in memory, and can write it again.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
)

// ErrUncertain is part of the error of a write that failed, and that the next Open may find all the same.
var ErrUncertain = errors.New("the change may still take effect, at the latest when deaddrop next starts, so check before you repeat it")

// Undo takes back a record's failed Put, or finishes its failed Delete. It writes nothing if there
// is neither. If it fails, its error is an ErrUncertain.
func (v *Store) Undo(name string) error {
	v.mu.Lock()
	r := v.records[name]
	v.mu.Unlock()
	if r == nil {
		return nil
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	return uncertain(v.undo(r, name))
}

// Get returns a copy of what the last successful Put wrote, or nil. It reads nothing from the disk, and waits
// only for a write of the same record.
func (v *Store) Get(name string) []byte {
	v.mu.Lock()
	r := v.records[name]
	v.mu.Unlock()
	if r == nil {
		return nil
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	return append([]byte(nil), r.value...)
}

// UndoAll is Undo for every record that is not in use at the moment.
func (v *Store) UndoAll() (err error) {
	v.mu.Lock()
	failed := maps.Clone(v.failed)
	v.mu.Unlock()

	for name, r := range failed {
		if r.mu.TryLock() {
			err = cmp.Or(err, v.undo(r, name))
			r.mu.Unlock()
		}
	}
	return uncertain(err)
}

// Uncertain reports whether any failed write has yet to be undone. It never waits for the disk.
func (v *Store) Uncertain() bool { return v.anyFailed.Load() }

func uncertain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; %w", err, ErrUncertain)
}

func (v *Store) undo(r *record, name string) error {
	if !r.failed {
		return nil
	}
	return v.rewrite(r, name)
}

// rewrite makes the disk hold r.value.
func (v *Store) rewrite(r *record, name string) error {
	if len(r.value) == 0 {
		return v.blank(r, name)
	}
	return v.put(r, name, r.value)
}

// setFailed records whether the disk may hold something other than r.value. The size record is left
// out, because its old value has the ancestry of another opening, and either value is safe.
func (v *Store) setFailed(r *record, name string, failed bool) {
	if r.failed == failed || name == sizeRecord {
		return
	}
	r.failed = failed

	v.mu.Lock()
	defer v.mu.Unlock()
	if v.failed == nil {
		v.failed = map[string]*record{}
	}
	v.failed[name] = r
	if !failed {
		delete(v.failed, name)
	}
	v.anyFailed.Store(len(v.failed) > 0)
}

// remember copies data, which may be r.value itself, and erases the value before.
func (r *record) remember(data []byte) {
	if len(data) > cap(r.value) {
		clear(r.value)
		r.value = make([]byte, len(data))
	}
	clear(r.value[min(len(data), len(r.value)):])
	r.value = append(r.value[:0], data...)
}

// forget erases the values from memory. No write may be under way, and none may follow.
func (v *Store) forget() {
	v.mu.Lock()
	records := maps.Clone(v.records)
	v.failed = nil
	v.mu.Unlock()
	for _, r := range records {
		r.mu.Lock() // Get may be running
		r.remember(nil)
		r.mu.Unlock()
	}
}

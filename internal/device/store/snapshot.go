package store

import (
	"fmt"
	"maps"
	"slices"
)

// Snapshot returns the records as they all were at one moment, which is a state that a crash
// could have left. It leaves out the records for which wanted returns false, and never makes
// their writes wait. A write to any other record waits only while that record is read.
//
// The records are read one at a time. Meanwhile Put keeps a copy of whatever it writes, and
// at the end those copies replace what was read.
func (v *Store) Snapshot(wanted func(name string) bool) (map[string][]byte, error) {
	v.snapshotting.Lock()
	defer v.snapshotting.Unlock()

	v.mu.Lock()
	v.written = map[string][]byte{}
	records := maps.Clone(v.records)
	v.mu.Unlock()

	snapshot := map[string][]byte{}
	var err error
	for name, r := range records {
		if err == nil && wanted(name) {
			snapshot[name], err = v.read(r, name)
		}
	}

	v.mu.Lock()
	written := v.written
	v.written = nil
	v.mu.Unlock()
	if err != nil {
		return nil, err
	}

	maps.Copy(snapshot, written)
	maps.DeleteFunc(snapshot, func(name string, data []byte) bool {
		return len(data) == 0 || name == sizeRecord || !wanted(name)
	})
	return snapshot, nil
}

// noteWritten tells a running Snapshot of a record's new value, which is empty if it was deleted.
func (v *Store) noteWritten(name string, data []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.written != nil {
		v.written[name] = slices.Clone(data)
	}
}

// read returns a record from the disk, or else from memory. It returns nil if the record has no value.
func (v *Store) read(r *record, name string) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()

	if v.deleted(r, name) || r.dirty == 0 {
		return nil, nil
	}

	if r.failed {
		return slices.Clone(r.value), nil // the mirrors may hold a change that its caller was told had failed
	}

	for _, mirror := range []int{1 - r.first, r.first} {
		if data, whole := v.readMirror(v.mirrors[mirror], name, r); whole {
			return data, nil
		}
	}
	if len(r.value) > 0 {
		return slices.Clone(r.value), nil
	}
	return nil, fmt.Errorf("%w: a record is unreadable in both copies; restart deaddrop to see what is lost", ErrDamaged)
}

func (v *Store) readMirror(f File, name string, r *record) (data []byte, whole bool) {
	sealed := make([]byte, pageSize)
	var version uint64
	for index, at := range r.pages[:r.dirty] {
		if _, err := f.ReadAt(sealed, int64(at)*pageSize); err != nil {
			return nil, false
		}
		p := openPage(v.keys, sealed, at)
		if p == nil {
			return nil, false
		}
		if index == 0 {
			isLater := p.opening == v.opening && p.version > r.confirmed.version
			if r.confirmed != (stamp{}) && p.stamp != r.confirmed && !isLater {
				return nil, false // the file has been replaced, or has lost the write
			}
			if p.free() {
				return nil, true // its first write failed
			}
			version = p.version
		}
		if p.version != version || p.name != name || p.index != index {
			return nil, false
		}

		data = append(data, p.piece...)
		if len(data) == p.size {
			return data, true
		}
	}
	return nil, false
}

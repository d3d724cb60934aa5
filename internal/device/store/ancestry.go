package store

// Two copies of a store both count on from the version at which they parted. So versions alone
// cannot tell a mirror that is merely old from one that belongs to a copy with a shorter history.
// Each opening that writes at all therefore first writes a version vector, its ancestry, which follows
// the size in the size record.

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

// maxAncestors is how many openings fit in the size record's one page.
const maxAncestors = (pieceSize - 4 - 8) / 16

// An ancestry has the last version that this copy of the store got from each earlier opening. On disk
// it is u64(forgotten), and then u64(opening) u64(version) for each. Older programs ignore it.
type ancestry struct {
	last      map[uint64]uint64
	forgotten uint64 // it says nothing about the versions up to this one
}

// ancestry returns the newest ancestry in either mirror, and the stamp of its page. It is empty if there is none.
func (s scan) ancestry() (a ancestry, written stamp) {
	var data []byte
	for _, p := range slices.Concat(s[0], s[1]) {
		if p != nil && p.name == sizeRecord && p.version > written.version {
			written = p.stamp
			data = p.piece
		}
	}

	a.last = map[uint64]uint64{}
	if len(data) < 4+8 {
		return a, stamp{}
	}
	a.forgotten = binary.BigEndian.Uint64(data[4:])
	for data = data[4+8:]; len(data) >= 16; data = data[16:] {
		a.last[binary.BigEndian.Uint64(data)] = binary.BigEndian.Uint64(data[8:])
	}
	return a, written
}

// forked reports whether any page has a write that the newest ancestry should cover, and does not.
// An opening that came after that ancestry, and wrote none of its own, is given the benefit of the doubt.
func (s scan) forked() bool {
	a, written := s.ancestry()
	return slices.ContainsFunc(slices.Concat(s[0], s[1]), func(p *page) bool {
		if p == nil || p.opening == written.opening || p.version <= a.forgotten {
			return false
		}
		if last, known := a.last[p.opening]; known {
			return p.version > last
		}
		return p.version <= written.version
	})
}

// tooFarApart reports whether recovery would overwrite a page that may belong to another copy, because
// the ancestry has had no room to remember that page's time. A mirror that has a later, remembered write
// vouches for its own old pages, but not for those that it should have replaced by then.
func (s scan) tooFarApart() bool {
	a, _ := s.ancestry()
	if len(a.last) < maxAncestors {
		return false
	}

	for m := range s {
		var latest stamp
		for _, p := range s[m] {
			if p != nil && p.version > latest.version {
				latest = p.stamp
			}
		}
		for at, p := range s[m] {
			newer := s[1-m][at]
			if p == nil || newer == nil || p.version == 0 || p.version > a.forgotten || p.version >= newer.version {
				continue
			}
			missed := newer.version < latest.version && newer.opening != latest.opening
			if latest.version <= a.forgotten || missed {
				return true
			}
		}
	}
	return false
}

// nextAncestry encodes the ancestry of an opening that has found these pages.
func (s scan) nextAncestry() []byte {
	a, written := s.ancestry()
	for _, p := range slices.Concat(s[0], s[1]) {
		if p != nil && p.version > 0 {
			a.last[p.opening] = max(a.last[p.opening], p.version)
		}
		if p != nil && written == (stamp{}) { // nothing says which openings came before, and left no page
			a.forgotten = max(a.forgotten, p.version)
		}
	}

	openings := slices.SortedFunc(maps.Keys(a.last), func(x, y uint64) int { return cmp.Compare(a.last[y], a.last[x]) })
	if len(openings) > maxAncestors {
		a.forgotten = max(a.forgotten, a.last[openings[maxAncestors]])
		openings = openings[:maxAncestors]
	}

	data := binary.BigEndian.AppendUint64(nil, a.forgotten)
	for _, opening := range openings {
		data = binary.BigEndian.AppendUint64(data, opening)
		data = binary.BigEndian.AppendUint64(data, a.last[opening])
	}
	return data
}

// WriteAncestry records now which openings this one descends from, so that no later write has to. It writes the same
// whether or not an earlier one has.
func (v *Store) WriteAncestry() {
	v.ancestryDue.Store(true)
	v.writeAncestryIfDue() // the next write reports a failure
}

// writeAncestryIfDue comes before every write, since that may overwrite the last page of the opening before. If it
// fails, so must that write, or an old mirror could later be taken for another copy's.
func (v *Store) writeAncestryIfDue() error {
	v.describing.Lock()
	defer v.describing.Unlock()
	if !v.ancestryDue.Load() || !v.growing.TryLock() {
		return nil // growth writes the size record itself
	}
	defer v.growing.Unlock()
	return v.rewriteSize()
}

// rewriteSize needs v.growing held.
func (v *Store) rewriteSize() error {
	if len(v.record(sizeRecord).pages) == 0 {
		return nil // the record is lost, until the next growth
	}
	return v.putSize(v.pages)
}

// putSize writes the size record.
func (v *Store) putSize(pages int) error {
	err := v.Put(sizeRecord, append(binary.BigEndian.AppendUint32(nil, uint32(pages)), v.ancestry...))
	if err == nil {
		v.ancestryDue.Store(false)
	}
	return err
}

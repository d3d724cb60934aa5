package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Contents is what Open found.
type Contents struct {
	Records map[string][]byte
	// Repaired counts the pages that were torn or damaged in one mirror, and have
	// been restored from the other.
	Repaired int
	// Lost counts the pages that are gone from both, at this opening or any
	// before. Their records are missing.
	Lost int
}

// A scan is every page of both mirrors. An unreadable one is nil.
type scan [2][]*page

// A candidate collects the pages of one version of a record, from either mirror.
type candidate struct {
	page         // any one of its pages, for the common header
	at     []int // by index
	pieces [][]byte
	found  int
	copied bool // it reached the second mirror, so the record was once whole
}

func (d *candidate) whole() bool { return d.found == len(d.at) }

func (v *Store) scan() (s scan, err error) {
	length := 0
	for _, f := range v.mirrors {
		// A killed process may have left writes in the cache. They must be on the
		// disk before the other mirror is changed to match them.
		info, err := f.Stat()
		if err = errors.Join(err, f.Sync()); err != nil {
			return s, err
		}
		length = max(length, int(min(info.Size()/pageSize, maxPages)))
	}
	sealed := make([]byte, pageSize)
	free := new(page)
	for m, f := range v.mirrors {
		s[m] = make([]*page, length)
		for at := range s[m] {
			if _, err := f.ReadAt(sealed, int64(at)*pageSize); err != nil {
				continue // a bad sector is damage like any other
			}
			s[m][at] = openPage(v.aead, sealed, at)
			if s[m][at] != nil && s[m][at].version == 0 {
				s[m][at] = free
			}
		}
	}
	return s, nil
}

// candidates gathers each record's versions.
func (s scan) candidates() map[string][]*candidate {
	all := map[string][]*candidate{}
	for m := range s {
		for at, p := range s[m] {
			if p == nil || p.version == 0 {
				continue
			}
			i := slices.IndexFunc(all[p.name], func(d *candidate) bool { return d.version == p.version })
			if n := pagesFor(p.size); i < 0 {
				i = len(all[p.name])
				all[p.name] = append(all[p.name], &candidate{page: *p, at: make([]int, n), pieces: make([][]byte, n)})
			}
			d := all[p.name][i]
			if d.pieces[p.index] == nil {
				d.at[p.index] = at
				d.pieces[p.index] = p.piece
				d.found++
			}
			d.copied = d.copied || m == 1
		}
	}
	return all
}

// recover finds each record's newest complete version, and makes both mirrors hold exactly
// those. It overwrites no intact page of those versions, so a crash during recovery loses
// nothing.
func (v *Store) recover() (Contents, error) {
	c := Contents{Records: map[string][]byte{}}
	s, err := v.scan()
	if err != nil {
		return c, err
	}
	want := map[int]*page{} // nil marks a loss; pages that are not here are free
	for name, candidates := range s.candidates() {
		var best *candidate
		for _, d := range candidates {
			v.version.Store(max(v.version.Load(), d.version))
			if d.whole() && (best == nil || d.version > best.version) {
				best = d
			}
		}
		if best == nil {
			markLost(want, candidates)
			continue
		}
		data := slices.Concat(best.pieces...)
		for i, at := range best.at {
			want[at] = new(pageOf(name, best.version, data, i))
		}
		v.records[name] = &record{pages: best.at, dirty: len(best.at)}
		c.Records[name] = data
	}
	if len(c.Records) == 0 {
		return c, fmt.Errorf("%w: none of its pages can be read", ErrDamaged)
	}
	if size := c.Records[sizeRecord]; size != nil {
		v.pages = int(binary.BigEndian.Uint32(size))
	} else {
		for v.pages = firstPages; v.pages < len(s[0]); v.pages *= 2 {
		}
	}
	delete(c.Records, sizeRecord)
	if err := v.repair(s, want, &c); err != nil {
		return c, err
	}
	for name, data := range c.Records {
		if len(data) == 0 {
			delete(c.Records, name)
			err = errors.Join(err, v.Delete(name))
		}
	}
	return c, err
}

// markLost marks as lost the remaining pages of a record that has no complete version, unless
// they are only a first write that never finished.
func markLost(want map[int]*page, candidates []*candidate) {
	for _, d := range candidates {
		for i, at := range d.at {
			if d.copied && d.pieces[i] != nil {
				want[at] = nil
			}
		}
	}
}

// repair rewrites the pages that differ from want, one mirror at a time. Lost pages become
// zeros, which hold no old secret and keep counting as lost.
func (v *Store) repair(s scan, want map[int]*page, c *Contents) error {
	for m := range s {
		s[m] = append(s[m], make([]*page, max(0, v.pages-len(s[m])))...)
	}
	for at := v.pages - 1; at >= 0; at-- {
		p, used := want[at]
		switch {
		case s[0][at] == nil && s[1][at] == nil, used && p == nil:
			want[at] = nil
			c.Lost++
			continue
		case !used:
			want[at] = new(page)
			v.free = append(v.free, at)
		}
		if s[0][at] == nil || s[1][at] == nil {
			c.Repaired++
		}
	}
	for m, f := range v.mirrors {
		for at, have := range s[m][:v.pages] {
			p := want[at]
			sealed := []byte(nil)
			switch {
			case p == nil:
				sealed = make([]byte, pageSize)
			case have == nil || have.version != p.version:
				sealed = p.seal(v.aead, at)
			default:
				continue
			}
			if _, err := f.WriteAt(sealed, int64(at)*pageSize); err != nil {
				return err
			}
		}
		if err := f.Sync(); err != nil {
			return err
		}
	}
	return nil
}

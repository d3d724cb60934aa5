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
	// Mended counts the pages that were torn or damaged in one mirror, and have
	// been restored from the other.
	Mended int
	// Lost counts the pages that are gone from both, at this opening or any
	// before. Their records are missing.
	Lost int
}

// A scan is every page of both mirrors. An unreadable one is nil.
type scan [2][]*page

// A draft is the pages of one version of a record, from either mirror.
type draft struct {
	page         // any of them
	at     []int // by index
	pieces [][]byte
	found  int
	copied bool // it reached the second mirror, so the record was once whole
}

func (d *draft) whole() bool { return d.found == len(d.at) }

func (v *Vault) scan() (s scan, err error) {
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
	sealed, free := make([]byte, pageSize), new(page)
	for m, f := range v.mirrors {
		s[m] = make([]*page, length)
		for at := range s[m] {
			if _, err := f.ReadAt(sealed, int64(at)*pageSize); err != nil {
				continue // a bad sector is damage like any other
			}
			if s[m][at] = openPage(v.aead, sealed, at); s[m][at] != nil && s[m][at].version == 0 {
				s[m][at] = free
			}
		}
	}
	return s, nil
}

// drafts gathers each record's versions.
func (s scan) drafts() map[string][]*draft {
	all := map[string][]*draft{}
	for m := range s {
		for at, p := range s[m] {
			if p == nil || p.version == 0 {
				continue
			}
			i := slices.IndexFunc(all[p.name], func(d *draft) bool { return d.version == p.version })
			if n := pagesFor(p.size); i < 0 {
				i = len(all[p.name])
				all[p.name] = append(all[p.name], &draft{page: *p, at: make([]int, n), pieces: make([][]byte, n)})
			}
			d := all[p.name][i]
			if d.pieces[p.index] == nil {
				d.at[p.index], d.pieces[p.index] = at, p.piece
				d.found++
			}
			d.copied = d.copied || m == 1
		}
	}
	return all
}

// recover takes each record's newest whole version, and makes both mirrors hold
// just that. It overwrites no sound page of those versions, so a crash in it
// changes nothing.
func (v *Vault) recover() (Contents, error) {
	c := Contents{Records: map[string][]byte{}}
	s, err := v.scan()
	if err != nil {
		return c, err
	}
	want := map[int]*page{} // nil marks a loss; pages that are not here are free
	for name, drafts := range s.drafts() {
		var best *draft
		for _, d := range drafts {
			v.version.Store(max(v.version.Load(), d.version))
			if d.whole() && (best == nil || d.version > best.version) {
				best = d
			}
		}
		if best == nil {
			markRemains(want, drafts)
			continue
		}
		data := slices.Concat(best.pieces...)
		for i, at := range best.at {
			want[at] = new(cut(name, best.version, data, i))
		}
		v.records[name], c.Records[name] = &record{pages: best.at, dirty: len(best.at)}, data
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
	if err := v.mend(s, want, &c); err != nil {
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

// markRemains counts as lost what is left of a record with no whole version,
// unless that is only a first write which never finished.
func markRemains(want map[int]*page, drafts []*draft) {
	for _, d := range drafts {
		for i, at := range d.at {
			if d.copied && d.pieces[i] != nil {
				want[at] = nil
			}
		}
	}
}

// mend rewrites the pages that are not as wanted, a mirror at a time. Lost ones
// become zeros, which hold no old secret and count as lost for ever.
func (v *Vault) mend(s scan, want map[int]*page, c *Contents) error {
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
			want[at], v.free = new(page), append(v.free, at)
		}
		if s[0][at] == nil || s[1][at] == nil {
			c.Mended++
		}
	}
	for m, f := range v.mirrors {
		for at, have := range s[m][:v.pages] {
			p, sealed := want[at], []byte(nil)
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

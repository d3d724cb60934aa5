package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
)

// Contents is what Open found.
type Contents struct {
	Records map[string][]byte
	// Repaired counts the pages that were torn or damaged in one mirror, and have
	// been restored from the other.
	Repaired int
	// Outdated counts the pages that were older in one mirror than in the other. A crash
	// leaves a few, and restoring only one mirror leaves many.
	Outdated int
	// Lost counts the pages that are gone from both, at this opening or any
	// before. Their records are missing.
	Lost int
}

// A scan is every page of both mirrors. One that is damaged or missing is nil.
type scan [2][]*page

func readError(err error) error {
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

func repairError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the store needs repair, and could not be written; check that the disk has room: %w", err)
}

// A candidate collects the pages of one version of a record, from either mirror.
type candidate struct {
	page         // any one of its pages, for the common header
	at     []int // by index
	pieces [][]byte
	found  int
	copied bool // it reached the second mirror, so the record was once whole
}

func (d *candidate) whole() bool { return d.found == len(d.at) }

// scan fails if the disk fails to read any page. That page may be intact, and newer than its copy.
// Nothing else need show that, so a store that did without it could overwrite the latest records.
func (v *Store) scan() (s scan, err error) {
	var lengths [2]int
	for m, f := range v.mirrors {
		// A killed process may have left writes in the cache. They must be on the
		// disk before the other mirror is changed to match them.
		info, err := f.Stat()
		if err = errors.Join(err, f.Sync()); err != nil {
			return s, err
		}
		lengths[m] = int(min(info.Size()/pageSize, maxPages))
	}

	for m, f := range v.mirrors {
		s[m] = make([]*page, max(lengths[0], lengths[1]))
		if err := v.scanMirror(f, s[m][:lengths[m]]); err != nil {
			return s, readError(err)
		}
	}
	return s, nil
}

// scanMirror reads and decrypts a mirror's pages. A large one is shared among the processors.
func (v *Store) scanMirror(f File, pages []*page) error {
	const leastShare = 4096 // pages
	shares := min(runtime.GOMAXPROCS(0), 1+len(pages)/leastShare)
	errs := make([]error, shares)
	read := func(share int) {
		sealed, scratch := make([]byte, pageSize), make([]byte, plainSize)
		for at := share * len(pages) / shares; at < (share+1)*len(pages)/shares; at++ {
			if n, err := f.ReadAt(sealed, int64(at)*pageSize); n < pageSize {
				errs[share] = cmp.Or(err, io.ErrUnexpectedEOF)
				return
			}
			pages[at] = openPageIn(scratch, v.keys, sealed, at)
		}
	}

	var others sync.WaitGroup
	for share := 1; share < shares; share++ {
		others.Go(func() { read(share) })
	}
	read(0)
	others.Wait()
	return cmp.Or(errs...)
}

// newest returns the later of the two pages at a place, or nil if neither can be read.
func (s scan) newest(at int) *page {
	first, second := s[0][at], s[1][at]
	if first == nil || (second != nil && second.version > first.version) {
		return second
	}
	return first
}

// mixed reports whether the mirrors come from two copies of the store that have both been used.
// Each then has writes that the other lacks. A crash can cause that too, but only among the
// writes of one opening, since every opening begins by making the mirrors equal.
func (s scan) mixed() bool {
	var ahead [2]bool
	openings := map[uint64]bool{}
	for m := range s {
		for at, p := range s[m] {
			other := s[1-m][at]
			if p != nil && other != nil && p.stamp != other.stamp && p.version >= other.version {
				ahead[m] = true
				openings[p.opening] = true
			}
		}
	}
	return ahead[0] && ahead[1] && len(openings) > 1
}

// deleted reports whether a page is the first of a record that the other mirror has since
// deleted. A record's first page keeps its place until then.
func (s scan) deleted(p *page, at int) bool {
	newest := s.newest(at)
	return p.index == 0 && newest.version > p.version && newest.name != p.name
}

// candidates gathers each record's versions. Those of a deleted record lack their first page.
func (s scan) candidates() map[string][]*candidate {
	all := map[string][]*candidate{}
	for m := range s {
		for at, p := range s[m] {
			if p == nil || p.free() || s.deleted(p, at) {
				continue
			}
			i := slices.IndexFunc(all[p.name], func(d *candidate) bool { return d.stamp == p.stamp })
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

// choose returns each record's newest complete version, and the pages that both mirrors should
// hold. There nil marks a loss, and a page that is not listed is free.
func (s scan) choose() (chosen []*candidate, want map[int]*page) {
	all := slices.Concat(slices.Collect(maps.Values(s.candidates()))...)
	slices.SortFunc(all, func(a, b *candidate) int { return cmp.Compare(b.version, a.version) })

	want = map[int]*page{}
	found := map[string]bool{}
	taken := func(at int) bool { return want[at] != nil }
	for _, d := range all {
		if found[d.name] || !d.whole() || slices.ContainsFunc(d.at, taken) {
			continue
		}
		found[d.name] = true
		chosen = append(chosen, d)
		for i, at := range d.at {
			p := d.page
			p.index = i
			p.piece = d.pieces[i]
			want[at] = &p
		}
	}

	// What remains of a record without a complete version is lost, unless it is only a first
	// write that never finished, or the other mirror has since reused its place.
	for _, d := range all {
		for i, at := range d.at {
			remains := d.pieces[i] != nil && !taken(at) && s.newest(at).stamp == d.stamp
			if remains && d.copied && !found[d.name] {
				want[at] = nil
			}
		}
	}
	return chosen, want
}

// recover makes both mirrors hold exactly the records that choose returns. It overwrites no
// intact page of those, so a crash during recovery loses nothing.
func (v *Store) recover() (Contents, error) {
	c := Contents{Records: map[string][]byte{}}
	s, err := v.scan()
	if err != nil {
		return c, err
	}
	if s.mixed() || s.forked() {
		return c, ErrMixed
	}
	if s.tooFarApart() {
		return c, ErrTooFarApart
	}
	v.ancestry = s.nextAncestry()
	v.ancestryDue.Store(true)
	for at := range s[0] {
		if p := s.newest(at); p != nil {
			v.version.Store(max(v.version.Load(), p.version))
		}
	}

	chosen, want := s.choose()
	if len(chosen) == 0 {
		return c, fmt.Errorf("%w: none of its pages can be read", ErrDamaged)
	}
	needed := 0
	for _, d := range chosen {
		v.records[d.name] = &record{pages: d.at, dirty: len(d.at), confirmed: d.stamp}
		c.Records[d.name] = slices.Concat(d.pieces...)
		v.records[d.name].remember(c.Records[d.name])
		needed = max(needed, slices.Max(d.at)+1)
	}

	if size := c.Records[sizeRecord]; size != nil {
		needed = max(needed, int(binary.BigEndian.Uint32(size)))
	} else {
		needed = len(s[0])
	}
	for v.pages = firstPages; v.pages < needed; v.pages *= 2 {
	}
	delete(c.Records, sizeRecord)
	if err := v.repair(s, want, &c); err != nil {
		return c, repairError(err)
	}
	if c.Outdated > 0 {
		v.writeAncestryIfDue() // the repair may have undone the last write of the opening before
	}
	for name, data := range c.Records {
		if len(data) == 0 {
			delete(c.Records, name)
			err = errors.Join(err, v.Delete(name))
		}
	}
	return c, err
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
			want[at] = &page{stamp: s.newest(at).stamp}
			v.free = append(v.free, at)
		}
		if s[0][at] == nil || s[1][at] == nil {
			c.Repaired++
		} else if s[0][at].stamp != s[1][at].stamp {
			c.Outdated++
		}
	}
	for m, f := range v.mirrors {
		for at, have := range s[m][:v.pages] {
			p := want[at]
			sealed := []byte(nil)
			switch {
			case p == nil:
				sealed = make([]byte, pageSize)
			case have == nil || have.stamp != p.stamp || have.name != p.name:
				sealed = p.seal(v.keys, at)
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

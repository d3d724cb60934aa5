// Package boardstore keeps the pages of boards on disk, within a limit on space. A worker of
// position 1 stores the pages that it replicates, one to a file. A gateway stores whole boards,
// and writes many small pages to one file, because it would otherwise sync each of them.
//
// A page is whole or missing, whatever a crash has left. Every byte is checked as it is read, and
// the pages of a damaged file count as missing. A missing page says nothing about its round.
package boardstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// DefaultRoom holds a day of a fault-free network's pages many times over.
const DefaultRoom = 2 << 30

const (
	fileOverhead = 8 << 10 // an allowance for a file's last block, its inode and its name
	maxReads     = 4       // files that are open for reading at one time
)

// A Store is safe for concurrent use. It holds an index of its files in memory, which is
// empty until the first Sweep.
type Store struct {
	folder durable.Folder
	room   int64
	reads  chan struct{} // a semaphore

	mu    sync.Mutex
	index map[uint64][]*file // by round
	used  int64
	// The newest round that Trim has evicted, among the boards whose home is this node and
	// among the others.
	evictedHome  uint64
	evictedOther uint64
}

// A file is an entry of the index. It does not change.
type file struct {
	name string
	size int64
	// header is nil if the file is damaged or temporary. Such a file only takes room, until it is
	// replaced or its round is removed.
	header header
	// failedReads counts the tries in a row to read the file, if they failed. It may be intact, so it is
	// not replaced, and the next Sweep tries again.
	failedReads int
	// doubted asks the next Scrub to read the file, because a reader could not.
	doubted bool
}

func (f *file) unread() bool { return f.failedReads > 0 }

func (f *file) aborted() bool { return f.header != nil && len(f.header) == 0 }

// footprint is what files count against the room. The record of an abort is never evicted.
func footprint(files ...*file) (total int64) {
	for _, f := range files {
		if !f.aborted() {
			total += f.size + fileOverhead
		}
	}
	return total
}

// New returns a store that keeps at most room bytes, in addition to the rounds that Trim spares.
func New(folder durable.Folder, room int64) *Store {
	return &Store{folder: folder, room: room, reads: make(chan struct{}, maxReads), index: map[uint64][]*file{}}
}

// Put syncs some pages, by number, of a board that has total pages. A total of 0 records that
// the round aborted. If a file of that name has twice failed to be read, Put stores a spare beside it, which
// only a folder from durable.WithSpares will read.
func (s *Store) Put(round uint64, total int, pages map[int][]byte) error {
	h, content := encodeFile(total, pages)
	name := h.fileName(round)
	data := durable.WithSums(name, content)

	var err error
	switch old := named(s.filesOf(round), name); {
	case old == nil || !old.unread():
		err = s.folder.Write(name, data)
	case old.failedReads > 1 && durable.MayAddSpare(s.folder, name):
		err = durable.WriteSpare(s.folder, name, content)
	default:
		err = fmt.Errorf("%s cannot be read; delete it if that lasts", name)
	}
	if err == nil {
		s.add(round, &file{name: name, size: int64(len(data)), header: h})
	}
	return err
}

// PutSpare syncs a new copy of a page that was Put alone, and whose file cannot be read. It leaves that
// file as it is. The store's folder must be from durable.WithSpares.
func (s *Store) PutSpare(round uint64, total, page int, boxes []byte) error {
	h, content := encodeFile(total, map[int][]byte{page: boxes})
	return durable.WriteSpare(s.folder, h.fileName(round), content)
}

func (s *Store) add(round uint64, f *file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(round, f.name)
	s.index[round] = append(s.index[round], f)
	s.used += footprint(f)
}

// replace changes an entry of the index, unless its file has been written or removed since.
func (s *Store) replace(round uint64, old, f *file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.index[round], old) {
		s.forget(round, old.name)
		s.index[round] = append(s.index[round], f)
		s.used += footprint(f)
	}
}

// markDamaged makes a file's pages missing, so that they are fetched again.
func (s *Store) markDamaged(round uint64, f *file) {
	s.replace(round, f, &file{name: f.name, size: f.size})
}

// forget takes a file out of the index. The caller holds s.mu.
func (s *Store) forget(round uint64, name string) {
	files := s.index[round]
	if i := slices.IndexFunc(files, func(f *file) bool { return f.name == name }); i >= 0 {
		s.used -= footprint(files[i])
		s.index[round] = slices.Concat(files[:i], files[i+1:]) // a copy, since others may hold the old list
	}
	if len(s.index[round]) == 0 {
		delete(s.index, round)
	}
}

func (s *Store) filesOf(round uint64) []*file {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.index[round]
}

// named returns the file that has a name, or nil.
func named(files []*file, name string) *file {
	for _, f := range files {
		if f.name == name {
			return f
		}
	}
	return nil
}

// Unread reports whether a round has a file that could not be read, and that may have its missing pages.
func (s *Store) Unread(round uint64) bool {
	return slices.ContainsFunc(s.filesOf(round), (*file).unread)
}

// indexed returns the file in which the index has a page, or nil.
func indexed(files []*file, page int) *file {
	for _, f := range files {
		if f.header.has(page) {
			return f
		}
	}
	return nil
}

// Missing lists the pages that the index lacks, of a board that has total pages.
func (s *Store) Missing(round uint64, total int) (pages []int) {
	files := s.filesOf(round)
	for page := range total {
		if indexed(files, page) == nil {
			pages = append(pages, page)
		}
	}
	return pages
}

// Whole reports whether the index has every page of a board, and how many those are. An
// aborted round's board is whole with none. Whole does not touch the disk.
func (s *Store) Whole(round uint64) (total int, ok bool) {
	for _, f := range s.filesOf(round) {
		if f.header != nil {
			return len(f.header), len(s.Missing(round, len(f.header))) == 0
		}
	}
	return 0, false
}

// read opens a file for as long as use takes.
func (s *Store) read(name string, use func(durable.File) error) error {
	s.reads <- struct{}{}
	defer func() { <-s.reads }()

	f, err := s.folder.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	return use(f)
}

// load reads a file's entry for the index.
func (s *Store) load(round uint64, name string) (*file, error) {
	entry := &file{name: name}
	err := s.read(name, func(f durable.File) (err error) {
		entry.size = f.Size()
		if f, err = durable.Checked(name, f); err != nil {
			return err
		}
		entry.header, err = readHeader(f)
		return err
	})
	if name != entry.header.fileName(round) { // it is the temporary file of an unfinished write
		entry.header = nil
	}
	if errors.Is(err, durable.ErrDamaged) {
		err = nil
	}
	if err != nil {
		entry.failedReads = 1
	}
	return entry, err
}

// loadAgain is load for a file that could not be read. It reads all of it, since a bad sector may be anywhere.
func (s *Store) loadAgain(round uint64, old *file) (*file, error) {
	err := durable.Verify(s.folder, old.name)
	switch {
	case err == nil:
		return s.load(round, old.name)
	case errors.Is(err, durable.ErrDamaged):
		return &file{name: old.name, size: old.size}, nil
	default:
		return &file{name: old.name, size: old.size, failedReads: old.failedReads + 1}, err
	}
}

// Page returns a page, which holds no file open between reads. The error is fs.ErrNotExist if the
// page is missing. A page that was Put alone is missing only if the disk says so, even before the
// first Sweep, because a worker's word on that is final.
func (s *Store) Page(round uint64, page int) (_ *io.SectionReader, err error) {
	f := indexed(s.filesOf(round), page)
	if f == nil {
		if f, err = s.load(round, durable.Name(PageFile, round, page)); err != nil {
			return nil, err
		}
	}
	if !f.header.has(page) {
		return nil, fs.ErrNotExist
	}
	return io.NewSectionReader(pageReader{s, round, f, page}, 0, f.header.pageSize(page)), nil
}

// Has reports whether Page would succeed.
func (s *Store) Has(round uint64, page int) bool {
	_, err := s.Page(round, page)
	return err == nil
}

// Leaf returns the leaf that begins at a given box of a page, which is empty past the page's end.
func (s *Store) Leaf(round uint64, page int, box int64) (*io.SectionReader, error) {
	boxes, err := s.Page(round, page)
	if err != nil {
		return nil, err
	}
	from := min(box*onion.BoxSize, boxes.Size())
	return io.NewSectionReader(boxes, from, min(board.LeafSize, boxes.Size()-from)), nil
}

type pageReader struct {
	store *Store
	round uint64
	file  *file
	page  int
}

// ReadAt reads the header each time, because the file may have been evicted and then written
// again with other pages.
func (r pageReader) ReadAt(b []byte, offset int64) (int, error) {
	err := r.store.read(r.file.name, func(f durable.File) error {
		f, err := durable.Checked(r.file.name, f)
		if err != nil {
			return err
		}
		h, err := readHeader(f)
		if err != nil {
			return err
		}
		if !h.has(r.page) {
			return fs.ErrNotExist
		}
		if n, err := f.ReadAt(b, h.offset(r.page)+offset); n < len(b) {
			return errors.Join(io.ErrUnexpectedEOF, err)
		}
		return nil
	})
	if errors.Is(err, durable.ErrDamaged) {
		r.store.markDamaged(r.round, r.file)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		doubted := *r.file
		doubted.doubted = true
		r.store.replace(r.round, r.file, &doubted)
	}
	if err != nil {
		return 0, err
	}
	return len(b), nil
}

// Drop removes a page that was Put alone, if it is here.
func (s *Store) Drop(round uint64, page int) error {
	return s.remove(round, durable.Name(PageFile, round, page))
}

// DropRound removes what the index has of a round.
func (s *Store) DropRound(round uint64) (err error) {
	for _, f := range s.filesOf(round) {
		err = errors.Join(err, s.remove(round, f.name))
	}
	return err
}

// remove forgets a file even if it cannot be removed. The next Sweep then finds it again.
func (s *Store) remove(round uint64, name string) error {
	s.mu.Lock()
	s.forget(round, name)
	s.mu.Unlock()

	if err := s.folder.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Sweep removes everything from before round first, and makes the index agree with the disk.
func (s *Store) Sweep(first uint64) error {
	s.mu.Lock()
	known := maps.Clone(s.index) // taken before the listing, so that a concurrent Put is not forgotten
	s.mu.Unlock()

	names, err := s.folder.List()
	if err != nil {
		return err
	}
	slices.Sort(names)

	s.mu.Lock()
	for round, files := range known {
		for _, f := range files {
			if _, listed := slices.BinarySearch(names, f.name); !listed {
				s.forget(round, f.name)
			}
		}
	}
	s.mu.Unlock()

	for _, name := range names {
		round, ours := durable.RoundOf(name, PageFile)
		switch old := named(known[round], name); {
		case !ours:
		case round < first:
			err = errors.Join(err, s.remove(round, name))
		case old == nil:
			if f, failed := s.load(round, name); !errors.Is(failed, fs.ErrNotExist) {
				s.add(round, f)
			}
		case old.unread():
			if f, failed := s.loadAgain(round, old); !errors.Is(failed, fs.ErrNotExist) {
				s.replace(round, old, f)
			}
		}
	}
	return err
}

// ScrubDue reports whether a round's files should be read again while round open is open. That is
// so when their age in rounds is a power of two, which covers the short life of a reply table, and
// then once in 120 rounds, which is normally an hour.
func ScrubDue(round, open uint64) bool {
	const every = 120
	age := open - round
	return round+1 < open && (age%every == 0 || (age < every && age&(age-1) == 0))
}

// Scrub reads the whole of each file that is due, so that damage is found before a reader needs
// the file. It also reads those that a reader could not. Call it once in each round.
func (s *Store) Scrub(open uint64) (err error) {
	s.mu.Lock()
	index := maps.Clone(s.index)
	s.mu.Unlock()

	for round, files := range index {
		for _, f := range files {
			if f.header == nil || !(f.doubted || ScrubDue(round, open)) {
				continue
			}
			failed := durable.Verify(s.folder, f.name)
			switch {
			case failed == nil && f.doubted:
				s.replace(round, f, &file{name: f.name, size: f.size, header: f.header})
			case errors.Is(failed, durable.ErrDamaged):
				s.markDamaged(round, f)
			case failed != nil && !errors.Is(failed, fs.ErrNotExist):
				s.replace(round, f, &file{name: f.name, size: f.size, failedReads: 1})
			}
			err = errors.Join(err, failed)
		}
	}
	return err
}

// Full reports whether the next Trim may evict boards.
func (s *Store) Full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used >= s.room
}

// Trim evicts rounds until the rest fit the room, but none from round spared on. The oldest
// go first. Boards whose home is elsewhere go before this node's own, until they are down to
// a quarter of the room: that much is kept for desks that are only a little behind. Trim
// returns how many of its own boards it evicted.
func (s *Store) Trim(spared uint64, isHome func(round uint64) bool) (lost int, err error) {
	for _, round := range s.chooseEvictions(spared, isHome) {
		if isHome(round) {
			lost++
		}
		err = errors.Join(err, s.DropRound(round))
	}
	return lost, err
}

func (s *Store) chooseEvictions(spared uint64, isHome func(round uint64) bool) (evicted []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.used <= s.room {
		return nil
	}

	var own, others []uint64
	var usedByOthers int64
	for _, round := range slices.Sorted(maps.Keys(s.index)) {
		switch files := s.index[round]; {
		case round >= spared || slices.ContainsFunc(files, (*file).aborted):
		case isHome(round):
			own = append(own, round)
		default:
			others = append(others, round)
			usedByOthers += footprint(files...)
		}
	}

	for used := s.used; used > s.room && len(own)+len(others) > 0; {
		var round uint64
		if len(own) == 0 || usedByOthers > s.room/4 {
			round = others[0]
			others = others[1:]
			usedByOthers -= footprint(s.index[round]...)
			s.evictedOther = max(s.evictedOther, round)
		} else {
			round = own[0]
			own = own[1:]
			s.evictedHome = max(s.evictedHome, round)
		}
		used -= footprint(s.index[round]...)
		evicted = append(evicted, round)
	}
	return evicted
}

// CrowdedOut reports whether a board has been evicted, or is older than one of its kind that
// has, so that downloading it would be in vain.
func (s *Store) CrowdedOut(round uint64, home bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if home {
		return round <= s.evictedHome
	}
	return round <= s.evictedOther
}

// Package boardstore keeps the pages of boards on disk. A worker of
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

const (
	fileOverhead = 8 << 10 // an allowance for a file's last block, its inode and its name
	maxReads     = 4       // files that are open for reading at one time
)

// A Store is safe for concurrent use. It holds an index of its files in memory, which is
// empty until the first Sweep.
type Store struct {
	folder durable.Folder
	reads  chan struct{} // a semaphore

	mu       sync.Mutex
	index    map[uint64][]*file // by round
	trimmed  uint64             // the newest round that Trim has removed
	scrubbed map[uint64]uint64  // by round: the round that was open when Scrub last read its files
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

// New returns the store in a folder.
func New(folder durable.Folder) *Store {
	return &Store{folder: folder, reads: make(chan struct{}, maxReads), index: map[uint64][]*file{}, scrubbed: map[uint64]uint64{}}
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
}

// replace changes an entry of the index, unless its file has been written or removed since.
func (s *Store) replace(round uint64, old, f *file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.index[round], old) {
		s.forget(round, old.name)
		s.index[round] = append(s.index[round], f)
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

// Sweep removes the rounds that have lapsed, and makes the index agree with the disk.
func (s *Store) Sweep(lapsed func(round uint64) bool) error {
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
		case lapsed(round):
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

// Trim removes the oldest of a gateway's extra copies, until the rest fit the room. A copy is extra if other gateways
// are the board's homes. Those never remove it within its day.
func (s *Store) Trim(room int64, isExtra func(round uint64) bool) (err error) {
	for _, round := range s.excess(room, isExtra) {
		err = errors.Join(err, s.DropRound(round))
	}
	return err
}

func (s *Store) excess(room int64, isExtra func(round uint64) bool) (rounds []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var used int64
	for _, files := range s.index {
		used += footprint(files...)
	}
	if used <= room {
		return nil
	}

	for _, round := range slices.Backward(slices.Sorted(maps.Keys(s.index))) {
		size := footprint(s.index[round]...)
		if size == 0 || !isExtra(round) {
			continue
		}
		room -= size
		if room < 0 {
			rounds = append(rounds, round)
			s.trimmed = max(s.trimmed, round)
		}
	}
	return rounds
}

// Free removes the oldest of the rounds that may go, until so many bytes are free or none is left.
func (s *Store) Free(bytes int64, mayGo func(round uint64) bool) (err error) {
	if bytes <= 0 {
		return nil
	}
	s.mu.Lock()
	rounds := slices.Sorted(maps.Keys(s.index))
	s.mu.Unlock()

	for _, round := range rounds {
		if bytes > 0 && mayGo(round) {
			bytes -= footprint(s.filesOf(round)...)
			err = errors.Join(err, s.DropRound(round))
		}
	}
	return err
}

// CrowdedOut reports whether Trim has removed a round or a later one, so that an extra copy of it would not last.
func (s *Store) CrowdedOut(round uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return round <= s.trimmed
}

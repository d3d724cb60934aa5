package boardstore

import (
	"encoding/json"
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

// The files of an archive, two for each round. They hold only what any reader gets.
const (
	BoxesFile = "boxes" // the board's pages, one after another
	IndexFile = "index" // the pages' lengths; written last, so it proves that the boxes are whole
)

const (
	indexVersion = 1
	writeBatch   = 1 << 20 // bytes that a Download collects before it syncs them
	maxReads     = 4       // files that are open for readers at one time
)

// An Archive is a gateway's copies of whole boards. It is a cache: a copy that is
// missing or has the wrong length is forgotten, and says nothing about its round.
// Only the indexes are held in memory. It is safe for concurrent use.
type Archive struct {
	folder durable.Folder
	room   int64
	reads  chan struct{} // a semaphore

	mu     sync.Mutex
	copies map[uint64]*Copy
	used   int64
	// The newest round that Trim has evicted, among the boards whose home is this
	// gateway and among the others.
	evictedHome  uint64
	evictedOther uint64
}

// A Copy is one round in an archive. It does not change.
type Copy struct {
	archive *Archive
	round   uint64
	index
}

type index struct {
	Version int
	First   int      // the page that the file begins with; page 0 follows the last page
	Boxes   []uint32 // in each page; there are no pages if the round aborted
}

// NewArchive returns an archive that keeps at most room bytes, in addition to the board.Recent
// latest boards. It is empty until Load.
func NewArchive(folder durable.Folder, room int64) *Archive {
	return &Archive{folder: folder, room: room, reads: make(chan struct{}, maxReads), copies: map[uint64]*Copy{}}
}

func boxesName(round uint64) string { return durable.Name(BoxesFile, round, 0) }
func indexName(round uint64) string { return durable.Name(IndexFile, round, 0) }

// Load finds the copies that an earlier process completed, and removes what it left
// unfinished. Call it once, before the first Download.
func (a *Archive) Load() error {
	names, err := a.folder.List()
	for _, name := range names {
		if round, ok := durable.RoundOf(name, IndexFile); ok && name == indexName(round) {
			a.load(round)
		}
	}

	for _, name := range names {
		round, ours := archivedRound(name)
		temporary := name != indexName(round) && name != boxesName(round)
		if ours && (temporary || a.Get(round) == nil) {
			err = errors.Join(err, a.remove(name))
		}
	}
	return err
}

func archivedRound(name string) (uint64, bool) {
	if round, ok := durable.RoundOf(name, IndexFile); ok {
		return round, true
	}
	return durable.RoundOf(name, BoxesFile)
}

func (a *Archive) load(round uint64) {
	c := &Copy{archive: a, round: round}
	text, err := durable.Read(a.folder, indexName(round))
	if err != nil || json.Unmarshal(text, &c.index) != nil || c.Version != indexVersion {
		return
	}

	if !c.Aborted() {
		file, err := a.folder.Open(boxesName(round))
		if err != nil {
			return
		}
		defer file.Close()
		if file.Size() != c.size() || c.First < 0 || c.First >= c.Pages() {
			return
		}
	}
	a.add(c)
}

func (a *Archive) add(c *Copy) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.forget(c.round)
	a.copies[c.round] = c
	a.used += c.footprint()
}

// forget drops a copy from memory. The caller holds a.mu.
func (a *Archive) forget(round uint64) {
	if c := a.copies[round]; c != nil {
		a.used -= c.footprint()
		delete(a.copies, round)
	}
}

func (a *Archive) remove(names ...string) (err error) {
	for _, name := range names {
		if failed := a.folder.Remove(name); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// Get returns a round's copy, or nil.
func (a *Archive) Get(round uint64) *Copy {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.copies[round]
}

// PutAborted records that a round has no board.
func (a *Archive) PutAborted(round uint64) error { return a.commit(round, index{}) }

func (a *Archive) commit(round uint64, i index) error {
	i.Version = indexVersion
	text, err := json.Marshal(i)
	if err != nil {
		return err
	}
	if err := a.folder.Write(indexName(round), text); err != nil {
		return err
	}

	a.add(&Copy{archive: a, round: round, index: i})
	return nil
}

// Sweep removes everything from before round first. It also forgets the copies whose
// boxes have vanished from the disk, so that they are downloaded again.
func (a *Archive) Sweep(first uint64) error {
	a.mu.Lock()
	before := maps.Clone(a.copies)
	a.mu.Unlock()

	names, err := a.folder.List()
	if err != nil {
		return err
	}
	slices.Sort(names)

	a.mu.Lock()
	for round, c := range before {
		_, present := slices.BinarySearch(names, boxesName(round))
		if round < first || (!present && !c.Aborted()) {
			a.forget(round)
		}
	}
	a.mu.Unlock()

	for _, name := range names {
		if round, ours := archivedRound(name); ours && round < first {
			err = errors.Join(err, a.remove(name))
		}
	}
	return err
}

// Trim evicts boards until the rest fit the room, but none from round spared on.
// The oldest go first. Boards whose home is elsewhere go before this gateway's own,
// until they are down to a quarter of the room: that much is kept for desks that
// are only a little behind. Trim returns how many of its own boards it evicted.
func (a *Archive) Trim(spared uint64, isHome func(round uint64) bool) (lost int, err error) {
	for _, round := range a.evict(spared, isHome) {
		if isHome(round) {
			lost++
		}
		err = errors.Join(err, a.remove(indexName(round), boxesName(round)))
	}
	return lost, err
}

func (a *Archive) evict(spared uint64, isHome func(round uint64) bool) (evicted []uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.used <= a.room {
		return nil
	}

	var own, others []uint64
	var usedByOthers int64
	for _, round := range slices.Sorted(maps.Keys(a.copies)) {
		switch c := a.copies[round]; {
		case round >= spared || c.Aborted():
		case isHome(round):
			own = append(own, round)
		default:
			others = append(others, round)
			usedByOthers += c.footprint()
		}
	}

	for a.used > a.room && len(own)+len(others) > 0 {
		var round uint64
		if len(own) == 0 || usedByOthers > a.room/4 {
			round = others[0]
			others = others[1:]
			usedByOthers -= a.copies[round].footprint()
			a.evictedOther = max(a.evictedOther, round)
		} else {
			round = own[0]
			own = own[1:]
			a.evictedHome = max(a.evictedHome, round)
		}
		a.forget(round)
		evicted = append(evicted, round)
	}
	return evicted
}

// CrowdedOut reports whether a board has been evicted, or is older than one of its
// kind that has, so that downloading it would be in vain.
func (a *Archive) CrowdedOut(round uint64, home bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if home {
		return round <= a.evictedHome
	}
	return round <= a.evictedOther
}

// Aborted reports whether the round has no board.
func (c *Copy) Aborted() bool { return len(c.Boxes) == 0 }

// Pages is how many pages the board has.
func (c *Copy) Pages() int { return len(c.Boxes) }

func (c *Copy) pageSize(page int) int64 { return int64(c.Boxes[page]) * onion.BoxSize }

func (c *Copy) size() (total int64) {
	for page := range c.Boxes {
		total += c.pageSize(page)
	}
	return total
}

// footprint is what a copy counts against the room. Aborted rounds are never evicted.
func (c *Copy) footprint() int64 {
	if c.Aborted() {
		return 0
	}
	return c.size() + 2*blockSize
}

// Leaf returns the leaf that begins at a given box of a page, which is empty past the
// page's end. It holds no file open between reads, and fails if the copy has been
// evicted meanwhile.
func (c *Copy) Leaf(page int, box int64) *io.SectionReader {
	var start int64
	for before := c.First; before != page; before = (before + 1) % c.Pages() {
		start += c.pageSize(before)
	}

	from := min(box*onion.BoxSize, c.pageSize(page))
	return io.NewSectionReader(c, start+from, min(board.LeafSize, c.pageSize(page)-from))
}

// ReadAt reads from the copy's file.
func (c *Copy) ReadAt(b []byte, offset int64) (int, error) {
	a := c.archive
	a.reads <- struct{}{}
	defer func() { <-a.reads }()

	file, err := a.folder.Open(boxesName(c.round))
	if err != nil {
		return 0, err
	}
	defer file.Close()

	n, err := file.ReadAt(b, offset)
	if n < len(b) {
		return 0, fmt.Errorf("read a board: %w", errors.Join(io.ErrUnexpectedEOF, err))
	}
	if a.Get(c.round) != c { // a later download may order the pages differently
		return 0, errors.New("the board was evicted")
	}
	return n, nil
}

// A Download writes one board to an archive, through a buffer of bounded size. A
// round may have one at a time.
type Download struct {
	archive *Archive
	round   uint64
	index   index
	buffer  []byte
	created bool
}

// Download begins a copy. Its leaves must be added in order from page first, with
// page 0 after the last page.
func (a *Archive) Download(round uint64, pages, first int) *Download {
	return &Download{archive: a, round: round, index: index{First: first, Boxes: make([]uint32, pages)}}
}

// Add appends a leaf to a page.
func (d *Download) Add(page int, leaf []byte) error {
	d.index.Boxes[page] += uint32(len(leaf) / onion.BoxSize)
	d.buffer = append(d.buffer, leaf...)
	if len(d.buffer) < writeBatch {
		return nil
	}
	return d.flush()
}

func (d *Download) flush() error {
	write := d.archive.folder.Append
	if !d.created {
		write = d.archive.folder.Write
	}
	d.created = true

	err := write(boxesName(d.round), d.buffer)
	d.buffer = d.buffer[:0]
	return err
}

// Finish makes the copy visible to readers, and to the next process.
func (d *Download) Finish() error {
	if err := d.flush(); err != nil {
		return err
	}
	return d.archive.commit(d.round, d.index)
}

// Abandon removes what was written. What it fails to remove, Load or Sweep will.
func (d *Download) Abandon() {
	if d.created {
		d.archive.remove(indexName(d.round), boxesName(d.round))
	}
}

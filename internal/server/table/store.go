package table

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/table"
)

const (
	filePrefix = "block-"

	// maxTaken is how many blocks of one desk a server takes from one origin between two manifests.
	// An empty server needs two, and an upload may be cut off and repeated.
	maxTaken = 3
	// fromDesk is the origin of an upload. That of a copy is the sender's position.
	fromDesk = 0
)

// A version is a head with its hash. Of one desk's versions, the greatest by issue and hash is served,
// so servers agree even about a desk that sends each of them another block.
type version struct {
	table.Head
	hash table.Hash
}

func versionOf(h table.Head) version { return version{h, h.Hash()} }

func (v version) exceeds(other version) bool {
	return cmp.Or(cmp.Compare(v.Issue, other.Issue), bytes.Compare(v.hash[:], other.hash[:])) > 0
}

// An issue is a logged manifest. Once it is complete it never changes.
type issue struct {
	manifest  table.Manifest
	permitted []byte // the permit, then the manifest

	complete bool
	blocks   []*table.Block
	heads    []byte
}

type origin struct {
	from int
	desk table.Desk
}

// A store is safe for concurrent use. It deletes blocks only just after a manifest is logged, so
// a block that this server has proposed is still there if that proposal wins.
type store struct {
	Config

	mu     sync.Mutex
	loaded bool
	blocks map[table.Hash]*table.Block
	issues map[uint64]*issue
	taken  map[origin]int
}

func newStore(cfg Config) *store {
	return &store{Config: cfg, blocks: map[table.Hash]*table.Block{}, issues: map[uint64]*issue{}, taken: map[origin]int{}}
}

// FileName is where in its data folder a server keeps the block whose head has that hash.
func FileName(hash table.Hash) string { return fmt.Sprintf("%s%x", filePrefix, hash) }

// load reads the blocks on the disk, and deletes those that are damaged or half written. It returns how many are left.
func (s *store) load() int {
	names, err := s.Disk.List()
	if err != nil {
		s.Log.Warn("could not list the table's blocks", "err", err)
	}
	blocks := map[table.Hash]*table.Block{}
	for _, name := range names {
		if !strings.HasPrefix(name, filePrefix) {
			continue
		}
		b, err := s.read(name)
		if err != nil || name != FileName(b.Hash()) {
			s.Log.Warn("a block is unreadable, and will be copied again", "file", name, "err", err)
			s.Disk.Remove(name)
			continue
		}
		blocks[b.Hash()] = b
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.blocks = blocks
	s.loaded = true
	return len(blocks)
}

func (s *store) read(name string) (*table.Block, error) {
	f, err := s.Disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return table.ReadBlock(bufio.NewReaderSize(io.NewSectionReader(f, 0, f.Size()), 1<<18), s.Net.ID, nil)
}

func encode(b *table.Block) []byte {
	buffer := bytes.NewBuffer(make([]byte, 0, table.BlockSize(b.Rows)))
	b.Encode(buffer)
	return buffer.Bytes()
}

// add keeps a block. If the disk fails it returns an error, but still serves the block from memory.
func (s *store) add(b *table.Block) error {
	err := s.Disk.Write(FileName(b.Hash()), encode(b))
	if err != nil {
		s.Log.Warn("could not save a block", "err", err)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.blocks[b.Hash()] = cmp.Or(s.blocks[b.Hash()], b)
	return err
}

// heads encodes those of all the blocks. It reports false until the disk has been read.
func (s *store) heads() (all []byte, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.blocks {
		all = append(all, b.Head.Encode()...)
	}
	return all, s.loaded
}

// listed reports whether an issue has room for a block. A desk that was given more rows keeps its old block.
func (s *store) listed(h table.Head, issue uint64) bool {
	desk, ok := s.Net.At(issue).Desk(h.Desk[:])
	return ok && h.Rows <= desk.Rows
}

// suits reports whether an issue's manifest may name a block.
func (s *store) suits(h table.Head, issue uint64) bool {
	return s.listed(h, issue) && h.Issue <= issue && issue-h.Issue <= uint64(table.BlockLife/s.Net.Period)
}

// greatest returns each desk's greatest block that suits an issue, among the allowed ones
// unless that is nil. The lock must be held.
func (s *store) greatest(issue uint64, allowed map[table.Hash]bool) map[table.Desk]version {
	best := map[table.Desk]version{}
	for hash, b := range s.blocks {
		v := version{b.Head, hash}
		if s.suits(b.Head, issue) && (allowed == nil || allowed[hash]) && v.exceeds(best[b.Desk]) {
			best[b.Desk] = v
		}
	}
	return best
}

// named reports whether a logged manifest has a block. The lock must be held.
func (s *store) named(hash table.Hash) bool {
	for _, i := range s.issues {
		if slices.ContainsFunc(i.manifest.Blocks, func(e table.Entry) bool { return e.Hash == hash }) {
			return true
		}
	}
	return false
}

// wants reports whether a block is worth fetching from a position.
func (s *store) wants(position int, v version) bool {
	times := table.TimetableOf(s.Net)
	present := times.IssueAt(s.Now())

	s.mu.Lock()
	defer s.mu.Unlock()
	improves := func(issue uint64) bool { return s.suits(v.Head, issue) && v.exceeds(s.greatest(issue, nil)[v.Desk]) }
	switch {
	case s.blocks[v.hash] != nil:
		return false
	case s.named(v.hash):
		return true
	default:
		return s.taken[origin{position, v.Desk}] < maxTaken && (improves(present) || improves(present+times.Rounds))
	}
}

// take counts a block against its origin's limit, and reports whether it is within that.
func (s *store) take(from int, desk table.Desk) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.loaded {
		return false
	}
	s.taken[origin{from, desk}]++
	return s.taken[origin{from, desk}] <= maxTaken
}

// proposal makes an issue's manifest. It prefers the blocks that another zone has too, because
// a server that lacks one block of the logged manifest can answer nobody.
func (s *store) proposal(issue uint64, elsewhere map[table.Hash]bool) table.Manifest {
	s.mu.Lock()
	defer s.mu.Unlock()
	chosen := s.greatest(issue, nil)
	maps.Copy(chosen, s.greatest(issue, elsewhere))

	m := table.Manifest{Issue: issue}
	byDesk := func(a, b version) int { return bytes.Compare(a.Desk[:], b.Desk[:]) }
	for _, v := range slices.SortedFunc(maps.Values(chosen), byDesk) {
		m.Blocks = append(m.Blocks, v.Entry())
	}
	return m
}

// log notes a logged manifest.
func (s *store) log(m table.Manifest, permitted []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.issues[m.Issue] = &issue{manifest: m, permitted: permitted}
}

// isLogged reports whether the server has a permit that clients would accept for an issue. It needs
// another once it has a new key, or an edition gives the position one.
func (s *store) isLogged(issue uint64) bool {
	s.mu.Lock()
	logged := s.issues[issue]
	s.mu.Unlock()
	if logged == nil {
		return false
	}
	_, err := table.VerifyManifest(logged.permitted, s.Net, s.Self.Position, s.key(), issue)
	return err == nil
}

// prune keeps the newest logged issue and the one before, and each desk's greatest block for the next.
func (s *store) prune(newest, length uint64) {
	var unused []string
	s.mu.Lock()
	clear(s.taken)
	maps.DeleteFunc(s.issues, func(i uint64, _ *issue) bool { return i != newest && i+length != newest })
	next := s.greatest(newest+length, nil)
	for hash, b := range s.blocks {
		if !s.named(hash) && next[b.Desk].hash != hash {
			delete(s.blocks, hash)
			unused = append(unused, FileName(hash))
		}
	}
	s.mu.Unlock()

	for _, name := range unused {
		if err := s.Disk.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.Log.Warn("could not remove an old block", "err", err)
		}
	}
}

// issue returns nil unless that issue is logged, and all of its blocks are here.
func (s *store) issue(number uint64) *issue {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.issues[number]
	if i == nil || i.complete {
		return i
	}

	var blocks []*table.Block
	for _, e := range i.manifest.Blocks {
		b := s.blocks[e.Hash]
		if b == nil || b.Rows != e.Rows { // a stolen server can propose anything
			return nil
		}
		blocks = append(blocks, b)
	}
	for _, b := range blocks {
		i.heads = append(i.heads, b.Head.Encode()...)
	}
	i.blocks = blocks
	i.complete = true
	return i
}

func (s *store) block(hash table.Hash) *table.Block {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.blocks[hash]
}

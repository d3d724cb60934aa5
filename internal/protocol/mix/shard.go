package mix

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/harborline/deaddrop/internal/crypto/hmac16"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A Shard peels one input shard. It is for one goroutine.
type Shard struct {
	// AfterInput, if set, is called by Scatter once the input is no longer read, and before the cells are made.
	AfterInput func()
	// Digester may be replaced before the first Peel, by one that others use on the same input.
	Digester *Digester

	memory    *arena.Arena
	round     *Round
	index     int
	opener    *onion.Opener
	noise     []byte
	noiseTags []tag

	input   []byte // what has been peeled so far
	results []byte // what was inside each onion's layer, after the early part
	keys    []onion.ReplyKey
	tags    []tag
	opened  []bool
	// original is, for each onion, the first one with the same bytes. Only that
	// one is opened and tagged: otherwise 100,000 copies each of two onions would
	// show, in milliseconds, whether they share a mailbox.
	original []int32
	seen     DuplicateTable
	compared int // how many onions seen has been given
	order    orderCheck

	early  prefix
	places []place // of the onions that have been scattered
}

// NewShard makes the shard's part of the noise, so that no shard can exist without it.
func (r *Round) NewShard(index int) *Shard {
	s := &Shard{round: r, index: index, opener: r.opener.In(index), noise: r.makeNoise(index)}
	size := r.resultSize()
	s.Digester = new(Digester)
	s.memory = r.Memory
	s.seen.Memory = r.Memory
	s.noiseTags = arena.Make[tag](r.Memory, len(s.noise)/size)
	parallel(len(s.noiseTags), 4096, func(from, to int) {
		r.tag(s.noiseTags[from:to], s.noise[from*size:], func(int) bool { return true })
	})
	return s
}

// Reserve makes room for an input of n onions that will come in parts.
func (s *Shard) Reserve(n int) {
	s.results = reserve(s.memory, s.results, (n-s.early.len)*s.round.resultSize())
	s.keys = reserve(s.memory, s.keys, n)
	s.tags = reserve(s.memory, s.tags, n)
	s.opened = reserve(s.memory, s.opened, n)
	s.original = reserve(s.memory, s.original, n)
}

// reserve leaves no secrets behind in a buffer that it replaces.
func reserve[T any](memory *arena.Arena, s []T, n int) []T {
	if n <= cap(s) {
		return s
	}
	defer arena.Free(memory, &s)
	return append(arena.Make[T](memory, max(n, cap(s)*5/4))[:0], s...)
}

// Peel opens an input, or as much of it as has arrived. Work on a prefix that an
// earlier call saw is kept, and all of it is dropped if the prefix has changed.
//
// The input need not be logged yet: each distinct onion costs the same work,
// whatever it holds and whichever bucket it will go to.
func (s *Shard) Peel(input []byte) {
	input = input[:len(input)-len(input)%s.round.inputSize()]
	if !bytes.HasPrefix(input, s.early.onions) {
		return
	}

	var hashing sync.WaitGroup
	hashing.Go(func() { s.Digester.Advance(input) })
	s.openNew(input)
	hashing.Wait()
}

// openNew opens the onions of input that have not been opened yet. It must begin with the early part.
func (s *Shard) openNew(input []byte) {
	r := s.round
	n := len(input) / r.inputSize()
	done := min(n, len(s.keys))
	if same := done * r.inputSize(); !bytes.Equal(input[:same], s.input[:same]) {
		done = s.early.len
	}
	if done < len(s.keys) {
		s.seen.forget(done)
		s.compared = min(s.compared, done)
		clear(s.keys[done:]) // Erase will not reach them if the input has shrunk
	}

	s.Reserve(n)
	s.input = input
	s.results = s.results[:(n-s.early.len)*r.resultSize()]
	s.keys = s.keys[:n]
	s.tags = s.tags[:n]
	s.opened = s.opened[:n]
	s.original = s.original[:n]

	s.findOriginals(done)
	parallel(n-done, onion.Batch, func(from, to int) { s.open(done+from, done+to) })
}

// findOriginals sets original, for the onions from an index on.
func (s *Shard) findOriginals(from int) {
	if bytes.HasPrefix(s.order.onions, s.input) { // onions whose tags increase all differ
		for k := from; k < len(s.original); k++ {
			s.original[k] = int32(k)
		}
		return
	}

	size := s.round.inputSize()
	s.seen.Reserve(cap(s.original))
	for sealed, hash := range s.seen.Hashed(s.input[s.compared*size:len(s.original)*size], size) {
		first, found := s.seen.Find(s.input, sealed, hash)
		if !found {
			first = s.compared
			s.seen.Add(hash, first)
		}
		s.original[s.compared] = int32(first)
		s.compared++
	}
}

// open peels and tags a range of the input, except for the duplicates in it.
func (s *Shard) open(from, to int) {
	r := s.round
	for k := from; k < to; k++ {
		s.opened[k] = int(s.original[k]) == k
	}
	in := r.inputSize()
	out := r.resultSize()
	results := s.results[(from-s.early.len)*out:][:(to-from)*out]
	s.opener.OpenBatch(results, s.input[from*in:to*in], s.keys[from:to], s.opened[from:to])
	r.tag(s.tags[from:to], results, func(k int) bool { return s.opened[from+k] })

	var junk hmac16.MAC
	defer junk.Erase()
	junk.Key(r.junkKey)
	for k := from; k < to; k++ {
		if !s.opened[k] && int(s.original[k]) == k {
			// An onion that does not open still needs a reply key, which is derived from its
			// bytes. Zeros sealed under it look like any other reply, and duplicates get equal
			// replies, as those of a valid onion do.
			var key [1][32]byte
			junk.Sum(key[:], item(s.input, in, k))
			s.keys[k] = key[0]
		}
	}
}

// tag sets the tags of the wanted results. The last position tags only the mailbox, except
// that a knock's tag also covers its body. Knocks therefore spread over the buckets and are
// never matched. Every result costs the same work.
func (r *Round) tag(tags []tag, results []byte, wanted func(k int) bool) {
	var cores [hmac16.Lanes]onion.Core
	defer clear(cores[:])

	tagAll(tags, r.shuffleKey, func(k, lane int) []byte {
		if !wanted(k) {
			return nil
		}
		result := item(results, r.resultSize(), k)
		if r.Last() {
			return r.tagText(&cores[lane], result)
		}
		return result
	})
}

// tagAll sets each tag to the keyed hash of its text, and skips those whose text
// is nil. Texts are hashed in groups, and lane is a text's place in its group.
func tagAll(tags []tag, key ShuffleKey, text func(k, lane int) []byte) {
	var (
		mac   hmac16.MAC
		index [hmac16.Lanes]int
		texts [hmac16.Lanes][]byte
		sums  [hmac16.Lanes][32]byte
	)
	defer mac.Erase()
	mac.Key(key)

	for k := 0; k < len(tags); {
		n := 0
		for ; k < len(tags) && n < hmac16.Lanes; k++ {
			index[n] = k
			texts[n] = text(k, n)
			if texts[n] != nil {
				n++
			}
		}
		if n > 0 {
			mac.Sum(sums[:n], texts[:n]...)
		}
		for i, k := range index[:n] {
			tags[k] = readTag(sums[i][:])
		}
	}
}

// tagText returns a core with its body zeroed, unless it is a knock.
func (r *Round) tagText(text *onion.Core, core []byte) []byte {
	le := binary.LittleEndian
	mask := -r.isKnock(core)
	copy(text[:onion.MailboxSize], core)
	for at := onion.MailboxSize; at < onion.CoreSize; at += 8 {
		le.PutUint64(text[at:], le.Uint64(core[at:])&mask)
	}
	return text[:]
}

// isKnock is 1 or 0, in constant time.
func (r *Round) isKnock(core []byte) uint64 {
	le := binary.LittleEndian
	differ := (le.Uint64(core) ^ le.Uint64(r.board[:])) | (le.Uint64(core[8:]) ^ le.Uint64(r.board[8:]))
	return (differ|-differ)>>63 ^ 1
}

// result is the k'th of the opened onions followed by the noise.
func (s *Shard) result(k int32) []byte {
	if n := len(s.keys); int(k) >= n {
		return item(s.noise, s.round.resultSize(), int(k)-n)
	}
	return item(s.results, s.round.resultSize(), int(k)-s.early.len)
}

func (s *Shard) body(e entry) []byte { return s.result(e.index)[onion.MailboxSize:] }

// tagged returns an entry for each of a part's opened onions and noise onions, in order of tag.
func (s *Shard) tagged(p part) []entry {
	entries := arena.Make[entry](s.memory, len(s.tags)-s.early.len+len(s.noiseTags))[:0]
	for k := s.early.len; k < len(s.tags); k++ {
		if s.opened[k] {
			entries = append(entries, entry{s.tags[k], int32(k)})
		}
	}
	for k, t := range s.noiseTags {
		if p.hasNoise(k) {
			entries = append(entries, entry{t, int32(len(s.tags) + k)})
		}
	}
	sortByTag(s.memory, entries)
	return entries
}

// Peeled is a scattered shard: its cells, and what is needed to return its replies.
type Peeled struct {
	// Cells holds one cell for each bucket.
	Cells [][]byte

	memory *arena.Arena
	shape  Shape
	source Source
	keys   []onion.ReplyKey
	places []place // where each onion's answer will be
	slots  int     // in each back cell
}

type place struct{ bucket, slot int32 }

// nowhere is the place of an onion that did not open.
var nowhere = place{-1, -1}

// Scatter peels the whole input, and distributes it and the noise into padded cells.
// It leaves out what ScatterEarly took. Only Erase may follow.
//
// It refuses any input but the logged one before it sorts anything. Whether a cell
// overflows, and how long the sorting takes, depend on the shuffle. A neighbour who
// could try inputs of its choice would learn from them which bucket holds an onion.
func (s *Shard) Scatter(input []byte, logged Input) (*Peeled, error) {
	if err := s.checkLogged(input, logged); err != nil {
		return nil, err
	}
	return s.scatter(input, logged.Source(s.index))
}

func (s *Shard) scatter(input []byte, source Source) (*Peeled, error) {
	r := s.round
	s.openNew(input)
	if s.AfterInput != nil {
		s.AfterInput()
	}

	part := wholeShard
	if s.early.record != (Digest{}) {
		part = latePart
	}
	cells, err := s.distribute(part, source)
	if err != nil {
		return nil, err
	}

	_, slots := s.backSlots(part)
	p := &Peeled{Cells: cells, memory: s.memory, shape: r.Shape, source: source, keys: s.keys, places: s.places, slots: slots}
	for k, first := range s.original {
		p.keys[k] = p.keys[first]
		p.places[k] = p.places[first]
	}
	s.keys, s.places = nil, nil // they are p's now
	return p, nil
}

// backSlots returns the range of slots that answer a part, in each back cell. The part ends with the last onion that was peeled.
func (s *Shard) backSlots(p part) (from, to int) {
	if p == wholeShard {
		return 0, s.round.Slots(len(s.keys))
	}
	half := s.round.Half()
	if p == latePart {
		from = half.Slots(s.early.len)
	}
	return from, from + half.Slots(len(s.keys)-s.early.len)
}

// distribute makes a part's cells, and notes the places of its onions.
func (s *Shard) distribute(p part, source Source) ([][]byte, error) {
	r := s.round
	s.places = reserve(s.memory, s.places, cap(s.keys))
	for len(s.places) < len(s.keys) {
		s.places = append(s.places, nowhere)
	}

	entries := s.tagged(p)
	defer arena.Free(s.memory, &entries)
	start := func(j int) int {
		return sort.Search(len(entries), func(k int) bool { return entries[k].bucket(r.Buckets) >= j })
	}

	from, to := s.backSlots(p)
	cells := make([][]byte, r.Buckets)
	used := make([]int, r.Buckets)
	r.overSecrets(r.Buckets, 1, func(j, _ int) {
		cells[j] = arena.Make[byte](s.memory, headerSize+(to-from)*r.slotSize())
		used[j] = s.fillCell(cells[j][headerSize:], place{int32(j), int32(from)}, entries[start(j):start(j+1)])
	})
	if slices.Contains(used, overflow) {
		return nil, ErrOverflow
	}

	for j, cell := range cells {
		putHeader(cell, source, used[j])
	}
	return cells, nil
}

const overflow = -1

// At the last position, the last byte of a slot is zero or one of these marks.
const (
	overfullMark = 1
	knockMark    = 2
)

// fillCell puts a bucket's sorted entries into a cell's slots, of which the first will be answered at the given place.
// It returns the number of slots that they take, or the constant overflow if they do not fit.
func (s *Shard) fillCell(cell []byte, first place, entries []entry) (used int) {
	r := s.round
	n := len(s.keys)
	slots := len(cell) / r.slotSize()
	for run := range preloadedRuns(entries, s.result) {
		// A run holds the duplicates of one result, which share one slot. At the last
		// position it holds all accesses to one mailbox, which take two slots at most.
		var kept mailbox
		if r.Last() {
			for _, e := range run {
				kept.add(s.body(e))
			}
		} else {
			kept.add(s.result(run[0].index))
		}
		if used+kept.n > slots {
			return overflow
		}
		for _, e := range run {
			if at := (place{first.bucket, first.slot + int32(used)}); int(e.index) < n {
				if kept.n == 2 && bytes.Equal(s.body(e), kept.items[1]) {
					at.slot++
				}
				s.places[e.index] = at
			}
		}
		for _, content := range kept.items[:kept.n] {
			slot := item(cell, r.slotSize(), used)
			r.putKey(slot, run[0].tag)
			if kept.overfull { // the bodies in an overfull mailbox are never used
				slot[len(slot)-1] = overfullMark
			} else {
				copy(slot[r.keySize():], content)
				if r.Last() {
					slot[len(slot)-1] = knockMark * byte(r.isKnock(s.result(run[0].index)))
				}
			}
			used++
		}
	}
	return used
}

// Erase forgets the opened onions and the noise, whether or not they were scattered.
func (s *Shard) Erase() {
	arena.Free(s.memory, &s.results)
	arena.Free(s.memory, &s.noise)
	arena.Free(s.memory, &s.keys)
	arena.Free(s.memory, &s.tags)
	arena.Free(s.memory, &s.noiseTags)
	arena.Free(s.memory, &s.opened)
	arena.Free(s.memory, &s.original)
	arena.Free(s.memory, &s.places)
	s.seen.Free()
	*s = Shard{}
}

// mailbox holds the distinct bodies in one mailbox: none, one or two. With more it is
// overfull, and takes one slot. The state does not depend on the order of arrival.
type mailbox struct {
	items    [2][]byte // in byte order
	n        int
	overfull bool
}

func (m *mailbox) add(body []byte) {
	switch {
	case m.overfull, m.n > 0 && bytes.Equal(body, m.items[0]), m.n > 1 && bytes.Equal(body, m.items[1]):
	case m.n == 2:
		m.n = 1
		m.overfull = true
	case m.n == 1 && bytes.Compare(body, m.items[0]) < 0:
		m.items = [2][]byte{body, m.items[0]}
		m.n = 2
	default:
		m.items[m.n] = body
		m.n++
	}
}

// Replies seals an answer for each onion of the shard, in the shard's order.
// The answers to this position's noise are dropped. replies is the replies record. The last
// position has no such record, because it makes the answers itself.
func (p *Peeled) Replies(back [][]byte, replies Manifest) ([]byte, error) {
	if p.shape.Last() {
		seal, err := p.Answer(back)
		if err != nil {
			return nil, err
		}
		return seal(), nil
	}

	size := onion.ReplySizeAt(p.shape.Position)
	out := arena.Make[byte](p.memory, len(p.keys)*size)
	if err := p.RepliesInto(func(k int) []byte { return item(out, size, k) }, back, replies); err != nil {
		return nil, err
	}
	return out, nil
}

// RepliesInto is Replies for positions 1 and 2, but copies the reply to onion k to where(k). It calls that once for each onion, concurrently.
func (p *Peeled) RepliesInto(where func(k int) []byte, back [][]byte, replies Manifest) error {
	answer, err := p.answersIn(back, replies)
	if err == nil {
		p.seal(where, answer)
	}
	return err
}

// Answer is the first half of Replies at the last position. It takes each onion's answer from the back cells, on one core.
// The second half, seal, uses all cores, and its time depends only on the number of onions. It must be called once, before Erase.
func (p *Peeled) Answer(back [][]byte) (seal func() []byte, err error) {
	answer, err := p.answersIn(back, make(Manifest, p.shape.Buckets))
	if err != nil {
		return nil, err
	}

	size := onion.ReplySizeAt(p.shape.Position)
	out := arena.Make[byte](p.memory, len(p.keys)*size)
	reply := func(k int) []byte { return item(out, size, k) }
	var group [preloadGroup][]byte
	for from := 0; from < len(p.keys); from += len(group) {
		answers := group[:min(len(group), len(p.keys)-from)]
		for k := range answers {
			answers[k] = answer(from + k)
		}
		preload(answers)
		for k, body := range answers {
			copy(reply(from+k), body)
		}
	}
	return func() []byte {
		p.seal(reply, func(k int) []byte { return reply(k)[:onion.BodySize] })
		return out
	}, nil
}

// answersIn checks the back cells, and returns a function that finds the answer to onion k in them.
func (p *Peeled) answersIn(back [][]byte, replies Manifest) (answer func(k int) []byte, err error) {
	s := p.shape
	if p.source == (Source{}) {
		return nil, errors.New("the shard's keys have been erased")
	}
	if err := replies.check(back, s.Buckets); err != nil {
		return nil, err
	}
	for _, cell := range back {
		if len(cell) != headerSize+p.slots*s.answerSize() {
			return nil, errMalformed
		}
	}

	empty := make([]byte, s.answerSize())
	return func(k int) []byte {
		if at := p.places[k]; at != nowhere {
			return item(back[at.bucket][headerSize:], len(empty), int(at.slot))
		}
		return empty
	}, nil
}

func (p *Peeled) seal(where, answer func(k int) []byte) {
	size := onion.ReplySizeAt(p.shape.Position)
	parallel(len(p.keys), 4096, func(from, to int) {
		var sealed [onion.Batch * onion.ReplySize]byte
		for ; from < to; from += onion.Batch {
			keys := p.keys[from:min(from+onion.Batch, to)]
			onion.SealReplies(sealed[:], p.shape.Position, keys, func(k int) []byte { return answer(from + k) })
			for k := range keys {
				copy(where(from+k), item(sealed[:], size, k))
			}
		}
		clear(sealed[:])
	})
}

// Erase forgets the reply keys and the shard's part of the permutation. Cells
// may still be on their way out, so they last as long as their arena.
func (p *Peeled) Erase() {
	arena.Free(p.memory, &p.keys)
	arena.Free(p.memory, &p.places)
	p.source = Source{} // Replies now refuses
}

package mix

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A Bucket is the cells of one range of tags, from every shard.
type Bucket struct {
	// Output is this position's shuffle key, followed by the next position's input
	// shard. The last position has none.
	Output []byte
	// Board is the last position's part of the board: the knocks' boxes.
	Board []byte
	// Digester may be set before Return, to one that has been given the replies as they arrived.
	Digester *Digester

	memory *arena.Arena
	shape  Shape
	slots  []int    // in each cell
	routes []route  // in the order of Output
	back   [][]byte // at the last position, which makes the answers itself
}

// An origin is where a slot came from, and so where its answer goes.
type origin struct{ cell, slot int32 }

// A route leads from an answer in the reply shard to a slot that it answers.
type route struct {
	origin
	answer int32
}

// Gather merges one cell from each shard, if all were made from the logged input. If that names an early
// record, one early cell from each shard comes before them.
//
// An honest onion is in one shard only, but a dishonest client can upload several
// onions that are identical once peeled. Those duplicates meet here, and leave as one.
func (r *Round) Gather(cells [][]byte, logged Input) (*Bucket, error) {
	s := r.Shape
	slotsOf, err := s.slotsOf(cells, logged)
	if err != nil {
		return nil, err
	}
	b := &Bucket{memory: r.Memory, shape: s, slots: slotsOf}
	slots := 0 // public, unlike the number that are used
	for i, cell := range cells {
		if len(cell) != headerSize+slotsOf[i]*s.slotSize() || usedSlots(cell) > slotsOf[i] {
			return nil, errMalformed
		}
		slots += slotsOf[i]
	}

	entries := arena.Make[entry](b.memory, slots)[:0]
	defer arena.Free(b.memory, &entries)
	origins := arena.Make[origin](b.memory, slots)[:0]
	defer arena.Free(b.memory, &origins)
	size := s.slotSize()
	for i, cell := range cells {
		for k := range usedSlots(cell) {
			entries = append(entries, entry{s.readKey(item(cell[headerSize:], size, k)), int32(len(entries))})
			origins = append(origins, origin{int32(i), int32(k)})
		}
	}
	sortByTag(b.memory, entries)

	contents := func(at origin) []byte { return item(cells[at.cell][headerSize:], size, int(at.slot))[s.keySize():] }
	if s.Last() {
		b.match(entries, origins, contents)
	} else {
		r.settleTies(entries, func(e entry) []byte { return contents(origins[e.index]) })
		b.merge(entries, origins, contents, r.shuffleKey)
	}
	return b, nil
}

// settleTies completes the tags of sorted entries that share a rank, and sorts those. They are a sender's own duplicates,
// and about a dozen couples among 300,000 onions, which the output shows anyway.
func (r *Round) settleTies(entries []entry, result func(entry) []byte) {
	tied := arena.Make[bool](r.Memory, cap(entries))
	defer arena.Free(r.Memory, &tied)
	for k := 1; k < len(entries); k++ {
		if entries[k].hi == entries[k-1].hi {
			tied[k-1], tied[k] = true, true
		}
	}

	const chunk = 2048
	parallel(len(entries), chunk, func(from, to int) {
		var tags [chunk]tag
		tagAll(tags[:to-from], r.shuffleKey, func(k, _ int) []byte {
			if !tied[from+k] {
				return nil
			}
			return result(entries[from+k])
		})
		for k := from; k < to; k++ {
			if tied[k] {
				entries[k].tag = tags[k-from].within(r.Buckets)
			}
		}
	})
	sortEqualRanks(entries)
}

// merge makes the output, with one onion for each tag.
func (b *Bucket) merge(entries []entry, origins []origin, contents func(origin) []byte, key ShuffleKey) {
	b.routes = arena.Make[route](b.memory, cap(entries))[:0]
	var distinct int32
	for run := range runs(entries) {
		for _, e := range run {
			b.routes = append(b.routes, route{origins[e.index], distinct})
		}
		distinct++
	}

	size := b.shape.resultSize()
	b.Output = arena.Make[byte](b.memory, OutputHeaderSize+int(distinct)*size)
	copy(b.Output, key[:])
	parallel(len(b.routes), 4096, func(from, to int) {
		for k := from; k < to; k++ {
			if r := b.routes[k]; k == 0 || r.answer != b.routes[k-1].answer {
				copy(item(b.Output[OutputHeaderSize:], size, int(r.answer)), contents(r.origin))
			}
		}
	})
}

// match swaps the bodies of each mailbox that holds exactly two distinct ones, into the back cells. Only
// a knock's own duplicates have its tag, so it gets the empty reply. Its box is added to the board.
func (b *Bucket) match(entries []entry, origins []origin, contents func(origin) []byte) {
	var answers [][]byte
	b.back, answers = b.emptyBackCells()
	for run := range preloadedRuns(entries, func(k int32) []byte { return contents(origins[k]) }) {
		var m mailbox
		for _, e := range run {
			slot := contents(origins[e.index])
			m.add(slot[:onion.BodySize])
			m.overfull = m.overfull || slot[onion.BodySize] == overfullMark
		}
		if slot := contents(origins[run[0].index]); slot[onion.BodySize] == knockMark {
			b.Board = append(b.Board, slot[:onion.BodySize]...)
		}
		if m.n != 2 || m.overfull {
			continue
		}

		for _, e := range run {
			at := origins[e.index]
			other := m.items[0]
			if bytes.Equal(contents(at)[:onion.BodySize], other) {
				other = m.items[1]
			}
			copy(item(answers[at.cell], onion.BodySize, int(at.slot)), other)
		}
	}
}

// emptyBackCells returns a back cell for each shard, and the slots in them that answer each cell.
// A late cell's follow those of its shard's early cell.
func (b *Bucket) emptyBackCells() (back, answers [][]byte) {
	size := b.shape.answerSize()
	back = make([][]byte, b.shape.Shards)
	answers = make([][]byte, len(b.slots))
	for i := range back {
		slots := 0
		for c := i; c < len(b.slots); c += len(back) {
			slots += b.slots[c]
		}
		back[i] = arena.Make[byte](b.memory, headerSize+slots*size)

		rest := back[i][headerSize:]
		for c := i; c < len(b.slots); c += len(back) {
			answers[c] = rest[:b.slots[c]*size]
			rest = rest[len(answers[c]):]
		}
	}
	return back, answers
}

// RepliesSize is the length of the reply shard that answers Output.
func (b *Bucket) RepliesSize() int { return b.outputLen() * b.shape.answerSize() }

// outputLen is the number of onions in Output.
func (b *Bucket) outputLen() int {
	return max(0, len(b.Output)-OutputHeaderSize) / b.shape.resultSize()
}

// Return distributes the answers into one back cell for each shard, in the slots that the
// onions came in. replies is the next position's reply shard, or nil at the last position.
func (b *Bucket) Return(replies []byte) ([][]byte, error) {
	s := b.shape
	if len(replies) != b.RepliesSize() {
		return nil, errMalformed
	}
	if s.Last() {
		return b.back, nil
	}

	size := s.answerSize()
	var from Source
	var hashing sync.WaitGroup
	hashing.Go(func() { from = cmp.Or(b.Digester, new(Digester)).SourceOf(replies, size) })

	back, answers := b.emptyBackCells()
	parallel(len(b.routes), 4096, func(from, to int) {
		for _, r := range b.routes[from:to] {
			copy(item(answers[r.cell], size, int(r.slot)), item(replies, size, int(r.answer)))
		}
	})

	hashing.Wait()
	for _, cell := range back {
		putHeader(cell, from, 0)
	}
	return back, nil
}

// Erase forgets the bucket's part of the permutation. Only Output and Board may be used afterwards.
func (b *Bucket) Erase() { arena.Free(b.memory, &b.routes) }

package mix

import (
	"bytes"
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

	memory *arena.Arena
	shape  Shape
	input  Manifest
	// Slots are numbered through the cells, and cell i's begin at starts[i].
	starts []int
	// answers is, for each slot, the index of its answer: in the reply shard, or
	// at the last position in swapped. It is -1 for the empty reply.
	answers []int32
	swapped []byte
}

// Gather merges one cell from each shard, if all were made from the logged
// input. An honest onion is in one shard only, but a dishonest client can upload several
// onions that are identical once peeled. Those duplicates meet here, and leave as one.
func (r *Round) Gather(cells [][]byte, logged Input) (*Bucket, error) {
	s := r.Shape
	input := logged.sources()
	if err := input.check(cells, s.Shards); err != nil {
		return nil, err
	}
	b := &Bucket{memory: r.Memory, shape: s, input: input, starts: make([]int, 1, len(cells)+1)}
	slots := 0 // public, unlike the number that are used
	for i, cell := range cells {
		if len(cell) != s.CellSize(input[i].Len) || usedSlots(cell) > s.Slots(input[i].Len) {
			return nil, errMalformed
		}
		b.starts = append(b.starts, b.starts[i]+usedSlots(cell))
		slots += s.Slots(input[i].Len)
	}

	entries := arena.Make[entry](b.memory, slots)[:0]
	defer arena.Free(b.memory, &entries)
	origins := arena.Make[origin](b.memory, slots)[:0]
	defer arena.Free(b.memory, &origins)
	size := s.slotSize()
	for i, cell := range cells {
		for k := range usedSlots(cell) {
			entries = append(entries, entry{readTag(item(cell[headerSize:], size, k)), int32(len(entries))})
			origins = append(origins, origin{int32(i), int32(k)})
		}
	}
	sortByTag(b.memory, entries, s.Buckets)

	contents := func(e entry) []byte {
		at := origins[e.index]
		return item(cells[at.cell][headerSize:], size, int(at.slot))[tagSize:]
	}
	b.answers = arena.Make[int32](b.memory, slots)
	if s.Last() {
		b.match(entries, contents)
	} else {
		b.merge(entries, contents, r.shuffleKey)
	}
	return b, nil
}

// An origin is where a slot came from.
type origin struct{ cell, slot int32 }

// merge makes the output, with one onion for each tag. It overwrites entries.
func (b *Bucket) merge(entries []entry, contents func(entry) []byte, key ShuffleKey) {
	distinct := entries[:0]
	for run := range runs(entries) {
		for _, e := range run {
			b.answers[e.index] = int32(len(distinct))
		}
		distinct = append(distinct, run[0])
	}

	size := b.shape.resultSize()
	b.Output = arena.Make[byte](b.memory, OutputHeaderSize+len(distinct)*size)
	copy(b.Output, key[:])
	parallel(len(distinct), 4096, func(from, to int) {
		for k := from; k < to; k++ {
			copy(item(b.Output[OutputHeaderSize:], size, k), contents(distinct[k]))
		}
	})
}

// match swaps the bodies of each mailbox that holds exactly two distinct ones. Only a knock's own
// duplicates have its tag, so it gets the empty reply. Its box is added to the board.
func (b *Bucket) match(entries []entry, contents func(entry) []byte) {
	b.swapped = arena.Make[byte](b.memory, len(b.answers)*onion.BodySize)[:0]
	for run := range runs(entries) {
		var m mailbox
		for _, e := range run {
			m.add(contents(e)[:onion.BodySize])
			m.overfull = m.overfull || contents(e)[onion.BodySize] == overfullMark
		}
		if slot := contents(run[0]); slot[onion.BodySize] == knockMark {
			b.Board = append(b.Board, slot[:onion.BodySize]...)
		}
		first := int32(len(b.swapped) / onion.BodySize)
		pair := m.n == 2 && !m.overfull
		if pair {
			b.swapped = append(append(b.swapped, m.items[0]...), m.items[1]...)
		}
		for _, e := range run {
			switch {
			case !pair:
				b.answers[e.index] = -1
			case bytes.Equal(contents(e)[:onion.BodySize], m.items[0]):
				b.answers[e.index] = first + 1
			default:
				b.answers[e.index] = first
			}
		}
	}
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
	var from Source
	var hashing sync.WaitGroup
	if s.Last() {
		replies = b.swapped
	} else {
		hashing.Go(func() { from = SourceOf(replies, s.answerSize()) })
	}

	back := make([][]byte, s.Shards)
	s.overSecrets(s.Shards, 1, func(i, _ int) {
		back[i] = arena.Make[byte](b.memory, s.BackCellSize(b.input[i].Len))
		for k, answer := range b.answers[b.starts[i]:b.starts[i+1]] {
			if answer >= 0 {
				copy(item(back[i][headerSize:], s.answerSize(), k), item(replies, s.answerSize(), int(answer)))
			}
		}
	})

	hashing.Wait()
	for _, cell := range back {
		putHeader(cell, from, 0)
	}
	return back, nil
}

// Erase forgets the bucket's part of the permutation. Only Output and Board may be used afterwards.
func (b *Bucket) Erase() {
	arena.Free(b.memory, &b.answers)
	arena.Free(b.memory, &b.swapped)
	b.starts = nil
}

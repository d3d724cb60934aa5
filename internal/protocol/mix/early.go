package mix

import (
	"crypto/sha256"
	"errors"

	"github.com/harborline/deaddrop/internal/protocol/arena"
)

// Position 1 has most of its input before the deadline, so it may scatter each shard in two parts. The early part
// is the prefix that the early record names, and the late part is the rest. A bucket still gathers once, and its
// output is the same wherever the shards were cut.
//
// The adversary chooses each onion's part, by delaying it. These rules make that harmless:
//
//  1. A prefix is logged before it is sorted.
//  2. A bucket only stores its early cells until it has the late ones.
//  3. Each part has half of the shard's noise.
//  4. An input that does not begin with the prefix is refused, and so is an input record that names another early record.

// A part is what one scatter takes of a shard.
type part int

const (
	wholeShard part = iota
	earlyPart
	latePart
)

// hasNoise reports whether a part has the shard's k'th noise onion. They are dealt to the two parts in turn, two at a time,
// so each has half of the pairs too.
func (p part) hasNoise(k int) bool { return p == wholeShard || (k/2%2 == 0) == (p == earlyPart) }

// Half returns the shape that gives the size of each part's cells, from the length of that part.
func (s Shape) Half() Shape {
	s.maxNoise = 2 * ((s.maxNoise + 3) / 4)
	return s
}

// Digest names an early record in the input record. It is zero for an empty one, which means that shards have one part.
func (m Manifest) Digest() Digest {
	if len(m) == 0 {
		return Digest{}
	}
	return sha256.Sum256(m.appendBinary(nil))
}

// A prefix is the early part of a shard, once it has been scattered.
type prefix struct {
	record Digest
	onions []byte
	len    int // in onions
}

// ScatterEarly makes one early cell for each bucket. input must begin with the shard's prefix in the early record,
// and that much of it must stay unchanged until Scatter. After an error, only Erase may follow.
func (s *Shard) ScatterEarly(input []byte, early Manifest) ([][]byte, error) {
	r := s.round
	if r.Position != 1 || len(early) != r.Shards || s.early.record != (Digest{}) {
		return nil, errors.New("the early record does not fit this shard")
	}
	source := early[s.index]
	if source.Len < 0 || source.Len > len(input)/r.inputSize() {
		return nil, ErrChanged
	}
	input = input[:source.Len*r.inputSize()]
	if s.Digester.SourceOf(input, r.inputSize()) != source {
		return nil, ErrChanged
	}

	s.openNew(input)
	cells, err := s.distribute(earlyPart, source)
	s.early = prefix{early.Digest(), input, source.Len}
	arena.Free(s.memory, &s.results)
	return cells, err
}

// slotsOf checks that a bucket's cells were made from the logged input, and returns how many slots each must have.
// If the shards have two parts, all the early cells come first.
func (s Shape) slotsOf(cells [][]byte, logged Input) (slots []int, err error) {
	input := logged.sources()
	if logged.Early == (Digest{}) {
		for _, shard := range input {
			slots = append(slots, s.Slots(shard.Len))
		}
		return slots, input.check(cells, s.Shards)
	}

	if len(cells) != 2*s.Shards || s.Position != 1 {
		return nil, errMalformed
	}
	if err := input.check(cells[s.Shards:], s.Shards); err != nil {
		return nil, err
	}
	early, err := Sources(cells[:s.Shards])
	if err != nil || early.Digest() != logged.Early {
		return nil, ErrChanged
	}

	slots = make([]int, len(cells))
	for i, shard := range input {
		if shard.Len < early[i].Len {
			return nil, ErrChanged
		}
		slots[i] = s.Half().Slots(early[i].Len)
		slots[s.Shards+i] = s.Half().Slots(shard.Len - early[i].Len)
	}
	return slots, nil
}

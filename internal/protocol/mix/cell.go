package mix

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/arena"
)

var (
	// ErrChanged is a shard, or a cell made from a shard, that the input record does not name.
	ErrChanged = errors.New("the batch differs from the one that is logged for this round")
	// ErrOverflow is a cell with too few slots. The round must abort.
	ErrOverflow = errors.New("a cell overflowed")

	errMalformed = errors.New("malformed piece")
)

// A Digest is a SHA-256.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(d)) {
		return fmt.Errorf("a digest has %d hex digits", hex.EncodedLen(len(d)))
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// A Source identifies a shard that came from outside the position, by its length and digest.
type Source struct {
	Len    int // in items
	Digest Digest
}

// SourceOf returns the Source of a shard of items of the given size.
func SourceOf(shard []byte, size int) Source {
	return Source{len(shard) / size, sha256.Sum256(shard)}
}

// A Manifest identifies several shards, or the parts of one. The replies record is a Manifest.
type Manifest []Source

// A cell, forward or back, is a header followed by slots. Unused slots are zero. The header
// holds the Source that the cell was made from. A forward cell's header also holds the number
// of used slots, which is secret and is hidden only by the connection's encryption.
const headerSize = sha256.Size + 4 + 4

func putHeader(cell []byte, from Source, used int) {
	copy(cell, from.Digest[:])
	binary.BigEndian.PutUint32(cell[sha256.Size:], uint32(from.Len))
	binary.BigEndian.PutUint32(cell[sha256.Size+4:], uint32(used))
}

func usedSlots(cell []byte) int { return int(binary.BigEndian.Uint32(cell[sha256.Size+4:])) }

// cellSource is the shard that a cell says it was made from.
func cellSource(cell []byte) (Source, error) {
	if len(cell) < headerSize {
		return Source{}, errMalformed
	}
	return Source{int(binary.BigEndian.Uint32(cell[sha256.Size:])), Digest(cell)}, nil
}

// Sources returns the Source in each cell's header. For a full set of back cells, that is the
// replies record that the worker should propose.
func Sources(cells [][]byte) (Manifest, error) {
	m := make(Manifest, len(cells))
	for i, cell := range cells {
		var err error
		if m[i], err = cellSource(cell); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// check returns an error unless every cell was made from the shard that the manifest names.
// Everything that leaves a position must pass it.
func (m Manifest) check(cells [][]byte, want int) error {
	if len(m) != want || len(cells) != want {
		return errMalformed
	}
	for i, cell := range cells {
		if from, err := cellSource(cell); err != nil || from != m[i] {
			return ErrChanged
		}
	}
	return nil
}

// A tag is 128 bits of a keyed hash. The probability that two different peeled onions in a round
// have the same tag is about 2^-85.
type tag struct{ hi, lo uint64 }

const tagSize = 16

func readTag(b []byte) tag { return tag{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])} }

func (t tag) put(b []byte) {
	binary.BigEndian.PutUint64(b, t.hi)
	binary.BigEndian.PutUint64(b[8:], t.lo)
}

func (t tag) compare(u tag) int {
	if t.hi != u.hi {
		return cmp.Compare(t.hi, u.hi)
	}
	return cmp.Compare(t.lo, u.lo)
}

// bucket cuts the range of tags into equal parts, so that the output shards,
// one after another, are in order of tag too.
func (t tag) bucket(buckets int) int { return scale(t.hi, buckets) }

// scale maps the range of a uint64 onto [0, n), in order.
func scale(x uint64, n int) int {
	scaled, _ := bits.Mul64(x, uint64(n))
	return int(scaled)
}

// An entry is a tag, and the index of what it tags.
type entry struct {
	tag
	index int32
}

// sortByTag sorts entries in place. Their indexes must differ, and be less than limit. Their tags
// must all be in one of the given number of buckets; pass 1 for tags from the whole range.
//
// The number of entries may be secret, and at the last position the number of distinct tags is one
// less if Alice and Bob talk. So every table is sized by limit, which must be public.
//
// Only one entry with each tag takes part in the sort. A sender can repeat a
// tag of its own 100,000 times, and the time to sort those would otherwise show
// whether Alice's tag lies next to it. The output then shows which onion that is.
func sortByTag(memory *arena.Arena, entries []entry, limit, buckets int) {
	distinct, next := groupByTag(memory, entries, limit)
	defer arena.Free(memory, &next)
	distinct = sortDistinct(memory, distinct, limit, buckets)
	defer arena.Free(memory, &distinct)

	out := entries[:0]
	for _, first := range distinct {
		for k := first.index; k != endOfGroup; k = next[k] {
			out = append(out, entry{first.tag, k})
		}
	}
}

const endOfGroup = -1

// groupByTag overwrites the start of entries with one entry for each tag, and returns those.
// next links the index of each entry to the index of another one with the same tag.
func groupByTag(memory *arena.Arena, entries []entry, limit int) (distinct []entry, next []int32) {
	// An open-addressing hash table of positions in distinct, plus one. Its hash is
	// new each time, so which tags collide in it says nothing about the tags.
	table := arena.Make[int32](memory, 2*limit+1)
	defer arena.Free(memory, &table)
	multiplier := rand.Uint64() | 1

	distinct = entries[:0]
	next = arena.Make[int32](memory, limit)
	for _, e := range entries {
		slot := scale(e.lo*multiplier, len(table))
		for table[slot] != 0 && distinct[table[slot]-1].tag != e.tag {
			slot++
			if slot == len(table) {
				slot = 0
			}
		}
		if table[slot] == 0 {
			distinct = append(distinct, entry{e.tag, endOfGroup})
			table[slot] = int32(len(distinct))
		}
		group := &distinct[table[slot]-1]
		next[e.index] = group.index
		group.index = e.index
	}
	return distinct, next
}

// sortDistinct is a bucket sort for entries whose tags all differ. The tags are uniform over
// their range and no sender can choose them, so one counting pass leaves only tiny groups to
// sort. The result is a new slice, with capacity limit.
func sortDistinct(memory *arena.Arena, entries []entry, limit, buckets int) []entry {
	groups := limit/2 + 1
	// The product's low 64 bits say where a tag lies within its bucket.
	groupOf := func(e entry) int { return scale(e.hi*uint64(buckets), groups) }

	ends := arena.Make[int32](memory, groups+1)
	defer arena.Free(memory, &ends)
	for _, e := range entries {
		ends[groupOf(e)+1]++
	}
	for g := 1; g < len(ends); g++ {
		ends[g] += ends[g-1]
	}

	out := arena.Make[entry](memory, limit)[:len(entries)]
	for _, e := range entries {
		at := &ends[groupOf(e)]
		out[*at] = e
		*at++
	}

	start := int32(0)
	for _, end := range ends {
		if end-start > 1 {
			slices.SortFunc(out[start:end], func(a, b entry) int { return a.compare(b.tag) })
		}
		start = end
	}
	return out
}

// runs yields each stretch of sorted entries that share a tag.
func runs(entries []entry) func(yield func([]entry) bool) {
	return func(yield func([]entry) bool) {
		for rest := entries; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].tag == rest[0].tag {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

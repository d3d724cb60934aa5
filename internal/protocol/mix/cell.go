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

// A Source names a shard that came from outside the position.
type Source struct {
	Len    int // in items
	Digest Digest
}

// SourceOf names a shard of items of the given size.
func SourceOf(shard []byte, size int) Source {
	return Source{len(shard) / size, sha256.Sum256(shard)}
}

// A Manifest names several shards, or the parts of one. The replies record is a
// manifest.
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

// Sources is the replies record to propose for a full set of back cells.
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

// A tag is 128 bits of a keyed hash, so two different results share one with
// probability about 2^-85 a round.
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
func (t tag) bucket(buckets int) int {
	j, _ := bits.Mul64(t.hi, uint64(buckets))
	return int(j)
}

// An entry is a tag, and the index of what it tags.
type entry struct {
	tag
	index int32
}

// sorted returns the entries in order of tag.
//
// Only the first entry with each tag takes part in the sort. A sender can repeat a
// tag of its own 100,000 times, and the time to sort those would otherwise show
// whether Alice's tag lies next to it. The output then shows which onion that is.
func sorted(entries []entry) []entry {
	defer clear(entries) // a copy of the permutation
	distinct, next := groupByTag(entries)
	defer clear(next)
	distinct = sortDistinct(distinct)
	defer clear(distinct)

	out := make([]entry, 0, len(entries))
	for _, first := range distinct {
		for k := first.index; k != endOfGroup; k = next[k] {
			out = append(out, entry{first.tag, entries[k].index})
		}
	}
	return out
}

const endOfGroup = -1

// groupByTag returns each tag once, with the position in entries at which its group
// begins. next links each entry to the following one of its group.
func groupByTag(entries []entry) (distinct []entry, next []int32) {
	// An open-addressing hash table of positions in distinct, plus one. Its hash is
	// new each time, so which tags collide in it says nothing about the tags.
	size := bits.Len(uint(2 * len(entries)))
	table := make([]int32, 1<<size)
	multiplier := rand.Uint64() | 1

	distinct = make([]entry, 0, len(entries))
	next = make([]int32, len(entries))
	for k, e := range slices.Backward(entries) {
		slot := int((e.lo * multiplier) >> (64 - size))
		for table[slot] != 0 && distinct[table[slot]-1].tag != e.tag {
			slot = (slot + 1) & (len(table) - 1)
		}
		if table[slot] == 0 {
			distinct = append(distinct, entry{e.tag, endOfGroup})
			table[slot] = int32(len(distinct))
		}
		group := &distinct[table[slot]-1]
		next[k] = group.index
		group.index = int32(k)
	}
	return distinct, next
}

// sortDistinct is a bucket sort for entries whose tags all differ. The tags are uniform over
// their range and no sender can choose them, so one counting pass leaves only tiny groups to
// sort.
func sortDistinct(entries []entry) []entry {
	defer clear(entries) // a copy of the permutation
	low := ^uint64(0)
	high := uint64(0)
	for _, e := range entries {
		low = min(low, e.hi)
		high = max(high, e.hi)
	}

	groups := bits.Len(uint(len(entries) / 2)) // as a power of two
	shift := max(0, bits.Len64(high-low)-groups)
	ends := make([]int32, 1<<groups+1)
	for _, e := range entries {
		ends[(e.hi-low)>>shift+1]++
	}
	for g := 1; g < len(ends); g++ {
		ends[g] += ends[g-1]
	}

	out := make([]entry, len(entries))
	for _, e := range entries {
		at := &ends[(e.hi-low)>>shift]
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

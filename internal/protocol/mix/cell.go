package mix

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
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

// within stretches a bucket's tags over the whole range. They stay distinct, and keep their order.
func (t tag) within(buckets int) tag { return tag{t.hi * uint64(buckets), t.lo} }

// rank is the first 32 bits of where a tag lies within its bucket.
func (t tag) rank(buckets int) uint32 { return uint32(t.within(buckets).hi >> 32) }

// putKey begins a slot.
func (s Shape) putKey(slot []byte, t tag) {
	if s.Last() {
		t.put(slot)
	} else {
		binary.BigEndian.PutUint32(slot, t.rank(s.Buckets))
	}
}

// readKey returns a slot's tag, or as much of it as the slot has, as tag.within does.
func (s Shape) readKey(slot []byte) tag {
	if s.Last() {
		return readTag(slot).within(s.Buckets)
	}
	return tag{hi: uint64(binary.BigEndian.Uint32(slot)) << 32}
}

// scale maps the range of a uint64 onto [0, n), in order.
func scale(x uint64, n int) int {
	scaled, _ := bits.Mul64(x, uint64(n))
	return int(scaled)
}

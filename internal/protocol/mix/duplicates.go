package mix

import (
	"bytes"
	"hash/maphash"
	"math/bits"
)

// A duplicateTable finds the duplicates in an input. It is an open-addressing hash table that
// holds the first onion with each content. The hash has a random seed, so a sender cannot
// cause collisions. The seed does not affect any result.
type duplicateTable struct {
	seed  maphash.Seed
	slots []firstSeen // a power of two, and at most half are used
}

type firstSeen struct {
	hash uint32
	next int32 // the onion's index plus one; zero in a free slot
}

// reserve makes room for n onions in all.
func (s *duplicateTable) reserve(n int) {
	if s.slots == nil {
		s.seed = maphash.MakeSeed()
	}
	if 2*n >= len(s.slots) {
		s.rebuild(1<<bits.Len(uint(2*n)), n)
	}
}

// forget drops the onions from index n on.
func (s *duplicateTable) forget(n int) { s.rebuild(len(s.slots), n) }

func (s *duplicateTable) rebuild(size, keep int) {
	old := s.slots
	s.slots = make([]firstSeen, size)
	for _, e := range old {
		if e.next != 0 && int(e.next) <= keep {
			*s.find(e.hash, func(int) bool { return false }) = e
		}
	}
}

// find returns the slot of an onion that is the same, or else a free one.
func (s *duplicateTable) find(hash uint32, same func(k int) bool) *firstSeen {
	for at := hash; ; at++ {
		e := &s.slots[at&uint32(len(s.slots)-1)]
		if e.next == 0 || (e.hash == hash && same(int(e.next-1))) {
			return e
		}
	}
}

// first returns the index of the first onion with the bytes of onion k. It must
// be called for each onion in turn.
func (s *duplicateTable) first(input []byte, size, k int) int32 {
	sealed := item(input, size, k)
	hash := uint32(maphash.Bytes(s.seed, sealed))
	e := s.find(hash, func(other int) bool { return bytes.Equal(sealed, item(input, size, other)) })
	if e.next == 0 {
		*e = firstSeen{hash, int32(k + 1)}
	}
	return e.next - 1
}

package mix

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"runtime"

	"github.com/harborline/deaddrop/internal/protocol/arena"
)

// A DuplicateTable finds the duplicates in a growing list of onions. It is an open-addressing hash table that
// holds the first onion with each content. The hash has a random seed, so a sender cannot
// cause collisions. The seed does not affect any result.
type DuplicateTable struct {
	Memory *arena.Arena

	seed  maphash.Seed
	slots []firstSeen // a power of two, and at most three quarters are used
}

type firstSeen struct {
	hash uint32
	next int32 // the onion's index plus one; zero in a free slot
}

// Reserve makes room for n onions in all.
func (s *DuplicateTable) Reserve(n int) {
	if len(s.slots) == 0 {
		s.seed = maphash.MakeSeed()
	}
	if need := n + n/3 + 1; need >= len(s.slots) {
		s.rebuild(1<<bits.Len(uint(need)), n)
	}
}

// Free empties the table.
func (s *DuplicateTable) Free() { arena.Free(s.Memory, &s.slots) }

// forget drops the onions from index n on.
func (s *DuplicateTable) forget(n int) { s.rebuild(len(s.slots), n) }

func (s *DuplicateTable) rebuild(size, keep int) {
	old := s.slots
	defer arena.Free(s.Memory, &old)
	s.slots = arena.Make[firstSeen](s.Memory, size)
	for _, e := range old {
		if e.next != 0 && int(e.next) <= keep {
			s.Add(e.hash, int(e.next-1))
		}
	}
}

func (s *DuplicateTable) slot(at uint32) *firstSeen { return &s.slots[at&uint32(len(s.slots)-1)] }

// Hashed yields each of some onions with its hash. It reads their slots ahead, in groups, because reads
// that follow each other closely wait for memory together.
func (s *DuplicateTable) Hashed(onions []byte, size int) func(yield func([]byte, uint32) bool) {
	return func(yield func([]byte, uint32) bool) {
		var group [32]uint32
		for ; len(onions) > 0; onions = onions[min(len(onions), len(group)*size):] {
			hashes := group[:min(len(group), len(onions)/size)]
			for k := range hashes {
				hashes[k] = uint32(maphash.Bytes(s.seed, item(onions, size, k)))
			}
			var sum int32
			for _, hash := range hashes {
				sum += s.slot(hash).next
			}
			runtime.KeepAlive(sum)

			for k, hash := range hashes {
				if !yield(item(onions, size, k), hash) {
					return
				}
			}
		}
	}
}

// Find returns the index in list of the first onion with the same bytes, if that has been added.
func (s *DuplicateTable) Find(list, sealed []byte, hash uint32) (k int, found bool) {
	for at := hash; s.slot(at).next != 0; at++ {
		e := s.slot(at)
		if e.hash == hash && bytes.Equal(sealed, item(list, len(sealed), int(e.next-1))) {
			return int(e.next - 1), true
		}
	}
	return 0, false
}

// Add notes that the list's k'th onion is the first with its bytes.
func (s *DuplicateTable) Add(hash uint32, k int) {
	at := hash
	for s.slot(at).next != 0 {
		at++
	}
	*s.slot(at) = firstSeen{hash, int32(k + 1)}
}

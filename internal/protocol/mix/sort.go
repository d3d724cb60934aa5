package mix

import (
	"math/rand/v2"

	"github.com/harborline/deaddrop/internal/protocol/arena"
)

// An entry is a tag, and the index of what it tags.
type entry struct {
	tag
	index int32
}

// sortByTag sorts entries in place. It is a radix sort on the first 32 bits of each tag.
//
// The number of entries may be secret. So every table is sized by their capacity, which must be public.
//
// A sender can repeat a tag of its own 100,000 times. The time to sort those must not show whether Alice's
// tag lies next to it, because the output then shows which onion that is. A radix sort does the same work for any keys.
func sortByTag(memory *arena.Arena, entries []entry) {
	n := len(entries)
	space := arena.Make[uint64](memory, 2*cap(entries))
	defer arena.Free(memory, &space)
	unsorted := arena.Make[entry](memory, cap(entries))
	defer arena.Free(memory, &unsorted)

	for k, e := range entries {
		space[k] = e.hi>>32<<32 | uint64(k)
		unsorted[k] = e
	}
	keys := radixSort(space[:n], space[cap(entries):][:n])
	for k, key := range keys {
		entries[k] = unsorted[uint32(key)]
	}
	sortEqualRanks(entries)
}

// sortEqualRanks finishes the sort of entries that are in order of their tags' first 32 bits.
func sortEqualRanks(entries []entry) {
	for from, to := 0, 1; to <= len(entries); to++ {
		if to == len(entries) || entries[to].hi>>32 != entries[from].hi>>32 {
			// A talking pair must cost as little as it can.
			if to-from > 2 || entries[from].tag != entries[to-1].tag {
				sortTies(entries[from:to])
			}
			from = to
		}
	}
}

// radixSort sorts keys by their upper halves. It returns either keys or spare, which must be as long.
func radixSort(keys, spare []uint64) []uint64 {
	const (
		digitBits = 11
		digits    = 1 << digitBits
	)
	var next [3][digits]int32
	for _, key := range keys {
		next[0][key>>32%digits]++
		next[1][key>>(32+digitBits)%digits]++
		next[2][key>>(32+2*digitBits)]++
	}

	for pass := range next {
		next := &next[pass]
		var start int32
		for digit, count := range next {
			next[digit] = start
			start += count
		}

		shift := uint(32+pass*digitBits) % 64
		for _, key := range keys {
			at := &next[key>>shift%digits]
			spare[*at] = key
			*at++
		}
		keys, spare = spare, keys
	}
	return keys
}

// sortTies is a three-way quicksort, for entries whose tags nearly always are all equal. The pivot is
// random, so one other tag among many equal ones almost never costs a second pass.
func sortTies(entries []entry) {
	for len(entries) > 1 {
		pivot := entries[rand.IntN(len(entries))].tag
		less, greater := 0, len(entries)
		for k := 0; k < greater; {
			switch entries[k].compare(pivot) {
			case 0:
				k++
			case -1:
				entries[k], entries[less] = entries[less], entries[k]
				less++
				k++
			default:
				greater--
				entries[k], entries[greater] = entries[greater], entries[k]
			}
		}
		sortTies(entries[:less])
		entries = entries[greater:]
	}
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

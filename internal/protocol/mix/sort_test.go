package mix

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Real tags seldom agree in 32 bits without being equal, so these are made to.
func TestSortByTagOrdersWholeTags(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const buckets = 3
		few := rapid.Uint64Range(0, 3)
		var entries []entry
		for k := range rapid.IntRange(0, 200).Draw(t, "entries") {
			hi := 1<<63 | few.Draw(t, "high")<<rapid.SampledFrom([]int{0, 30, 42, 59}).Draw(t, "shift")
			entries = append(entries, entry{tag{hi, few.Draw(t, "low")}, int32(k)})
		}

		sorted := slices.Clone(entries)
		sortByTag(nil, sorted, buckets)
		if !slices.IsSortedFunc(sorted, func(a, b entry) int { return a.compare(b.tag) }) {
			t.Fatalf("not in order: %x", sorted)
		}
		slices.SortFunc(sorted, func(a, b entry) int { return cmp.Compare(a.index, b.index) })
		if !slices.Equal(sorted, entries) {
			t.Fatal("the entries have changed")
		}
	})
}

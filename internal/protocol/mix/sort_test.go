package mix

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	"pgregory.net/rapid"
)

// Real tags seldom agree in 32 bits without being equal, so these are made to.
func TestSortByTagOrdersWholeTags(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		few := rapid.Uint64Range(0, 3)
		var entries []entry
		for k := range rapid.IntRange(0, 200).Draw(t, "entries") {
			hi := few.Draw(t, "high") << rapid.SampledFrom([]int{0, 30, 42, 53, 62}).Draw(t, "shift")
			entries = append(entries, entry{tag{hi, few.Draw(t, "low")}, int32(k)})
		}

		sorted := slices.Clone(entries)
		sortByTag(nil, sorted)
		if !slices.IsSortedFunc(sorted, func(a, b entry) int { return a.compare(b.tag) }) {
			t.Fatalf("not in order: %x", sorted)
		}
		slices.SortFunc(sorted, func(a, b entry) int { return cmp.Compare(a.index, b.index) })
		if !slices.Equal(sorted, entries) {
			t.Fatal("the entries have changed")
		}
	})
}

// A cell carries only the ranks, so the bucket must tell such results apart itself.
func TestResultsWithOneRankLeaveInOrderOfTag(t *testing.T) {
	r := newChain([3]int{3, 3, 1}).rounds[0]
	var results [2][]byte
	seen := map[[2]int]uint64{}
	result := func(number uint64) []byte {
		return binary.BigEndian.AppendUint64(make([]byte, r.resultSize()-8), number)
	}
	for number := uint64(1); results[0] == nil; number++ {
		mac := hmac.New(sha256.New, r.shuffleKey[:])
		mac.Write(result(number))
		t := readTag(mac.Sum(nil))
		at := [2]int{t.bucket(r.Buckets), int(t.rank(r.Buckets))}
		if other := seen[at]; other != 0 {
			results = [2][]byte{result(other), result(number)}
		}
		seen[at] = number
	}

	for first := range results { // one of the two comes from two shards
		var cells [][][]byte
		var logged Input
		for i := range r.Shards {
			s := openShard(r, i, 1)
			copy(s.results, results[(first+i)%2])
			r.tag(s.tags, s.results, func(int) bool { return true })
			logged.Shards = append(logged.Shards, Manifest{SourceOf(s.input, r.inputSize())})
			cells = append(cells, must(s.scatter(s.input, logged.Source(i))).Cells)
		}

		_, key, outputs := gather(r, cells, logged)
		left := slices.Collect(slices.Chunk(slices.Concat(outputs...), r.resultSize()))
		if len(left) != r.counts.Total()+2 || !slices.EqualFunc(left, mixtest.Upstream(key).Sort(left), bytes.Equal) {
			t.Errorf("%d onions left beside the noise, want 2, in order", len(left)-r.counts.Total())
		}
	}
}

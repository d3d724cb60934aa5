package table

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// This tries every first draw. One that fits must be taken, and one that does not must leave no trace in the
// result. It follows that all pilots that fit are equally likely, whatever the bucket's size.
func TestEveryPilotThatFitsIsEquallyLikely(t *testing.T) {
	taken := make([]bool, RowStep)
	for i := range taken {
		taken[i] = i%4 != 0
	}
	for _, bucket := range [][]tag{nil, {{1}}, {{1}, {2}, {3}}} {
		var fitting []uint16
		for pilot := range math.MaxUint16 + 1 {
			rows := map[int]bool{}
			for _, tag := range bucket {
				if i := tag.index(uint16(pilot), RowStep); !taken[i] {
					rows[i] = true
				}
			}
			if len(rows) == len(bucket) {
				fitting = append(fitting, uint16(pilot))
			}
		}

		for first := range math.MaxUint16 + 1 {
			draws := []uint16{uint16(first), fitting[first%len(fitting)]}
			want := draws[1]
			if _, fits := slices.BinarySearch(fitting, draws[0]); fits {
				want = draws[0]
			}
			got, _ := place(bucket, slices.Clone(taken), func() (pilot uint16) {
				pilot, draws = draws[0], draws[1:]
				return pilot
			})
			if got != want {
				t.Fatalf("a bucket of %d whose first draw is %d gets %d, and not %d", len(bucket), first, got, want)
			}
		}
	}
}

// heads returns the heads of many issues of one full block. The seed is fixed, so they are always the same.
func heads(count int, ids [][]byte) (list []Head) {
	random := rand.NewChaCha8([32]byte{})
	for range count {
		h := Head{Rows: RowStep}
		random.Read(h.Salt[:SaltSize-saltMark])
		h.Pilots = findPilots(ids, h.Salt, h.Rows, pilotDraws(random), func() {})
		list = append(list, h)
	}
	return list
}

// Promise: one copy of a reader's storage, with the public table, does not show that its locator has a row.
func TestHeadsDoNotShowWhetherALocatorHasARow(t *testing.T) {
	ids := contacts(2 * Capacity(RowStep))
	sources, readers := ids[:Capacity(RowStep)], ids[Capacity(RowStep):]
	published := heads(effort.Pick(40, 400), sources)

	for name, sign := range map[string]func(uint16) bool{
		"is among the least":  func(pilot uint16) bool { return pilot < 3 },
		"is below the middle": func(pilot uint16) bool { return pilot < 1<<15 },
	} {
		count := func(ids [][]byte) (n float64) {
			for _, h := range published {
				for _, id := range ids {
					if sign(h.Pilots[newTag(id, h.Salt).bucket(h.Rows)]) {
						n++
					}
				}
			}
			return n
		}
		if a, b := count(sources), count(readers); math.Abs(a-b) > 4*math.Sqrt(a+b) {
			t.Errorf("the pilot %s for %v of the sources' locators, and for %v of the readers'", name, a, b)
		}
	}
}

// Two conversations never share a row, and a reader's random locator sometimes meets one. So whoever has a
// conversation with the desk can test a seized locator against its own.
func TestBugAnotherSourceOfTheDeskCanTestALocator(t *testing.T) {
	if knownbug.Fails(t, "sources met its rows 0 times") {
		return
	}
	ids := contacts(Capacity(RowStep) + 20)
	published := heads(100, ids[:Capacity(RowStep)])
	meetings := func(seized [][]byte) (n int) {
		for _, h := range published {
			for _, id := range seized {
				if slices.ContainsFunc(ids[:4], func(own []byte) bool { return h.Index(own) == h.Index(id) }) {
					n++
				}
			}
		}
		return n
	}
	if sources, readers := meetings(ids[4:24]), meetings(ids[Capacity(RowStep):]); readers > 2*sources+10 {
		t.Errorf("20 sources met its rows %d times, and 20 readers %d times", sources, readers)
	}
}

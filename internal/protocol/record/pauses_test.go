package record

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Whatever workers come and go, a follower keeps a round for Retention commits that were not skipped for
// it, and never takes a round back. It keeps only so many, and a round is denied a pause only for lack of room.
func TestPausesAreExactAndBounded(t *testing.T) {
	const n = netconf.Retention
	rapid.Check(t, func(t *rapid.T) {
		var ledger, follower Commits
		counted := map[uint64]int{}

		for range rapid.IntRange(1, 8).Draw(t, "outages") {
			// The workers that are down store the rounds from before the outage that match a mask.
			began := ledger.Next()
			mask := rapid.SampledFrom([]uint64{0, 1<<64 - 1, 0x5555555555555555, 0xff}).Draw(t, "mask")
			down := func(round uint64) bool { return round < began && mask>>(round%64)&1 == 1 }

			for range rapid.IntRange(1, 30).Draw(t, "commits") {
				next := ledger
				next.Pauses = ledger.NextPauses(n, down)
				for round := range counted {
					skipped := next.skipped(round) > ledger.skipped(round)
					wanted := down(round) && counted[round] < n
					if (skipped && !wanted) || (wanted && !skipped && len(next.Pauses) < MaxPauses) {
						t.Fatalf("round %d: skipped is %v, with the pauses %v", round, skipped, next.Pauses)
					}
					if !skipped {
						counted[round]++
					}
				}
				counted[ledger.Next()] = 0
				next.Rounds = append(slices.Clone(ledger.Rounds), ledger.Next())
				next.Below = ledger.Next() + 1
				ledger = next

				if rapid.Bool().Draw(t, "asks") {
					follower = follower.Apply(ledger.Update(follower.Next()))
					checkKept(t, follower, counted)
					// An answer with no new commit has no pauses, and must not end any.
					checkKept(t, follower.Apply(Commits{Below: follower.Below + 1}), counted)
				}
			}
		}
	})
}

func checkKept(t *rapid.T, list Commits, counted map[uint64]int) {
	for _, n := range []int{netconf.Retention, netconf.Retention + 1} {
		kept := 0
		first := list.FirstOfLatest(n)
		for round, count := range counted {
			if list.AmongLatest(round, n) != (count < n) || (count < n && round < first) {
				t.Fatalf("%d commits count for round %d, and the limit is %d, in %+v", count, round, n, list)
			}
			if count < n {
				kept++
			}
		}
		if kept > n+MaxPauses {
			t.Fatalf("%d rounds are kept", kept)
		}
	}
}

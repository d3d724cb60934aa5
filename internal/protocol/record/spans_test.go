package record

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
)

func drawRounds(t *rapid.T, label string) []uint64 {
	return slices.Sorted(slices.Values(rapid.SliceOfDistinct(rapid.Uint64Range(1, 40), rapid.ID).Draw(t, label)))
}

func TestSpansAreSetsOfRounds(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		left, right := drawRounds(t, "left"), drawRounds(t, "right")
		both := Span{3, 300}.Gaps(left).Intersect(Span{0, 200}.Gaps(right))
		for round := range uint64(301) {
			want := 3 <= round && round < 200 && !slices.Contains(left, round) && !slices.Contains(right, round)
			if both.Has(round) != want {
				t.Fatalf("round %d should be in %v: %v", round, both, want)
			}
		}

		encoded := both.Encode()
		if got, cut := DecodeSpans(encoded), DecodeSpans(encoded[:len(encoded)-1]); !slices.Equal(got, both) || cut != nil {
			t.Fatalf("%v decodes to %v, and without its last byte to %v", both, got, cut)
		}
	})
}

// Promises P4 and P18: deleting commits changes no round's being aborted, for an old follower or a new one.
func TestAFollowerKeepsTheAbortsAmongDeletedCommits(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		commits := drawRounds(t, "commits")
		var ledger, follower Commits
		for _, commit := range commits {
			ledger.Rounds = append(ledger.Rounds, commit)
			ledger.Below = commit + 1
			if len(ledger.Rounds) > 2 {
				ledger = ledger.Forget(ledger.Rounds[0]+1, commit)
			}
			follower = follower.Apply(ledger.Update(follower.Next())).Before(100)

			for _, list := range []Commits{follower, Commits{}.Apply(ledger.Update(1))} {
				for round := range uint64(42) {
					if want := 1 <= round && round < commit && !slices.Contains(commits, round); list.Aborted(round) != want {
						t.Fatalf("round %d of %+v: aborted should be %v", round, list, want)
					}
				}
			}
		}
	})
}

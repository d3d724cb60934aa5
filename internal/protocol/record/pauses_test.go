package record

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Whatever workers come and go, a follower keeps a round for Retention commits that were not skipped for
// it, and never takes a round back. It keeps only so many, and a round loses its pause only for lack of room.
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
					if counted[round] <= n && (wanted || ledger.skipped(round) > 0) && next.skipped(round) == 0 {
						if len(next.Pauses) < MaxOverdue || next.Pauses[MaxOverdue-1].Round+uint64(n) > ledger.Next() {
							t.Fatalf("round %d lost its pause, although there was room in %v", round, next.Pauses)
						}
						checkLoser(t, round, counted[round], wanted, ledger.Next(), next.Pauses[:MaxOverdue])
						counted[round] = int(ledger.Next()-round) - 1 // all the later commits count now, as this one does below
					} else if skipped != wanted {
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

// checkLoser checks that a round which loses its pause at a commit is overdue, and that no overdue round
// which keeps one has had more commits counted.
func checkLoser(t *rapid.T, round uint64, counted int, waits bool, commit uint64, kept []Pause) {
	if round+netconf.Retention > commit {
		t.Fatalf("round %d lost its pause at commit %d, before it was overdue", round, commit)
	}
	if !waits {
		counted++
	}
	for _, p := range kept {
		if theirs := int(commit-p.Round) - int(p.Skipped); theirs > max(counted, noticeCommits) {
			t.Fatalf("round %d lost its pause after %d commits, and round %d kept one after %d", round, counted, p.Round, theirs)
		}
	}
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
		if kept > n+MaxOverdue {
			t.Fatalf("%d rounds are kept", kept)
		}
	}
}

// commit adds some commits to a list. Each is skipped for the rounds for which waits returns true.
func commit(list Commits, commits int, waits func(round uint64) bool) Commits {
	for range commits {
		list.Pauses = list.NextPauses(netconf.Retention, waits)
		list.Rounds = append(list.Rounds, list.Next())
		list.Below = list.Next() + 1
	}
	return list
}

// Earlier outages have used up the pauses, and the next one holds up their rounds too. A round whose
// replies nobody has had time to fetch must be kept, in place of one whose replies could be fetched.
func TestAnOutageFindsRoomAfterEarlierOnes(t *testing.T) {
	const n = netconf.Retention
	none := func(uint64) bool { return false }
	outage := func(list Commits) Commits {
		return commit(list, 4*n, func(round uint64) bool { return round < list.Next() })
	}
	usual := commit(Commits{}, 2*n, none)

	for name, list := range map[string]Commits{
		"one outage":         commit(outage(usual), n/2, none),
		"every round waited": commit(commit(usual, 4*n, func(uint64) bool { return true }), 3, none),
		"three in a row": func() Commits {
			list := usual
			for range 3 { // each begins as the last one ends, and also holds up the rounds from before the first
				began := list.Next()
				list = commit(list, 2*n, func(round uint64) bool { return round < usual.Next() || began-n <= round && round < began })
			}
			return list
		}(),
	} {
		last := list.Next() - 1
		if list = outage(list); !list.AmongLatest(last, n) {
			t.Errorf("%s: the last round before the next outage has lapsed", name)
		}
	}
}

// A round that has waited ever since its commit never gives way to a later one.
func TestLaterPausesDoNotCrowdOutAnUnfetchedRound(t *testing.T) {
	const n = netconf.Retention
	list := commit(Commits{}, 1+noticeCommits, func(uint64) bool { return false })
	if list = commit(list, 5*n, func(uint64) bool { return true }); !list.AmongLatest(1, n) {
		t.Error("round 1 has lapsed")
	}
}

package record

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
)

// A follower's list calls a round aborted exactly if the round was closed without a commit, and the
// ledger has not forgotten it. The follower asks at random times, and some answers are from the past.
func TestAFollowersListOfCommits(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		first := rapid.Uint64Range(0, 5).Draw(t, "first") // above 0 in a replaced ledger
		states := []Commits{{From: first, Below: first}}
		committed := map[uint64]bool{}
		var list Commits
		var forgotten uint64

		for range rapid.IntRange(1, 30).Draw(t, "steps") {
			ledger := states[len(states)-1]
			ahead := ledger.Next() + rapid.Uint64Range(0, 2).Draw(t, "ahead")
			switch rapid.SampledFrom([]string{"commit", "close", "forget", "replace"}).Draw(t, "step") {
			case "commit":
				if len(ledger.Since(ahead)) == 0 {
					ledger.Rounds = append(ledger.Rounds, ahead)
					committed[ahead] = true
					if ahead%3 == 0 {
						ledger.Empty = append(ledger.Empty, ahead)
					}
				}
			case "close":
				ledger.Below = ahead + 1
			case "forget":
				if len(ledger.Rounds) > 0 && ledger.Rounds[0] < ledger.Below {
					ledger.From = ledger.Rounds[0] + 1
					ledger.Rounds = ledger.Rounds[1:]
				}
			case "replace":
				ledger = Commits{From: ahead + 40, Below: ahead + 40}
			}
			states = append(states, ledger)

			replica := rapid.SampledFrom(states).Draw(t, "replica")
			if update := replica.Update(list.Next()); update.Covers(list.Next()) {
				list = list.Apply(update)
				forgotten = max(forgotten, replica.From)
				if list.Below < replica.Below {
					t.Fatalf("%+v is behind %+v", list, replica)
				}
			}

			for round := range list.Below + 4 {
				want := max(forgotten, 1) <= round && round < list.Below && !committed[round]
				if list.Aborted(round) != want || (want && round >= ledger.Below) {
					t.Fatalf("round %d of %+v: aborted should be %v, and the ledger is %+v", round, list, want, ledger)
				}
			}
			used := 0
			for _, round := range slices.Backward(list.Rounds) {
				kept := round%3 != 0 && used < 2
				if list.IsEmpty(round) != (round%3 == 0) || list.AmongLatest(round, 2) != kept || (kept && round < list.FirstOfLatest(2)) {
					t.Fatalf("round %d of %+v: it should be among the latest two with onions: %v", round, list, kept)
				}
				if round%3 != 0 {
					used++
				}
			}
			if len(list.Since(list.From)) != len(list.Rounds) {
				t.Fatalf("%+v keeps commits that the ledger has forgotten", list)
			}
		}
	})
}

// Repair must not wait for the cutoff of a round that has committed.
func TestAnUpdateCoversTheCommitsThatFollowTheClosedRounds(t *testing.T) {
	update := Commits{Below: 5, Rounds: []uint64{2, 5, 7}}.Update(5)
	if !update.Covers(5) || update.Covers(6) {
		t.Errorf("the update is %+v", update)
	}
}

// A follower has the commits that the ledger spares, whenever it began, and loses them when the ledger does.
func TestAFollowerKeepsSparedCommits(t *testing.T) {
	early := Commits{Below: 4, Rounds: []uint64{1, 2, 3}, Empty: []uint64{3}}
	late := Commits{Below: 7, Rounds: []uint64{1, 2, 3, 4, 5, 6}, Empty: []uint64{3, 5, 6}}.Forget(6, 2)
	lagging := Commits{Below: 8, Rounds: []uint64{1, 2, 3, 4, 5, 6, 7}, Empty: []uint64{3, 5, 6, 7}}

	for _, list := range []Commits{{}, early} {
		follow := func(ledger Commits, want ...uint64) {
			t.Helper()
			list = list.Apply(ledger.Update(list.Next()))
			if !slices.Equal(list.Rounds, want) || list.AmongLatest(2, 2) != slices.Contains(want, 2) || list.Aborted(3) {
				t.Errorf("the list is %+v, want the commits %v", list, want)
			}
		}
		follow(late, 2, 4, 6)
		follow(lagging, 2, 4, 6, 7)
		follow(Commits{From: 50, Below: 50}) // the ledger was replaced
	}
}

// The first release logged the rounds whose replies it kept for longer.
func TestAnOutcomeRecordWithPausesIsStillRead(t *testing.T) {
	ended, err := Outcome.Decode([]byte(`{"Committed":true,"ReplyReplicas":[[0,1]],"Pauses":[{"Round":4,"Skipped":5}]}`))
	if err != nil || !ended.Committed || len(ended.ReplyReplicas) != 1 || ended.Kept != 0 {
		t.Errorf("got %+v and the error %v", ended, err)
	}
}

// Gateways answer for an empty round from the list alone, and workers repair whatever it names.
func TestAFollowerKeepsImportedCommits(t *testing.T) {
	imported := Commits{From: 50, Below: 52, Rounds: []uint64{1, 2, 3, 51}, Empty: []uint64{1, 3, 51}}
	later := Commits{From: 50, Below: 53, Rounds: []uint64{2, 3, 51}, Empty: []uint64{3, 51}}
	lagging := Commits{From: 50, Below: 54, Rounds: imported.Rounds, Empty: imported.Empty}

	for _, list := range []Commits{{}, {Below: 3, Rounds: []uint64{1, 2}, Empty: []uint64{1}}} {
		for _, step := range [][2]Commits{{imported, imported}, {later, later}, {lagging, later}} {
			list = list.Apply(step[0].Update(list.Next()))
			if want := step[1]; !slices.Equal(list.Rounds, want.Rounds) || !slices.Equal(list.Empty, want.Empty) || list.Aborted(4) {
				t.Errorf("the list is %+v, want %+v", list, want)
			}
		}
	}
}

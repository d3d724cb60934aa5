package ticket

import (
	"math"
	"math/rand/v2"
	"testing"
)

// longestGap returns the most rounds in a row, of the first 2,000, for which in is false.
func longestGap(in func(round uint64) bool) (longest int) {
	gap := 0
	for round := range uint64(2000) {
		gap++
		if in(round) {
			gap = 0
		}
		longest = max(longest, gap)
	}
	return longest
}

func TestClientsTakeTurnsAndPartnersMeet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		a, b := Serial(random.Uint64()), Serial(random.Uint64())
		if gap := longestGap(func(r uint64) bool { return a.Draw(r) < 256/CycleRounds }); gap > 2*(CycleRounds-1) {
			t.Errorf("at a share of an eighth, a client was left out of %d rounds in a row", gap)
		}
		if gap := longestGap(func(r uint64) bool { return max(a.Draw(r), b.Draw(r)) < 128 }); gap > 6*CycleRounds {
			t.Errorf("at a share of a half, two partners did not meet for %d rounds", gap)
		}
	}
}

func TestAShareLetsItsPartOfTheClientsIntoEveryRound(t *testing.T) {
	const clients, share = 10_000, 76
	random := rand.New(rand.NewPCG(1, 2))
	for round := range uint64(CycleRounds) {
		in := 0.0
		for range clients {
			if Serial(random.Uint64()).Draw(round) <= share {
				in++
			}
		}
		if math.Abs(in/clients-(share+1.0)/256) > 0.02 {
			t.Errorf("round %d has %v clients", round, in)
		}
	}
}

package privacy

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/noise"
)

// exactly is δ(ε) for one draw of each pmf(n), each shifted by 1 or -1, from
// every joint outcome.
func exactly(epsilon float64, ranges, shifts []int, p, q float64) (delta float64) {
	if len(ranges) == 0 {
		return max(0, p-math.Exp(epsilon)*q)
	}
	for x := range ranges[0] + 1 {
		delta += exactly(epsilon, ranges[1:], shifts[1:], p*pmf(ranges[0], x), q*pmf(ranges[0], x-shifts[0]))
	}
	return delta
}

// Promise: the ε for talk and knocks together is never optimistic, whichever way
// the stories differ, and is within 1% of the truth.
func TestTalkAndKnocksTogether(t *testing.T) {
	const delta = 1e-3
	dist := noise.Distribution{L: 87, K: 40}
	talk, board := New(dist, 1), NewKnocks(dist, 1)
	for _, c := range []struct {
		rounds, knocks int64
		ranges         []int
	}{{1, 0, []int{87}}, {0, 1, []int{40}}, {0, 3, []int{40, 40, 40}}, {1, 2, []int{87, 40, 40}}, {2, 1, []int{87, 87, 40}}} {
		epsilon := Together(talk, c.rounds, board, c.knocks, delta)
		for _, shifts := range [][]int{{1, 1, 1}, {1, -1, 1}, {-1, 1, 1}} {
			if exactly(epsilon, c.ranges, shifts, 1, 1) > delta || exactly(0.99*epsilon, c.ranges, shifts, 1, 1) < delta {
				t.Errorf("%d rounds and %d knocks, shifted by %v: ε = %v", c.rounds, c.knocks, shifts, epsilon)
			}
		}
	}
}

func TestLevelInPlainWords(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, c := range []struct {
		mean              int
		weak              bool
		talking, knocking string
	}{
		{300_000, false, "24 years", "1,190 knocks"},
		{15_000, true, "22 days", "too little"},
		{noise.MinMean, true, "too little", "too little"},
	} {
		l, err := Describe(c.mean, 30*time.Second)
		if err != nil || l.Weak != c.weak || !strings.Contains(l.Talking, c.talking) || !strings.Contains(l.Knocking, c.knocking) {
			t.Errorf("noise %d: %+v, %v", c.mean, l, err)
		}
	}
	if _, err := Describe(0, time.Second); err == nil {
		t.Error("no noise was described")
	}
}

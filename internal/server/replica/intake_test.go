package replica

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/record"
)

func TestStarvedWorkersAreLeftOutOnlyIfTheyAreAMinority(t *testing.T) {
	for _, c := range []struct {
		live          int
		starved, want []int
	}{
		{3, nil, []int{0, 1, 2}},
		{3, []int{1}, []int{0, 2}},
		{5, []int{0, 3}, []int{1, 2, 4}},
		{2, []int{1}, []int{0, 1}},
		{4, []int{0, 1}, []int{0, 1, 2, 3}},
		{3, []int{0, 1, 2}, []int{0, 1, 2}},
	} {
		var live []record.IntakeReplica
		for worker := range c.live {
			live = append(live, record.IntakeReplica{Worker: worker})
		}
		var got []int
		for _, w := range withoutMinority(live, c.starved) {
			got = append(got, w.Worker)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("of %d workers, %v are starved, and the logs go to %v", c.live, c.starved, got)
		}
	}
}

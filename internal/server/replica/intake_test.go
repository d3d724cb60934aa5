package replica

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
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

// P117. A batch goes to one of its shard's logs, and to any of the others too while that is slow.
func TestTheCrowdCountsNoOnionTwice(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var input mix.Input
		var onions int
		firstLogsHaveAll := true
		for range rapid.IntRange(1, 4).Draw(t, "shards") {
			logs := make(mix.Manifest, netconf.LogsPerShard+1)
			for _, batch := range rapid.SliceOf(rapid.IntRange(1, 100)).Draw(t, "batches") {
				keptBy := rapid.SliceOfNDistinct(rapid.IntRange(0, len(logs)-1), 1, len(logs), rapid.ID).Draw(t, "logs")
				for _, log := range keptBy {
					logs[log].Len += batch
				}
				onions += batch
				firstLogsHaveAll = firstLogsHaveAll && slices.Contains(keptBy, 0)
			}
			input.Shards = append(input.Shards, logs)
		}

		if got := countUploads(input); got > onions || (firstLogsHaveAll && got != onions) {
			t.Errorf("%d onions were counted as %d", onions, got)
		}
	})
}

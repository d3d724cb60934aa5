package sim

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/entry"
)

// A worker has lost its disk, and the reads of the worker that has the other copy hang. The first worker's
// repair loop must go on following the commits, and must fetch the copy once the reads return.
func TestASourceWhoseReadsHangDoesNotStopTheRepairLoop(t *testing.T) {
	t.Run("old rounds lapse meanwhile", func(t *testing.T) { withAHungSource(t, fewCommits) })
	t.Run("the reads return in time", func(t *testing.T) { withAHungSource(t, 0) })
}

func withAHungSource(t *testing.T, commitsKept int) {
	var lost []string
	fail := func(w *world, keepers [2]*node) {
		w.stop(keepers[0])
		for name := range keepers[0].files {
			if strings.HasPrefix(name, entry.RepliesFile+"-1-") {
				lost = append(lost, name)
			}
		}
		slices.Sort(lost)
		clear(keepers[0].files)
		keepers[1].readsHang.Store(true)
		w.start(keepers[0])
		w.loseThirdCopy(keepers)
	}
	afterUnfetchedCommit(t, commitsKept, fail, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, _ *sender) {
		tables := func(prefix string) (names []string) {
			w.do(func() { names = slices.Sorted(maps.Keys(keepers[0].files)) })
			return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, entry.RepliesFile+prefix) })
		}

		w.commitOnions(ctx, 6)
		// Round 1's other table may have been fetched from a third worker.
		early := slices.DeleteFunc(tables("-"), func(name string) bool { return slices.Contains(tables("-1-"), name) })
		if len(early) == 0 {
			t.Fatal("the emptied worker was given no table to store")
		}
		w.commitOnions(ctx, 30)
		time.Sleep(period)
		haveLapsed := commitsKept > 0
		for _, name := range early {
			if deleted := !slices.Contains(tables("-"), name); deleted != haveLapsed {
				t.Errorf("%s: lapsed is %v, and deleted is %v", name, haveLapsed, deleted)
			}
		}
		if haveLapsed {
			return
		}

		keepers[1].readsHang.Store(false)
		time.Sleep(4 * period)
		if got := tables("-1-"); len(lost) == 0 || !slices.Equal(got, lost) {
			t.Errorf("once the reads return, the worker has %v of the lost tables %v", got, lost)
		}
	})
}

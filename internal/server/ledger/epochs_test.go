package ledger

import (
	"fmt"
	"sync"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

func TestOneSwapOfTheEpochsWinsAndOutlastsItsRoundsAndARestart(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	ctx := c.within(patience)
	allHold := func(want []byte) {
		for i := range replicas {
			c.eventually("each replica has the same epochs", func() bool {
				got, err := c.node(i).Epochs(ctx)
				return err == nil && string(got) == string(want)
			})
		}
	}

	var old []byte
	for step := range 3 {
		var first [replicas][]byte
		var swaps sync.WaitGroup
		for i := range replicas {
			swaps.Go(func() {
				if c.node(i).SwapEpochs(ctx, old, fmt.Append(nil, step, " by ", i)) == nil {
					first[i], _ = c.node(i).Epochs(ctx)
				}
			})
		}
		swaps.Wait()
		if string(first[0]) == string(old) || string(first[1]) != string(first[0]) || string(first[2]) != string(first[0]) {
			t.Fatalf("after %q the replicas saw %q", old, first)
		}
		old = first[0]
		allHold(old)
	}

	check(t, c.node(0).Close(ctx, 100, 1))
	check(t, c.node(0).Forget(ctx, 100))
	c.stop(0, 1, 2)
	c.restore(0, "")
	c.start(0, 1, 2)
	c.vouch(0)
	allHold(old)
}

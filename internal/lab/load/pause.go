package load

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
)

// watchForPause records whether this process was held up in the last second before a deadline.
// It waits only for its own timer, so no slow server can pass for a pause.
func (g *generator) watchForPause(ctx context.Context, round uint64) {
	const step, pause = 10 * time.Millisecond, check.GoodTime / 4
	deadline := g.net.Deadline(round)
	for due := deadline.Add(-time.Second); !due.After(deadline) && sleep.For(ctx, time.Until(due)); due = due.Add(step) {
		if time.Since(due) > pause {
			g.recorder.add(0, 0, check.Count(check.Pauses, 1))
			return
		}
	}
}

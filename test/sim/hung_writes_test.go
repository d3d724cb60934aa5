package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promise: one slow machine costs no round. A worker's writes hang from the moment at which it is given its logs.
// With so few shards it has a part in all of them, so no other shard shows that it is late.
func TestAWorkerWhoseWritesHangCostsNoRoundWithFewShards(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, c := range []struct{ shards, worker int }{{1, 0}, {1, 1}, {2, 0}, {2, 1}, {2, 2}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{c.shards, 2, 2}})
				defer w.finish(t, cancel)

				const round = 3
				w.await(ctx, func() bool { return w.value(1, round, string(record.Intake)) != nil })
				w.nodes[record.Workers(c.worker)[0]].writesHang.Store(true)
				client := w.sendOne(ctx, round, true)
				time.Sleep(3 * period)
				wantStatus(t, "the onion", client.told(), wire.Replied)
			})
		})
	}
}

package sim

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry"
)

// No gateway reaches a table's two workers. From just before the commit they cannot call the replicas either, but
// still answer them. So they do not know that the round committed, and do not list it as one that they can serve.
func TestAReplyOutlastsACutOfWorkersThatNeverLearntOfItsCommit(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 3, 3}, shards: [3]int{1, 2, 2}})
		defer w.finish(t, cancel)
		client := w.sendOne(ctx, 1, true)
		w.position1(netconf.Gateway, w.stop)

		var keepers []*node
		for len(keepers) < 2 && time.Now().Before(w.net.Cutoff(1)) {
			time.Sleep(100 * time.Microsecond)
			keepers = nil
			w.do(func() {
				for _, n := range w.nodes {
					if n.files[durable.Name(entry.RepliesFile, 1, 0)] != nil {
						keepers = append(keepers, n)
					}
				}
			})
		}
		if len(keepers) != 2 {
			t.Fatalf("%d workers stored the table", len(keepers))
		}
		keepers[0].missesReplicas.Store(true)
		keepers[1].missesReplicas.Store(true)
		w.change(func() { cutAllGatewaysOff(w, [2]*node(keepers)) })
		time.Sleep(period / 2)
		w.position1(netconf.Gateway, w.start)
		time.Sleep(period)

		w.commitOnions(ctx, 28)
		keepers[0].missesReplicas.Store(false)
		keepers[1].missesReplicas.Store(false)
		w.change(func() { clear(w.cuts) })
		time.Sleep(4 * period)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
	})
}

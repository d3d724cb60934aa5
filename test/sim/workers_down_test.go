package sim

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Round 1 commits while the gateways restart. The two workers that store the client's reply then stop, with their
// disks intact, while the others carry on. The client never stops asking, and must get its reply once they are back.
func TestBugAReplyOutlastsAnOutageOfBothItsWorkers(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	if knownbug.Fails(t, "told expired, want replied") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 3, 3}, shards: [3]int{2, 2, 2}})
		defer w.finish(t, cancel)
		client := w.sendOne(ctx, 1, true)
		w.position1(netconf.Gateway, w.stop)

		time.Sleep(time.Until(w.net.Deadline(1).Add(period / 2)))
		_, keepers := serversKeepers(w, client.id)
		w.change(func() { w.stop(keepers[0]); w.stop(keepers[1]) })
		w.position1(netconf.Gateway, w.start)
		time.Sleep(period)

		w.commitOnions(ctx, 26)
		w.change(func() { w.start(keepers[0]); w.start(keepers[1]) })
		time.Sleep(4 * period)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
	})
}

package sim

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Round 1 commits while the gateways restart, and position 1 then loses its majority for 28
// periods. No disk is lost, every worker runs, and the client never stops asking. It submitted
// to a committed round, so it must get its reply, at the latest soon after the stall.
func TestBugAReplyOutlastsAStallThatBeginsAfterTheCommit(t *testing.T) {
	if knownbug.Fails(t, "told expired, want replied") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2}})
		client := w.sendOne(ctx, 1, true)
		w.position1(netconf.Gateway, w.stop)

		time.Sleep(time.Until(w.net.Deadline(1).Add(period / 2)))
		w.position1(netconf.Replica, func(n *node) {
			if n.id.Index > 0 {
				w.stop(n)
			}
		})
		w.position1(netconf.Gateway, w.start)

		time.Sleep(28 * period)
		w.position1(netconf.Replica, w.start)
		time.Sleep(4 * period)
		wantStatus(t, "a client of the round that committed", client.told(), wire.Replied)
		w.finish(t, cancel)
	})
}

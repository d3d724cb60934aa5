package sim

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// replaceLedgerKeepingCommits does what the ledger replace command does, and returns once the new ledger runs.
func (w *world) replaceLedgerKeepingCommits() {
	w.position1(netconf.Replica, w.stop)
	from := w.net.RoundAt(time.Now()) + 4
	w.do(func() {
		w.ledgers[0].floor = from
		w.ledgers[0].epoch = from
		w.ledgers[0].ticketEpochs = nil
	})
	w.position1(netconf.Replica, w.start)
	time.Sleep(time.Until(w.net.Opens(from - 1)))
}

// Both workers of a table are down while the ledger is replaced, and for over 25 commits after that.
func TestAReplyOutlastsAnOutageOfItsWorkersAndANewLedger(t *testing.T) {
	for name, c := range map[string]struct {
		commitsBefore int
		replicaDies   bool
	}{
		"a replica dies too":      {replicaDies: true},
		"the outage began before": {commitsBefore: 27},
	} {
		t.Run(name, func(t *testing.T) {
			afterUnfetchedCommit(t, 0, stopBoth, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender) {
				w.commitOnions(ctx, c.commitsBefore)
				w.replaceLedgerKeepingCommits()
				if c.replicaDies {
					w.change(func() { w.stop(w.nodes[netconf.ID{Position: 1, Role: netconf.Replica}]) })
				}
				w.commitOnions(ctx, 27)

				// Nothing that is only in memory may be needed.
				w.skip(period)
				time.Sleep(4 * period)
				wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
			})
		})
	}
}

// A new ledger neither shortens nor lengthens the life of the old one's replies.
func TestAnEarlierLedgersReplyLapsesAfterTheUsualCommits(t *testing.T) {
	afterUnfetchedCommit(t, fewCommits, func(*world, [2]*node) {}, func(ctx context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
		w.replaceLedgerKeepingCommits()
		w.change(func() { w.stop(w.nodes[netconf.ID{Position: 1, Role: netconf.Replica}]) })

		w.commitOnions(ctx, fewCommits-1)
		time.Sleep(2 * period)
		wantStatus(t, "one commit before the expiry", w.claimAnew(1, client.parcel), wire.Replied)

		w.commitOnions(ctx, 3)
		time.Sleep(period)
		wantStatus(t, "after the usual number of commits", w.claimAnew(1, client.parcel), wire.Expired)
		w.wantNoTables(t, "-1-")
	})
}

// The gateways start when the round is old, and a replica dies as the new ledger begins.
func TestAReplyOfAnEarlierLedgerIsServedWhileAReplicaIsAwaited(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 3, 3}, shards: [3]int{2, 2, 2}})
		defer w.finish(t, cancel)
		client := w.sendOne(ctx, 1, true)
		w.position1(netconf.Gateway, w.stop)
		time.Sleep(time.Until(w.net.Deadline(1).Add(period / 2)))
		w.position1(netconf.Replica, w.stop)
		time.Sleep((netconf.RecentRounds + 3) * period)

		w.replaceLedgerKeepingCommits()
		w.change(func() { w.stop(w.nodes[netconf.ID{Position: 1, Role: netconf.Replica}]) })
		w.position1(netconf.Gateway, w.start)
		time.Sleep(4 * period)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
	})
}

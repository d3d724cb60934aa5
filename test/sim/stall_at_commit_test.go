package sim

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry"
)

// Round 1 commits while the gateways restart, and position 1 then loses its majority for 28
// periods. No disk is lost, every worker runs, and the client never stops asking. It submitted
// to a committed round, so it must get its reply, at the latest soon after the stall.
func TestAReplyOutlastsAStallThatBeginsAfterTheCommit(t *testing.T) {
	effort.SkipUnlessFull(t)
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

// The whole network is down for three days just after a commit, and a worker loses its disk. The reply
// must get its second copy back, must last until fewCommits later rounds have committed with onions,
// and must then be deleted.
func TestAReplyLapsesOnlyByCommits(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2}, commitsKept: fewCommits})
		defer w.finish(t, cancel)
		client := w.sendOne(ctx, 1, false)
		w.sleepUntil(period + period/3)

		tables := func() (names []string) {
			w.do(func() { names = w.filesOf(netconf.Worker, entry.RepliesFile+"-1-") })
			return names
		}
		_, keepers := serversKeepers(w, client.parcel)
		w.each(w.stop)
		w.do(func() { clear(keepers[0].files) })
		w.skip(72 * time.Hour)

		time.Sleep(4 * period)
		w.commitOnions(ctx, 1)
		if got := tables(); len(got) != 6 {
			t.Errorf("after the repair, the copies of two tables are %v", got)
		}

		w.commitOnions(ctx, fewCommits-2)
		time.Sleep(period)
		wantStatus(t, "one commit before the expiry", w.claimAnew(1, client.parcel), wire.Replied)
		w.commitOnions(ctx, 1)
		time.Sleep(2 * period) // the record goes at the cutoff, and the gateways hear of that with the next commit
		wantStatus(t, "at the expiry", w.claimAnew(1, client.parcel), wire.Expired)
		w.commitOnions(ctx, 2)
		time.Sleep(period)
		if got := tables(); len(got) != 0 {
			t.Errorf("%v were not deleted", got)
		}
	})
}

// Every gateway is down from just before a commit, for 28 periods. Rounds go on committing, but nobody can
// upload or claim. The client must get its reply afterwards, and must learn that the next round lacks its onion.
func TestAReplyOutlastsAnOutageOfAllGateways(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2}})
		defer w.finish(t, cancel)
		client := w.sendOne(ctx, 1, true)
		w.position1(netconf.Gateway, w.stop)

		w.sleepUntil(29 * period)
		w.position1(netconf.Gateway, w.start)
		time.Sleep(4 * period)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
		wantStatus(t, "an onion that reached no gateway", w.claimAnew(2, client.parcel), wire.NotIncluded)
	})
}

// The same outage lasts until the ledger has forgotten the rounds after the client's. That takes a day,
// so this ledger keeps fewer commits. A worker also loses its disk, and must get its copies back.
func TestAReplyOutlastsTheLedgersMemoryOfEmptyRounds(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2}, commitsKept: 27})
		defer w.finish(t, cancel)
		client := w.sendOne(ctx, 1, true)
		w.position1(netconf.Gateway, w.stop)

		w.sleepUntil(33*period + period/3)
		_, keepers := serversKeepers(w, client.parcel)
		w.each(w.stop)
		w.do(func() { clear(keepers[0].files) })
		w.skip(25 * time.Hour)
		time.Sleep(4 * period)

		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
		w.do(func() {
			if w.ledgers[0].keptFrom <= 2 {
				t.Error("the ledger has forgotten nothing, so this tests nothing")
			}
			if got := w.filesOf(netconf.Worker, entry.RepliesFile+"-1-"); len(got) != 6 {
				t.Errorf("after the repair, the copies of two tables are %v", got)
			}
		})
	})
}

// The gateways lose the workers just before a commit, but still hand out keys. A line goes on building
// onions, and would give up on its reply unless it learned that those rounds did not include them.
func TestAnEmptyRoundIsAnsweredWithoutTheWorkers(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2}})
		defer w.finish(t, cancel)
		client := w.sendOne(ctx, 1, true)
		w.change(func() {
			w.cuts[&cut{func(from, to netconf.ID) bool { return from.Role == netconf.Gateway && to.Role == netconf.Worker }}] = true
		})

		w.sleepUntil(2*period + period/3)
		wantStatus(t, "the empty round", w.claimAnew(2, client.parcel), wire.NotIncluded)
		wantStatus(t, "while the gateways are cut off", client.told(), 0)
		w.change(func() { clear(w.cuts) })
		time.Sleep(period)
		wantStatus(t, "afterwards", client.told(), wire.Replied)
	})
}

// commitOnions puts an onion in each of the next rounds, and returns just after the last has committed.
func (w *world) commitOnions(ctx context.Context, rounds int) {
	round := w.net.RoundAt(time.Now())
	for range rounds {
		round++
		sending, stop := context.WithCancel(ctx)
		w.sendOne(sending, round, false)
		stop()
	}
	time.Sleep(time.Until(w.net.Deadline(round).Add(period / 6)))
}

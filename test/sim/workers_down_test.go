package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry"
)

// afterUnfetchedCommit runs a case in which round 1 has committed while the gateways restart, so that a client
// which never stops asking lacks its reply. fail is done to the reply's two workers before the gateways are back.
func afterUnfetchedCommit(t *testing.T, commitsKept int, fail func(w *world, keepers [2]*node), then func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender)) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 3, 3}, shards: [3]int{2, 2, 2}, commitsKept: commitsKept})
		defer w.finish(t, cancel)
		client := w.sendOne(ctx, 1, true)
		w.position1(netconf.Gateway, w.stop)

		time.Sleep(time.Until(w.net.Deadline(1).Add(period / 2)))
		_, keepers := serversKeepers(w, client.parcel)
		w.change(func() { fail(w, keepers) })
		w.position1(netconf.Gateway, w.start)
		time.Sleep(period)
		then(ctx, t, w, keepers, client)
	})
}

// fewCommits stands in for a day of commits, in the cases that wait for a reply to expire.
const fewCommits = 24

func stopBoth(w *world, keepers [2]*node) {
	w.stop(keepers[0])
	w.stop(keepers[1])
}

func (w *world) wantNoTables(t *testing.T, prefix string) {
	t.Helper()
	w.do(func() {
		if got := w.filesOf(netconf.Worker, entry.RepliesFile+prefix); len(got) != 0 {
			t.Errorf("%v were not deleted", got)
		}
	})
}

// The two workers stop, with their disks intact, while the others carry on. The client must get its reply
// once they are back. The reply must be kept for as long as its commit record, and no longer.
func TestAReplyOutlastsAnOutageOfBothItsWorkers(t *testing.T) {
	const kept = 50
	afterUnfetchedCommit(t, kept, stopBoth, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender) {
		w.commitOnions(ctx, 26)
		w.change(func() { w.start(keepers[0]); w.start(keepers[1]) })
		time.Sleep(4 * period)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)

		w.sleepUntil(kept * period)
		wantStatus(t, "one commit before the expiry", w.claimAnew(1, client.parcel), wire.Replied)
		w.sleepUntil((kept + 4) * period)
		wantStatus(t, "after the expiry", w.claimAnew(1, client.parcel), wire.Expired)
		w.wantNoTables(t, "-1-")
	})
}

// One worker stops, and the others lose their disks. Every replica and gateway restarts during the outage.
// Afterwards the client must get its reply, and the table its other copies.
func TestAReplyOutlastsAnOutageOfItsOnlyCopy(t *testing.T) {
	fail := func(w *world, keepers [2]*node) {
		stopBoth(w, keepers)
		clear(keepers[1].files)
		w.start(keepers[1])
		w.loseThirdCopy(keepers)
	}
	afterUnfetchedCommit(t, 0, fail, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender) {
		w.commitOnions(ctx, 28)
		for _, role := range []netconf.Role{netconf.Replica, netconf.Gateway} {
			w.position1(role, w.stop)
			w.position1(role, w.start)
		}
		time.Sleep(4 * period)
		w.commitOnions(ctx, 2)

		w.change(func() { w.start(keepers[0]) })
		time.Sleep(4 * period)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
		w.do(func() {
			if got := w.filesOf(netconf.Worker, entry.RepliesFile+"-1-"); len(got) != 6 {
				t.Errorf("after the repair, the copies of two tables are %v", got)
			}
		})
	})
}

// A worker whose reads hang still answers the replicas, and no read has failed.
func TestAReplyOutlastsHungReads(t *testing.T) {
	for name, fail := range map[string]func(*world, *node){
		"the other worker is down":   (*world).stop,
		"the other's reads hang too": func(_ *world, n *node) { n.readsHang.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			afterUnfetchedCommit(t, 0, stopBoth, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender) {
				// The workers come back and check their files. The fault begins before a gateway can ask them.
				w.position1(netconf.Gateway, w.stop)
				w.change(func() { w.start(keepers[0]); w.start(keepers[1]) })
				time.Sleep(3 * period)
				w.change(func() {
					keepers[0].readsHang.Store(true)
					fail(w, keepers[1])
				})
				w.position1(netconf.Gateway, w.start)
				time.Sleep(period)

				w.commitOnions(ctx, 28)
				keepers[0].readsHang.Store(false)
				keepers[1].readsHang.Store(false)
				time.Sleep(4 * period)
				wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
			})
		})
	}
}

// A file whose reads fail may be intact, so it is not lost for good although both workers answer without it.
func TestAReplyOutlastsFailingReads(t *testing.T) {
	for name, other := range map[string]func(*node){
		"the other worker has lost its disk": func(n *node) { clear(n.files) },
		"the other's reads fail too":         failTableReads,
	} {
		t.Run(name, func(t *testing.T) {
			fail := func(w *world, keepers [2]*node) {
				stopBoth(w, keepers)
				failTableReads(keepers[0])
				other(keepers[1])
				w.loseThirdCopy(keepers)
				w.start(keepers[0])
				w.start(keepers[1])
			}
			afterUnfetchedCommit(t, 0, fail, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender) {
				w.commitOnions(ctx, 28)
				w.change(func() { clear(keepers[0].unreadable) })
				time.Sleep(4 * period)
				wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
			})
		})
	}
}

// One holder's copy has a bad sector, and the other holder has lost its disk. The third copy ends the wait.
func TestAClaimEndsIfNeitherHoldersCopyCanBeRead(t *testing.T) {
	fail := func(w *world, keepers [2]*node) {
		stopBoth(w, keepers)
		failTableReads(keepers[0])
		clear(keepers[1].files)
		w.start(keepers[0])
		w.start(keepers[1])
	}
	afterUnfetchedCommit(t, 0, fail, func(ctx context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
		w.commitOnions(ctx, 2)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
	})
}

// The third copy is lost too, which is outside the fault model once it has been made. Nothing tells the last copy's bad
// sector from the fault of TestAReplyOutlastsFailingReads.
func TestBugAClaimEndsIfTheLastCopyCannotBeRead(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "want expired") {
		return
	}

	fail := func(w *world, keepers [2]*node) {
		stopBoth(w, keepers)
		failTableReads(keepers[0])
		clear(keepers[1].files)
		w.loseThirdCopy(keepers)
		w.start(keepers[0])
		w.start(keepers[1])
	}
	afterUnfetchedCommit(t, 0, fail, func(ctx context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
		w.commitOnions(ctx, 35)
		wantStatus(t, "a client that kept asking", client.told(), wire.Expired)
	})
}

func failTableReads(n *node) {
	n.unreadable = map[string]bool{}
	for name := range n.files {
		n.unreadable[name] = strings.HasPrefix(name, entry.RepliesFile)
	}
}

// Workers that never return hold a round only until the ledger forgets it. That takes a day, so this
// ledger keeps fewer commits.
func TestAReplyIsNotKeptForGoodForWorkersThatNeverReturn(t *testing.T) {
	afterUnfetchedCommit(t, 32, stopBoth, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender) {
		w.commitOnions(ctx, 28)
		wantStatus(t, "while the ledger has the round", client.told(), 0)
		w.commitOnions(ctx, 6)
		time.Sleep(2 * period)
		wantStatus(t, "afterwards", client.told(), wire.Expired)

		w.change(func() { w.start(keepers[0]); w.start(keepers[1]) })
		time.Sleep(2 * period)
		w.wantNoTables(t, "-1-")
	})
}

// No reply is kept for longer because one of its workers is down.
func TestOtherFailuresOfWorkersDelayNoExpiry(t *testing.T) {
	fail := func(w *world, keepers [2]*node) { w.stop(keepers[0]) }
	afterUnfetchedCommit(t, fewCommits, fail, func(ctx context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
		w.commitOnions(ctx, fewCommits)
		time.Sleep(2 * period)
		wantStatus(t, "at the usual time", w.claimAnew(1, client.parcel), wire.Expired)
	})
}

// A restarted line first claims the ID of all zeros. That must be answered although its shard's workers are down,
// because the line's own reply may be on others.
func TestTheZeroClaimNeedsNoWorker(t *testing.T) {
	noFault := func(w *world, _ [2]*node) {}
	afterUnfetchedCommit(t, 0, noFault, func(ctx context.Context, t *testing.T, w *world, _ [2]*node, _ *sender) {
		_, keepers := serversKeepers(w, new(parcel))
		w.change(func() { stopBoth(w, [2]*node{keepers[0], keepers[1]}) })
		w.commitOnions(ctx, 27)

		asking, stop := context.WithTimeout(ctx, period)
		defer stop()
		c := w.newSession(session.Config{}, false)
		w.running.Go(func() { c.Run(asking) })
		outcome, _ := c.Claim(asking, 1, 0, onion.ID{}, nil)
		wantStatus(t, "the zero ID", outcome.Status, wire.NotIncluded)
	})
}

// The fault model allows one damaged disk and one lost zone.
func TestAReplyOutlastsADamagedCopyAndALostZone(t *testing.T) {
	fail := func(w *world, keepers [2]*node) {
		stopBoth(w, keepers)
		for name, data := range keepers[0].files {
			if strings.HasPrefix(name, entry.RepliesFile) {
				keepers[0].files[name] = make([]byte, len(data))
			}
		}
		clear(keepers[1].files)
		w.start(keepers[0])
		w.start(keepers[1])
	}
	afterUnfetchedCommit(t, 0, fail, func(ctx context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
		w.commitOnions(ctx, 35)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
	})
}

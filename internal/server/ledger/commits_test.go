package ledger

import (
	"errors"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

const committed, aborted, unknown = "committed", "aborted", "unknown"

func (c *cluster) commit(replica int, rounds ...uint64) {
	c.t.Helper()
	for _, round := range rounds {
		_, err := c.node(replica).Put(c.within(patience), round, outcomeKind, record.Outcome.Encode(record.Ended{Committed: true}))
		check(c.t, err)
	}
}

// wantOutcomes checks what Wait and Commits say on every replica, once it knows that last has ended.
func (c *cluster) wantOutcomes(last uint64, want map[uint64]string) {
	c.t.Helper()
	ctx := c.within(patience)
	for i := range replicas {
		_, err := c.node(i).Commits(ctx, last)
		check(c.t, err)
		list, err := c.node(i).Commits(ctx, 1)
		check(c.t, err)

		for round, outcome := range want {
			b, err := c.node(i).Wait(ctx, round, outcomeKind)
			got := unknown
			if !errors.Is(err, ErrGone) {
				ended, err := record.Outcome.Decode(b)
				check(c.t, err)
				got = map[bool]string{true: committed, false: aborted}[ended.Committed]
			}
			if got != outcome || list.Aborted(round) != (got == aborted) || slices.Contains(list.Rounds, round) != (got == committed) {
				c.t.Fatalf("replica %d: round %d is %s, want %s; the list is %+v", i, round, got, outcome, list)
			}
		}
	}
}

func TestClose(t *testing.T) {
	t.Parallel()
	c := bootCluster(t)
	ctx := c.within(patience)
	l := c.node(0)
	do := func(op clientv3.Op) {
		_, err := l.runningMember().client.Do(ctx, op)
		check(t, err)
	}

	// A Close that was built before a commit landed does not abort that round.
	c.commit(0, 1)
	var stale clientv3.Op
	l.update(func() { stale = l.closeOp(7, 100) })
	c.put(0, 5, "late", "late")
	c.commit(0, 5)
	do(stale)

	// Neither a late Close nor a delayed write reopens a round.
	check(t, c.node(1).Close(ctx, 10, 100))
	do(stale)
	if _, err := c.node(2).Put(ctx, 6, "plan", []byte("too late")); !errors.Is(err, ErrGone) {
		t.Fatalf("a write to a closed round returned %v", err)
	}
	do(putOp(name{6, "plan"}, []byte("delayed")))
	do(putOp(name{8, outcomeKind}, record.Outcome.Encode(record.Ended{Committed: true})))
	c.commit(0, 10)
	c.wantOutcomes(10, map[uint64]string{1: committed, 4: aborted, 5: committed, 8: aborted, 9: aborted, 10: committed})
	c.holds(5, "late") // a closed round keeps its records until they are forgotten
	c.gone(6)

	// The outcomes outlive the other records, and a restart.
	check(t, l.Close(ctx, 20, 100))
	check(t, l.Forget(ctx, 20))
	c.stop(2)
	c.start(2)
	c.commit(0, 20)
	c.wantOutcomes(20, map[uint64]string{1: committed, 5: committed, 8: aborted, 10: committed, 19: aborted})
}

// Promise: a stall of any length deletes no commit, and a deleted commit never passes for an abort.
func TestOnlyCommitsPushOutCommits(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const keep, later = 2, 1 << 40
	c := bootCluster(t)
	ctx := c.within(patience)
	l := c.node(0)

	c.commit(0, 2, 4, 6)
	check(t, l.Close(ctx, later, keep))
	check(t, l.Forget(ctx, later))
	c.wantOutcomes(later-1, map[uint64]string{1: unknown, 2: unknown, 3: aborted, 4: committed, 6: committed, 7: aborted, later - 1: aborted})

	c.commit(0, later, later+1)
	check(t, l.Close(ctx, later+3, keep))
	c.stop(2)
	c.start(2)
	c.wantOutcomes(later+2, map[uint64]string{4: unknown, 6: unknown, 7: aborted, later - 1: aborted, later: committed})

	left, err := l.runningMember().client.Get(ctx, commitPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	check(t, err)
	if left.Count != keep {
		t.Errorf("etcd holds %d commits, want %d", left.Count, keep)
	}
}

// Promise: no round from before a ledger was replaced is called aborted.
func TestANewLedgerKnowsNoEarlierOutcome(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3)
	for i := range replicas {
		c.stop(i)
		check(t, Init(c.cfg[i].Dir, 50))
	}
	for i := range replicas {
		c.start(i)
	}

	check(t, c.node(0).Close(c.within(patience), 52, 100))
	c.wantOutcomes(51, map[uint64]string{3: unknown, 49: unknown, 50: aborted, 51: aborted})
}

// Every replica lists the empty commits that it keeps, also after a restart.
func TestEmptyCommitsAreListed(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	ctx := c.within(patience)
	for round := uint64(1); round <= 4; round++ {
		ended := record.Ended{Committed: true, Empty: round != 3}
		_, err := c.node(0).Put(ctx, round, outcomeKind, record.Outcome.Encode(ended))
		check(t, err)
	}
	check(t, c.node(0).Close(ctx, 6, 3))
	c.stop(2)
	c.start(2)

	c.wantOutcomes(5, map[uint64]string{1: unknown, 2: committed})
	for i := range replicas {
		list, err := c.node(i).Commits(c.within(patience), 1)
		check(t, err)
		if !slices.Equal(list.Empty, []uint64{2, 4}) {
			t.Errorf("replica %d: the list is %+v", i, list)
		}
	}
}

// Promise: no number of empty commits deletes one whose replies are still kept, and no other is spared.
func TestEmptyCommitsDoNotPushOutReplies(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const keep, used, last = netconf.RecentRounds + 2, netconf.RecentRounds + 2, 3 * (netconf.RecentRounds + 2)
	c := bootCluster(t)
	ctx := c.within(patience)
	l := c.node(0)
	wantStored := func(want int64) {
		t.Helper()
		left, err := l.runningMember().client.Get(ctx, commitPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		check(t, err)
		if left.Count != want {
			t.Errorf("etcd holds %d commits, want %d", left.Count, want)
		}
	}

	// Rounds with and without onions take turns, and then all are empty.
	for round := uint64(1); round <= last; round++ {
		ended := record.Ended{Committed: true, Empty: round%2 == 1 || round > 2*used}
		_, err := l.Put(ctx, round, outcomeKind, record.Outcome.Encode(ended))
		check(t, err)
	}
	check(t, l.Close(ctx, last+2, keep)) // a replica that knows of the abort has seen this
	check(t, l.Forget(ctx, last))
	c.stop(2)
	c.start(2)
	c.wantOutcomes(last+1, map[uint64]string{2: unknown, 3: unknown, 4: committed, 5: unknown, 6: committed, 2*used - 1: unknown, 2 * used: committed})
	wantStored(keep + netconf.RecentRounds + 1)

	c.commit(0, last+2)
	check(t, l.Close(ctx, last+4, keep))
	c.wantOutcomes(last+3, map[uint64]string{4: unknown, 6: committed, 2 * used: committed, 2*used + 1: unknown})
	wantStored(keep + netconf.RecentRounds)
}

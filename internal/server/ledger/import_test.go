package ledger

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// withOneKeeper returns stopped replicas whose ledger was replaced by one from round 50 on.
// Only the last of them has the commit of round 3.
func withOneKeeper(t *testing.T, size int) (c *cluster, keeper int) {
	c = bootClusterOf(t, size)
	keeper = size - 1
	c.commit(keeper, 3)
	c.stop(c.all...)
	for _, i := range c.all {
		if i != keeper {
			c.restore(i, "")
		}
		check(t, Replace(c.cfg[i].Dir, 50, 40, i))
	}
	return c, keeper
}

// withhold keeps a replica's saved commits from being imported while silent returns true. If it is
// the leader, which needs no call for its own, the others' are withheld from it.
func (c *cluster) withhold(keeper int, silent func() bool) {
	for _, i := range c.all {
		call := c.cfg[i].Call
		c.cfg[i].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
			var r request
			if json.Unmarshal(req, &r) == nil && (peer == keeper || i == keeper) && r.Op == opCommits && silent() {
				return nil, errors.New("lost")
			}
			return call(ctx, peer, req)
		}
	}
}

// answersNothing checks that none of these replicas is healthy, lists commits or gives a round's outcome.
func (c *cluster) answersNothing(round uint64, which ...int) {
	c.t.Helper()
	c.leader()
	c.stalls(2000, which...)
	for _, i := range which {
		l := c.node(i)
		list, listErr := l.Commits(c.within(pollEvery), 1)
		got, waitErr := l.Wait(c.within(pollEvery), round, outcomeKind)
		if l.Healthy() || listErr == nil || !errors.Is(waitErr, context.DeadlineExceeded) {
			c.t.Errorf("replica %d is healthy (%v), lists %+v, or answers %s, %v", i, l.Healthy(), list, got, waitErr)
		}
	}
}

// afterTheKeeperDied starts a ledger of withOneKeeper. The keeper says nothing about earlier ledgers from the
// moment at which any replica answers for the new one, and is stopped at once.
func afterTheKeeperDied(t *testing.T, size int) *cluster {
	c, keeper := withOneKeeper(t, size)
	hasBegun := func() bool {
		return slices.ContainsFunc(c.all, func(i int) bool {
			n := c.node(i)
			return n != nil && n.Healthy()
		})
	}
	c.withhold(keeper, hasBegun)

	c.start(c.all...)
	c.eventually("the ledger has begun", hasBegun)
	c.stop(keeper)
	for i := range keeper {
		check(t, c.node(i).Close(c.within(patience), 52, 100))
	}
	return c
}

// wantEarlierRounds checks that a replica finds the commit of round 3, and waits for no other earlier round.
func (c *cluster) wantEarlierRounds(i int) {
	c.t.Helper()
	ctx := c.within(patience)
	if list, err := c.node(i).Commits(ctx, 50); err != nil || !slices.Contains(list.Rounds, 3) {
		c.t.Errorf("replica %d: the list is %+v, and the error %v", i, list, err)
	}
	if got, err := c.node(i).Wait(ctx, 3, outcomeKind); err != nil || !isCommit(got) {
		c.t.Errorf("replica %d: round 3 has %s, and the error %v", i, got, err)
	}
	for round := uint64(4); round < 12; round++ {
		if _, err := c.node(i).Wait(ctx, round, outcomeKind); !errors.Is(err, ErrGone) {
			c.t.Fatalf("replica %d: round %d has no outcome: %v", i, round, err)
		}
	}
}

// Promise: a round's replies stay available if any one replica had its commit.
// Workers delete the replies of a round that the list leaves out.
func TestRepliesOutlastTheOnlyReplicaThatKnowsTheirCommit(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := afterTheKeeperDied(t, replicas)
	for round := range uint64(netconf.RecentRounds) {
		c.commit(0, 52+round)
	}
	c.wantEarlierRounds(0)
	c.wantEarlierRounds(1)
}

// Promise: one dead replica stalls nobody. No round commits here, so no wait could end by itself. Lines and
// readers need the outcomes of the rounds that the old ledger left open, and workers need the list for repairs.
func TestADeadReplicaHoldsUpNeitherOutcomesNorRepairs(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := afterTheKeeperDied(t, replicas)
	check(t, c.node(0).Close(c.within(patience), 1000, 100))
	c.wantEarlierRounds(0)
	c.wantEarlierRounds(1)
}

// Promise: one of five replicas may lose its disk while another is dead. It can never copy from that one itself.
func TestAnEmptiedReplicaDoesNotWaitForADeadOne(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := afterTheKeeperDied(t, netconf.MaxReplicas)
	c.stop(0)
	c.restore(0, "")
	c.start(0)
	c.joined(0)
	c.wantEarlierRounds(0)
}

// A replica answers for its log, but never hands over its commits. The operator ends the stall as for any dead
// replica, by giving it an empty folder, and thereby gives up what only it had.
func TestANewLedgerDoesNotBeginWhileAReplicaIsUncopied(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c, keeper := withOneKeeper(t, replicas)
	var silent atomic.Bool
	silent.Store(true)
	c.withhold(keeper, silent.Load)
	c.start(c.all...)
	c.answersNothing(3, c.all...)

	c.stop(keeper)
	c.restore(keeper, "")
	silent.Store(false)
	c.start(keeper)
	c.closeAll(52, 100)
	c.wantOutcomes(51, map[uint64]string{3: unknown, 50: aborted})
}

// A replica that has not been told joins the new ledger by itself, and has the only copy of a commit. The
// others wait for it, even if the new ledger starts long after its first round.
func TestTheOnlyCopyOfAnEarlierCommitIsWaitedFor(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(2, 3)
	c.stop(c.all...)
	c.restore(0, "")
	c.restore(1, "")
	c.init(50, 0, 1)
	var heard atomic.Bool
	c.withhold(2, func() bool { return !heard.Load() })
	c.start(c.all...)
	closed := make(chan error)
	go func() { closed <- c.node(0).Close(c.within(patience), 1000, 100) }()
	c.answersNothing(3, c.all...)

	heard.Store(true)
	check(t, <-closed)
	c.wantOutcomes(999, map[uint64]string{3: committed, 4: unknown})
}

// Promise: a replica that restarts, even with an empty disk, catches up before it answers, and needs
// nothing more from the one that had the commit. Gateways and workers take one replica's ErrGone as final.
func TestARestartedReplicaCallsNoImportedRoundGone(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c, keeper := withOneKeeper(t, replicas)
	var silent atomic.Bool
	c.withhold(keeper, silent.Load)
	c.withhold(0, silent.Load)
	c.start(c.all...)
	c.closeAll(52, 100)
	silent.Store(true)
	for round := range uint64(netconf.RecentRounds + 1) {
		c.commit(1, 52+round)
	}

	for _, emptied := range []bool{false, true} {
		c.stop(0)
		if emptied {
			c.restore(0, "")
		}
		c.start(0)
		if got, err := c.node(0).Wait(c.within(patience), 3, outcomeKind); err != nil || !isCommit(got) {
			t.Errorf("its first answer for round 3 is %s, %v", got, err)
		}
		c.wantEarlierRounds(0)
	}
}

// Promise: a day of commits is imported whole, even if every replica stops in the middle. They are then
// deleted oldest first, like any others, and no round among them is called aborted.
func TestAnInterruptedImportIsFinished(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const day, epoch = 2907, 10_000
	c := newCluster(t)
	c.init(epoch, c.all...)
	all := commitRecords{}
	for k := range uint64(day) {
		all[2*k+2] = record.Outcome.Encode(record.Ended{Committed: true, Empty: k%3 == 0, PageDigests: bytes.Repeat([]byte{byte(k)}, 960)})
	}
	check(t, saved{commits: all}.write(c.cfg[2].Dir))

	c.start(c.all...)
	c.eventually("the import has begun", func() bool {
		m := c.node(0).runningMember()
		return m != nil && m.countCommits(t.Context()) > 0
	})
	c.stop(c.all...)
	t.Logf("%d commits had been imported", len(commitsIn(nt.Must(os.ReadFile(datadir.ToBackendFileName(dataDir(c.cfg[0].Dir, epoch)))))))
	began := time.Now()
	c.start(c.all...)
	c.joined(c.all...)
	t.Logf("the second start took %v", time.Since(began))

	var follower record.Commits
	for below, keep := uint64(epoch+1), day; keep > 0; below, keep = below+1, keep-1000 {
		c.closeAll(below, keep)
		kept := all.rounds()[day-keep:]
		for _, i := range c.all {
			for _, round := range kept {
				if got, err := c.node(i).Wait(t.Context(), round, outcomeKind); !bytes.Equal(got, all[round]) {
					t.Fatalf("replica %d has %s, %v for round %d", i, got, err, round)
				}
			}
		}
		c.wantOutcomes(below-1, map[uint64]string{kept[0] - 2: unknown, kept[0] + 1: unknown, epoch - 1: unknown, epoch: aborted})

		follower = follower.Apply(nt.Must(c.node(1).Commits(t.Context(), follower.Next())))
		empty := slices.DeleteFunc(slices.Clone(kept), func(round uint64) bool { return (round/2-1)%3 != 0 })
		if !slices.Equal(follower.Rounds, kept) || !slices.Equal(follower.Empty, empty) {
			t.Fatalf("a follower lists %d commits, %d of them empty; want %d and %d", len(follower.Rounds), len(follower.Empty), keep, len(empty))
		}
	}
}

// Promise: stored data opens whole. Commit cadb7796 made these folders, and kept the commits of a replaced ledger
// in files. Rounds 3 and 5 committed before its replacement by a ledger from round 50, and round 52 after.
// Only the files that bind the folders to their addresses were removed.
func TestFoldersWithInheritedFilesOpenWhole(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	archive := nt.Must(zip.OpenReader("testdata/inherited.zip"))
	defer archive.Close()
	c := newCluster(t)
	for _, i := range c.all {
		c.cfg[i].Cluster = "inherited"
		check(t, os.CopyFS(c.cfg[i].Dir, nt.Must(fs.Sub(archive, fmt.Sprint(i)))))
	}

	for range 2 { // the second start has only the ledger to go by
		c.start(c.all...)
		c.wantOutcomes(52, map[uint64]string{3: committed, 4: unknown, 5: committed, 51: aborted, 52: committed})
		c.holds(54, "open")
		c.stop(c.all...)
	}
}

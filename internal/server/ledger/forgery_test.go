package ledger

import (
	"bytes"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// closeAll closes the rounds under below, and waits until every replica knows.
func (c *cluster) closeAll(below uint64, keep int) {
	for _, i := range c.all {
		check(c.t, c.node(i).Close(c.within(patience), below, keep))
	}
}

// Promise: a round has one outcome. No honest program has run on the stolen replica's folder, and the operator
// has not deleted it. The thief has made an aborted round commit, and a round with onions look empty.
func TestCommitsThatTheOtherReplicasContradictAreNotInherited(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3, 5)
	c.closeAll(10, 100)
	c.stop(c.all...)
	genuine := record.Outcome.Encode(record.Ended{Committed: true})

	for _, epoch := range []uint64{50, 60} { // the second time, the rounds are older than the ledger
		check(t, os.RemoveAll(dataDir(c.cfg[0].Dir, 0)))
		c.plant(0, 4, record.Ended{Committed: true})
		c.plant(0, 5, record.Ended{Committed: true, Empty: true})
		check(t, saved{evidence: evidence{Aborted: record.Spans{{0, 4}}}}.write(c.cfg[0].Dir))
		for i := range replicas {
			check(t, Replace(c.cfg[i].Dir, epoch, 40, i))
		}

		c.start(c.all...)
		c.closeAll(epoch+2, 100)
		c.wantOutcomes(epoch+1, map[uint64]string{3: committed, 4: unknown, 5: committed})
		c.joined(c.all...)
		for i := range replicas {
			if got := nt.Must(c.node(i).Wait(c.within(patience), 5, outcomeKind)); !bytes.Equal(got, genuine) {
				t.Errorf("replica %d has %s for round 5", i, got)
			}
			if left := nt.Must(readSaved(c.cfg[i].Dir)).commits; len(left) > 0 {
				t.Errorf("replica %d keeps the saved commits of rounds %v", i, left.rounds())
			}
		}
		c.stop(c.all...)
	}
}

// While it is one replica's word against another's, the forged commit is not served.
func TestAContradictedCommitWaitsForTheThirdReplica(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3)
	c.closeAll(10, 100)
	c.stop(c.all...)
	c.plant(0, 4, record.Ended{Committed: true})
	for i := range replicas {
		check(t, Replace(c.cfg[i].Dir, 50, 40, i))
	}

	var heard atomic.Bool
	c.withhold(2, func() bool { return !heard.Load() })
	c.start(c.all...)
	c.answersNothing(4, c.all...)

	heard.Store(true)
	c.closeAll(52, 100)
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: unknown})
}

// The thief's folder comes back after the import. Its record reaches neither this ledger nor the next.
func TestNothingIsImportedAfterTheMark(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3)
	c.stop(c.all...)
	stolen := c.backup(0)
	c.replace()
	c.joined(c.all...)
	late := putIfAbsent(name{5, outcomeKind}.key(), string(record.Outcome.Encode(record.Ended{Committed: true})))
	c.eventually("a former leader's write arrives", func() bool { return c.node(1).runningMember().unlessImported(t.Context(), late) == nil })
	c.stop(c.all...)
	c.restore(0, stolen)
	c.plant(0, 4, record.Ended{Committed: true})
	check(t, Replace(c.cfg[0].Dir, 50, 40, 0))

	for _, epoch := range []uint64{50, 60} {
		c.start(c.all...)
		c.closeAll(epoch+2, 100)
		c.wantOutcomes(epoch+1, map[uint64]string{3: committed, 4: unknown, 5: unknown})
		c.stop(c.all...)
		for i := range replicas {
			check(t, Replace(c.cfg[i].Dir, epoch+10, 40, i))
		}
	}
}

// The operator names the stolen replica on the others, and never runs the command on it. The thief has
// prepared its folder for the new ledger, with a forged commit, and with the claim that the others were stolen.
func TestAStolenReplicaIsIgnoredEvenIfItsFolderIsLeftAlone(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(1, 3)
	c.stop(c.all...)
	c.restore(0, t.TempDir())
	c.plant(0, 4, record.Ended{Committed: true})
	check(t, Replace(c.cfg[0].Dir, 50, 40, 0, 1, 2))
	for _, i := range []int{1, 2} {
		check(t, Replace(c.cfg[i].Dir, 50, 40, i, 0))
	}

	c.start(c.all...)
	c.closeAll(52, 100)
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: unknown})
}

// Promise P4. A thief runs replica 0 before it is revoked, and logs a commit of round 4, which no worker has run.
func TestBugACommitThatAThiefHasLoggedIsNotImported(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	if knownbug.Fails(t, "round 4 is committed, want unknown") {
		return
	}
	c := bootCluster(t)
	c.commit(1, 3)
	forged := putOp(name{4, outcomeKind}, record.Outcome.Encode(record.Ended{Committed: true, Empty: true}))
	c.eventually("the thief's write is logged", func() bool {
		_, err := c.node(0).runningMember().client.Do(c.within(quiet), forged)
		return err == nil
	})
	c.closeAll(5, 100)

	c.replace(0)
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: unknown})
}

// A false abort could help a thief to outvote a true commit.
func TestOnlyASoundDatabaseShowsAborts(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newCluster(t)
	c.init(2, c.all...)
	c.start(c.all...)
	c.commit(0, 3, 4, 7, 9, 14)
	read := func() []byte {
		c.stop(0)
		defer c.start(0)
		return nt.Must(os.ReadFile(datadir.ToBackendFileName(dataDir(c.cfg[0].Dir, 2))))
	}
	c.joined(c.all...)
	if got := abortsIn(read(), 2).Aborted; got != nil {
		t.Errorf("before any round is closed, the aborts are %v", got)
	}
	c.closeAll(11, 100)
	if got, want := abortsIn(read(), 2).Aborted, (record.Spans{{2, 3}, {5, 7}, {8, 9}, {10, 11}}); !slices.Equal(got, want) {
		t.Errorf("the aborts are %v, want %v", got, want)
	}
	c.closeAll(12, 2) // deletes the commits of rounds 3 and 4
	file := read()
	if got, want := abortsIn(file, 2).Aborted, (record.Spans{{2, 3}, {5, 7}, {8, 9}, {10, 12}}); !slices.Equal(got, want) {
		t.Errorf("after commits were deleted, the aborts are %v, want %v", got, want)
	}

	damaged := bytes.ReplaceAll(file, []byte(name{7, outcomeKind}.key()), []byte(name{6, outcomeKind}.key()))
	for _, file := range [][]byte{damaged, file[:8192], nil} {
		if got := abortsIn(file, 2).Aborted; got != nil {
			t.Errorf("a damaged database shows the aborts %v", got)
		}
	}
}

func TestOnlyAMajorityOutvotesAnInheritedCommit(t *testing.T) {
	var (
		lacks   = saved{}
		ours    = saved{commits: commitRecords{4: []byte("ours")}}
		other   = saved{commits: commitRecords{4: []byte("other")}}
		aborted = saved{evidence: evidence{Aborted: record.Spans{{4, 5}}}}
		beside  = saved{evidence: evidence{Aborted: record.Spans{{0, 4}, {5, 9}}}}
		accuser = saved{evidence: evidence{Stolen: []int{1}}}
	)
	for i, test := range []struct {
		all  []saved
		want string
	}{
		{[]saved{ours, lacks, lacks}, "ours"},
		{[]saved{ours, ours, other}, "ours"},
		{[]saved{ours, beside, beside}, "ours"},
		{[]saved{ours, aborted, lacks}, "ours"},
		{[]saved{ours, aborted, aborted}, ""},
		{[]saved{ours, aborted, other}, ""},
		{[]saved{ours, other, lacks}, ""},
		{[]saved{ours, other, accuser}, "ours"},
		{[]saved{ours, ours, other, lacks, lacks}, "ours"},
		{[]saved{ours, aborted, aborted, lacks, lacks}, "ours"},
		{[]saved{ours, aborted, aborted, other, other}, ""},
		{[]saved{ours, ours, aborted, aborted, aborted}, ""},
	} {
		if merged, _ := merge(test.all); string(merged[4]) != test.want {
			t.Errorf("case %d: kept %q, want %q", i, merged[4], test.want)
		}
	}
}

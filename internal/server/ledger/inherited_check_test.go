package ledger

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/harborline/deaddrop/internal/lab/effort"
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
		check(t, evidence{Checked: true, Aborted: []span{{0, 4}}}.save(c.cfg[0].Dir))
		for i := range replicas {
			check(t, Replace(c.cfg[i].Dir, epoch, 40, 100))
		}

		c.start(c.all...)
		c.closeAll(epoch+2, 100)
		c.wantOutcomes(epoch+1, map[uint64]string{3: committed, 4: unknown, 5: committed})
		c.joined(c.all...)
		for i := range replicas {
			if got := nt.Must(c.node(i).Wait(c.within(patience), 5, outcomeKind)); !bytes.Equal(got, genuine) {
				t.Errorf("replica %d has %s for round 5", i, got)
			}
			if stored := nt.Must(readInheritance(c.cfg[i].Dir)); stored[4] != nil || !bytes.Equal(stored[5], genuine) {
				t.Errorf("replica %d has stored %s and %s", i, stored[4], stored[5])
			}
		}
		c.stop(c.all...)
	}
}

// While it is one replica's word against another's, the forged commit is neither served nor copied.
// The thief's folder comes back after the new ledger has begun, since that needs the word of all three.
func TestAContradictedCommitWaitsForTheThirdReplica(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3)
	c.closeAll(10, 100)
	c.stop(c.all...)
	stolen := c.backup(0)
	c.replace()
	c.joined(c.all...)
	c.stop(c.all...)
	c.restore(0, stolen)
	c.plant(0, 4, record.Ended{Committed: true})
	check(t, Replace(c.cfg[0].Dir, 50, 40, 100))

	var heard atomic.Bool
	for i := range replicas {
		call := c.cfg[i].Call
		c.cfg[i].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
			if peer == 2 && bytes.Contains(req, []byte(opEvidence)) && !heard.Load() {
				return nil, errors.New("lost")
			}
			return call(ctx, peer, req)
		}
	}
	c.start(c.all...)
	c.closeAll(52, 100)
	for i := range replicas {
		if got, err := c.node(i).Wait(c.within(time.Second), 4, outcomeKind); err == nil {
			t.Errorf("replica %d serves %s", i, got)
		}
	}
	if got, err := c.node(1).Wait(c.within(patience), 3, outcomeKind); err != nil || !isCommit(got) {
		t.Errorf("an honest replica answers %s, %v for a true commit", got, err)
	}

	heard.Store(true)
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
	if got := abortsIn(read(), 2); got != nil {
		t.Errorf("before any round is closed, the aborts are %v", got)
	}
	c.closeAll(11, 100)
	if got, want := abortsIn(read(), 2), []span{{2, 3}, {5, 7}, {8, 9}, {10, 11}}; !slices.Equal(got, want) {
		t.Errorf("the aborts are %v, want %v", got, want)
	}
	c.closeAll(12, 2) // deletes the commits of rounds 3 and 4
	file := read()
	if got, want := abortsIn(file, 2), []span{{5, 7}, {8, 9}, {10, 12}}; !slices.Equal(got, want) {
		t.Errorf("after commits were deleted, the aborts are %v, want %v", got, want)
	}

	damaged := bytes.ReplaceAll(file, []byte(name{7, outcomeKind}.key()), []byte(name{6, outcomeKind}.key()))
	for _, file := range [][]byte{damaged, file[:8192], nil} {
		if got := abortsIn(file, 2); got != nil {
			t.Errorf("a damaged database shows the aborts %v", got)
		}
	}
}

func TestOnlyAMajorityOutvotesAnInheritedCommit(t *testing.T) {
	ours := inheritance{4: []byte("ours")}
	var (
		lacks   = &testimony{}
		same    = &testimony{commits: ours}
		other   = &testimony{commits: inheritance{4: []byte("other")}}
		aborted = &testimony{evidence: evidence{Aborted: []span{{4, 5}}}}
		beside  = &testimony{evidence: evidence{Aborted: []span{{0, 4}, {5, 9}}}}
	)
	for i, test := range []struct {
		heard      []*testimony
		kept, told bool
	}{
		{[]*testimony{nil, nil}, false, false},
		{[]*testimony{lacks, nil}, true, true},
		{[]*testimony{same, nil}, true, true},
		{[]*testimony{beside, beside}, true, true},
		{[]*testimony{aborted, nil}, false, false},
		{[]*testimony{aborted, lacks}, true, true},
		{[]*testimony{aborted, other}, false, true},
		{[]*testimony{same, nil, nil, nil}, false, false},
		{[]*testimony{same, lacks, nil, nil}, true, true},
		{[]*testimony{aborted, aborted, lacks, nil}, false, false},
		{[]*testimony{aborted, aborted, lacks, lacks}, true, true},
		{[]*testimony{aborted, aborted, other, nil}, false, true},
	} {
		if kept, told := ours.withoutForgeries(test.heard); (kept[4] != nil) != test.kept || told != test.told {
			t.Errorf("case %d: kept %q, and could tell: %v", i, kept[4], told)
		}
	}
}

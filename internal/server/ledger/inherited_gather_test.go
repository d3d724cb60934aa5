package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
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
		check(t, Replace(c.cfg[i].Dir, 50, 40, 100))
	}
	return c, keeper
}

// afterTheKeeperDied starts such a ledger. The keeper says nothing about earlier ledgers from the
// moment at which any replica may start etcd, and is then stopped.
func afterTheKeeperDied(t *testing.T, size int) *cluster {
	c, keeper := withOneKeeper(t, size)
	hasBegun := func(i int) bool {
		n := c.node(i)
		return n != nil && n.ownStatus().Phase == running
	}
	for _, i := range c.all {
		call := c.cfg[i].Call
		c.cfg[i].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
			var r request
			if json.Unmarshal(req, &r) == nil && peer == keeper && r.Op == opInherited && slices.ContainsFunc(c.all, hasBegun) {
				return nil, errors.New("lost")
			}
			return call(ctx, peer, req)
		}
	}

	c.start(c.all...)
	c.closeAll(52, 100)
	c.stop(keeper)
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
	for round := range uint64(netconf.Retention) {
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
	silent := c.muteInheritance()
	silent.Store(true)
	c.start(c.all...)
	time.Sleep(quiet)
	for _, i := range c.all {
		if c.node(i).ownStatus().Phase == running {
			t.Errorf("replica %d has started", i)
		}
	}

	c.stop(keeper)
	c.restore(keeper, "")
	silent.Store(false)
	c.start(keeper)
	c.closeAll(52, 100)
	c.wantOutcomes(51, map[uint64]string{3: unknown, 50: aborted})
}

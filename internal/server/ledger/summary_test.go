package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// listRounds is a Fold that notes where it began, and which rounds it was given.
func listRounds(previous Summary, records map[uint64][]byte) []byte {
	return fmt.Appendf(slices.Clone(previous.Data), "%d%v", previous.Below, slices.Sorted(maps.Keys(records)))
}

func TestClose(t *testing.T) {
	t.Parallel()
	c := bootCluster(t)
	ctx := c.within(patience)
	wantSummary := func(replica int, below uint64, data string) {
		t.Helper()
		s, err := c.node(replica).Summary(ctx, below-1)
		check(t, err)
		if s.Below != below || string(s.Data) != data {
			t.Fatalf("replica %d has %q under round %d, want %q under %d", replica, s.Data, s.Below, data, below)
		}
	}

	// A Close that was built before a record landed must not take effect after it.
	c.put(0, 1, "first", "first")
	l := c.node(0)
	var stale clientv3.Op
	l.update(func() { stale = l.closeOp(10, "plan", listRounds) })
	c.put(0, 5, "late", "late")
	done, err := l.runningMember().client.Do(ctx, stale)
	check(t, err)
	if done.Txn().Succeeded {
		t.Fatal("rounds were closed with a summary that lacks one of their records")
	}

	check(t, c.node(1).Close(ctx, 10, "plan", listRounds))
	check(t, c.node(2).Close(ctx, 7, "plan", listRounds))
	wantSummary(2, 10, "0[1 5]")
	c.holds(5, "late")
	if _, err := c.node(2).Put(ctx, 6, "plan", []byte("too late")); !errors.Is(err, ErrGone) {
		t.Fatalf("a write to a closed round returned %v", err)
	}

	// A write that was delayed until after Close must not land either.
	_, err = l.runningMember().client.Do(ctx, putOp(name{6, "plan"}, []byte("delayed")))
	check(t, err)
	c.put(0, 12, "open", "open")
	c.gone(6)

	// The summary outlives the records, and a restart.
	check(t, l.Close(ctx, 20, "plan", listRounds))
	check(t, l.Forget(ctx, 20))
	c.stop(2)
	c.start(2)
	wantSummary(2, 20, "0[1 5]10[12]")
}

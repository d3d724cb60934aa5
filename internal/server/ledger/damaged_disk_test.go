package ledger

import (
	"bytes"
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

func serversDatabase(c *cluster, i int) string {
	return datadir.ToBackendFileName(dataDir(c.cfg[i].Dir, 0))
}

// serversSupervise runs the replicas until the test ends, and starts any that exits again, as systemd does.
func serversSupervise(c *cluster, which ...int) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	c.t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	for _, i := range which {
		running.Go(func() {
			for again := true; again; again = sleep.For(ctx, 2*time.Second) {
				l, _ := New(c.cfg[i])
				c.swap(i, &node{Ledger: l})
				if err := l.Run(ctx); err != nil {
					c.t.Logf("replica %d exits: %v", i, err)
				}
				c.swap(i, nil)
			}
		})
	}
}

// serversOutcome returns what a replica says of a round, if it says anything within the limit.
func serversOutcome(c *cluster, i int, round uint64, limit time.Duration) (ended record.Ended, answered bool) {
	for ctx := c.within(limit); sleep.For(ctx, 50*time.Millisecond); {
		if n := c.node(i); n != nil {
			if b, err := n.Wait(c.within(time.Second), round, outcomeKind); err == nil {
				ended, _ = record.Outcome.Decode(b)
				return ended, true
			}
		}
	}
	return ended, false
}

// One bit changes in one replica's database. Servers take the first answer that any replica gives.
func TestBugOneDamagedDatabaseCallsNoCommittedRoundAborted(t *testing.T) {
	if knownbug.Fails(t, "the replica says that it aborted") {
		return
	}
	for what, damaged := range map[string]string{"the key": ordered(4) + outcomeKind, "the value": "Committed"} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			c := bootCluster(t)
			c.commit(0, 4)
			check(t, c.node(0).Close(c.within(patience), 6, 100))
			c.wantOutcomes(5, map[uint64]string{4: committed, 5: aborted})

			c.stop(0)
			b, err := os.ReadFile(serversDatabase(c, 0))
			check(t, err)
			flipped := []byte(damaged)
			flipped[7] ^= 1
			if !bytes.Contains(b, []byte(damaged)) {
				t.Fatal("the record was not found")
			}
			check(t, os.WriteFile(serversDatabase(c, 0), bytes.ReplaceAll(b, []byte(damaged), flipped), 0o600))
			serversSupervise(c, 0)

			if ended, answered := serversOutcome(c, 0, 4, 20*time.Second); answered && !ended.Committed {
				t.Error("round 4 committed, and the replica says that it aborted")
			}
		})
	}
}

// After a power cut, etcd cannot open the database of the replica with the newest log. The other two
// have every record. An empty disk in its place would cost nothing.
func TestBugAColdStartSurvivesOneDamagedDatabase(t *testing.T) {
	if knownbug.Fails(t, "the ledger has not started") {
		return
	}
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 1)
	c.wantOutcomes(1, map[uint64]string{1: committed})
	c.stop(0, 1, 2)

	var all []status
	for i := range c.all {
		d, err := inspectDisk(c.cfg[i])
		check(t, err)
		all = append(all, status{Phase: waiting, Disk: d})
	}
	for i := range c.all {
		if next(i, all).action == startFirst {
			check(t, os.WriteFile(serversDatabase(c, i), bytes.Repeat([]byte{1}, 1<<15), 0o600))
		}
	}

	serversSupervise(c, c.all...)
	for i := range c.all {
		if ended, _ := serversOutcome(c, i, 1, 30*time.Second); !ended.Committed {
			t.Fatal("all three replicas have run for 30 s, two of them with good disks, and the ledger has not started")
		}
	}
}

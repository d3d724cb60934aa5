package ledger

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// Promise: replacing a ledger loses no commit that any replica had, and calls no earlier round aborted.
// Replica 0 has missed the last commit, and replica 1 has lost its disk.
func TestAReplacedLedgersCommitsAreKept(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3, 45) // a thief has written the second
	if err := Replace(c.cfg[0].Dir, 50, 40, 0); err == nil || !strings.Contains(err.Error(), "still running") {
		t.Fatalf("replacing the ledger of a running replica: %v", err)
	}
	c.stop(0)
	c.commit(2, 5)
	c.stop(1, 2)
	check(t, os.RemoveAll(c.cfg[1].Dir))

	// A second replacement must not lose what the first has kept.
	for _, epoch := range []uint64{50, 60} {
		for i := range replicas {
			check(t, Replace(c.cfg[i].Dir, epoch, 40, i))
		}
		c.start(c.all...)
		check(t, c.node(0).Close(c.within(patience), epoch+2, 100))
		c.wantOutcomes(epoch+1, map[uint64]string{3: committed, 4: unknown, 5: committed, 45: unknown, 49: unknown, epoch: aborted})
		c.stop(c.all...)
	}
}

// Every replica is killed after a commit has reached its log, and before it has reached its database.
func TestACommitThatIsOnlyInTheLogsOutlastsAReplacement(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(c.all...)
	before := map[int][]byte{}
	for i := range replicas {
		before[i] = nt.Must(os.ReadFile(databaseOf(c, i)))
	}
	c.start(c.all...)
	c.commit(0, 3)
	c.stop(c.all...)

	for i := range replicas {
		check(t, os.WriteFile(databaseOf(c, i), before[i], 0o600))
		check(t, Replace(c.cfg[i].Dir, 50, 40, i))
	}
	c.start(c.all...)
	check(t, c.node(0).Close(c.within(patience), 52, 100))
	c.wantOutcomes(51, map[uint64]string{3: committed})
}

// A replica lists the ledger's own commits before it commits a round, so a dead replica must not hold that up.
func TestALedgersOwnCommitsWaitForNoReplica(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(2, 3)
	c.stop(c.all...)
	c.init(50, 0, 1)
	c.start(c.all...)
	c.commit(0, 50)
	c.stop(2)

	list, err := c.node(0).Commits(c.within(patience), 0)
	if err != nil || !slices.Equal(list.Rounds, []uint64{3, 50}) {
		t.Errorf("the list is %+v, and the error %v", list, err)
	}
}

// outcomeWrite returns the write of an outcome record, with a valid checksum.
func outcomeWrite(round uint64, ended record.Ended) *mvccpb.KeyValue {
	put := checkedPut(name{round, outcomeKind}.key(), string(record.Outcome.Encode(ended)))
	return &mvccpb.KeyValue{Key: put.KeyBytes(), Value: put.ValueBytes(), Version: 1}
}

// plant leaves a forged outcome record in a replica's folder, as if noteRecent had written it.
func (c *cluster) plant(i int, round uint64, ended record.Ended) {
	path := filepath.Join(c.cfg[i].Dir, recentName(round))
	check(c.t, os.WriteFile(path, nt.Must(proto.Marshal(outcomeWrite(round, ended))), 0o600))
}

// replace stops the replicas, gives them a new ledger that begins at round 50, and closes its first rounds.
func (c *cluster) replace(stolen ...int) {
	c.t.Helper()
	c.stop(c.all...)
	for i := range replicas {
		check(c.t, Replace(c.cfg[i].Dir, 50, 40, i, stolen...))
	}
	c.start(c.all...)
	check(c.t, c.node(0).Close(c.within(patience), 52, 100))
}

// Promise: a round has one outcome, and what a thief gains from a replica ends with the recovery. The thief
// has left records in each place that Replace reads, and the replica has then run the honest program.
func TestWhatAThiefLeavesInAReplicasFolderIsNotInherited(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	other := bootCluster(t)
	other.commit(0, 4)
	other.stop(other.all...)

	c := bootCluster(t)
	c.commit(0, 3)
	_, err := c.node(1).Put(c.within(patience), 7, outcomeKind, record.Outcome.Encode(record.Ended{}))
	check(t, err)
	c.stop(0)
	check(t, os.Rename(dataDir(other.cfg[0].Dir, 0), filepath.Join(c.cfg[0].Dir, epochPrefix+"00")))
	c.plant(0, 5, record.Ended{Committed: true})
	check(t, saved{commits: commitRecords{6: record.Outcome.Encode(record.Ended{Committed: true})}}.write(c.cfg[0].Dir))
	c.start(0)
	c.joined(0)

	c.replace()
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: unknown, 5: unknown, 6: unknown, 7: unknown})
}

// Promise: a round has one outcome. No honest program has run on the stolen replica's folder. The forged record is
// for a round that the old ledger had not closed, so it looks like a true commit that the other replicas have missed.
func TestACommitThatAThiefForgedIsNotInherited(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	for _, i := range c.all {
		c.commit(i, 3)
	}
	c.stop(0)
	c.plant(0, 4, record.Ended{Committed: true})
	check(t, create(c.cfg[0].Dir, 1<<40))

	c.replace(0)
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: unknown})
}

// Promise: one replica may lag while another comes back with an old disk. The three disks then show the same
// commits as in TestACommitThatAThiefForgedIsNotInherited, but round 4 did commit. A fix for that must pass this too.
func TestATrueCommitThatLooksForgedIsInherited(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	for _, i := range c.all {
		c.commit(i, 3)
	}
	c.stop(1)
	old := c.backup(1)
	c.start(1)
	c.joined(1)
	c.stop(2)
	c.commit(0, 4)
	c.stop(0, 1)
	c.restore(1, old)

	c.replace()
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: committed})
}

// Promise: one replica at a time may come back with an empty disk. Only replica 2 has the commits when the
// ledger is replaced, and they fill several pages.
func TestInheritedCommitsOutlastEmptyDisks(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	want := map[uint64]string{1: unknown}
	large := record.Outcome.Encode(record.Ended{Committed: true, PageDigests: make([]byte, pageBytes/4)})
	for round := uint64(2); round < 12; round++ {
		_, err := c.node(2).Put(c.within(patience), round, outcomeKind, large)
		check(t, err)
		want[round] = committed
	}
	c.stop(c.all...)
	c.restore(0, "")
	c.restore(1, "")
	c.replace()
	c.joined(c.all...)

	for _, i := range []int{2, 0, 1} {
		c.stop(i)
		c.restore(i, "")
		c.start(i)
		c.joined(i)
	}
	c.wantOutcomes(51, want)
	c.stop(c.all...)
	for i := range replicas {
		check(t, Replace(c.cfg[i].Dir, 60, 40, i))
		if stored := nt.Must(readSaved(c.cfg[i].Dir)).commits; len(stored) != 10 {
			t.Errorf("replica %d has stored %d of the 10 commits", i, len(stored))
		}
	}
}

// The power fails just after a commit was served, and the ledger is replaced before it runs again.
// A file survives as it was last synced, and only if its folder has been synced since it was created.
func TestACommitOutlastsAPowerCutAndAReplacement(t *testing.T) {
	t.Parallel()
	cfg := newCluster(t).cfg[0]
	check(t, Init(cfg.Dir, 0))
	l := nt.Must(New(cfg))
	synced := map[string][]byte{}
	var listed []string
	l.syncPath = func(path string) error {
		if path == cfg.Dir {
			listed = namesIn(path, recentPrefix)
		} else {
			synced[filepath.Base(path)] = nt.Must(os.ReadFile(path))
		}
		return nil
	}

	for _, round := range []uint64{3, 3 + recentFiles} { // the second reuses the file
		check(t, l.noteRecent(outcomeWrite(round, record.Ended{Committed: true})))
		after := t.TempDir()
		for _, name := range listed {
			check(t, os.WriteFile(filepath.Join(after, name), synced[name], 0o600))
		}
		check(t, Replace(after, 50, 40, 0))
		if nt.Must(readSaved(after)).commits[round] == nil {
			t.Errorf("the commit of round %d is lost", round)
		}
	}
}

// Promise: empty rounds do not count towards the lapse of a reply, even when the ledger begins to delete them.
func TestEmptyCommitsDoNotEndAnInheritance(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const keep = netconf.RecentRounds + 3
	c := bootCluster(t)
	c.commit(0, 3)
	c.replace()
	next := uint64(52)
	commit := func(rounds int, empty bool) {
		for range rounds {
			_, err := c.node(0).Put(c.within(patience), next, outcomeKind, record.Outcome.Encode(record.Ended{Committed: true, Empty: empty}))
			check(t, err)
			next++
		}
		next++ // a replica learns of this abort only with the deletions
		check(t, c.node(0).Close(c.within(patience), next, keep))
	}

	commit(1, false)
	commit(keep+1, true)
	c.wantOutcomes(next-1, map[uint64]string{3: committed, 52: committed, 53: aborted, 54: unknown})
	commit(netconf.RecentRounds, false)
	commit(keep+1, true)
	c.wantOutcomes(next-1, map[uint64]string{3: unknown})
}

// A replica that waits for the others runs no etcd, and one with an empty disk has no log.
func TestTheLedgerOfAWaitingReplicaIsNotReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.start(0)
	c.eventually("the replica waits", func() bool { return c.node(0).ownStatus().Phase == waiting })
	if err := Replace(c.cfg[0].Dir, 50, 40, 0); err == nil || !strings.Contains(err.Error(), "still running") {
		t.Errorf("while it waits: %v", err)
	}
	c.stop(0)
	check(t, Replace(c.cfg[0].Dir, 50, 40, 0))
}

// Promise: a replacement keeps every commit that one replica has. That replica's clock is slow.
func TestOneSlowClockDropsNoCommitAtAReplacement(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(2, 3, 30, 45) // the last is in the future by every clock, and so forged
	c.stop(c.all...)
	c.restore(0, "")
	c.restore(1, "")
	for _, later := range []uint64{0, 8} { // the command is repeated once round 45 has passed
		for i, open := range []uint64{40, 40, 25} {
			check(t, Replace(c.cfg[i].Dir, 60+later, open+later, i))
		}
	}

	c.start(c.all...)
	c.closeAll(70, 100)
	c.wantOutcomes(69, map[uint64]string{3: committed, 30: committed, 45: unknown})
}

// Every replica's clock is slow. Replace would take round 30's commit for forged, wherever the folder holds it.
func TestSlowClocksAreNoticedBeforeAReplacement(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(2, 3, 30)
	c.stop(c.all...)
	c.restore(0, "")
	c.restore(1, "")
	wantRefusal := func(i int, where string) {
		t.Helper()
		for open := uint64(1); open < 40; open++ {
			if err := CheckClock(c.cfg[i].Dir, open); (err != nil) != (open <= 30) {
				t.Errorf("with the commit in %s and round %d open, the error is %v", where, open, err)
			}
		}
	}

	check(t, os.MkdirAll(c.cfg[0].Dir, 0o700))
	c.plant(0, 30, record.Ended{Committed: true})
	wantRefusal(0, "a recent file")
	for _, name := range namesIn(c.cfg[2].Dir, recentPrefix) {
		check(t, os.Remove(filepath.Join(c.cfg[2].Dir, name)))
	}
	wantRefusal(2, "the database")
	check(t, CheckClock(c.cfg[1].Dir, 1))

	for i := range replicas {
		check(t, Replace(c.cfg[i].Dir, 50, 31, i))
	}
	wantRefusal(2, "the saved file")
	c.start(c.all...)
	c.closeAll(52, 100)
	c.wantOutcomes(51, map[uint64]string{3: committed, 30: committed})
}

// The command was run only on the replicas that lost their disks, and every clock is slow.
func TestAReplicaThatWasNotToldDropsNoCommitUnderASlowClock(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	open := c.cfg[2].openRound()
	ahead, epoch := open+1000, open+2000
	c.commit(2, ahead)
	c.stop(c.all...)
	for i := range 2 {
		c.restore(i, "")
		check(t, Replace(c.cfg[i].Dir, epoch, open, i))
	}

	c.start(0, 1)
	if err := c.runUntilItFails(2); err == nil || !strings.Contains(err.Error(), "set the clock") {
		t.Fatalf("the replica ended with %v", err)
	}
	check(t, Replace(c.cfg[2].Dir, epoch, ahead+1, 2))
	c.start(2)
	c.closeAll(epoch+2, 100)
	c.wantOutcomes(epoch+1, map[uint64]string{ahead: committed})
}

func (c *cluster) runUntilItFails(i int) error {
	c.start(i)
	n := c.node(i)
	select {
	case err := <-n.done:
		n.done <- nil // for stop
		c.stop(i)
		return err
	case <-c.within(patience).Done():
		return nil
	}
}

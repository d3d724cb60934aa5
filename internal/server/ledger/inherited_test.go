package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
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
	if err := Replace(c.cfg[0].Dir, 50, 40, 100); err == nil || !strings.Contains(err.Error(), "still running") {
		t.Fatalf("replacing the ledger of a running replica: %v", err)
	}
	c.stop(0)
	c.commit(2, 5)
	c.stop(1, 2)
	check(t, os.RemoveAll(c.cfg[1].Dir))
	check(t, os.Rename(dataDir(c.cfg[2].Dir, 0), filepath.Join(c.cfg[2].Dir, previousPrefix+"0")))

	// A second replacement must not lose what the first has kept.
	for _, epoch := range []uint64{50, 60} {
		for i := range replicas {
			check(t, Replace(c.cfg[i].Dir, epoch, 40, 100))
		}
		c.start(c.all...)
		check(t, c.node(0).Close(c.within(patience), epoch+2, 100))
		c.wantOutcomes(epoch+1, map[uint64]string{3: committed, 4: unknown, 5: committed, 45: unknown, 49: unknown, epoch: aborted})
		c.stop(c.all...)
	}
}

// A replica that has not been told joins the new ledger by itself, and may have the only copy of a commit.
// If the others both lose their copies and it is down, they wait for it, but not for ever.
func TestTheOnlyCopyOfAnEarlierCommitIsWaitedFor(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(2, 3)
	c.stop(c.all...)
	c.init(50, 0, 1)
	c.start(c.all...)
	c.loseCopies()
	for i := range 2 { // neither gets as far as copying the commit again
		call := c.cfg[i].Call
		c.cfg[i].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
			if peer == 2 && strings.Contains(string(req), `"Page":true`) {
				return nil, errors.New("lost")
			}
			return call(ctx, peer, req)
		}
	}
	c.start(c.all...)
	check(t, c.node(0).Close(c.within(patience), 52, 100))
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: unknown})

	c.stop(2)
	if _, err := c.node(0).Wait(c.within(300*time.Millisecond), 3, outcomeKind); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while the replica with the commit is down: %v", err)
	}
	for round := range uint64(netconf.Retention + 1) {
		c.commit(0, 52+round)
	}
	if _, err := c.node(0).Wait(c.within(patience), 4, outcomeKind); !errors.Is(err, ErrGone) {
		t.Errorf("long after it went down: %v", err)
	}
}

// loseCopies waits for a new ledger to begin, and stops it. Replicas 0 and 1 then lose what they have inherited,
// but not their logs. That is more than a ledger promises to bear, and the only way to leave replica 2 uncopied.
func (c *cluster) loseCopies() {
	c.t.Helper()
	c.joined(c.all...)
	c.stop(c.all...)
	for i := range 2 {
		check(c.t, os.RemoveAll(filepath.Join(c.cfg[i].Dir, inheritedFile)))
		check(c.t, os.Remove(filepath.Join(c.cfg[i].Dir, evidenceFile)))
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
		check(t, Replace(c.cfg[i].Dir, 50, 40, 100))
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
	if err != nil || !slices.Equal(list.Rounds, []uint64{50}) {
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
func (c *cluster) replace() {
	c.t.Helper()
	c.stop(c.all...)
	for i := range replicas {
		check(c.t, Replace(c.cfg[i].Dir, 50, 40, 100))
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
	check(t, inheritance{6: record.Outcome.Encode(record.Ended{Committed: true})}.save(c.cfg[0].Dir))
	c.start(0)
	c.joined(0)

	c.replace()
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: unknown, 5: unknown, 6: unknown, 7: unknown})
}

// No honest program has run on the stolen replica's folder, and the operator has not deleted it as the guide
// says. The forged record is for a round that the old ledger had not closed, so it looks like a true commit
// that the other replicas have missed.
func TestBugACommitThatAThiefForgedIsNotInherited(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	if knownbug.Fails(t, "round 4 is committed, want unknown") {
		return
	}
	c := bootCluster(t)
	c.commit(0, 3)
	c.stop(0)
	c.plant(0, 4, record.Ended{Committed: true})

	c.replace()
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: unknown})
}

// Promise: one replica may lag while another comes back with an old disk. The three disks then show the same
// commits as in TestBugACommitThatAThiefForgedIsNotInherited, but round 4 did commit. A fix for that must pass this too.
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
	for i := range replicas {
		if stored := nt.Must(readInheritance(c.cfg[i].Dir)); len(stored) != 10 {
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
	l.syncPath = func(path string) {
		if path == cfg.Dir {
			listed = namesIn(path, recentPrefix)
		} else {
			synced[filepath.Base(path)] = nt.Must(os.ReadFile(path))
		}
	}

	for _, round := range []uint64{3, 3 + recentFiles} { // the second reuses the file
		l.noteRecent(outcomeWrite(round, record.Ended{Committed: true}))
		after := t.TempDir()
		for _, name := range listed {
			check(t, os.WriteFile(filepath.Join(after, name), synced[name], 0o600))
		}
		check(t, Replace(after, 50, 40, 100))
		if nt.Must(readInheritance(after))[round] == nil {
			t.Errorf("the commit of round %d is lost", round)
		}
	}
}

// Promise: a reply is kept until 24 later rounds have committed, however long that takes. The new ledger starts
// long after its first round, and the only replica with an earlier commit falls silent while no other has a copy.
func TestALedgerThatStartsLateWaitsForTheOnlyCopyOfACommit(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(2, 3)
	c.stop(c.all...)
	c.restore(0, "")
	c.restore(1, "")
	for i := range replicas {
		check(t, Replace(c.cfg[i].Dir, 50, 40, 100))
	}
	c.start(c.all...)
	c.loseCopies()
	silent := c.muteInheritance()
	silent.Store(true)
	c.start(c.all...)
	check(t, c.node(0).Close(c.within(patience), 1000, 100))

	if list, err := c.node(0).Commits(c.within(time.Second), 1); err == nil {
		t.Errorf("while the replica is silent, the list is %+v", list)
	}
	if _, err := c.node(0).Wait(c.within(time.Second), 3, outcomeKind); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while the replica is silent, the round's outcome is: %v", err)
	}
	silent.Store(false)
	c.wantOutcomes(999, map[uint64]string{3: committed, 4: unknown})

	// Once its commits have been copied, nobody needs to wait for it.
	c.eventually("replica 0 has copied the commits", func() bool {
		l := c.node(0)
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.copiedFrom[2]
	})
	silent.Store(true)
	if list, err := c.node(0).Commits(c.within(patience), 1); err != nil || !slices.Contains(list.Rounds, 3) {
		t.Errorf("after the copy, the list is %+v, and the error %v", list, err)
	}
}

// Promise: empty rounds do not count towards the lapse of a reply, even when the ledger begins to delete them.
func TestEmptyCommitsDoNotEndAnInheritance(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const keep = netconf.Retention + 3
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
	c.wantOutcomes(next-1, map[uint64]string{3: committed, 52: committed, 53: unknown})
	commit(netconf.Retention, false)
	commit(keep+1, true)
	c.wantOutcomes(next-1, map[uint64]string{3: unknown})
}

// A replica that waits for the others runs no etcd, and one with an empty disk has no log.
func TestTheLedgerOfAWaitingReplicaIsNotReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.start(0)
	c.eventually("the replica waits", func() bool { return c.node(0).ownStatus().Phase == waiting })
	if err := Replace(c.cfg[0].Dir, 50, 40, 100); err == nil || !strings.Contains(err.Error(), "still running") {
		t.Errorf("while it waits: %v", err)
	}
	c.stop(0)
	check(t, Replace(c.cfg[0].Dir, 50, 40, 100))
}

// Promise: one dead replica neither costs a reply that can still be claimed, nor holds lines up for longer.
func TestADeadReplicaIsAwaitedForExactlyAsLongAsRepliesCanBeClaimed(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newCluster(t)
	c.init(50, c.all...)
	c.start(c.all...)
	c.loseCopies()
	c.muteInheritance().Store(true)
	c.start(c.all...)

	const last = 50 + netconf.Retention - 1
	for round := uint64(50); round < last; round++ {
		c.commit(0, round)
	}
	if _, err := c.node(0).Wait(c.within(300*time.Millisecond), 3, outcomeKind); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while the round's replies can be claimed: %v", err)
	}

	c.commit(0, last)
	if _, err := c.node(0).Wait(c.within(patience), 3, outcomeKind); !errors.Is(err, ErrGone) {
		t.Fatalf("once they have lapsed: %v", err)
	}
	_, err := c.node(0).Commits(c.within(patience), 1)
	check(t, err)
}

// muteInheritance makes replica 2 unreachable for questions about earlier ledgers, while the result is true.
func (c *cluster) muteInheritance() *atomic.Bool {
	silent := new(atomic.Bool)
	for i := range replicas {
		call := c.cfg[i].Call
		c.cfg[i].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
			var r request
			if json.Unmarshal(req, &r) == nil && peer == 2 && r.Op == opInherited && silent.Load() {
				return nil, errors.New("lost")
			}
			return call(ctx, peer, req)
		}
	}
	return silent
}

// Promise: replicas may restart one at a time while another is down. One that has been copied
// is not awaited again, unless every copy is lost.
func TestARestartBeginsNoNewWaitForAReplicaThatWasCopied(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(2, 3)
	silent := c.muteInheritance()
	var alone atomic.Bool // replica 0 must go by its own disk, and not by what replica 1 has copied
	call := c.cfg[0].Call
	c.cfg[0].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
		if alone.Load() && strings.Contains(string(req), `"Page":true`) {
			return nil, errors.New("lost")
		}
		return call(ctx, peer, req)
	}
	c.replace()
	c.eventually("replica 0 has stored the others' commits", func() bool {
		from := readEvidence(c.cfg[0].Dir).Copied.From
		return from[1] && from[2]
	})

	silent.Store(true)
	alone.Store(true)
	c.stop(0)
	c.start(0)
	if list, err := c.node(0).Commits(c.within(patience), 1); err != nil || !slices.Contains(list.Rounds, 3) {
		t.Errorf("after a restart, the list is %+v, and the error %v", list, err)
	}

	alone.Store(false)
	c.stop(0, 1)
	for i := range 2 {
		check(t, os.Remove(filepath.Join(c.cfg[i].Dir, inheritedFile)))
	}
	c.start(0, 1)
	c.eventually("replica 0 has joined", func() bool {
		_, err := c.node(0).Commits(c.within(time.Second), 0)
		return err == nil
	})
	if list, err := c.node(0).Commits(c.within(time.Second), 1); err == nil {
		t.Errorf("after the copy was lost, the list is %+v", list)
	}
}

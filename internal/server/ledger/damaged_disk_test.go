package ledger

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

func databaseOf(c *cluster, i int) string {
	return datadir.ToBackendFileName(dataDir(c.cfg[i].Dir, 0))
}

// supervise runs the replicas until the test ends, and starts any that exits again, as systemd does.
func supervise(c *cluster, which ...int) {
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

// outcomeAt returns what a replica says of a round, if it says anything within the limit.
func outcomeAt(c *cluster, i int, round uint64, limit time.Duration) (ended record.Ended, answered bool) {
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
func TestOneDamagedDatabaseCallsNoCommittedRoundAborted(t *testing.T) {
	effort.SkipUnlessFull(t)
	for what, damaged := range map[string]string{"the key": ordered(4) + outcomeKind, "the value": "Committed"} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			c := bootCluster(t)
			c.commit(0, 4)
			check(t, c.node(0).Close(c.within(patience), 6, 100))
			c.wantOutcomes(5, map[uint64]string{4: committed, 5: aborted})

			c.stop(0)
			b, err := os.ReadFile(databaseOf(c, 0))
			check(t, err)
			flipped := []byte(damaged)
			flipped[7] ^= 1
			if !bytes.Contains(b, []byte(damaged)) {
				t.Fatal("the record was not found")
			}
			check(t, os.WriteFile(databaseOf(c, 0), bytes.ReplaceAll(b, []byte(damaged), flipped), 0o600))
			supervise(c, 0)

			if ended, answered := outcomeAt(c, 0, 4, 20*time.Second); answered && !ended.Committed {
				t.Error("round 4 committed, and the replica says that it aborted")
			} else if !answered {
				t.Error("the replica has not copied the ledger")
			}
		})
	}
}

// edit changes a stopped replica's database, and leaves its pages in good order.
func edit(c *cluster, i int, change func(backend.UnsafeReadWriter)) {
	db := backend.NewDefaultBackend(zap.NewNop(), databaseOf(c, i))
	tx := db.BatchTx()
	tx.LockOutsideApply()
	change(tx)
	tx.Unlock()
	check(c.t, db.Close())
}

// A record vanishes without a trace, as when the count in a page's header changes. No checksum shows
// that. In a cold start the damaged replica may be the first, and so have only one other beside it.
func TestAVanishedCommitDoesNotPassForAnAbort(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for name, stopped := range map[string][]int{"a restart": {0}, "a cold start": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := bootCluster(t)
			c.commit(0, 4)
			check(t, c.node(0).Close(c.within(patience), 6, 100))
			c.wantOutcomes(5, map[uint64]string{4: committed})

			c.stop(stopped...)
			loseCommitAndFitTally(c, 0, 4)
			c.start(stopped...)
			c.wantOutcomes(5, map[uint64]string{4: committed, 5: aborted})
		})
	}
}

func deleteCommit(tx backend.UnsafeReadWriter, round uint64) {
	revisions, writes := tx.UnsafeRange(schema.Key, []byte{0}, []byte{0xff}, 0)
	k := slices.IndexFunc(writes, func(w []byte) bool { return bytes.Contains(w, []byte(ordered(round)+outcomeKind)) })
	tx.UnsafeDelete(schema.Key, revisions[k])
}

// loseCommit removes a round's outcome from a stopped replica's database.
func loseCommit(c *cluster, i int, round uint64) {
	edit(c, i, func(tx backend.UnsafeReadWriter) { deleteCommit(tx, round) })
}

// loseCommitAndFitTally also changes the tally, so that only another replica can show the loss.
func loseCommitAndFitTally(c *cluster, i int, round uint64) {
	edit(c, i, func(tx backend.UnsafeReadWriter) {
		deleteCommit(tx, round)
		var fitted tally
		check(c.t, fitted.addWrites(tx))
		fitted.store(tx)
	})
	if d, err := inspectDisk(c.cfg[i]); err != nil || !d.Valid {
		c.t.Fatalf("the replica notices the loss by itself: %v", err)
	}
}

// loseCommitWhileRunning removes a round's outcome from under etcd, whose index in memory still has it.
func loseCommitWhileRunning(m *member, round uint64) {
	m.server.Backend().ForceCommit()
	tx := m.server.Backend().BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	deleteCommit(tx, round)
}

// The writes that follow a loss must not make the database look whole again, on its disk or in a copy.
func TestACommitThatVanishesWhileAReplicaRunsIsNoticed(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 4)
	m := c.node(0).runningMember()
	loseCommitWhileRunning(m, 4)
	c.commit(0, 5)

	copied := bytes.NewBufferString(ordered(0))
	m.server.Backend().ForceCommit()
	snapshot := m.server.Backend().Snapshot()
	_, err := snapshot.WriteTo(copied)
	check(t, errors.Join(err, snapshot.Close()))
	if _, err := c.node(0).checkCopy(t.Context(), copied); !errors.Is(err, errTally) {
		t.Errorf("the check of a copy returned %v", err)
	}

	c.eventually("the replica has copied the ledger", func() bool { return c.node(0).runningMember() != m && c.node(0).Healthy() })
	check(t, c.node(0).Close(c.within(patience), 7, 100))
	c.wantOutcomes(6, map[uint64]string{4: committed, 5: committed, 6: aborted})
}

// A view that has fallen behind reads the writes from the database, where one has vanished.
func TestAViewThatLagsSkipsNoVanishedCommit(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 4)
	check(t, c.node(0).Close(c.within(patience), 6, 100))
	m := c.node(0).runningMember()
	loseCommitWhileRunning(m, 4)

	lagging, err := New(c.cfg[0])
	check(t, err)
	lagging.watch(c.within(quiet), m, 2) // from etcd's first write
	if lagging.allCommits().Aborted(4) {
		t.Error("round 4 committed, and the view says that it aborted")
	}
}

// Deletions, compaction and copies between replicas all leave a database that matches its tally.
func TestASoundDatabaseMatchesItsTally(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(2)
	l := c.node(0)
	for round := uint64(10); round < 110; round++ { // more writes than etcd keeps of its log
		c.put(0, round, "first", "first")
		c.commit(0, round)
		check(t, l.Close(c.within(patience), round, 5))
		check(t, l.Forget(c.within(patience), round-5))

		m := l.runningMember()
		if round%7 == 0 {
			check(t, m.compact(c.within(patience), c.store(0).Rev()))
		}
		var file bytes.Buffer
		snapshot := m.server.Backend().Snapshot()
		_, err := snapshot.WriteTo(&file)
		check(t, errors.Join(err, snapshot.Close()))
		_, err = checkDatabaseFile(file.Bytes(), m.cluster)
		check(t, err)
	}
	c.start(2)
	c.put(2, 200, "later", "later")
	c.stop(c.all...)
	for i := range c.all {
		if d, err := inspectDisk(c.cfg[i]); err != nil || !d.Valid {
			t.Errorf("replica %d's disk counts as lost: %v", i, err)
		}
	}
}

// Without its latest write, a database is exactly what the others' were one revision earlier.
func TestAVanishedLatestWriteDoesNotPassForAnAbort(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3)
	c.commit(0, 4)
	c.stop(0)
	loseCommitAndFitTally(c, 0, 4)
	c.start(0)
	c.joined(0)
	check(t, c.node(1).Close(c.within(patience), 6, 100))
	c.wantOutcomes(5, map[uint64]string{4: committed, 5: aborted})
}

// One replica has been down for so long that it needs a copy of the leader's database. If that is the
// damaged one, the two would outvote the only sound disk.
func TestADamagedDatabaseIsNotCopiedToAReplicaThatLags(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(2)
	c.commit(0, 4)
	check(t, c.node(0).Close(c.within(patience), 6, 100))
	for round := range uint64(300) { // more than etcd keeps of its log
		c.put(0, 10+round, "later", "later")
	}
	c.put(1, 309, "a second draw", "later")
	c.stop(0, 1)

	loseCommitAndFitTally(c, 0, 4)
	c.start(0, 1, 2)
	// The sound replica may win the election, which would show nothing.
	c.eventually("replica 0 leads", func() bool {
		m := c.node(c.leader()).runningMember()
		return c.node(0).Leads() || (m != nil && m.transferLeadership(t.Context(), 0) == nil) || c.node(2).Healthy()
	})
	for _, i := range c.all {
		if ended, answered := outcomeAt(c, i, 4, quiet); answered && !ended.Committed {
			t.Fatalf("round 4 committed, and replica %d says that it aborted", i)
		}
	}

	// This is what the guide says to do about the stall.
	c.stop(0, 1, 2)
	c.restore(0, "")
	c.start(0, 1, 2)
	c.vouch(0)
	c.wantOutcomes(5, map[uint64]string{4: committed, 5: aborted})
}

// The same, but the sound disk is lost, so no replica can dispute the leader's records. The ledger
// may stall, but must not call the round aborted.
func TestALeaderThatNobodyCanCheckCallsNoCommittedRoundAborted(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(2)
	c.commit(0, 4)
	check(t, c.node(0).Close(c.within(patience), 6, 100))
	for round := range uint64(300) { // more than etcd keeps of its log
		c.put(0, 10+round, "later", "later")
	}
	c.stop(0, 1)

	loseCommit(c, 0, 4)
	c.restore(1, "")
	c.start(0, 1, 2)
	if ended, answered := outcomeAt(c, 2, 4, patience); answered && !ended.Committed {
		t.Error("round 4 committed, and the replica that lagged says that it aborted")
	}
}

// Two of five disks lose the same record, and would confirm each other.
func TestTwoOfFiveDisksThatLoseOneCommitDoNotConfirmEachOther(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, netconf.MaxReplicas)
	c.commit(0, 4)
	check(t, c.node(0).Close(c.within(patience), 6, 100))
	c.wantOutcomes(5, map[uint64]string{4: committed})

	c.stop(0, 1)
	loseCommit(c, 0, 4)
	loseCommit(c, 1, 4)
	c.start(0, 1)
	c.wantOutcomes(5, map[uint64]string{4: committed, 5: aborted})
}

// overwrite changes a running replica's database, wherever it has the given bytes.
func overwrite(c *cluster, i int, old, with []byte) {
	c.node(i).runningMember().server.Backend().ForceCommit()
	b, err := os.ReadFile(databaseOf(c, i))
	check(c.t, err)
	if !bytes.Contains(b, old) {
		c.t.Fatal("the database does not have those bytes")
	}
	f, err := os.OpenFile(databaseOf(c, i), os.O_WRONLY, 0)
	check(c.t, err)
	defer f.Close()
	for at := range b {
		if bytes.HasPrefix(b[at:], old) {
			_, err := f.WriteAt(with, int64(at))
			check(c.t, err)
		}
	}
}

// Each replica decides by its own database whether a record exists, from the revision that created it.
// One bit of that number changes while a replica runs, so that it alone accepts a rival's late proposal.
func TestDamageWhileAReplicaRunsLetsNoRecordBeReplaced(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	key := name{1, "plan"}.key()
	overwrite(c, 0, []byte(key+"\x10\x02"), []byte(key+"\x10\x00")) // the field after the key

	_, err := c.node(1).runningMember().client.Do(c.within(patience), putOp(name{1, "plan"}, []byte("a rival")))
	check(t, err)
	c.put(0, 2, "second", "second")
	c.holds(1, "first")
}

// The applied index grows by less than the log has, so that etcd would skip a commit.
func TestAnAppliedIndexThatSkipsACommitIsNoticed(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.stop(0)
	edit(c, 0, func(tx backend.UnsafeReadWriter) {
		applied, term := schema.UnsafeReadConsistentIndex(tx)
		schema.UnsafeUpdateConsistentIndex(tx, applied+2, term)
	})
	if d, err := inspectDisk(c.cfg[0]); err != nil || d.Valid {
		t.Errorf("the disk passed for %+v, %v", d, err)
	}
}

// Each replica decides by its own database whether a write's round is still open. One bit of that mark
// changes while a replica runs, so that it alone refuses a commit.
func TestDamageWhileAReplicaRunsDoesNotPassForAnAbort(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const round = 0x5a5a5a04
	c := bootCluster(t)
	check(t, c.node(0).Close(c.within(patience), round, 100))
	c.node(0).runningMember().server.Backend().ForceCommit()

	b, err := os.ReadFile(databaseOf(c, 0))
	check(t, err)
	f, err := os.OpenFile(databaseOf(c, 0), os.O_WRONLY, 0)
	check(t, err)
	defer f.Close()
	mark := []byte(ordered(round) + checksum(closedKey, ordered(round)))
	for at := range b {
		if bytes.HasPrefix(b[at:], mark) {
			_, err := f.WriteAt([]byte(ordered(round|1)), int64(at))
			check(t, err)
		}
	}

	c.commit(1, round)
	check(t, c.node(1).Close(c.within(patience), round+2, 100))
	if ended, answered := outcomeAt(c, 0, round, patience); !ended.Committed {
		t.Errorf("the round committed, and the replica does not say so; it answered: %v", answered)
	}
}

// A follower applies entries that the others have committed while it still writes them to its own log.
// So a crash can leave a sound database ahead of its log, and that must not count as a second lost disk.
func TestADatabaseAheadOfItsLogIsSound(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	path, log := c.logFile(0)
	c.put(0, 2, "second", "second")
	c.holds(2, "second")
	c.stop(0)
	// What a crash cuts from a log was committed without it. So replica 2 must have all that replica 0
	// has applied, including the entries that etcd adds by itself.
	c.put(2, 3, "third", "third")
	c.stop(1, 2)
	check(t, os.WriteFile(path, log, 0o600))
	if d, err := inspectDisk(c.cfg[0]); err != nil || !d.Valid || d.Applied <= d.Index {
		t.Fatalf("the disk counts as lost, or is not ahead of its log: %+v, %v", d, err)
	}
	c.restore(1, "")
	c.start(0, 1, 2)
	c.vouch(0)
	c.holds(2, "second")
}

// etcd would skip every entry up to the one that its database claims to include, or refuse to start.
func TestDamageToEtcdsOwnKeysIsRepaired(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for name, change := range map[string]func(backend.UnsafeReadWriter){
		"the applied index": func(tx backend.UnsafeReadWriter) {
			tx.UnsafePut(schema.Meta, schema.MetaConsistentIndexKeyName, []byte(ordered(1<<20)))
		},
		"the applied index, with a tally that fits": func(tx backend.UnsafeReadWriter) {
			before, _ := storedTally(tx)
			tx.UnsafePut(schema.Meta, schema.MetaConsistentIndexKeyName, []byte(ordered(1<<20)))
			before.store(tx)
		},
		"the revision of the last compaction": func(tx backend.UnsafeReadWriter) {
			mvcc.UnsafeSetFinishedCompact(tx, 1<<20)
		},
		"the version": func(tx backend.UnsafeReadWriter) {
			tx.UnsafePut(schema.Cluster, schema.ClusterClusterVersionKeyName, []byte("3.'.0"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := bootCluster(t)
			c.put(0, 1, "first", "first")
			c.holds(1, "first")
			c.stop(0, 1, 2)
			edit(c, 0, change)
			c.start(0, 1, 2)
			c.joinedOrVouched(0)
			c.put(0, 2, "second", "second")
			c.holds(1, "first")
		})
	}
}

// Whichever byte of a database changes, the check ends, and passes no value that was not written, and no loss of one.
func TestTheCheckOfADatabasePassesNoChangedRecord(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	for round := range uint64(40) { // enough for a branch page
		value := strings.Repeat("x", 100)
		c.put(0, round, value, value)
	}
	c.stop(0)
	file, err := os.ReadFile(databaseOf(c, 0))
	check(t, err)
	members, _, _, err := clusterOf(c.cfg[0], 0)
	check(t, err)

	records := func() map[string]bool {
		found := map[string]bool{}
		check(t, walkDatabase(file, func(bucket, _, stored []byte) error {
			var kv mvccpb.KeyValue
			if bytes.Equal(bucket, schema.Key.Name()) && proto.Unmarshal(stored, &kv) == nil {
				found[string(kv.Key)+string(kv.Value)] = true
			}
			return nil
		}))
		return found
	}
	written := records()
	latest, err := checkDatabaseFile(file, members)
	if err != nil || len(written) != 40 {
		t.Fatalf("the sound database has %d records: %v", len(written), err)
	}

	end := len(bytes.TrimRight(file, "\x00")) // the file is made longer than its pages
	for at := 0; at < end; at += effort.Pick(37, 3) {
		bit := byte(1) << (at % 8)
		file[at] ^= bit
		if applied, err := checkDatabaseFile(file, members); err == nil {
			passed := records()
			// Damage to the first pages can bring back the transaction before, and etcd applies the rest again.
			if applied.Index == latest.Index && len(passed) != len(written) {
				t.Fatalf("with byte %d changed, %d of the %d records passed", at, len(passed), len(written))
			}
			for record := range passed {
				if !written[record] {
					t.Fatalf("with byte %d changed, the record %q passed", at, record)
				}
			}
		}
		file[at] ^= bit
	}
}

// A disk that cannot be read may be sound. If it counted as lost, it would be overwritten.
func TestAnUnreadableDiskDoesNotCountAsLost(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.stop(0)
	log, _ := c.logFile(0)
	for _, path := range []string{databaseOf(c, 0), log} {
		away := filepath.Join(t.TempDir(), "away")
		check(t, os.Rename(path, away))
		check(t, os.Symlink(path, path)) // opening it fails, even for root
		if d, err := inspectDisk(c.cfg[0]); err == nil {
			t.Errorf("without %s, the disk passed for %+v", filepath.Base(path), d)
		}
		check(t, os.Rename(away, path))
	}
}

// After a power cut, etcd cannot open the database of the replica with the newest log. The other two
// have every record. An empty disk in its place would cost nothing.
func TestAColdStartSurvivesOneDamagedDatabase(t *testing.T) {
	effort.SkipUnlessFull(t)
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
			check(t, os.WriteFile(databaseOf(c, i), bytes.Repeat([]byte{1}, 1<<15), 0o600))
		}
	}

	supervise(c, c.all...)
	c.vouch(0)
	for i := range c.all {
		if ended, _ := outcomeAt(c, i, 1, 30*time.Second); !ended.Committed {
			t.Fatal("all three replicas have run for 30 s, two of them with good disks, and the ledger has not started")
		}
	}
}

// Damage to the file that ties a folder to its address must not pass for a move to another address.
func TestADamagedAddressFileRetiresNoMachine(t *testing.T) {
	const address = "192.0.2.1:7001"
	dir := t.TempDir()
	check(t, bindToAddress(dir, address))
	check(t, os.Truncate(filepath.Join(dir, addressFile), 5))
	check(t, bindToAddress(dir, address))
	if err := bindToAddress(dir, "192.0.2.2:7001"); err != errReplaced {
		t.Errorf("the repaired folder was used at another address: %v", err)
	}
}

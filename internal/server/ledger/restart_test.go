package ledger

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestRejoinWithOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	c := bootCluster(t)
	c.stop(2)
	old := c.backup(2)
	c.start(2)
	for round, backup := range []string{old, ""} {
		c.put(2, uint64(round), "first", "first")
		c.stop(2)
		c.restore(2, backup)
		c.start(2)
		c.holds(uint64(round), "first")
	}
	c.stop(0, 1, 2)
	c.start(0, 1, 2)
	c.holds(1, "first")
}

// A heartbeat that was sent before a replica lost its disk arrives just after it has been
// admitted. It says to commit entries that the replica had then, and no longer has.
func TestAHeartbeatFromBeforeTheAdmissionIsIgnored(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.stop(2)
	c.put(0, 2, "second", "second")
	leader := c.node(c.leader()).runningMember()
	stale := &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(leader.server.MemberID())), To: new(memberID(leader.cluster, 2)),
		Term: new(leader.server.Term()), Commit: new(leader.server.CommittedIndex()),
	}

	c.restore(2, "")
	c.start(2)
	for ctx := c.within(time.Minute); c.node(2).runningMember() == nil && ctx.Err() == nil; {
		time.Sleep(50 * time.Microsecond)
	}
	check(t, c.node(2).runningMember().server.Process(t.Context(), stale))
	c.holds(1, "first")
}

// The record is on replicas 0 and 1 when 1 loses it. It and replica 2, which lagged, are a majority
// that has never seen the record.
func TestEmptyDiskMeetsLagging(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for _, test := range []struct {
		name  string
		empty bool
	}{{"old disk", false}, {"empty disk", true}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := bootCluster(t)
			c.stop(1)
			backup := c.backup(1)
			if test.empty {
				backup = ""
			}
			c.start(1)
			c.joined(1)
			c.stop(2)
			c.put(0, 1, "first", "first")
			c.stop(0, 1)
			c.restore(1, backup)
			c.start(1, 2)
			c.stalls(1, 1, 2)
			c.start(0)
			if test.empty {
				c.vouch(0)
			}
			c.put(2, 1, "a second draw", "first")
			c.holds(1, "first")
		})
	}
}

func TestSurvivorAloneWhileTwoRestart(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	for round, survivor := range []func() int{c.leader, func() int { return (c.leader() + 1) % replicas }} {
		s := survivor()
		a, b := (s+1)%replicas, (s+2)%replicas
		c.put(a, uint64(round), "first", "first")
		c.stop(a, b)
		c.restore(a, "")
		c.start(a, b)
		c.vouch(b)
		c.holds(uint64(round), "first")
		c.put(s, 10+uint64(round), "next", "next")
	}
}

func TestEmptyDiskAfterCompaction(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	var writers sync.WaitGroup
	for w := range uint64(20) { // several of etcd's snapshots
		writers.Go(func() {
			for round := w * 40; round < (w+1)*40; round++ {
				if _, err := c.node(0).Put(c.within(patience), round, "plan", []byte("first")); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	check(t, c.node(0).Forget(c.within(patience), 700))
	c.stop(2)
	c.restore(2, "")
	c.start(2)
	c.holds(799, "first")
	c.put(2, 800, "next", "next")
	if _, guarded := c.node(2).runningMember().server.Backend().(guardedBackend); !guarded {
		t.Error("damage to the database that came as a snapshot would crash the replica")
	}

	// The log that began with a snapshot must do for a cold start.
	c.stop(1)
	c.put(2, 801, "last", "last")
	c.stop(0, 2)
	c.restore(0, "")
	c.start(0, 1, 2)
	c.vouch(0)
	c.gone(699)
	c.holds(700, "first")
	c.holds(801, "last")
}

func TestEmptyFoldersNeverStart(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newCluster(t)
	c.start(0, 1, 2)
	c.stalls(0, 0, 1, 2)
}

func TestLostLedger(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 5, "first", "first")
	c.holds(5, "first")
	c.put(0, 100, "of the old ledger", "of the old ledger")
	c.stop(0, 1, 2)
	old := c.backup(2)
	c.restore(0, "")
	c.restore(1, "")
	c.start(0, 1, 2)
	c.stalls(5, 0, 1, 2) // the one disk left may have lagged

	c.stop(0, 1, 2)
	if err := Init(c.cfg[2].Dir, 0); err == nil {
		t.Fatal("Init replaced a ledger without raising the low-water mark")
	}
	c.init(100, 0, 1, 2, 2)
	c.restore(2, old) // the longest log, but of the wrong ledger
	c.start(0, 1, 2)
	c.gone(5)
	c.gone(99)
	c.put(2, 100, "new", "new")
	c.stop(2)
	c.restore(2, old)
	c.start(2)
	c.holds(100, "new")
	c.gone(5)
}

// The operator goes round one replica at a time, and never gets to the last.
func TestNewLedgerWhileTheOldRuns(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(2, 5, "first", "first")
	c.stop(0)
	c.init(100, 0)
	c.start(0)
	c.stalls(5, 0)
	c.stop(1)
	c.init(100, 1)
	c.start(1)
	c.put(2, 100, "new", "new")
	c.gone(5)
}

// logFile returns the path and the written bytes of a replica's only log segment.
func (c *cluster) logFile(i int) (string, []byte) {
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(dataDir(c.cfg[i].Dir, 0)), "*.wal"))
	check(c.t, err)
	b, err := os.ReadFile(paths[0])
	check(c.t, err)
	return paths[0], b[:(len(bytes.TrimRight(b, "\x00"))+7)&^7]
}

// A power cut can tear the last write on all three disks at once, and none has forgotten anything.
func TestTornTails(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.stop(0, 1, 2)
	for i := range replicas {
		path, b := c.logFile(i)
		b = binary.LittleEndian.AppendUint64(b, 4096) // a record of which only the start was written
		b = append(b, bytes.Repeat([]byte{0xAB}, 100)...)
		if i > 0 {
			b = append(b, make([]byte, walSegment-len(b))...)
		}
		check(t, os.WriteFile(path, b, 0o600))
	}
	c.start(0, 1, 2)
	c.holds(1, "first")
	c.put(1, 2, "next", "next")
}

func TestDamagedFiles(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	c.stop(0, 1, 2)
	path, b := c.logFile(0)
	check(t, os.WriteFile(path, bytes.Replace(b, []byte("first"), []byte("wrong"), 1), 0o600))
	c.start(0, 1, 2)
	c.vouch(0)
	c.holds(1, "first")

	c.stop(1)
	check(t, os.WriteFile(datadir.ToBackendFileName(dataDir(c.cfg[1].Dir, 0)), bytes.Repeat([]byte{1}, 1<<15), 0o600))
	c.start(1)
	c.holds(1, "first")
}

func TestSlowLeaderIsMoved(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	slow := c.leader()
	c.slow[slow].Store(true)
	c.eventually("the lead has moved", func() bool { return c.leader() != slow })
}

func TestBadStartsAreExplained(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	fails := func(cfg Config, want string) {
		l, err := New(cfg)
		if err == nil {
			err = l.Run(c.within(patience))
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
	fails(c.cfg[0], "port taken")
	c.stop(0, 1)
	c.restore(0, c.backup(1))
	fails(c.cfg[0], "of another replica")
}

// An election costs time, and on a slow disk it may never end.
func TestOnlyADiskThatHasForgottenCostsAnElection(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	leader := c.leader()
	m := c.node(leader).runningMember()
	restarted := (leader + 1) % replicas

	c.stop(restarted)
	old, err := inspectDisk(c.cfg[restarted])
	check(t, err)
	c.start(restarted)
	c.put(restarted, 2, "second", "second")
	term := m.raft.Status().GetTerm()
	if !m.leads() || term != old.Term {
		t.Fatalf("a plain restart took the ledger from term %d to %d", old.Term, term)
	}

	c.eventually("the leader knows that it has the record", func() bool { return !m.expectsNoMore(restarted, old, term) })
	c.stop(restarted)
	now, err := inspectDisk(c.cfg[restarted])
	check(t, err)
	for name, d := range map[string]disk{
		"an empty disk":          {},
		"a log that has forked":  {Valid: true, Term: term - 1, Index: now.Index},
		"another ledger's log":   {Valid: true, Epoch: 1, Term: term, Index: now.Index},
		"a log that is too long": {Valid: true, Term: term - 1, Index: now.Index + 100},
	} {
		if m.expectsNoMore(restarted, d, term) {
			t.Errorf("%s would be admitted without an election", name)
		}
	}
}

// The election would hand the lead to the slow replica, and stall a ledger that was working.
func TestAnEmptyDiskForcesNoElectionBesideASlowOne(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	leader := c.leader()
	slow, emptied := (leader+1)%replicas, (leader+2)%replicas
	m := c.node(leader).runningMember()
	term := m.server.Term()

	c.slow[slow].Store(true)
	c.stop(emptied)
	c.restore(emptied, "")
	c.start(emptied)
	time.Sleep(quiet)
	if m.server.Term() != term {
		t.Error("the admission forced an election")
	}
	c.slow[slow].Store(false)
	c.holds(1, "first")
}

// Of five replicas, two stood in one term, and each had one other's vote. The fifth decided the election,
// and comes back with a disk from before it did. If it now answered the loser's request, which was
// delayed, the term would have two leaders.
func TestAnAdmittedReplicaCannotVoteTwiceInATerm(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	loser := c.leader()
	voter, winner := (loser+1)%five, (loser+2)%five
	c.stop(voter)
	old, err := inspectDisk(c.cfg[voter])
	check(t, err)

	var term uint64
	c.eventually("it is admitted in a later term", func() bool {
		if c.leader() != winner {
			c.node(c.leader()).runningMember().transferLeadership(t.Context(), winner)
		}
		admitted, err := c.node(winner).admit(t.Context(), voter, request{Disk: old, Peers: c.cfg[voter].peers()})
		term = admitted.Term
		return err == nil && term > old.Term
	})
	m, err := startMember(c.cfg[voter], http.NewFileTransport(http.Dir(t.TempDir())), 0, permit{Term: term}, true) // it hears no leader yet
	check(t, err)
	defer m.stop(func() {})

	rival := memberID(m.cluster, loser)
	check(t, m.server.Process(t.Context(), &raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: &rival, To: new(memberID(m.cluster, voter)),
		Term: &term, LogTerm: &old.Term, Index: &old.Index,
	}))
	if s := m.raft.Status(); s.GetTerm() != term || s.GetVote() == rival {
		t.Errorf("the replica was admitted in term %d, and has voted for %x in term %d", term, s.GetVote(), s.GetTerm())
	}
}

// winsUnheard has stopped replica 0 win an election with replica 1's vote, and log proposals for
// the given round that reach nobody.
func (c *cluster) winsUnheard(round uint64, value string) {
	t := c.t
	var members [2]*member
	for i := range members {
		m, err := startMember(c.cfg[i], http.NewFileTransport(http.Dir(t.TempDir())), 0, permit{}, true)
		check(t, err)
		defer m.stop(func() {})
		members[i] = m
	}
	winner, voter := members[0], members[1]
	term := winner.raft.Status().GetTerm() + 1
	deliver := func(from, to *member, kind raftpb.MessageType) {
		check(t, to.server.Process(t.Context(), &raftpb.Message{
			Type: kind.Enum(), From: new(uint64(from.server.MemberID())), To: new(uint64(to.server.MemberID())),
			Term: &term, LogTerm: new(term - 1), Index: new(uint64(1 << 20)),
		}))
	}

	deliver(winner, voter, raftpb.MsgVote)
	c.eventually("replica 0 leads", func() bool {
		switch winner.raft.Status().RaftState {
		case raft.StateFollower:
			winner.campaign(t.Context())
		case raft.StatePreCandidate:
			deliver(voter, winner, raftpb.MsgPreVoteResp)
		case raft.StateCandidate:
			deliver(voter, winner, raftpb.MsgVoteResp)
		}
		return winner.leads()
	})
	for range 30 {
		winner.client.Do(c.within(10*time.Millisecond), putOp(name{round, "plan"}, []byte(value)))
	}
}

// One replica comes back with a disk from before it won an election, and later with one from just after.
// If it had won that term a second time, Raft would take the two logs of the term for the same.
func TestAColdStartLetsNoReplicaLeadATermTwice(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	c.stop(2)
	c.put(0, 2, "second", "second")
	c.put(1, 2, "a second draw", "second")
	c.stop(0, 1)

	before := c.backup(0)
	c.winsUnheard(3, "never committed")
	after := c.backup(0)

	c.restore(0, before)
	c.start(0, 1, 2)
	c.eventually("two run", func() bool { return c.node(0).runningMember() != nil && c.node(1).runningMember() != nil })
	c.stop(2)
	c.eventually("there is a leader", func() bool {
		if !c.node(0).Leads() {
			c.node(0).runningMember().campaign(t.Context())
			time.Sleep(200 * time.Millisecond)
		}
		return c.node(0).Leads() || c.node(1).Leads()
	})
	c.put(0, 3, "third", "third")
	c.put(1, 3, "a second draw", "third")

	c.stop(0, 1)
	c.restore(0, after)
	c.start(0, 1, 2)
	c.holds(3, "third")
}

// A later ledger replaces the one on the disk, and no command can lower its first round again.
func TestOneReplicaCannotMoveAnotherToALaterLedger(t *testing.T) {
	me := status{Phase: waiting, ID: "me", Disk: disk{Valid: true, Term: 2, Index: 9}}
	stolen := status{Phase: running, Leader: true, Term: 99, Disk: disk{Epoch: 1 << 40}, Seconds: []string{me.ID}}
	honest := status{Phase: running, Leader: true, Term: 2}
	if mv := next(2, []status{stolen, honest, me}); mv.action != askAdmission || mv.peer != 1 {
		t.Errorf("beside an honest leader, the move is %+v", mv)
	}
	if mv := next(2, []status{stolen, {Phase: silent}, me}); mv.action != wait {
		t.Errorf("beside a silent replica, the move is %+v", mv)
	}
}

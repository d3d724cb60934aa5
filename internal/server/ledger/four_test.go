//go:build unix

package ledger

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

var threeZones = []string{"a", "a", "b", "b", "c"}

// Promise: four of five replicas start by themselves, and lose nothing to one old disk. Of the three
// replicas that logged the record, one is dead and one has forgotten it.
func TestFourOfFiveStartWithOneOldDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	c.stop(2)
	old := c.backup(2)
	c.start(2)
	c.joined(2)
	c.stop(0, 1)
	c.put(4, 1, "first", "first")
	c.stop(c.all...)
	c.restore(2, old)

	c.start(0, 1, 2, 3)
	for i := range 4 {
		c.put(i, 1, "a second draw", "first")
	}
	c.put(0, 2, "second", "second")
	c.start(4)
	c.holds(2, "second")
}

// The two that run on have no quorum, and must stop although the dead one might be running.
func TestTwoRestartBesideADeadFifth(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	c.stop(4)
	c.put(0, 1, "first", "first")
	c.stop(0, 1)
	c.restore(0, "")
	c.start(0, 1)
	c.vouch(1)
	c.put(0, 1, "a second draw", "first")
}

// Replica 0 has the newest log, and dies once the two that it has named have started. Those vote for no other
// log, and the fifth has run on, so the three that run are a majority that can elect nobody.
func TestAStartIsRepeatedIfItsFirstReplicaDies(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	c.put(0, 1, "first", "first")
	c.eventually("replica 0 leads", func() bool {
		c.node(c.leader()).runningMember().transferLeadership(t.Context(), 0)
		return c.node(0).Leads()
	})
	first := c.node(0).runningMember()
	fifth := c.swap(4, nil)
	defer fifth.cancel()
	fifth.runningMember().cutPeer(first.server.MemberID())
	c.stop(1, 2, 3)
	first.client.Do(c.within(pollEvery), putOp(name{2, "plan"}, []byte("never committed")))
	c.stop(0)

	// Replica 0's part is played here, so that it can never be elected.
	newest := nt.Must(inspectDisk(c.cfg[0]))
	c.start(1, 2, 3)
	all := []status{{Phase: waiting, OwnZones: true, Disk: newest}, 4: {Phase: silent}}
	for i := 1; i <= 3; i++ {
		c.eventually("the replica waits", func() bool { return c.node(i).ownStatus().Phase == waiting })
		all[i] = c.node(i).ownStatus()
	}
	mv := next(0, all)
	standIn := nt.Must(New(c.cfg[0]))
	standIn.status = status{Phase: running, Disk: disk{Entered: mv.term}, Floor: mv.floor}
	for _, i := range mv.seconds {
		standIn.status.Seconds = append(standIn.status.Seconds, all[i].ID)
	}
	c.swap(0, &node{Ledger: standIn})
	for _, i := range mv.seconds {
		c.eventually("the replica runs", func() bool { return c.node(i).runningMember() != nil })
	}

	c.swap(4, fifth)
	c.swap(0, nil)
	c.put(4, 3, "third", "third")
	c.put(3, 1, "a second draw", "first")
}

// Replica 4 started first and named replica 3, but fell silent before that one joined it. If replica 3 could
// still do so after the next start, its vote and a forgotten one could elect a second leader.
func TestALaterStartVoidsAnEarlierNaming(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	c.stop(3)
	c.put(0, 1, "first", "first")
	for _, i := range []int{1, 2} {
		c.put(i, 1, "a second draw", "first")
	}
	c.stop(c.all...)
	c.cfg[3].Call = func(context.Context, int, []byte) ([]byte, error) { return nil, errors.New("lost") } // so it is not admitted
	c.start(3)
	c.eventually("replica 3 waits", func() bool { return c.node(3).ownStatus().Phase == waiting })
	earlier := status{Phase: running, Seconds: []string{c.node(3).ownStatus().ID}}

	c.start(0, 1, 2)
	c.put(0, 2, "second", "second")
	all := []status{{Phase: silent}, {Phase: silent}, {Phase: silent}, c.node(3).ownStatus(), earlier}
	if mv := next(3, all); mv.action != wait {
		t.Errorf("when replica 3 hears replica 4 again, its move is %+v", mv)
	}
}

// Promise: where two replicas share a zone, four start only on the operator's word, which counts once.
func TestFourInSharedZonesWaitForTheOperator(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five, threeZones...)
	dir := c.cfg[1].Dir
	refused := func(want string) {
		t.Helper()
		if err := Resume(t.Context(), dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want an error with %q", err, want)
		}
	}
	c.put(0, 1, "first", "first")
	refused("not waiting")
	c.stop(c.all...)
	refused("not running")

	c.start(0, 1, 2)
	c.stalls(2, 0, 1, 2)
	refused("not waiting")
	c.start(3)
	c.stalls(2, 0, 1, 2, 3)
	c.eventually("the replica asks", func() bool { return len(namesIn(dir, stalledFile)) > 0 })
	statement := nt.Must(os.ReadFile(filepath.Join(dir, stalledFile)))
	check(t, Resume(t.Context(), dir))
	for i := range 4 {
		c.put(i, 1, "a second draw", "first")
	}

	// Replica 1 runs on, and still has the statement. Replica 2 finds it in a restored folder.
	c.stop(2, 3)
	check(t, os.WriteFile(filepath.Join(c.cfg[2].Dir, vouchedFile), statement, 0o600))
	c.start(2, 3)
	c.eventually("the quorum is missed", func() bool { return !c.node(0).Healthy() && !c.node(1).Healthy() })
	c.stalls(3, 2, 3)
	c.vouch(2)
	c.put(3, 4, "later", "later")
}

// Promise: a running ledger survives the loss of a zone with two replicas, and their return with empty disks.
func TestAZoneWithTwoReplicasReturnsWithEmptyDisks(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five, threeZones...)
	for round, zone := range [][]int{{0, 1}, {2, 3}} {
		c.eventually("the zone has the leader", func() bool {
			c.node(c.leader()).runningMember().transferLeadership(t.Context(), zone[0])
			return c.node(zone[0]).Leads()
		})
		c.put(zone[0], uint64(round), "before", "before")
		c.stop(zone...)
		c.put(4, uint64(10+round), "meanwhile", "meanwhile")

		for _, i := range zone {
			c.restore(i, "")
		}
		c.start(zone...)
		c.holds(uint64(round), "before")
		c.holds(uint64(10+round), "meanwhile")
	}
	c.holds(0, "before")
}

// Promise: a replica with an empty disk catches up before it votes. The candidate lacks a committed
// record, and may be counting on a vote that a third replica has forgotten.
func TestAnAdmittedReplicaVotesForNoLogThatLacksItsAdmission(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	const lagging, voter = 3, 4
	c.stop(lagging)
	stale := nt.Must(inspectDisk(c.cfg[lagging]))
	c.put(0, 1, "first", "first")
	c.stop(voter)
	c.restore(voter, "")

	var p permit
	c.eventually("it is admitted", func() bool {
		var err error
		p, err = c.node(c.leader()).admit(t.Context(), voter, request{Peers: c.cfg[voter].peers()})
		return err == nil
	})
	m := nt.Must(startMember(c.cfg[voter], http.NewFileTransport(http.Dir(t.TempDir())), 0, p, false)) // it hears no leader
	defer m.stop(func() {})
	leader := c.leader()
	c.stop(leader)
	current := nt.Must(inspectDisk(c.cfg[leader]))

	votesFor := func(candidate int, d disk, term uint64) bool {
		id := memberID(m.cluster, candidate)
		check(t, m.server.Process(t.Context(), &raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: &id, To: new(memberID(m.cluster, voter)), Term: &term, LogTerm: &d.Term, Index: &d.Index,
		}))
		return m.raft.Status().GetVote() == id
	}
	if votesFor(lagging, stale, p.Term+1) {
		t.Error("it voted for a log that lacks a committed record")
	}
	if !votesFor(leader, current, p.Term+2) {
		t.Error("it refused the leader's log")
	}
}

// TestRandomFaultsWithFourOfFive is like TestRandomFaults. One replica is dead or paused while the others
// restart, and one of those may lose its disk.
func TestRandomFaultsWithFourOfFive(t *testing.T) {
	if effort.Racing {
		t.Skip("with the race detector it takes over five minutes")
	}
	testRandomFaults(t, five, func(s *schedule) []func() {
		return []func(){s.restartBesideAPausedLeader, s.ambushFour, s.restartBesideAPausedLeader, s.ambushFour}
	})
}

// restartBesideAPausedLeader wakes the leader at any moment of the others' start.
func (s *schedule) restartBesideAPausedLeader() {
	recent := s.recentDisks(s.all...)
	leader := s.leaderProcess()
	var others []int
	for _, i := range s.rng.Perm(five) {
		if i != leader {
			others = append(others, i)
		}
	}
	s.t.Logf("%d leads and is paused; the others restart, %d with a recent disk", leader, others[0])
	s.pause(leader)
	s.kill(others...)
	s.restore(others[0], recent[others[0]])
	s.start(others...)
	time.Sleep(2*peerTimeout + time.Duration(s.rng.Int64N(int64(5*peerTimeout))))
	s.repair()
}

// ambushFour leaves fresh records on only one of the four disks that return, which must all answer without the fifth.
func (s *schedule) ambushFour() {
	order := s.rng.Perm(five)
	lagging, forgetful := order[:2], order[2]
	s.t.Logf("%v lag; all go down; %d stays down, and %d returns with a recent disk", lagging, order[4], forgetful)
	recent := s.recentDisks(forgetful)
	s.kill(lagging...)
	time.Sleep(quiet)
	s.kill(s.all...)
	s.restore(forgetful, recent[forgetful])
	s.start(order[:4]...)
	for _, i := range order[:4] {
		s.must(i, "put", 0, "")
	}
	s.repair()
}

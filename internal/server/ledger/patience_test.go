package ledger

import (
	"context"
	"net/http"
	"reflect"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// holdLog makes etcd's next write to its log wait, as a slow sync would, until release is called.
func holdLog(m *member) (release func()) {
	storage := reflect.ValueOf(m.server).Elem().FieldByName("r").FieldByName("storage").Elem().Elem()
	field := storage.FieldByName("mux")
	lock := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(sync.Locker)
	lock.Lock()
	return sync.OnceFunc(lock.Unlock)
}

// The third replica is down, and one sync of the follower takes longer than two election timeouts.
func TestALeaderOutlastsASlowSyncOfTheFollowerThatItNeeds(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newCluster(t)
	for _, i := range c.all {
		c.fast[i].Store(true) // a leader whose own disk is slow would rightly resign
	}
	c.init(0, c.all...)
	c.start(c.all...)
	c.joined(c.all...)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	leader := c.leader()
	m := c.node(leader).runningMember()
	term := m.server.Term()
	c.stop((leader + 2) % replicas)

	release := holdLog(c.node((leader + 1) % replicas).runningMember())
	defer release()
	c.stalls(2, leader)
	if _, err := m.read(c.within(time.Second), lowWaterKey); err == nil {
		t.Error("a follower that is syncing confirmed a read")
	}
	if !m.leads() || m.server.Term() != term {
		t.Error("the leader stepped down")
	}

	release()
	c.put(leader, 3, "third", "third")
}

// The only other replica grants pre-votes at once, and needs longer to sync a vote than any first election lasts.
func TestAnElectionEndsAlthoughAVoteIsSlow(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(c.all...)
	m, err := startMember(c.cfg[0], http.NewFileTransport(http.Dir(t.TempDir())), 0, permit{}, true)
	check(t, err)
	defer m.stop(func() {})

	grant := func(kind raftpb.MessageType, term uint64) {
		m.server.Process(m.ctx, &raftpb.Message{Type: kind.Enum(), From: new(memberID(m.cluster, 1)), To: new(memberID(m.cluster, 0)), Term: &term})
	}
	asked := map[uint64]time.Time{}
	c.eventually("it is elected", func() bool {
		s := m.raft.Status()
		switch term := s.GetTerm(); {
		case s.RaftState == raft.StatePreCandidate:
			grant(raftpb.MsgPreVoteResp, term+1)
		case s.RaftState != raft.StateCandidate:
		case asked[term].IsZero():
			asked[term] = time.Now()
		case time.Since(asked[term]) > 3*time.Second:
			grant(raftpb.MsgVoteResp, term)
		}
		return s.RaftState == raft.StateLeader
	})
}

// A fixedNode is a Raft node whose state the test sets.
type fixedNode struct {
	raft.Node
	lead, term uint64
	ticks      int
}

func (n *fixedNode) Tick()                                       { n.ticks++ }
func (n *fixedNode) Step(context.Context, *raftpb.Message) error { return nil }

func (n *fixedNode) Status() (s raft.Status) {
	s.HardState = &raftpb.HardState{Term: new(n.term)}
	s.Lead = n.lead
	return s
}

func TestHeartbeatsAreAnsweredOnlyForTheLeaderAndWhileADiskIsSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			busy       time.Duration
			from, term uint64
			want       int
		}{
			"a fast disk":     {tick, 1, 5, 0},
			"a slow disk":     {3 * time.Second, 1, 5, 1},
			"a hung disk":     {time.Minute, 1, 5, 0},
			"a former leader": {3 * time.Second, 2, 4, 0},
			"an earlier term": {3 * time.Second, 1, 4, 0},
		} {
			answers := 0
			n := newPatientNode(&fixedNode{lead: 1, term: 5}, func(sent []*raftpb.Message) { answers += len(sent) })
			time.Sleep(time.Hour)
			n.Tick()
			time.Sleep(test.busy)
			check(t, n.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &test.from, Term: &test.term}))
			if answers != test.want {
				t.Errorf("%s: %d answers, want %d", name, answers, test.want)
			}
		}
	})
}

// The loss of a leader must be noticed as soon as ever, whatever came before.
func TestOnlyRepeatedElectionsBackOff(t *testing.T) {
	inner := &fixedNode{term: 1}
	n := newPatientNode(inner, nil)
	for i, step := range []struct {
		lead, term uint64
		skipped    int
	}{
		{0, 1, 0}, {0, 2, 0}, {0, 3, 10}, {0, 3, 0}, {0, 4, 20}, {0, 5, 30}, {0, 6, 40}, {0, 7, 40},
		{1, 8, 0}, {0, 8, 0}, {0, 9, 0}, {0, 10, 10},
	} {
		*inner = fixedNode{lead: step.lead, term: step.term}
		for range 100 {
			n.Tick()
		}
		if skipped := 100 - inner.ticks; skipped != step.skipped {
			t.Errorf("step %d: %d ticks were skipped, want %d", i, skipped, step.skipped)
		}
	}
}

// The leader of five is cut off from two followers, and a third is slow. The fourth can lead the first two.
func TestASlowDiskDoesNotKeepAHalfCutLeaderInPlace(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, netconf.MaxReplicas)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	leader := c.leader()
	next := func(step int) int { return (leader + step) % netconf.MaxReplicas }
	m, slow := c.node(leader).runningMember(), c.node(next(1)).runningMember()

	ctx, stop := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	tasks.Go(func() {
		for ; ctx.Err() == nil; sleep.For(ctx, tick) {
			release := holdLog(slow)
			sleep.For(ctx, 2500*time.Millisecond)
			release()
		}
	})
	for _, cut := range []int{next(2), next(3)} {
		m.cutPeer(types.ID(memberID(m.cluster, cut)))
		c.node(cut).runningMember().cutPeer(types.ID(memberID(m.cluster, leader)))
	}
	tasks.Go(func() {
		for round := uint64(2); ctx.Err() == nil; round++ {
			c.node(leader).Put(ctx, round, "plan", nil)
		}
	})

	c.eventually("another replica leads", func() bool {
		now, known := c.node(next(4)).runningMember().leader()
		return known && now != leader
	})
}

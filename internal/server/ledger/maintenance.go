package ledger

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const (
	quorumProbeEvery = 500 * time.Millisecond
	healthyFor       = 3 * time.Second // longer than an election

	probeEvery = time.Second
	slowSync   = 50 * time.Millisecond
	slowProbes = 3 // in a row, before the leader looks for a better disk
	fasterBy   = 4 // so that equally slow disks do not pass leadership around

	stalledAfter = 3 * time.Second // more than two syncs on the slowest disk that can win an election
	slowCommit   = time.Second     // as long as a leader lasts if its majority is silent

	// Followers that suspect the leader take turns to stand for election, so as not to split the vote.
	firstCampaign   = 30 * time.Millisecond
	campaignStagger = 150 * time.Millisecond
)

// probeQuorum supplies the evidence for Healthy. A linearizable read needs a majority, but no disk.
func (l *Ledger) probeQuorum(ctx context.Context, m *member) {
	for sleep.UntilTick(ctx, quorumProbeEvery) {
		if _, err := m.read(ctx, lowWaterKey); err == nil {
			l.mu.Lock()
			l.lastQuorum = time.Now()
			l.mu.Unlock()
		}
	}
}

// replaceSilentLeader starts an election as soon as the failure detector suspects the leader. Raft's
// own timeout is 1 to 2 s, and cannot be shorter, because it also limits the time for syncing votes.
//
// The election begins with a pre-vote, which a follower grants only if it has no leader. So a working
// leader is deposed only if a majority suspects it at the same time.
func (l *Ledger) replaceSilentLeader(ctx context.Context, m *member) {
	for sleep.UntilTick(ctx, pollEvery) {
		unchanged, cancel := m.attempt(ctx, time.Hour)
		leader, known := m.leader()
		switch {
		case !known:
		case leader == l.cfg.Self:
			<-unchanged.Done()
		case l.cfg.AwaitSuspicion(unchanged, leader):
			m.forgetLeader(unchanged)
			turn := (l.cfg.Self - leader - 1 + l.cfg.replicas()) % l.cfg.replicas()
			if sleep.For(unchanged, firstCampaign+time.Duration(turn)*campaignStagger) {
				m.campaign(unchanged)
			}
			sleep.For(ctx, probeEvery) // the suspicion may be false, and may last
		}
		cancel()
	}
}

// whileWritesWait calls act at each look at which this leader's entries have waited so long for a commit.
// If act reports that it has done something, the wait is timed anew.
func (m *member) whileWritesWait(ctx context.Context, limit time.Duration, act func(raft.Status) bool) {
	var committed uint64
	for since := time.Now(); sleep.UntilTick(ctx, pollEvery); {
		s := m.raft.Status()
		waiting := s.RaftState == raft.StateLeader && s.Progress[s.ID].Match > s.GetCommit()
		if !waiting || s.GetCommit() != committed {
			committed = s.GetCommit()
			since = time.Now()
		}
		if time.Since(since) >= limit && act(s) {
			since = time.Now()
		}
	}
}

// resignIfWritesStall asks a follower to take over if this leader's entries are not committed although a
// majority of the others answer it. Heartbeats are small and have a connection of their own, so Raft
// keeps a leader whose large packets are lost. Raft's own transfer would first need those entries.
func (l *Ledger) resignIfWritesStall(ctx context.Context, m *member) {
	m.whileWritesWait(ctx, stalledAfter, func(s raft.Status) bool {
		var answering []int
		for _, peer := range rand.Perm(l.cfg.replicas()) {
			if peer != l.cfg.Self && s.Progress[memberID(m.cluster, peer)].RecentActive {
				answering = append(answering, peer)
			}
		}
		if len(answering) < netconf.Majority(l.cfg.replicas()) {
			return false
		}
		longest := slices.MaxFunc(answering, func(a, b int) int {
			return cmp.Compare(s.Progress[memberID(m.cluster, a)].Match, s.Progress[memberID(m.cluster, b)].Match)
		})
		_, err := l.call(ctx, longest, request{Op: opTakeOver, Epoch: m.epoch}, peerTimeout)
		l.cfg.Log.Warn("asked another replica to lead the ledger, because this one's writes are not committed", "to", longest, "err", err)
		return true
	})
}

// resignIfHalfCut offers the lead to a follower if this leader's writes are slow, and it does not hear
// every replica. A slow follower keeps its leader in place (patience.go), although another replica may
// reach a majority that has no need of that disk.
func (l *Ledger) resignIfHalfCut(ctx context.Context, m *member) {
	m.whileWritesWait(ctx, slowCommit, func(s raft.Status) bool {
		var unheard, ahead []int
		for _, peer := range rand.Perm(l.cfg.replicas()) {
			switch progress := s.Progress[memberID(m.cluster, peer)]; {
			case peer == l.cfg.Self:
			case progress.Match > s.GetCommit():
				ahead = append(ahead, peer)
			case !progress.RecentActive:
				unheard = append(unheard, peer)
			}
		}
		if len(unheard) == 0 || len(ahead) == 0 {
			return false
		}
		if _, err := l.call(ctx, ahead[0], request{Op: opTakeOver, Epoch: m.epoch, Unheard: unheard}, peerTimeout); err == nil {
			l.cfg.Log.Warn("asked another replica to lead the ledger, because it reaches replicas that this one does not", "to", ahead[0])
		}
		return true
	})
}

// reachesMore reports whether this replica has a majority with fast disks, which includes one of the given replicas.
func (l *Ledger) reachesMore(ctx context.Context, unheard []int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	const none = -1
	answers := make(chan int, l.cfg.replicas())
	for peer := range l.cfg.replicas() {
		if peer == l.cfg.Self {
			continue
		}
		go func() {
			if resp, err := l.call(ctx, peer, request{Op: opTimeDisk}, slowCommit/2); err != nil || resp.Status.Phase != running {
				peer = none
			}
			answers <- peer
		}()
	}

	fast, more := 1, false
	for range l.cfg.replicas() - 1 {
		if peer := <-answers; peer != none {
			fast++
			more = more || slices.Contains(unheard, peer)
		}
		if more && fast >= netconf.Majority(l.cfg.replicas()) {
			return true
		}
	}
	return false
}

// takeOver starts an election at the leader's request. An election is always safe. If the leader names
// replicas that it does not hear, the request is only an offer.
func (l *Ledger) takeOver(ctx context.Context, from int, epoch uint64, unheard []int) error {
	m := l.runningMember()
	if m == nil || m.epoch != epoch {
		return errors.New("not running that ledger")
	}
	if took, err := l.measureDisk(); err != nil || took > slowestVote {
		return errors.New("this disk is too slow for an election")
	}
	if len(unheard) > 0 && !l.reachesMore(ctx, unheard) {
		return errors.New("this replica would lead no better")
	}
	if leader, known := m.leader(); !known || leader != from {
		return errors.New("the caller is not the leader")
	}
	m.tellRaft(ctx, raftpb.MsgTimeoutNow) // unlike campaign, this overrides the leader's heartbeats
	return nil
}

// compact has the leader drop etcd's history of the records that Forget deleted.
// It is not part of Forget, whose caller may crash between the two steps.
func (l *Ledger) compact(ctx context.Context, m *member) {
	for done := int64(0); sleep.UntilTick(ctx, probeEvery); {
		if !m.leads() {
			continue
		}
		attempt, cancel := m.attempt(ctx, peerTimeout)
		if lowWater, err := m.read(attempt, lowWaterKey); err == nil && len(lowWater.Kvs) == 1 {
			if revision := lowWater.Kvs[0].ModRevision; revision > done && m.compact(attempt, revision) == nil {
				done = revision
			}
		}
		cancel()
	}
}

// resignIfDiskIsSlow transfers leadership if our disk is slow and a peer's is much faster. Raft would never
// depose such a leader, as its heartbeats still go out, yet every write waits for its disk.
func (l *Ledger) resignIfDiskIsSlow(ctx context.Context, m *member) {
	for slow := 0; sleep.UntilTick(ctx, probeEvery); {
		if !m.leads() {
			slow = 0
			continue
		}
		ours, err := l.measureDisk()
		if err != nil || ours < slowSync {
			slow = 0
			continue
		}
		slow++
		if slow < slowProbes {
			continue
		}
		for peer := range l.cfg.replicas() {
			if peer == l.cfg.Self {
				continue
			}
			theirs, err := l.call(ctx, peer, request{Op: opTimeDisk}, peerTimeout)
			if err == nil && theirs.Status.Phase == running && theirs.Sync*fasterBy < ours && m.transferLeadership(ctx, peer) == nil {
				l.cfg.Log.Warn("transferred the ledger's leadership because this disk is slow", "sync", ours, "to", peer)
				break
			}
		}
	}
}

package ledger

import (
	"context"
	"time"
)

const (
	touchEvery = 500 * time.Millisecond
	healthyFor = 3 * time.Second // longer than an election

	probeEvery = time.Second
	slowSync   = 50 * time.Millisecond
	slowProbes = 3 // in a row, before the leader looks for a better disk
	fasterBy   = 4 // so that three slow disks do not pass the lead around
)

// keepInTouch backs Healthy. A linearizable read needs a majority, but no disk.
func (l *Ledger) keepInTouch(ctx context.Context, m *member) {
	for sleep(ctx, touchEvery) {
		attempt, cancel := m.attempt(ctx, peerTimeout)
		_, err := m.client.Get(attempt, floorKey)
		cancel()
		if err == nil {
			l.mu.Lock()
			l.inTouch = time.Now()
			l.mu.Unlock()
		}
	}
}

// compact has the leader drop etcd's history of the records that Forget deleted.
// It is not part of Forget, whose caller may crash between the two steps.
func (l *Ledger) compact(ctx context.Context, m *member) {
	for done := int64(0); sleep(ctx, probeEvery); {
		if !m.leads() {
			continue
		}
		attempt, cancel := m.attempt(ctx, peerTimeout)
		if floor, err := m.client.Get(attempt, floorKey); err == nil && len(floor.Kvs) == 1 {
			if revision := floor.Kvs[0].ModRevision; revision > done && m.compact(attempt, revision) == nil {
				done = revision
			}
		}
		cancel()
	}
}

// shedSlowLeader gives up the lead if our disk is slow and a peer's is much faster. Raft would never
// depose such a leader, as its heartbeats still go out, yet every write waits for its disk.
func (l *Ledger) shedSlowLeader(ctx context.Context, m *member) {
	for slow := 0; sleep(ctx, probeEvery); {
		if !m.leads() {
			slow = 0
			continue
		}
		ours, err := l.timeDisk()
		if err != nil || ours < slowSync {
			slow = 0
			continue
		}
		if slow++; slow < slowProbes {
			continue
		}
		for peer := range replicas {
			if peer == l.cfg.Self {
				continue
			}
			theirs, err := l.call(ctx, peer, request{Op: opTimeDisk}, peerTimeout)
			if err == nil && theirs.Status.Phase == running && theirs.Sync*fasterBy < ours && m.handOver(ctx, peer) == nil {
				l.cfg.Log.Warn("gave up the ledger's lead: this disk is slow", "sync", ours, "to", peer)
				break
			}
		}
	}
}

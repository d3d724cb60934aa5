package ledger

// etcd sends a member's messages from the goroutine that syncs its log, so a follower is silent while it
// syncs. Raft has one timeout of 1 to 2 s for everything. If a majority needs a disk that is slower than
// that, the leader steps down during each write, and candidates give up before that disk's vote arrives.
//
// This file changes only when those timeouts end. Raft's safety depends on no timeout, and the ledger's
// reads use no lease.

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	tick          = 100 * time.Millisecond
	electionTicks = 10

	busyAfter = 3 * tick         // etcd's loop has made no progress for this long, so it is waiting for the disk
	hungAfter = 10 * time.Second // a disk that takes longer must not keep a leader in place

	maxBackoff = 4 // election timeouts that are added to one election
)

// A patientNode stands between etcd and its Raft node.
type patientNode struct {
	raft.Node
	send func([]*raftpb.Message) // etcd's transport, which never blocks

	began  time.Time
	active atomic.Int64 // when etcd's loop last made progress, as a duration since began

	// Only Tick uses these fields.
	term      uint64
	elections int // the terms that this member has entered since it last had a leader
	skip      int // ticks
}

func newPatientNode(node raft.Node, send func([]*raftpb.Message)) *patientNode {
	return &patientNode{Node: node, send: send, began: time.Now(), term: node.Status().GetTerm()}
}

// Step answers the leader's heartbeats while etcd waits for the disk. Raft itself requires no sync before
// such an answer. This one acknowledges no entry, and has no context, so it confirms no read either.
func (n *patientNode) Step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() != raftpb.MsgHeartbeat {
		return n.Node.Step(ctx, m)
	}
	leader, term := m.GetFrom(), m.GetTerm()
	if err := n.Node.Step(ctx, m); err != nil {
		return err
	}

	busy := time.Since(n.began) - time.Duration(n.active.Load())
	if busy < busyAfter || busy > hungAfter {
		return nil
	}
	if s := n.Status(); s.Lead == leader && s.GetTerm() == term {
		n.send([]*raftpb.Message{{Type: raftpb.MsgHeartbeatResp.Enum(), From: &s.ID, To: &leader, Term: &term}})
	}
	return nil
}

// Advance is called when etcd has stored a batch, and sent its messages.
func (n *patientNode) Advance() {
	n.active.Store(int64(time.Since(n.began)))
	n.Node.Advance()
}

// Tick backs off: each election that follows a failed one gets one timeout more. A term begins only
// after a majority has granted a pre-vote, so a member that is cut off does not back off.
func (n *patientNode) Tick() {
	n.active.Store(int64(time.Since(n.began)))

	s := n.Status()
	switch {
	case s.Lead != raft.None:
		n.elections = 0
		n.skip = 0
	case s.GetTerm() != n.term:
		n.skip = min(n.elections, maxBackoff) * electionTicks
		n.elections++
	}
	n.term = s.GetTerm()

	if n.skip > 0 {
		n.skip--
		return
	}
	n.Node.Tick()
}

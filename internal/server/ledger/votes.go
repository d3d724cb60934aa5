package ledger

import (
	"cmp"
	"context"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A logEnd is the last entry of a log. Raft compares logs by it.
type logEnd struct{ Term, Index uint64 }

func (e logEnd) before(other logEnd) bool {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index)) < 0
}

func (m *member) logEnd() (end logEnd) {
	end.Index, _ = m.log.LastIndex()
	end.Term, _ = m.log.Term(end.Index) // it fails only if the log has just changed, and an early end is harmless
	return end
}

// A permit holds the conditions on which a replica may start etcd.
type permit struct {
	Term  uint64 // to enter before it hears any peer
	Floor logEnd // it votes for no older log
}

// permitAfter returns the permit for a replica that a write in the given term has just admitted.
func (m *member) permitAfter(term uint64) permit {
	return permit{Term: term, Floor: logEnd{term, m.server.CommittedIndex()}}
}

// A strictVoter is a Raft node that votes as if its log already reached the floor, below which a committed record may be missing.
//
// Raft votes for any log that is as new as the voter's own, which may be old or empty. A candidate that lacks
// a committed record could then win with this vote, its own, and one that a third replica has since forgotten.
type strictVoter struct {
	raft.Node
	floor logEnd
}

func (n strictVoter) Step(ctx context.Context, m *raftpb.Message) error {
	asksForVote := m.GetType() == raftpb.MsgVote || m.GetType() == raftpb.MsgPreVote
	if asksForVote && (logEnd{m.GetLogTerm(), m.GetIndex()}).before(n.floor) {
		return nil // as if the message were lost
	}
	return n.Node.Step(ctx, m)
}

package ledger

import (
	"context"
	"encoding/binary"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// An outcome record is written only for a commit, and Forget does not delete it. A round aborts by
// being closed without one. Put checks in its own transaction that the round is open, so a delayed
// commit either lands before the round is closed, or never lands.
//
// The ledger keeps a fixed number of commits, and not those of a fixed time. So neither a stall nor
// a jump of the clocks deletes any, and every round since the last deleted commit has a known outcome.
//
// Empty rounds commit even while no client can reach the position, so the latest commits with onions
// are spared however many of those follow. Their replies can still be claimed.
//
// An abort must be known for a day, however few commits are kept. So the mark of the deleted commits
// also lists the aborted rounds before it, each stall until a day after its end.

const outcomeKind = string(record.Outcome)

// Close makes the rounds under below read-only, which aborts those that have not committed. It also
// deletes the oldest commits, so that keep of the closed rounds' commits are left, and any spared ones.
// It never reopens a round. It retries until ctx ends.
func (l *Ledger) Close(ctx context.Context, below uint64, keep int) error {
	build := func() clientv3.Op { return l.closeOp(below, keep) }
	return l.propose(ctx, build, func() bool { return l.firstOpen() >= below })
}

// closeOp builds the transaction of Close from the view. The lock must be held. A view that lags
// does no harm: the mark of the deleted commits is raised in the transaction that deletes them.
func (l *Ledger) closeOp(below uint64, keep int) clientv3.Op {
	ops := []clientv3.Op{checkedPut(closedKey, ordered(below))}

	if closed := l.allCommits().Before(below); len(closed.Rounds) > keep {
		from := closed.Rounds[len(closed.Rounds)-keep-1] + 1
		spared := closed.FirstOfLatest(min(keep, netconf.SparedCommits))
		left := closed.Forget(from, spared)

		mark := keptMark{from: from, aborts: left.Aborts, spared: spared}
		// An earlier ledger's last stall went on until this ledger began.
		if day := uint64(l.cfg.Node.Net.CommitsKept()); below > l.member.epoch+day {
			mark.aborts = mark.aborts.Reaching(below - day)
		}

		forget := []clientv3.Op{checkedPut(keptKey, mark.encode())}
		var start uint64
		for _, end := range append(left.Spared(), from) {
			if start < end {
				forget = append(forget, clientv3.OpDelete(commitPrefix+ordered(start), clientv3.WithRange(commitPrefix+ordered(end))))
			}
			start = end + 1
		}
		ops = append(ops, unlessUnder(keptKey, from-1, forget...))
	}
	return unlessUnder(closedKey, below-1, ops...)
}

// Commits blocks until this replica knows the final outcome of the round next, and returns
// the update for a list that ends there.
func (l *Ledger) Commits(ctx context.Context, next uint64) (update record.Commits, err error) {
	err = l.await(ctx, func() bool {
		update = l.allCommits().Update(next)
		return update.Covers(next)
	})
	return update, err
}

// allCommits lists the view's commits. The lock must be held while the result is in use.
func (l *Ledger) allCommits() record.Commits {
	return record.Commits{From: l.keptFrom, Below: l.firstOpen(), Rounds: l.commits, Empty: l.empty, Aborts: l.aborts}
}

// A keptMark is the value of keptKey.
type keptMark struct {
	from, spared uint64       // the arguments of record.Commits.Forget
	aborts       record.Spans // see record.Commits
}

// encode begins with from, which transactions compare.
func (m keptMark) encode() string {
	return ordered(m.from) + string(m.aborts.Encode()) + ordered(m.spared)
}

func decodeKeptMark(value []byte) keptMark {
	last := len(value) - 8 // a mark of one round spares nothing
	return keptMark{
		from:   binary.BigEndian.Uint64(value),
		aborts: record.DecodeSpans(value[min(8, last):last]),
		spared: binary.BigEndian.Uint64(value[last:]),
	}
}

// forgetCommits applies a mark to the view. The lock must be held.
func (l *Ledger) forgetCommits(mark keptMark) {
	left := l.allCommits().Forget(mark.from, mark.spared)
	for _, round := range l.commits {
		if round < mark.from && !slices.Contains(left.Spared(), round) {
			delete(l.records, name{round, outcomeKind})
		}
	}
	l.keptFrom = max(l.keptFrom, mark.from) // it stays at the epoch while imported commits are deleted
	l.commits, l.empty = left.Rounds, left.Empty
	l.aborts = mark.aborts
}

// noteIfEmpty adds a new outcome record to the view's empty commits, if it is one. The lock must be held.
func (l *Ledger) noteIfEmpty(outcome name) {
	if ended, err := record.Outcome.Decode(l.records[outcome]); err == nil && ended.Empty {
		k, _ := slices.BinarySearch(l.empty, outcome.round)
		l.empty = slices.Insert(l.empty, k, outcome.round)
	}
}

// firstOpen is the first round that can still be written. The lock must be held.
func (l *Ledger) firstOpen() uint64 { return max(l.lowWater, l.closed) }

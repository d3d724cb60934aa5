package replica

import (
	"context"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// A countingLedger has one commit for each round, and deletes the oldest as Close is told to.
type countingLedger struct {
	Ledger
	from uint64
	kept []int // of each round's record, from round 1
	lag  int   // how many of the latest commits Commits leaves out
}

func (l *countingLedger) Commits(context.Context, uint64) (record.Commits, error) {
	list := record.Commits{From: l.from, Below: uint64(max(len(l.kept)-l.lag, 0)) + 1}
	for round := list.From; round < list.Below; round++ {
		list.Rounds = append(list.Rounds, round)
	}
	return list, nil
}

func (l *countingLedger) Wait(_ context.Context, round uint64, _ string) ([]byte, error) {
	return record.Outcome.Encode(record.Ended{Committed: true, Kept: l.kept[round-1]}), nil
}

func (l *countingLedger) Close(_ context.Context, _ uint64, keep int) error {
	l.from = max(l.from, uint64(max(len(l.kept)-keep, 0))+1)
	return nil
}

// Promise: a change of the retention deletes nothing early. The replica's own configuration says a day throughout.
func TestEachCommitIsKeptForAsLongAsItsRecordSays(t *testing.T) {
	effort.SkipUnlessFull(t)
	n, _ := nt.Found()
	day := n.CommitsKept()
	for _, lag := range []int{0, 3} {
		l := &countingLedger{from: 1, lag: lag}
		r := &Replica{Config: Config{Net: n, Ledger: l}}
		var promised []int

		// The first records are of the first release, and say nothing.
		for _, era := range []struct{ commits, kept, promised int }{{5, 0, day}, {day + 50, 30, 30}, {150, 100, 100}, {150, 30, 30}} {
			for range era.commits {
				l.kept = append(l.kept, era.kept)
				promised = append(promised, era.promised)
				before := l.from
				nt.Must(0, r.closeRounds(t.Context(), uint64(len(l.kept))+1))
				for round := int(before); round < int(l.from); round++ {
					if later := len(l.kept) - round; later < promised[round-1] {
						t.Fatalf("round %d was deleted after %d commits, and not %d", round, later, promised[round-1])
					}
				}
			}
			if left := len(l.kept) + 1 - int(l.from); left > era.promised+lag {
				t.Errorf("%d records are left, although the latest are kept for %d commits", left, era.promised)
			}
		}
	}
}

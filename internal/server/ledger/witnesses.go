package ledger

// The replicas' disks may all lack a commit, and they cannot show that a round which was left open never committed.
// So a new ledger also asks position 1's workers. Each keeps a copy of every commit, and no round commits before
// workers in two zones have stored its replies. After a theft they are not asked, since they believed the thief.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// witnessed is what the workers have said.
type witnessed struct {
	commits  commitRecords         // nil for a round on which they differ
	noneFrom map[netconf.ID]uint64 // see api.Testimony; it has an entry for each worker that has answered in full
}

// addWitnessed adds to what the replicas' disks show of the rounds before an epoch.
func (l *Ledger) addWitnessed(ctx context.Context, epoch uint64, all []saved, commits commitRecords, aborts record.Spans) (record.Spans, error) {
	if l.cfg.CallWorker == nil || slices.ContainsFunc(all, func(s saved) bool { return len(s.Stolen) > 0 }) {
		return aborts, nil
	}
	// A sound database has every commit of the rounds that it has closed.
	settled := slices.MaxFunc(all, func(a, b saved) int {
		return cmp.Or(cmp.Compare(a.Last.Epoch, b.Last.Epoch), cmp.Compare(a.Last.Below, b.Last.Below))
	}).Last.Below
	w, err := l.askWorkers(ctx, record.Span{settled, epoch})
	if err != nil {
		return nil, err
	}

	// A worker whose time was set back does not remember the later rounds that it stored.
	from := max(settled, firstUnstored(l.cfg.Node.Net, epoch, w.noneFrom))
	for round, commit := range w.commits {
		contradicted := slices.ContainsFunc(all, func(s saved) bool { return s.contradicts(round, commit) })
		if commit != nil && !contradicted {
			commits[round] = commit
		}
		from = max(from, round+1)
	}
	for round := range commits {
		from = max(from, round+1)
	}

	if from >= epoch {
		return aborts, nil
	}
	return append(aborts.Intersect(record.Spans{{1, from}}), record.Span{from, epoch}), nil
}

// askWorkers waits for every worker that serves, because any one may have the last copy of a commit. Once the ledger is
// about to be needed, it is content with workers in two zones. No round could commit with fewer.
func (l *Ledger) askWorkers(ctx context.Context, rounds record.Span) (witnessed, error) {
	n := l.cfg.Node.Net
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(n.Plan(rounds[1]))-n.Period, n.Period))
	defer cancel()

	w := witnessed{commitRecords{}, map[netconf.ID]uint64{}}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range n.All(1, netconf.Worker) {
		calls.Go(func() {
			for next := rounds[0]; ctx.Err() == nil; {
				testimony, err := l.askWorker(ctx, id, next)
				if err != nil && !slices.Contains(n.Current().Serving(1, netconf.Worker), id) {
					return // it may be switched off
				}
				if err != nil {
					sleep.For(ctx, n.Period/10)
					continue
				}

				mu.Lock()
				after := w.add(testimony.Commits, record.Span{next, rounds[1]})
				if after == next {
					w.noneFrom[id] = testimony.NoneFrom
				}
				mu.Unlock()
				if after == next {
					return
				}
				next = after
			}
		})
	}
	calls.Wait()

	if !n.Current().SpansZones(slices.Collect(maps.Keys(w.noneFrom))) {
		return w, errors.New("no workers in two zones have said which commits they hold; start the workers")
	}
	return w, nil
}

func (l *Ledger) askWorker(ctx context.Context, id netconf.ID, from uint64) (testimony api.Testimony, _ error) {
	answer, err := l.cfg.CallWorker(ctx, api.Witness.Call(from, nil).At(id))
	if errors.Is(err, rpc.ErrMissing) { // it keeps no commits
		return testimony, nil
	}
	if err == nil {
		err = json.Unmarshal(answer, &testimony)
	}
	return testimony, err
}

// add takes those of a worker's commits that are in a span, and returns the round after the last of them.
func (w witnessed) add(commits map[uint64][]byte, rounds record.Span) (after uint64) {
	after = rounds[0]
	for round, commit := range commits {
		if round < rounds[0] || round >= rounds[1] || !isCommit(commit) {
			continue
		}
		if other, known := w.commits[round]; known && !bytes.Equal(other, commit) {
			w.commits[round] = nil
		} else if len(w.commits) < maxSaved {
			w.commits[round] = commit
		}
		after = max(after, round+1)
	}
	return after
}

// firstUnstored returns a round from which on none before an epoch has committed, because all the workers that may have
// stored it are in one zone. It considers the last edition's rounds. Those may have run under the one before, if it came late.
func firstUnstored(n *netconf.Network, epoch uint64, noneFrom map[netconf.ID]uint64) uint64 {
	last := n.At(epoch - 1)
	editions := []*netconf.Edition{last, n.At(max(last.From, 1) - 1), n.Newest()}
	for _, from := range slices.Sorted(maps.Values(noneFrom)) {
		mayHaveStored := slices.DeleteFunc(slices.Concat(last.Serving(1, netconf.Worker), editions[1].Serving(1, netconf.Worker)),
			func(id netconf.ID) bool { return noneFrom[id] > 0 && noneFrom[id] <= from })
		if !slices.ContainsFunc(editions, func(e *netconf.Edition) bool { return e.SpansZones(mayHaveStored) }) {
			return max(from, last.From, 1)
		}
	}
	return epoch
}

package entry

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Repair is anti-entropy between position 1's workers. A round is repaired when this disk has
// its outcome, and the tables and pages that the outcome assigns to this worker, or when no
// worker has those any more. The same loop runs after a commit, a restart or a lost disk, and
// on a new machine. Nothing else writes an outcome to the board store.

// maxConcurrentRepairs is more than the rounds that can be waiting for an unavailable ledger.
const maxConcurrentRepairs = netconf.Retention + 8

// Run makes a repair pass each second, and when a round ends, until ctx ends.
func (s *store) Run(ctx context.Context) {
	if s.Clock.Agreed(ctx) != nil {
		return
	}
	s.sweepBoards()
	s.repairs.start(s.Clock.Now())
	for next := uint64(0); ctx.Err() == nil; {
		tick := time.After(time.Second)
		if now := s.Clock.Now(); next < s.Net.RoundAt(now) {
			undecided, _ := s.boards.Undecided() // after an error, the next round tries again
			s.repairs.addClosed(next, undecided, now)
			next = s.Net.RoundAt(now)
		}
		s.listPeers(ctx)

		var g errgroup.Group
		g.SetLimit(maxConcurrentRepairs)
		for _, number := range slices.Backward(s.repairs.pending()) { // if disk space is short, the newest rounds get it
			g.Go(func() error {
				if ctx.Err() == nil && s.repairRound(ctx, number) == nil {
					s.repairs.remove(number)
				}
				return nil
			})
		}
		g.Wait()

		select {
		case <-tick:
		case <-s.repairs.wake:
		case <-ctx.Done():
		}
	}
}

// listPeers asks each worker that has not yet done so, including this one, which rounds it
// stores.
func (s *store) listPeers(ctx context.Context) {
	calls := api.StoredRounds.CallUpTo(8*s.Net.MaxBoards(), api.None{}, nil).Each(s.peers(false))
	for k := range calls {
		// Each list is queued as it arrives, without waiting for a silent worker.
		calls[k].Check = func(list []byte) error {
			rounds := make([]uint64, len(list)/8)
			binary.Decode(list, binary.BigEndian, rounds) // the list is long enough, so this cannot fail
			s.repairs.addListed(calls[k].To, rounds, s.Clock.Now())
			return nil
		}
	}
	s.Client.BroadcastAll(ctx, calls)

	if 2*len(s.peers(false)) < len(s.Net.All(1, netconf.Worker)) {
		s.repairs.markListedMost()
	}
}

// peers returns the workers that have listed their rounds, or those that have not.
func (s *store) peers(listed bool) []netconf.ID {
	return slices.DeleteFunc(s.Net.All(1, netconf.Worker), func(id netconf.ID) bool { return s.repairs.hasListed(id) != listed })
}

// repairRound returns nil if there is no more to do for a round.
func (s *store) repairRound(ctx context.Context, number uint64) error {
	r, _ := s.round(number)
	if r != nil && !r.stopped.Load() {
		return rpc.ErrEarly // its steps may yet write a page
	}
	ended, err := s.boards.Ended(number)
	if err != nil {
		ended, err = s.findOutcome(ctx, number, r)
		if errors.Is(err, rpc.ErrGone) {
			return nil
		}
		if err != nil {
			return err
		}
		err = s.boards.End(number, ended)
	}

	edition := s.Net.At(number)
	claimable := number >= s.Net.Oldest(s.Clock.Now())
	for i := range max(len(ended.ReplyReplicas), board.Pages(edition)) {
		if i >= len(ended.ReplyReplicas) || !slices.Contains(ended.ReplyReplicas[i][:], s.Self.Index) {
			if s.boards.Has(number, i) { // the round aborted, or others were quicker
				err = errors.Join(err, s.boards.Drop(number, i))
			}
			continue
		}

		others := slices.DeleteFunc(record.Remaining(s.Net, number, ended.ReplyReplicas[i]), func(id netconf.ID) bool { return id == s.Self })
		if table := durable.Name(repliesFile, number, i); claimable && !durable.Has(s.Disk, table) {
			err = errors.Join(err, s.copy(ctx, others, s.tableCall(api.StoredTable, number, i), func(b []byte) error { return s.Disk.Write(table, b) }))
		}
		if (claimable || !s.boards.Full()) && !s.boards.Has(number, i) {
			call := api.StoredPage.CallUpTo(board.PageLimit(edition, i), api.ShardArgs{Round: number, Shard: i}, nil)
			err = errors.Join(err, s.copy(ctx, others, call, func(b []byte) error { return s.boards.Put(number, i, b) }))
		}
	}
	return err
}

// findOutcome takes an outcome from the round's own steps, another board store or the
// ledger. It returns rpc.ErrGone if none of them has it, or ever will.
func (s *store) findOutcome(ctx context.Context, number uint64, r *round) (ended record.Ended, err error) {
	if r != nil {
		if ended, ok := r.outcome.Known(); ok {
			return ended, nil
		}
	}
	found := false
	failed := s.copy(ctx, s.peers(true), api.StoredOutcome.Call(number, nil), func(b []byte) error {
		ended, err = record.Outcome.Decode(b)
		found = err == nil
		return err
	})
	if found {
		return ended, nil
	}

	ctx, cancel := context.WithTimeout(ctx, s.Net.RepairTimeout())
	defer cancel()
	ended, err = replicaclient.Get(ctx, s.Records, record.Outcome, number)
	if err != nil && failed != nil {
		err = failed
	}
	return ended, err
}

// copy saves the first answer. It returns nil also if they all lack the file.
func (s *store) copy(ctx context.Context, from []netconf.ID, call rpc.Call, save func([]byte) error) (failed error) {
	for _, id := range from {
		if b, err := s.Client.DoUnlessSuspected(ctx, call.At(id)); err == nil {
			return save(b)
		} else if !errors.Is(err, rpc.ErrMissing) {
			failed = err
		}
	}
	return failed
}

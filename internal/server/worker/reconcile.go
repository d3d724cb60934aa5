package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A round is settled when the disk has its outcome, and the tables and pages that
// the outcome gives to this worker; or when nobody has those any more. One loop
// settles rounds. It is the same after a commit, a restart, a lost disk, or on a
// new machine, and nothing else puts an outcome on the shelf.

// maxSettling is more than the rounds that can be waiting for a ledger that is out.
const maxSettling = netconf.Retention + 8

// reconcile makes a pass each second, and when a round ends, until ctx ends.
func (w *Worker) reconcile(ctx context.Context) {
	if w.clock.Agreed(ctx) != nil {
		return
	}
	w.sweepShelf()
	w.backlog.start(w.clock.Now())
	for next := uint64(0); ctx.Err() == nil; {
		tick := time.After(time.Second)
		if now := w.clock.Now(); next < w.Net.RoundAt(now) {
			undecided, _ := w.shelf.Undecided() // or else next time
			w.backlog.takeStock(next, undecided, now)
			next = w.Net.RoundAt(now)
		}
		w.hear(ctx)
		var g errgroup.Group
		g.SetLimit(maxSettling)
		for _, number := range slices.Backward(w.backlog.unsettled()) { // if room is short, the newest get it
			g.Go(func() error {
				if ctx.Err() == nil && w.settle(ctx, number) == nil {
					w.backlog.settled(number)
				}
				return nil
			})
		}
		g.Wait()
		select {
		case <-tick:
		case <-w.backlog.wake:
		case <-ctx.Done():
		}
	}
}

// hear opens the rounds on each shelf that it has not heard of, its own included.
func (w *Worker) hear(ctx context.Context) {
	workers := w.Net.All(1, netconf.Worker)
	var wg sync.WaitGroup
	for _, id := range w.peers(false) {
		wg.Go(func() {
			if list, err := w.Client.Do(ctx, rpc.Call{To: id, Path: "/shelf", Limit: 8 * w.maxRounds()}); err == nil {
				rounds := make([]uint64, len(list)/8)
				binary.Decode(list, binary.BigEndian, rounds) // it is long enough
				w.backlog.hear(id, rounds, w.clock.Now())
			}
		})
	}
	wg.Wait()
	if 2*len(w.peers(false)) < len(workers) {
		w.backlog.heardMost()
	}
}

// peers lists the workers that have been heard, or those that have not.
func (w *Worker) peers(heard bool) []netconf.ID {
	return slices.DeleteFunc(w.Net.All(1, netconf.Worker), func(id netconf.ID) bool { return w.backlog.hasHeard(id) != heard })
}

// ask spends a silent worker's time limit once a pass, and not once a file.
func (w *Worker) ask(ctx context.Context, id netconf.ID, call rpc.Call) ([]byte, error) {
	if !w.backlog.hasHeard(id) {
		return nil, rpc.ErrUnavailable
	}
	call.To = id
	body, err := w.Client.Do(ctx, call)
	if _, refused := errors.AsType[rpc.Status](err); err != nil && !refused {
		w.backlog.fellSilent(id)
	}
	return body, err
}

// settle returns nil if there is no more to do for a round.
func (w *Worker) settle(ctx context.Context, number uint64) error {
	r, _ := w.round(number)
	if r != nil && !r.over.Load() {
		return rpc.ErrEarly // its steps may yet write a page
	}
	ended, err := w.shelf.Ended(number)
	if err != nil {
		if ended, err = w.findOutcome(ctx, number, r); errors.Is(err, rpc.ErrGone) {
			return nil
		} else if err != nil {
			return err
		}
		err = w.shelf.End(number, ended)
	}
	edition, claimable := w.Net.At(number), number >= w.Net.Oldest(w.clock.Now())
	for i := range max(len(ended.Keepers), board.Pages(edition)) {
		if i >= len(ended.Keepers) || !slices.Contains(ended.Keepers[i][:], w.Self.Index) {
			if w.shelf.Has(number, i) { // the round aborted, or others were quicker
				err = errors.Join(err, w.shelf.Drop(number, i))
			}
			continue
		}
		others := slices.DeleteFunc(record.Remaining(w.Net, number, ended.Keepers[i]), func(id netconf.ID) bool { return id == w.Self })
		if table := durable.Name(repliesFile, number, i); claimable && !durable.Has(w.Disk, table) {
			err = errors.Join(err, w.copy(ctx, others, w.tableCall("kept", number, i), func(b []byte) error { return w.Disk.Write(table, b) }))
		}
		if (claimable || !w.shelf.Full()) && !w.shelf.Has(number, i) {
			call := rpc.Call{Path: fmt.Sprintf("/page/%d/%d", number, i), Limit: board.PageLimit(edition, i)}
			err = errors.Join(err, w.copy(ctx, others, call, func(b []byte) error { return w.shelf.Put(number, i, b) }))
		}
	}
	return err
}

// findOutcome takes an outcome from the round's own steps, another shelf or the
// ledger. It returns rpc.ErrGone if none of them has it, or ever will.
func (w *Worker) findOutcome(ctx context.Context, number uint64, r *round) (ended record.Ended, err error) {
	if r != nil {
		if ended, ok := r.outcome.known(); ok {
			return ended, nil
		}
	}
	found := false
	failed := w.copy(ctx, w.peers(true), rpc.Call{Path: fmt.Sprintf("/ended/%d", number), Limit: record.MaxSize}, func(b []byte) error {
		ended, err = record.Outcome.Decode(b)
		found = err == nil
		return err
	})
	if found {
		return ended, nil
	}
	ctx, cancel := context.WithTimeout(ctx, w.Net.Period/3)
	defer cancel()
	if ended, err = replicaclient.Get(ctx, w.replicas, record.Outcome, number); err != nil && failed != nil {
		err = failed
	}
	return ended, err
}

// copy saves the first answer. It returns nil also if they all lack the file.
func (w *Worker) copy(ctx context.Context, from []netconf.ID, call rpc.Call, save func([]byte) error) (failed error) {
	for _, id := range from {
		if b, err := w.ask(ctx, id, call); err == nil {
			return save(b)
		} else if !errors.Is(err, rpc.ErrMissing) {
			failed = err
		}
	}
	return failed
}

// CaughtUp reports whether the disk holds every copy that it should of the rounds
// before this process began. Only position 1 stores any.
func (w *Worker) CaughtUp() bool { return w.Self.Position != 1 || w.backlog.caughtUp() }

// Needed reports whether this worker has rounds to come, or keeps a reply table or
// a page. A drained worker may be switched off once it is false.
func (w *Worker) Needed() bool {
	serves := func(e *netconf.Edition) bool {
		return slices.Contains(e.Serving(w.Self.Position, netconf.Worker), w.Self)
	}
	if slices.ContainsFunc(w.Net.Since(w.Net.RoundAt(w.clock.Now())-1), serves) || !w.CaughtUp() {
		return true
	} else if w.Self.Position != 1 {
		return false
	}
	names, err := w.Disk.List()
	return err != nil || slices.ContainsFunc(names, func(name string) bool {
		_, table := durable.RoundOf(name, repliesFile)
		_, page := durable.RoundOf(name, boardstore.PageFile)
		return table || page
	})
}

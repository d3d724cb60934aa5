package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/board"
	"github.com/harborline/deaddrop/internal/clerk"
	"github.com/harborline/deaddrop/internal/disk"
	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/network"
	"github.com/harborline/deaddrop/internal/record"
)

// A round is settled when the disk has its outcome, and the tables and pages that
// the outcome gives to this worker; or when nobody has those any more. One loop
// settles rounds. It is the same after a commit, a restart, a lost disk, or on a
// new machine, and nothing else puts an outcome on the shelf.

// maxSettling is more than the rounds that can be waiting for a ledger that is out.
const maxSettling = network.Retention + 8

// A backlog is what the loop has left to do.
type backlog struct {
	wake chan struct{}

	mu sync.Mutex
	// open is the unsettled rounds. One that may have a file on some shelf is true,
	// and stays open for a day; the others only while they can be claimed.
	open map[uint64]bool
	// heard is the workers whose rounds have been opened. One that then fails to
	// answer is left alone until it has listed them again.
	heard   map[network.ID]bool
	stocked bool   // most workers have been heard
	started uint64 // the last round that can have had files before this process began
}

func (b *backlog) do(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

// reconcile makes a pass each second, and when a round ends, until ctx ends.
func (w *Worker) reconcile(ctx context.Context) {
	if w.clerk.Agreed(ctx) != nil {
		return
	}
	w.sweepShelf()
	b := &w.backlog
	b.do(func() { b.started = w.Net.RoundAt(w.clerk.Now()) - 1 })
	for next := uint64(0); ctx.Err() == nil; {
		tick := time.After(time.Second)
		if now := w.clerk.Now(); next < w.Net.RoundAt(now) {
			w.takeStock(next, now)
			next = w.Net.RoundAt(now)
		}
		w.hear(ctx)
		var rounds []uint64
		b.do(func() { rounds = slices.Sorted(maps.Keys(b.open)) })
		var g errgroup.Group
		g.SetLimit(maxSettling)
		for _, number := range slices.Backward(rounds) { // if room is short, the newest get it
			g.Go(func() error {
				if ctx.Err() == nil && w.settle(ctx, number) == nil {
					b.do(func() { delete(b.open, number) })
				}
				return nil
			})
		}
		g.Wait()
		select {
		case <-tick:
		case <-b.wake:
		case <-ctx.Done():
		}
	}
}

// takeStock opens the rounds that have closed since next, and those with a page
// here but no outcome: the ledger may be alone in knowing that they committed.
func (w *Worker) takeStock(next uint64, now time.Time) {
	undecided, _ := w.shelf.Undecided() // or else next time
	b := &w.backlog
	b.do(func() {
		for number := max(next, w.Net.Oldest(now)); number < w.Net.RoundAt(now); number++ {
			b.open[number] = b.open[number] || number == b.started // its other keeper may still be writing
		}
		for _, number := range undecided {
			b.open[number] = true
		}
		maps.DeleteFunc(b.open, func(number uint64, filed bool) bool {
			return number < w.Net.OldestBoard(now) || !filed && number < w.Net.Oldest(now)
		})
	})
}

// hear opens the rounds on each shelf that it has not heard of, its own included.
func (w *Worker) hear(ctx context.Context) {
	b, workers := &w.backlog, w.Net.All(1, network.Worker)
	var wg sync.WaitGroup
	for _, id := range w.peers(false) {
		wg.Go(func() {
			list, err := w.Client.Do(ctx, link.Call{To: id, Path: "/shelf", Limit: 8 * w.maxRounds()})
			now := w.clerk.Now()
			b.do(func() {
				for b.heard[id] = err == nil; len(list) >= 8; list = list[8:] {
					if number := binary.BigEndian.Uint64(list); number >= w.Net.OldestBoard(now) && number <= w.Net.RoundAt(now) {
						b.open[number] = true
					}
				}
			})
		})
	}
	wg.Wait()
	most := 2*len(w.peers(false)) < len(workers)
	b.do(func() { b.stocked = b.stocked || most })
}

// peers lists the workers that have been heard, or those that have not.
func (w *Worker) peers(heard bool) []network.ID {
	workers := w.Net.All(1, network.Worker)
	w.backlog.do(func() {
		workers = slices.DeleteFunc(workers, func(id network.ID) bool { return w.backlog.heard[id] != heard })
	})
	return workers
}

// ask spends a silent worker's time limit once a pass, and not once a file.
func (w *Worker) ask(ctx context.Context, id network.ID, call link.Call) ([]byte, error) {
	b, heard := &w.backlog, false
	if b.do(func() { heard = b.heard[id] }); !heard {
		return nil, link.ErrUnavailable
	}
	call.To = id
	body, err := w.Client.Do(ctx, call)
	if _, refused := errors.AsType[link.Status](err); err != nil && !refused {
		b.do(func() { delete(b.heard, id) })
	}
	return body, err
}

// settle returns nil if there is no more to do for a round.
func (w *Worker) settle(ctx context.Context, number uint64) error {
	r, _ := w.round(number)
	if r != nil && !r.over.Load() {
		return link.ErrEarly // its steps may yet write a page
	}
	ended, err := w.shelf.Ended(number)
	if err != nil {
		if ended, err = w.findOutcome(ctx, number, r); errors.Is(err, link.ErrGone) {
			return nil
		} else if err != nil {
			return err
		}
		err = w.shelf.End(number, ended)
	}
	edition, claimable := w.Net.At(number), number >= w.Net.Oldest(w.clerk.Now())
	for i := range max(len(ended.Keepers), board.Pages(edition)) {
		if i >= len(ended.Keepers) || !slices.Contains(ended.Keepers[i][:], w.Self.Index) {
			if w.shelf.Has(number, i) { // the round aborted, or others were quicker
				err = errors.Join(err, w.shelf.Drop(number, i))
			}
			continue
		}
		others := slices.DeleteFunc(record.Remaining(w.Net, number, ended.Keepers[i]), func(id network.ID) bool { return id == w.Self })
		if table := disk.Name(repliesFile, number, i); claimable && !disk.Has(w.Disk, table) {
			err = errors.Join(err, w.copy(ctx, others, w.tableCall("kept", number, i), func(b []byte) error { return w.Disk.Write(table, b) }))
		}
		if (claimable || !w.shelf.Full()) && !w.shelf.Has(number, i) {
			call := link.Call{Path: fmt.Sprintf("/page/%d/%d", number, i), Limit: board.PageLimit(edition, i)}
			err = errors.Join(err, w.copy(ctx, others, call, func(b []byte) error { return w.shelf.Put(number, i, b) }))
		}
	}
	return err
}

// findOutcome takes an outcome from the round's own steps, another shelf or the
// ledger. It returns link.ErrGone if none of them has it, or ever will.
func (w *Worker) findOutcome(ctx context.Context, number uint64, r *round) (ended record.Ended, err error) {
	if r != nil {
		if ended, ok := r.outcome.known(); ok {
			return ended, nil
		}
	}
	found := false
	failed := w.copy(ctx, w.peers(true), link.Call{Path: fmt.Sprintf("/ended/%d", number), Limit: record.MaxSize}, func(b []byte) error {
		ended, err = record.Outcome.Decode(b)
		found = err == nil
		return err
	})
	if found {
		return ended, nil
	}
	ctx, cancel := context.WithTimeout(ctx, w.Net.Period/3)
	defer cancel()
	if ended, err = clerk.Get(ctx, w.clerk, record.Outcome, number); err != nil && failed != nil {
		err = failed
	}
	return ended, err
}

// copy saves the first answer. It returns nil also if they all lack the file.
func (w *Worker) copy(ctx context.Context, from []network.ID, call link.Call, save func([]byte) error) (failed error) {
	for _, id := range from {
		if b, err := w.ask(ctx, id, call); err == nil {
			return save(b)
		} else if !errors.Is(err, link.ErrMissing) {
			failed = err
		}
	}
	return failed
}

// unsure reports whether a round that is not on the shelf may yet get there.
func (w *Worker) unsure(number uint64) (unsure bool) {
	w.backlog.do(func() { unsure = !w.backlog.stocked || w.backlog.open[number] })
	return unsure
}

// CaughtUp reports whether the disk holds every copy that it should of the rounds
// before this process began. Only position 1 stores any.
func (w *Worker) CaughtUp() (ok bool) {
	b := &w.backlog
	b.do(func() {
		ok = b.stocked
		for number := range b.open {
			ok = ok && number > b.started
		}
	})
	return ok || w.Self.Position != 1
}

// Needed reports whether this worker has rounds to come, or keeps a reply table or
// a page. A drained worker may be switched off once it is false.
func (w *Worker) Needed() bool {
	serves := func(e *network.Edition) bool {
		return slices.Contains(e.Serving(w.Self.Position, network.Worker), w.Self)
	}
	if slices.ContainsFunc(w.Net.Since(w.Net.RoundAt(w.clerk.Now())-1), serves) || !w.CaughtUp() {
		return true
	} else if w.Self.Position != 1 {
		return false
	}
	names, err := w.Disk.List()
	return err != nil || slices.ContainsFunc(names, func(name string) bool {
		_, table := disk.RoundOf(name, repliesFile)
		_, page := disk.RoundOf(name, board.PageFile)
		return table || page
	})
}

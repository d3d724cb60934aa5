package entry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Repair is anti-entropy between position 1's workers. A round is repaired when this disk has
// the tables and pages that the round's outcome assigns to this worker. A file that no worker has
// any more is recorded as lost (lost.go). The loop goes through every round that may have files once, as the ledger's list
// of commits comes to cover it. So the same code runs after a commit, a restart or a lost disk, and
// on a new machine. It reads the whole of each file, and a damaged one counts as missing. Rounds
// come back to it later, to be read again, or because this worker has become a successor (recheck.go).

// maxConcurrentRepairs also limits the calls that one worker has waiting at the replicas.
const maxConcurrentRepairs = 8

// A repair is a round that has ended, and whose files have yet to be checked.
type repair struct {
	round    uint64
	ended    *record.Ended // nil until it has been read from the ledger
	done     bool
	failures int
	again    bool // it has been repaired once
	// read is the round that was open when its files were last read, or zero if they have not been.
	read uint64
	// lacking is set once it has failed to read or fetch a file.
	lacking bool
	// succeeds is set if this worker has become a successor in the round since then; see record.Holders.
	succeeds bool
	// unreadable is set once a read has failed. If it fails again, the file gets a spare.
	unreadable bool
}

// Run makes a repair pass each second, and when a round ends, until ctx ends.
func (s *store) Run(ctx context.Context) {
	if s.Clock.Agreed(ctx) != nil {
		return
	}
	s.sweepBoards()
	var thirdCopies sync.WaitGroup
	defer thirdCopies.Wait()
	thirdCopies.Go(func() { s.keepThirdCopies(ctx) })

	// Only earlier rounds can have had files before this process began. It is zero while a slow clock
	// may have set the time. A new placement raises it, since that hands out files of earlier rounds too.
	var started uint64
	var list record.Commits
	var queue []repair
	for next := uint64(1); ctx.Err() == nil; {
		tick := time.After(time.Second)
		list = s.updateCommits(ctx, list)
		s.commits.Store(new(list))
		s.lost.keepOnly(list)

		if started == 0 && s.Clock.Confirmed() {
			started = s.Net.RoundAt(s.Clock.Now())
			s.witness.noteStarted(started)
		}
		now := s.Clock.Now()
		for next = max(next, list.FirstKept(s.Net, now)); list.Covers(next) && next < s.Net.RoundAt(now); next++ {
			r := repair{round: next}
			if list.Aborted(next) {
				r.ended = new(record.Ended)
			}
			if !s.lapsed(next) {
				queue = append(queue, r)
			}
		}

		placement := record.PlacementOf(s.Net)
		if !s.hasRepairedUnder(placement) {
			s.caughtUp.Store(false)
			queue = append(queue, s.dueAsSuccessor()...)
			if started > 0 { // any earlier round whose outcome has not been read may make this worker a successor
				started = max(started, s.Net.RoundAt(s.Clock.Now())-1)
			}
		}
		queue = append(queue, s.dueAgain(now)...)
		s.repairSome(ctx, queue)
		queue = slices.DeleteFunc(queue, func(r repair) bool { return r.done || s.lapsed(r.round) })
		for k, r := range queue { // it may have been in the queue since before the placement changed
			queue[k].succeeds = r.succeeds || (r.ended != nil && s.succeedsIn(r.round, *r.ended))
		}
		holdsBack := func(r repair) bool { return r.succeeds || r.lacking || (r.round < started && !r.again) }
		s.caughtUp.Store(started > 0 && next >= started && !slices.ContainsFunc(queue, holdsBack))
		s.oldestRead.Store(s.rechecks.oldestRead(queue, s.Net.RoundAt(now)))
		s.unneeded.Store(new(s.unneededWorkers(queue, next)))
		s.noSource.Store(!s.isSource(queue, next))
		s.placement.Store(&placement)

		select {
		case <-tick:
		case <-s.wake:
		case <-ctx.Done():
		}
	}
}

// repairSome works on the newest rounds first, since their files are the most likely to be needed. An empty disk may take
// many periods to fill. So it starts none after half a period, and rounds that have ended by the next pass go before the rest.
// Rounds that keep failing go last, or they could use up every pass.
func (s *store) repairSome(ctx context.Context, queue []repair) {
	slices.SortFunc(queue, func(a, b repair) int { return cmp.Or(a.failures-b.failures, cmp.Compare(b.round, a.round)) })

	began := time.Now()
	var g errgroup.Group
	g.SetLimit(maxConcurrentRepairs)
	for k := 0; k < len(queue) && ctx.Err() == nil && time.Since(began) < s.Net.Period/2; k++ {
		r := &queue[k]
		g.Go(func() error {
			switch err := s.repairRound(ctx, r); {
			case err == nil:
				r.done = true
				s.rechecks.add(*r)
			case !errors.Is(err, rpc.ErrEarly):
				r.failures++
			}
			return nil
		})
	}
	g.Wait()
}

// updateCommits asks the ledger for the rounds that have ended since list was made, if there should
// be any. If it gets no answer in time, it returns the list as it was.
func (s *store) updateCommits(ctx context.Context, list record.Commits) record.Commits {
	if list.Next() >= s.Net.RoundAt(s.Clock.Now()) || s.isRunning(list.Next()) {
		return list
	}
	ctx, cancel := context.WithTimeout(ctx, s.Net.RepairTimeout())
	defer cancel()
	list, _ = s.Records.Commits(ctx, list, s.Clock.Now)
	return list
}

// isRunning reports whether a round's steps may yet write a page.
func (s *store) isRunning(number uint64) bool {
	r, err := s.round(number)
	return err == nil && !r.stopped.Load()
}

// repairRound returns nil if there is no more to do for a round.
func (s *store) repairRound(ctx context.Context, r *repair) error {
	if s.isRunning(r.round) {
		return rpc.ErrEarly
	}
	if r.ended == nil {
		asking, cancel := context.WithTimeout(ctx, s.Net.RepairTimeout())
		defer cancel()
		ended, err := replicaclient.Get(asking, s.Records, record.Outcome, r.round)
		if errors.Is(err, rpc.ErrGone) {
			return nil // the ledger was replaced. The round may have committed, so its pages stay.
		}
		if err != nil {
			return err
		}
		r.ended = &ended
	}

	s.keepCommit(r.round, *r.ended)
	open := s.scrubRound(s.Clock.Now())
	err := s.repairFiles(ctx, *r)
	r.lacking = err != nil
	if err == nil {
		r.read = open
	}
	if errors.Is(err, errUnreadable) && !r.unreadable {
		r.unreadable = true
		s.Log.Warn("could not read a stored file; check this worker's disk", "round", r.round, "err", err)
	}
	return err
}

// repairFiles fetches the files that this worker is a holder of, and drops the pages of an aborted round.
// Any other copy stays until its round lapses. The holders may have changed, and it may be the last one.
func (s *store) repairFiles(ctx context.Context, r repair) (err error) {
	number, ended := r.round, *r.ended
	for i := len(ended.ReplyReplicas); i < board.Pages(s.Net.At(number)); i++ {
		if s.boards.Has(number, i) {
			err = errors.Join(err, s.boards.Drop(number, i))
		}
	}

	for i, named := range ended.ReplyReplicas {
		if slices.Contains(record.Holders(s.Net, number, named), s.Self) {
			for _, f := range s.filesOf(number, ended, i) {
				err = errors.Join(err, s.restore(ctx, r, f))
			}
		}
	}
	return err
}

// filesOf returns a shard's table and its page.
func (s *store) filesOf(number uint64, ended record.Ended, i int) []storedFile {
	others := slices.DeleteFunc(record.Sources(s.Net, number, ended.ReplyReplicas[i], s.Clock.Now()), func(id netconf.ID) bool { return id == s.Self })
	table := durable.Name(RepliesFile, number, i)
	files := []storedFile{{
		name:      table,
		fetch:     s.tableCall(api.StoredTable, number, i).Each(others),
		verify:    func() error { return durable.Verify(s.Disk, table) },
		save:      func(b []byte) error { return durable.WriteChecked(s.Disk, table, b) },
		saveSpare: func(b []byte) error { return durable.WriteSpare(s.Disk, table, b) },
	}}
	if !ended.DescribesBoard() {
		return files
	}

	call := api.StoredPage.CallUpTo(ended.PageBoxes[i]*onion.BoxSize, api.ShardArgs{Round: number, Shard: i}, nil)
	call.Check = func(b []byte) error { return ended.PageDigests.Check(i, b) }
	return append(files, storedFile{
		name:      durable.Name(boardstore.PageFile, number, i),
		fetch:     call.Each(others),
		verify:    func() error { return s.verifyPage(ended, number, i) },
		save:      func(b []byte) error { return s.boards.Put(number, len(ended.ReplyReplicas), map[int][]byte{i: b}) },
		saveSpare: func(b []byte) error { return s.boards.PutSpare(number, len(ended.ReplyReplicas), i, b) },
	})
}

// verifyPage reads a page, and compares it with its digest in the outcome record.
func (s *store) verifyPage(ended record.Ended, number uint64, i int) error {
	if err := durable.Verify(s.Disk, durable.Name(boardstore.PageFile, number, i)); err != nil {
		return err // reading an empty page would not have touched its file
	}
	page, err := readAll(s.boards.Page(number, i))
	if err == nil && ended.PageDigests.Check(i, page) != nil {
		return durable.ErrDamaged
	}
	return err
}

var errUnreadable = errors.New("if that lasts, a new copy is stored beside it")

// A storedFile is a table or a page that this worker should have.
type storedFile struct {
	name            string
	fetch           []rpc.Call // one for each other worker that may have it
	verify          func() error
	save, saveSpare func([]byte) error
}

// restore returns nil once this worker has a file, or has recorded it as lost.
func (s *store) restore(ctx context.Context, r repair, f storedFile) error {
	switch err := s.fetchIfNeeded(ctx, r, f); {
	case err == nil:
		s.lost.found(f.name)
	case errors.Is(err, errLost):
		s.noteLost(ctx, r, f.name)
	default:
		return err
	}
	return nil
}

// check reads a file. A read that hangs counts as one that failed.
func (s *store) check(f storedFile) error {
	_, err := s.checks.read(f.name, s.hungAfter(), func() ([]byte, error) { return nil, f.verify() })
	if errors.Is(err, rpc.ErrUnavailable) {
		s.caughtUp.Store(false) // the pass may have many more reads to wait for
	}
	return err
}

// fetchIfNeeded fetches a file if reading it showed that it is absent or damaged. A file that could not be
// read may be intact, so it is never replaced. If a later pass cannot read it either, it gets a spare.
func (s *store) fetchIfNeeded(ctx context.Context, r repair, f storedFile) error {
	found := s.check(f)
	switch {
	case found == nil || errors.Is(found, errNotTried):
		return found
	case s.diskIsFull() && s.commits.Load().IsCold(s.Net, r.round, s.Clock.Now()):
		return errors.New("the disk's last room is needed for new rounds")
	case errors.Is(found, fs.ErrNotExist):
	case r.unreadable && durable.MayAddSpare(s.Disk, f.name):
		if err := s.fetchCopy(ctx, f.fetch, f.saveSpare); err != nil {
			return err
		}
		return s.check(f) // the disk may be unable to read anything
	default:
		return fmt.Errorf("%w; %w", found, errUnreadable)
	}

	return s.fetchCopy(ctx, f.fetch, func(b []byte) error {
		err := f.save(b)
		if err == nil && errors.Is(found, durable.ErrDamaged) {
			s.Log.Warn("replaced a damaged file with the other worker's copy; check this worker's disk")
		}
		return err
	})
}

// fetchCopy asks workers for a file in turn, and saves the first answer. It returns errLost if all of them lack it.
func (s *store) fetchCopy(ctx context.Context, from []rpc.Call, save func([]byte) error) error {
	failed := errLost
	for _, call := range from {
		if b, err := s.Client.DoUnlessSuspected(ctx, call); err == nil {
			return save(b)
		} else if !errors.Is(err, rpc.ErrMissing) {
			failed = err
		}
	}
	return failed
}

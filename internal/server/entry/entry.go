// Package entry is position 1's replicated storage. It runs in each worker process of that
// position, beside the stateless mixing of package worker.
//
// It stores uploads in intake logs (logs.go) and supplies them to the worker as input. It
// stores the reply tables (replies.go) and boards (boards.go) that come back, and serves them
// to the gateways. Everything is synced on two workers, and a repair loop (repair.go) fetches
// the copies that this worker has lost. Tables and pages get a third copy after the commit (third.go).
// Every file has checksums, and a damaged copy counts as missing. Tables and pages stay for as long as their round's commit record.
package entry

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// Config is what the storage needs in addition to its worker.
type Config struct {
	Disk durable.Folder
	Boot uint64 // identifies this incarnation: random, and new each time the process starts
	// DiskIsFull, if set, reports whether Disk has room only for empty rounds. It must not block.
	DiskIsFull func() bool
}

func (c Config) diskIsFull() bool { return c.DiskIsFull != nil && c.DiskIsFull() }

type store struct {
	Config
	*worker.Worker
	boards                  *boardstore.Store
	wake                    chan struct{} // tells the repair loop that a round has stopped
	rechecks                rechecks
	lost                    lostFiles
	witness                 witness
	copies, checks, lookups copyReads                      // apart, so that the hung reads of one kind refuse none of another
	coldReads               chan struct{}                  // a semaphore; see lookUpCold
	commits                 atomic.Pointer[record.Commits] // the repair loop's list; never nil
	caughtUp                atomic.Bool
	oldestRead              atomic.Uint64                    // every stored file has been read or written since this round opened
	placement               atomic.Pointer[record.Placement] // as it was when the last finished repair pass began
	unneeded                atomic.Pointer[[]netconf.ID]     // see health.Report; never nil
	noSource                atomic.Bool                      // isSource was false after the last repair pass
	readOnly                atomic.Bool                      // the last write of ProbeFile failed
	probing                 durable.Stall
	backlogs                struct{ probes, logs, tables, pages, commits, lists durable.Backlog } // apart, so that one hung deletion stops no other kind
	lastShard               atomic.Pointer[int]                                                   // how many onions the last intake shard had; nil before the first
}

// CheckFormat returns an error if a folder holds intake logs or reply tables from before they had
// checksums. A worker would neither serve those files nor ever remove them.
func CheckFormat(folder durable.Folder) error {
	names, err := folder.List()
	for _, name := range names {
		_, log := durable.RoundOf(name, "intake")
		_, table := durable.RoundOf(name, "replies")
		if log || table {
			return fmt.Errorf("%s is in format 1, but this program reads only later ones; delete the files whose names begin with intake-, replies-, and start the node again", name)
		}
	}
	return err
}

// Open adds the storage's endpoints to a worker. Use it as worker.Config.OpenStore.
func (c Config) Open(w *worker.Worker) worker.Store {
	c.Disk = durable.WithSpares(c.Disk)
	s := &store{
		Config: c,
		Worker: w,
		boards: boardstore.New(c.Disk),
		wake:   make(chan struct{}, 1),

		coldReads: make(chan struct{}, maxColdReads),
		lookups:   copyReads{most: maxHungLookups},
	}
	s.commits.Store(new(record.Commits))
	s.unneeded.Store(new([]netconf.ID))
	w.Recorder.AddSource(func(r *health.Report) {
		r.DiskFull = s.diskIsFull()
		r.Unneeded = *s.unneeded.Load()
		r.LostFiles, _ = s.lost.promised()
		if s.readOnly.Load() || s.probing.Exceeds(s.Net.Period) {
			r.Waiting = "a data folder that takes writes"
		}
	})

	api.Boot.Serve(w.Mux, s.serveBoot)
	api.Append.Serve(w.Mux, s.serveAppend)
	api.Copy.Serve(w.Mux, s.serveCopy)
	api.Prefix.Serve(w.Mux, s.servePrefix)
	api.Freeze.Serve(w.Mux, s.serveFreeze)
	api.Onions.Serve(w.Mux, s.serveOnions)
	api.Rest.Serve(w.Mux, s.serveRest)

	api.Keep.Serve(w.Mux, worker.Timed(w, health.Replied, s.serveKeep))
	api.Table.Serve(w.Mux, s.serveTable)
	api.Lookup.Serve(w.Mux, s.serveLookup)
	api.Prefetch.Serve(w.Mux, s.servePrefetch)
	api.Leaf.Serve(w.Mux, s.serveLeaf)

	api.StoredTable.Serve(w.Mux, s.serveStoredTable)
	api.StoredPage.Serve(w.Mux, s.serveStoredPage)
	api.Witness.Serve(w.Mux, s.serveWitness)
	return s
}

// A round is the storage's state for one of the worker's rounds.
type round struct {
	*worker.Round
	store     *store
	stopped   atomic.Bool
	lastBatch atomic.Pointer[time.Time] // see logCopy
	tables    sync.Map                  // of *fetchedTable, by shard
	begunLogs sync.Map                  // of *begunLog, by log
	indexers  sync.Map                  // of *intake.Indexer, by shard
}

// Begin opens the round's intake logs, and ends the round once its outcome is logged.
func (s *store) Begin(mixing *worker.Round) worker.RoundStore {
	r := &round{Round: mixing, store: s}
	r.logs()
	r.reserveLogs()
	worker.Once(mixing, worker.Step{Name: "spare pages"}, r.fetchSparePages)
	worker.Once(mixing, worker.Step{Name: "outcome"}, func() (record.Ended, error) {
		ended, err := replicaclient.Get(r.Ctx, r.Records, record.Outcome, r.Number)
		r.End()
		if ended.Committed {
			r.Recorder.Record(r.Number, health.Committed, r.Clock.Now())
			go s.keepCommit(r.Number, ended)
		}
		return ended, err
	})
	return r
}

// Stopped lets the repair loop deal with the round.
func (r *round) Stopped() {
	r.stopped.Store(true)
	select {
	case r.store.wake <- struct{}{}:
	default:
	}
}

func (s *store) round(number uint64) (*round, error) {
	mixing, err := s.Round(number)
	if err != nil {
		return nil, err
	}
	return mixing.Store.(*round), nil
}

// lapsed reports whether a round's tables and pages may be deleted.
func (s *store) lapsed(round uint64) bool {
	list := s.commits.Load()
	now := s.Clock.Now()
	return list.Lapsed(s.Net, round, now) || (list.Aborted(round) && round+1 < s.Net.Oldest(now))
}

// Sweep implements worker.Store.
func (s *store) Sweep() {
	now := s.Clock.Now()
	// No replica asks a drained worker to test its disk. The test comes first, since a deletion may hang.
	if node, _ := s.Net.Node(s.Self); node.Drained {
		s.probe()
	}

	sweep := func(backlog *durable.Backlog, kind string, old func(uint64) bool) error {
		return backlog.Do(func() error { return durable.Sweep(s.Disk, kind, old, s.Disk.Remove) })
	}
	err := errors.Join(
		sweep(&s.backlogs.logs, IntakeFile, func(r uint64) bool { return !now.Before(s.Net.Cutoff(r)) }),
		sweep(&s.backlogs.tables, RepliesFile, s.lapsed),
		sweep(&s.backlogs.tables, version5RepliesFile, s.lapsed), // those that ConvertTables could not read
		s.sweepCommits(),
	)
	if err != nil {
		s.Log.Warn("could not remove old files", "err", err)
	}
	s.sweepBoards()
	if s.readOnly.Load() {
		s.probe()
	}
}

// CaughtUp implements worker.Store. Any change of the placement may make this worker a successor, and
// an edition comes into force by the clock. A pause, or a slow disk, may leave files unread for too long.
func (s *store) CaughtUp() bool {
	overdue := s.scrubRound(s.Clock.Now()) > s.oldestRead.Load()+boardstore.MaxScrubGap
	return s.hasRepairedUnder(record.PlacementOf(s.Net)) && s.caughtUp.Load() && !overdue
}

// hasRepairedUnder reports whether the last finished repair pass began under a placement.
func (s *store) hasRepairedUnder(p record.Placement) bool {
	last := s.placement.Load()
	return last != nil && last.Equal(p)
}

// MayBeAsked implements worker.Store.
func (s *store) MayBeAsked() bool {
	if !s.noSource.Load() {
		return true
	}

	var names []string
	err := s.backlogs.lists.Do(func() (err error) {
		names, err = s.Disk.List()
		return err
	})
	return err != nil || slices.ContainsFunc(names, func(name string) bool {
		_, table := durable.RoundOf(name, RepliesFile)
		_, page := durable.RoundOf(name, boardstore.PageFile)
		return table || page
	})
}

package entry

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A commit may be on only two replicas' disks, and a lost zone and one old disk can be both. Every worker reads
// each outcome anyway, so it keeps a copy. Only a new ledger asks for those (ledger/witnesses.go).

// CommitFile holds a committed round's outcome record, for as long as the ledger lists it. It is a checked file.
const CommitFile = "commit1"

type witness struct {
	writes singleflight.Group // a round's end and the repair loop may come to one file together
	disk   copyReads

	mu      sync.Mutex
	started uint64 // no earlier process has stored this round or a later one; zero until the time is confirmed
	stored  uint64 // the latest round whose replies this process has begun to store
}

func (w *witness) noteStarted(round uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.started = round
}

func (w *witness) noteStoring(round uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stored = max(w.stored, round)
}

// noneFrom is api.Testimony.NoneFrom.
func (w *witness) noneFrom() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.started == 0 {
		return 0
	}
	return max(w.started, w.stored) + 1
}

// keepCommit syncs a copy of a commit, unless an intact one is here. After a failure, the round's next scrub tries again.
func (s *store) keepCommit(round uint64, ended record.Ended) {
	if !ended.Committed {
		return
	}
	name := durable.Name(CommitFile, round, 0)
	keep := func() (any, error) {
		if err := durable.Verify(s.Disk, name); !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		return nil, durable.WriteChecked(s.Disk, name, record.Outcome.Encode(ended))
	}
	s.witness.disk.read(name, s.hungAfter(), func() ([]byte, error) {
		_, err, _ := s.witness.writes.Do(name, keep)
		return nil, err
	})
}

// sweepCommits deletes the copies that the ledger does not list. Their time is over, or a new ledger has dropped them as forged.
func (s *store) sweepCommits() error {
	list := s.commits.Load()
	unlisted := func(round uint64) bool { return list.Covers(round) && !list.Has(round) }
	return s.backlogs.commits.Do(func() error { return durable.Sweep(s.Disk, CommitFile, unlisted, s.Disk.Remove) })
}

func (s *store) serveWitness(_ context.Context, _ rpc.Request, from uint64) ([]byte, error) {
	return s.witness.disk.read("the folder", s.hungAfter(), func() ([]byte, error) {
		names, err := s.Disk.List()
		if err != nil {
			return nil, err
		}
		var rounds []uint64
		for _, name := range names {
			if round, ok := durable.RoundOf(name, CommitFile); ok && round >= from {
				rounds = append(rounds, round)
			}
		}
		slices.Sort(rounds)

		testimony := api.Testimony{Commits: map[uint64][]byte{}, NoneFrom: s.witness.noneFrom()}
		for size := 0; len(rounds) > 0 && size < api.TestimonyPage; rounds = rounds[1:] {
			if outcome, err := durable.ReadChecked(s.Disk, durable.Name(CommitFile, rounds[0], 0)); err == nil {
				testimony.Commits[rounds[0]] = outcome
				size += len(outcome)
			}
		}
		return json.Marshal(testimony)
	})
}

package mirror

import (
	"errors"
	"maps"
	"sync"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// summaryFile is the kind of file that holds one round's encoded board.Summary. Its signature
// also serves as its checksum.
const summaryFile = "summary"

// A summaryStore keeps the signed summaries of the last day's rounds. They are on disk as well as
// in memory, so that boards can be read after a restart even if the ledger is down or was replaced.
// A summary that does not verify counts as missing, and so is fetched again.
//
// Only the mirror's loop calls put and sweep.
type summaryStore struct {
	net        *netconf.Network
	disk       durable.Folder
	edition    *netconf.Edition // the newest edition when the files were last loaded
	unreadable map[string]bool  // the files that could not be read then

	mu    sync.Mutex
	valid map[uint64]board.Summary
}

func (s *summaryStore) get(round uint64) (board.Summary, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	summary, ok := s.valid[round]
	return summary, ok
}

// put syncs a summary that has been verified. A file that cannot be read may be intact, so the new one goes beside it.
func (s *summaryStore) put(summary board.Summary) error {
	number := 0
	for s.unreadable[durable.Name(summaryFile, summary.Round, number)] {
		number++
	}
	if err := s.disk.Write(durable.Name(summaryFile, summary.Round, number), summary.Encode()); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.valid[summary.Round] = summary
	return nil
}

// sweep removes the summaries of the rounds that have lapsed. It loads the rest when it is first called,
// and again after each new edition, which may name another signing key for rounds that are over.
// If a file cannot be read, the next call loads them again, for the ledger may no longer know that round.
func (s *summaryStore) sweep(lapsed func(round uint64) bool) (err error) {
	if newest := s.net.Newest(); newest != s.edition {
		if err = s.load(); err == nil {
			s.edition = newest
		}
	}

	s.mu.Lock()
	maps.DeleteFunc(s.valid, func(round uint64, _ board.Summary) bool { return lapsed(round) })
	s.mu.Unlock()
	return errors.Join(err, durable.Sweep(s.disk, summaryFile, lapsed, s.disk.Remove))
}

func (s *summaryStore) load() error {
	names, err := s.disk.List()
	if err != nil {
		return err
	}

	s.unreadable = map[string]bool{}
	valid := map[uint64]board.Summary{}
	for _, name := range names {
		round, ours := durable.RoundOf(name, summaryFile)
		if !ours {
			continue
		}
		data, failed := durable.Read(s.disk, name)
		if failed != nil {
			err = failed
			s.unreadable[name] = true
			if known, ok := s.get(round); ok {
				data = known.Encode()
			}
		}
		if summary, err := board.ParseSummary(s.net, round, data); err == nil {
			valid[round] = summary
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.valid = valid
	return err
}

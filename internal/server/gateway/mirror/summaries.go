package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/boardstore"
)

// summaryFile is the kind of file that holds one round's encoded board.Summary. Its signature
// also serves as its checksum.
const summaryFile = "summary"

// A summaryStore keeps the signed summaries of the last week's rounds. They are on disk as well as
// in memory, so that boards can be read after a restart even if the ledger is down or was replaced.
// A summary that does not verify counts as missing, and so is fetched again.
//
// Only the mirror's loop calls put, scrub and sweep.
type summaryStore struct {
	net        *netconf.Network
	disk       durable.Folder
	edition    *netconf.Edition // the newest edition when the files were last loaded
	unreadable map[string]bool  // the files that could not be read then, or since
	scrubbed   uint64           // the round that was open at the last scrub

	mu    sync.Mutex
	valid map[uint64]board.Summary
}

func (s *summaryStore) get(round uint64) (board.Summary, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	summary, ok := s.valid[round]
	return summary, ok
}

// fileOf names the file for a round's summary. A file that cannot be read may be intact, so a new one goes beside it.
func (s *summaryStore) fileOf(round uint64) string {
	number := 0
	for s.unreadable[durable.Name(summaryFile, round, number)] {
		number++
	}
	return durable.Name(summaryFile, round, number)
}

// put syncs a summary that has been verified.
func (s *summaryStore) put(summary board.Summary) error {
	if err := s.disk.Write(s.fileOf(summary.Round), summary.Encode()); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.valid[summary.Round] = summary
	return nil
}

// scrub reads the files that are due while round open is open, and writes a damaged or missing one again from
// memory. Its error names those files, even if they are now repaired.
func (s *summaryStore) scrub(open uint64) (err error) {
	s.mu.Lock()
	valid := maps.Clone(s.valid)
	s.mu.Unlock()

	for round, summary := range valid {
		if !boardstore.ScrubDue(round, s.scrubbed, open) {
			continue
		}
		name := s.fileOf(round)
		data, failed := durable.ReadFromDisk(s.disk, name)
		if failed == nil && bytes.Equal(data, summary.Encode()) {
			continue
		}
		if failed != nil && !errors.Is(failed, fs.ErrNotExist) {
			s.unreadable[name] = true
		}
		err = errors.Join(err, fmt.Errorf("%s did not hold its summary", name), failed, s.put(summary))
	}
	s.scrubbed = open
	return err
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

// load verifies the summaries in memory and on the disk under the newest edition.
func (s *summaryStore) load() error {
	names, err := s.disk.List()
	if err != nil {
		return err
	}

	s.unreadable = map[string]bool{}
	valid := map[uint64]board.Summary{}
	for round, known := range s.valid { // its file may have been damaged since the last scrub
		if summary, err := board.ParseSummary(s.net, round, known.Encode()); err == nil {
			valid[round] = summary
		}
	}
	for _, name := range names {
		round, ours := durable.RoundOf(name, summaryFile)
		if !ours {
			continue
		}
		data, failed := durable.Read(s.disk, name)
		if failed != nil {
			err = failed
			s.unreadable[name] = true
			continue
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

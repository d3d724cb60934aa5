package entry

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// A file is lost if this worker should have it, and neither it nor any other worker that might has an intact copy.
// The worker logs that, counts the file in its report, and tells gateways that ask for a lost table, so that their
// clients stop waiting. The repair loop goes on looking for the file, since a disk may yet come back.

// lostRetryRounds is how often the other workers are asked again for a lost file.
const lostRetryRounds = 8

// errLost means that every worker that was asked for a file said that it has no intact copy.
var errLost = errors.New("no worker has a copy")

// lostFiles is safe for concurrent use.
type lostFiles struct {
	mu     sync.Mutex
	byName map[string]loss
}

type loss struct {
	round    uint64
	promised bool // see isPromised
}

func (l *lostFiles) has(name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, lost := l.byName[name]
	return lost
}

func (l *lostFiles) add(name string, file loss) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byName == nil {
		l.byName = map[string]loss{}
	}
	l.byName[name] = file
}

func (l *lostFiles) found(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.byName, name)
}

// keepOnly forgets the files of the rounds whose commit records the ledger has deleted.
func (l *lostFiles) keepOnly(list record.Commits) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.byName, func(_ string, file loss) bool { return !list.Has(file.round) })
}

// promised counts the lost files that somebody may miss, and returns their rounds.
func (l *lostFiles) promised() (files int, rounds map[uint64]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	rounds = map[uint64]bool{}
	for _, file := range l.byName {
		if file.promised {
			files++
			rounds[file.round] = true
		}
	}
	return files, rounds
}

// isPromised reports whether a committed round's files must still exist. The ledger can list a commit whose time is
// over and whose files were rightly deleted, because a new ledger imports the commits of an old disk too.
// The records of the first release have no Kept, and it kept only the files of recent rounds.
func isPromised(list record.Commits, round uint64, ended *record.Ended) bool {
	switch {
	case ended.Empty:
		return false
	case ended.Kept == 0:
		return list.AmongLatest(round, netconf.RecentRounds)
	default:
		return len(list.Since(round)) <= ended.Kept || list.AmongLatest(round, netconf.SparedCommits)
	}
}

// noteLost records that no worker has one of a round's files.
func (s *store) noteLost(ctx context.Context, r repair, name string) {
	if s.lost.has(name) {
		return
	}
	promised := isPromised(*s.commits.Load(), r.round, r.ended)
	if promised {
		// The others may merely have heard sooner that the round has lapsed.
		asking, cancel := context.WithTimeout(ctx, s.Net.RepairTimeout())
		defer cancel()
		if s.Records.Forgot(asking, r.round) {
			return
		}
		s.Log.Error("every copy of a stored file is lost; see DeaddropDataLost in docs/alerts.md", "round", r.round, "file", name)
	}
	s.lost.add(name, loss{r.round, promised})
}

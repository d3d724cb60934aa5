package entry

import (
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/boardstore"
)

// rechecks holds the committed rounds that the repair loop has finished with, and hands them back to it
// when their files should be read again. That is at once if a caller has found a file missing,
// damaged or unreadable, and otherwise on a schedule (scrubbing), so that damage is found while the other copy
// is still good. It keeps the outcomes, so this needs no ledger. It is safe for concurrent use.
type rechecks struct {
	mu       sync.Mutex
	rounds   map[uint64]*recheck
	scrubbed uint64 // the open round at the last scheduled pass
}

type recheck struct {
	ended *record.Ended
	read  uint64 // as in repair
	due   bool
	asked bool // a caller has already made it due in this period, so a file that is lost for good costs little
}

func (c *rechecks) add(r repair) {
	if r.ended == nil || !r.ended.Committed {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rounds == nil {
		c.rounds = map[uint64]*recheck{}
	}
	c.rounds[r.round] = &recheck{ended: r.ended, read: r.read, asked: r.again}
}

// note takes the result of reading one of a round's files.
func (c *rechecks) note(round uint64, err error) {
	if err == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.rounds[round]; r != nil {
		r.due = true
	}
}

func (c *rechecks) outcomes() (all []repair) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for round, r := range c.rounds {
		all = append(all, repair{round: round, ended: r.ended})
	}
	return all
}

// dueAsSuccessor takes out the rounds in which this worker is a successor.
func (s *store) dueAsSuccessor() (due []repair) {
	c := &s.rechecks
	c.mu.Lock()
	defer c.mu.Unlock()
	for round, r := range c.rounds {
		if s.succeedsIn(round, *r.ended) {
			due = append(due, repair{round: round, ended: r.ended, read: r.read, again: true, succeeds: true})
			delete(c.rounds, round)
		}
	}
	return due
}

// succeedsIn reports whether this worker is a holder of a shard for which a round's outcome does not name it.
func (s *store) succeedsIn(round uint64, ended record.Ended) bool {
	return slices.ContainsFunc(ended.ReplyReplicas, func(named [2]int) bool {
		return !slices.Contains(named[:], s.Self.Index) && slices.Contains(record.Holders(s.Net, round, named), s.Self)
	})
}

// oldestRead returns the round since which all files have been read or written, given the rounds that the repair loop has.
func (c *rechecks) oldestRead(queue []repair, open uint64) uint64 {
	oldest := open
	for _, r := range queue {
		if r.again {
			oldest = min(oldest, r.read)
		} else {
			oldest = min(oldest, r.round)
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.rounds {
		oldest = min(oldest, r.read)
	}
	return oldest
}

// scrubRound is the open round, except that it changes half way between two deadlines, when little else runs.
func (s *store) scrubRound(now time.Time) uint64 { return s.Net.RoundAt(now.Add(-s.Net.Period / 2)) }

// dueAgain takes out the rounds whose files should be read now.
func (s *store) dueAgain(now time.Time) (due []repair) {
	open := s.scrubRound(now)
	_, lost := s.lost.promised()

	c := &s.rechecks
	c.mu.Lock()
	defer c.mu.Unlock()
	scheduled := open != c.scrubbed
	c.scrubbed = open
	for round, r := range c.rounds {
		r.asked = r.asked && !scheduled
		itsTurn := boardstore.ScrubDue(round, r.read, open) || (lost[round] && (open-round)%lostRetryRounds == 0)
		switch {
		case s.lapsed(round):
			delete(c.rounds, round)
		case (r.due && !r.asked) || (scheduled && itsTurn):
			due = append(due, repair{round: round, ended: r.ended, read: r.read, again: true})
			delete(c.rounds, round)
		}
	}
	return due
}

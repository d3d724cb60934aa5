package entry

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/boardstore"
)

// Two copies do not outlast a lost zone and a damaged disk together, so a worker in a third zone fetches another
// (record.ThirdHolder). No commit, lookup or readiness waits for it, and the holders repair from it. It is fetched
// only while the links are idle, which is after a round's replies have left and before the next one's uploads begin.

// thirdCopyRounds is how many rounds' files are fetched or read again in one period. It is enough to scrub a day's rounds
// as often as the other copies, and to fill an empty disk within hours.
const thirdCopyRounds = 32

// keepThirdCopies makes one pass in each period, until ctx ends.
func (s *store) keepThirdCopies(ctx context.Context) {
	read := map[uint64]uint64{} // by round: the round that was open when its third copies were last found intact
	failures := map[uint64]int{}
	var placement record.Placement
	for ctx.Err() == nil {
		open, idle := s.awaitIdleLinks(ctx)
		if now := record.PlacementOf(s.Net); !now.Equal(placement) {
			placement = now
			clear(read)
		}
		maps.DeleteFunc(read, func(round, _ uint64) bool { return s.lapsed(round) })
		maps.DeleteFunc(failures, func(round uint64, _ int) bool { return s.lapsed(round) })

		due := slices.DeleteFunc(s.rechecks.outcomes(), func(r repair) bool {
			return read[r.round] > 0 && !boardstore.ScrubDue(r.round, read[r.round], open)
		})
		slices.SortFunc(due, func(a, b repair) int {
			return cmp.Or(failures[a.round]-failures[b.round], cmp.Compare(read[a.round], read[b.round]), cmp.Compare(b.round, a.round))
		})

		pass, cancel := context.WithTimeout(ctx, idle)
		for _, r := range due[:min(len(due), thirdCopyRounds)] {
			if pass.Err() != nil {
				break
			}
			r.unreadable = failures[r.round] > 0
			if s.repairThirdCopies(pass, r) == nil {
				read[r.round] = open
				delete(failures, r.round)
			} else {
				failures[r.round]++
			}
		}
		<-pass.Done()
		cancel()
	}
}

// awaitIdleLinks returns the open round, and the time until its uploads begin. It waits for the lull, and for a tenth
// of a period after the last commit. A round that is late leaves no time, unless the position has stalled.
func (s *store) awaitIdleLinks(ctx context.Context) (open uint64, idle time.Duration) {
	period := s.Net.Period
	var mixed time.Time // when a round was last seen running
	for sleep.For(ctx, period/60) {
		now := s.Clock.Now()
		open = s.Net.RoundAt(now)
		if s.isRunning(open-1) && !s.commits.Load().HasStalled(open) {
			mixed = now
		}

		begins, ends := record.Lull(s.Net, open)
		if !now.Before(begins) && now.Before(ends) && now.Sub(mixed) >= period/10 {
			return open, ends.Sub(now)
		}
	}
	return 0, 0
}

// repairThirdCopies reads the files of a round whose third holder this worker is, and fetches any that it lacks.
func (s *store) repairThirdCopies(ctx context.Context, r repair) (err error) {
	if s.diskIsFull() {
		return errors.New("the disk's last room is needed for new rounds")
	}
	for i, named := range r.ended.ReplyReplicas {
		if third, ok := record.ThirdHolder(s.Net, r.round, named); ok && third == s.Self {
			for _, f := range s.filesOf(r.round, *r.ended, i) {
				err = errors.Join(err, s.fetchIfNeeded(ctx, r, f))
			}
		}
	}
	return err
}

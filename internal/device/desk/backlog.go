package desk

// This file decides the order in which a desk fetches boards. It depends only on the clock and on
// what the gateways have answered.

import (
	"errors"
	"maps"
	"slices"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/spool"
)

// A backlog is the boards that the reader has yet to fetch.
type backlog struct {
	next     uint64          // the first round that has not been listed
	untried  []uint64        // earlier rounds, in order
	failed   []uint64        // the other earlier rounds that are unread, the longest untried first
	sections map[uint64]int  // how many sections of an unread board have gone to the spool
	spooled  map[uint64]bool // the boards that an earlier run has read
	missed   span            // not reported yet
	retried  bool            // the last guess of search was a board that had failed
	stalled  bool            // the last board failed, and was not one of heldUp
	heldUp   span            // the rounds that ended during that failure
	gone     uint64          // the latest board that the gateways no longer have
	runEnds  uint64          // the run of such boards is taken to end before this round
}

func newBacklog(next uint64, entries []spool.Entry) *backlog {
	b := &backlog{next: next, sections: map[uint64]int{}, spooled: map[uint64]bool{}}
	for _, e := range entries {
		if e.Last {
			b.spooled[e.Round] = true
		} else {
			b.sections[e.Round]++
		}
	}
	return b
}

// expire gives up the boards before oldest, and moves past those that are in the spool.
func (b *backlog) expire(oldest uint64) {
	maps.DeleteFunc(b.sections, func(round uint64, _ int) bool { return round < oldest })
	giveUp := func(round uint64) bool {
		if round < oldest {
			b.miss(round)
		}
		return round < oldest
	}
	b.untried = slices.DeleteFunc(b.untried, giveUp)
	b.failed = slices.DeleteFunc(b.failed, giveUp)
	for ; b.next < oldest || b.spooled[b.next]; b.next++ {
		if !b.spooled[b.next] {
			b.miss(b.next)
		}
	}
}

func (b *backlog) miss(round uint64) { b.missed = b.missed.join(span{round, round}) }

func (b *backlog) size() uint64 { return uint64(len(b.untried) + len(b.failed)) }

func (b *backlog) firstUntried() uint64 {
	if len(b.untried) > 0 {
		return b.untried[0]
	}
	return b.next
}

func (b *backlog) firstUnread() uint64 { return slices.Min(append(b.failed, b.firstUntried())) }

// choose returns the board to fetch, given the round that is open. Unless the reader is searching, the oldest
// goes first, because it expires first. One that has failed is tried again only while no untried board waits.
// The boards that a failure has held up come before all others, so that no new board waits for two old ones.
func (b *backlog) choose(open uint64, searching bool) (round uint64, due bool) {
	if b.stalled && b.next < open {
		b.heldUp = span{b.next, open - 1}
	}
	b.stalled = false
	for ; b.next < open; b.next++ {
		if !b.spooled[b.next] {
			b.untried = append(b.untried, b.next)
		}
	}

	if i := slices.IndexFunc(b.untried, b.heldUp.has); i >= 0 {
		return b.untried[i], true
	}
	if searching {
		if round, found := b.search(); found {
			return round, true
		}
	}
	if len(b.untried) > 0 {
		return b.oldestKept(), true
	}
	if len(b.failed) > 0 {
		return b.failed[0], true
	}
	return 0, false
}

// oldestKept returns the oldest untried board that is likely to be kept, or else the oldest of all. Boards go in runs of
// days, and it takes several connections to confirm each. So it bisects for the end of a run, and leaves the run for last.
func (b *backlog) oldestKept() uint64 {
	first, _ := slices.BinarySearch(b.untried, b.gone+1)
	if first == len(b.untried) {
		return b.untried[0]
	}
	end, _ := slices.BinarySearch(b.untried, b.runEnds)
	return b.untried[(first+max(first, end))/2]
}

// search returns a board that is likely to come although others fail. Boards fail in runs, so it takes
// the newest untried one that has just ended or is next to one that came. Without one it guesses, in turn, the
// newest failed board next to one that came, and the middle of the longest untried run.
func (b *backlog) search() (round uint64, found bool) {
	unread := slices.Sorted(slices.Values(slices.Concat(b.failed, b.untried)))
	atEdge := func(round uint64) bool {
		_, before := slices.BinarySearch(unread, round-1)
		_, after := slices.BinarySearch(unread, round+1)
		return !after || (!before && round != unread[0])
	}

	var run, longest span
	for _, round := range slices.Backward(b.untried) {
		if atEdge(round) {
			return round, true
		}
		if round+1 != run.First {
			run.Last = round
		}
		run.First = round
		if run.Last-run.First >= longest.Last-longest.First {
			longest = run
		}
	}

	retries := slices.DeleteFunc(slices.Clone(b.failed), func(round uint64) bool { return !atEdge(round) })
	b.retried = len(retries) > 0 && (!b.retried || len(b.untried) == 0)
	if b.retried {
		return slices.Max(retries), true
	}
	return (longest.First + longest.Last) / 2, len(b.untried) > 0
}

// note takes the result of fetching a board.
func (b *backlog) note(round uint64, err error) {
	same := func(other uint64) bool { return other == round }
	b.untried = slices.DeleteFunc(b.untried, same)
	b.failed = slices.DeleteFunc(b.failed, same)
	expired := errors.Is(err, client.ErrExpired)
	switch {
	case round <= b.gone:
	case !expired:
		b.runEnds = min(b.runEnds, round)
	case round < b.runEnds:
		b.gone = round
	default:
		b.gone = round
		b.runEnds = b.next
	}

	if expired {
		b.miss(round)
	} else if err != nil {
		b.failed = append(b.failed, round)
		b.stalled = !b.heldUp.has(round) // or new boards that all fail would leave no time for old ones
		b.heldUp = span{}
	}
}

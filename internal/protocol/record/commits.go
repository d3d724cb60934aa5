package record

import (
	"cmp"
	"slices"
	"sort"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Commits lists the rounds that committed, from the round From up to, but not including, the round
// Below. Every other round in that range aborted, so a stall of any length takes no space.
// A round before From may have committed: its record was deleted, or was lost with an earlier ledger.
// Rounds also has the few commits before From that were spared because their replies are still kept.
//
// The methods never change the elements of the slices, so a copy may be read while the next is made.
type Commits struct {
	From, Below uint64
	Rounds      []uint64 // in order
	Empty       []uint64 `json:",omitempty"` // those of Rounds that had no onion
	Pauses      []Pause  `json:",omitempty"` // from the outcome record of the last of Rounds
}

// A Pause says that some later commits do not count towards the lapse of a round's replies, because
// the workers that store some of them were down. It ends at the latest when the ledger forgets the round.
type Pause struct {
	Round   uint64
	Skipped uint32 // how many commits with onions
}

// MaxOverdue is the most rounds that are kept only because of a Pause, and so bounds the extra reply tables on the
// workers' disks. One outage can affect all the netconf.Retention rounds that are kept, and this allows for two.
const MaxOverdue = 2 * netconf.Retention

// MaxPauses is the most rounds that have a Pause. The latest rounds are kept anyway, so each may have one.
const MaxPauses = MaxOverdue + netconf.Retention

// noticeCommits is how many commits may count for a round before the replicas notice that its workers are down.
const noticeCommits = 2

// Covers reports whether the list has its final answer for a round. Rounds count from 1, so even
// an empty list covers round 0.
func (c Commits) Covers(round uint64) bool { return round < c.Next() }

// Next is the first round that the list does not cover.
func (c Commits) Next() uint64 { return max(c.Below, 1) }

// Aborted reports whether a round is certain never to commit.
func (c Commits) Aborted(round uint64) bool {
	_, committed := slices.BinarySearch(c.Rounds, round)
	return !committed && max(c.From, 1) <= round && round < c.Below
}

// IsEmpty reports whether a round committed with no onion in it.
func (c Commits) IsEmpty(round uint64) bool {
	_, empty := slices.BinarySearch(c.Empty, round)
	return empty
}

// UsedAfter counts the commits after a round, except empty ones. Replies lapse by this count. In an
// aborted or empty round, clients may have had no way to reach the position.
func (c Commits) UsedAfter(round uint64) int {
	return len(c.Since(round+1)) - len(since(c.Empty, round+1))
}

// AmongLatest reports whether a round committed with onions, and fewer than n later rounds are known to have.
// Those that the round's Pause skips do not count.
func (c Commits) AmongLatest(round uint64, n int) bool {
	_, committed := slices.BinarySearch(c.Rounds, round)
	return committed && !c.IsEmpty(round) && int64(c.UsedAfter(round)-n) < int64(c.skipped(round))
}

func (c Commits) skipped(round uint64) uint32 {
	for _, p := range c.Pauses {
		if p.Round == round {
			return p.Skipped
		}
	}
	return 0
}

// NextPauses returns the pauses for the outcome record of the next commit. That commit is skipped for
// each round that is among the latest n and for which skips returns true.
//
// If too many rounds are overdue, those lose their pause for which the most commits have counted, because
// their clients have had the most time to fetch the replies. Of equals, the newest does.
func (c Commits) NextPauses(n int, skips func(round uint64) bool) []Pause {
	var overdue, latest []Pause
	// Workers keep a table for one more commit, so its pause must last that long.
	for _, round := range c.Since(c.FirstOfLatest(n + 1)) {
		p := Pause{round, c.skipped(round)}
		if c.AmongLatest(round, n) && skips(round) {
			p.Skipped++
		}
		switch {
		case p.Skipped == 0 || !c.AmongLatest(round, n+1):
		case c.UsedAfter(round)+1 >= n:
			overdue = append(overdue, p)
		default:
			latest = append(latest, p)
		}
	}

	if len(overdue) > MaxOverdue {
		counted := func(p Pause) int64 { return max(int64(c.UsedAfter(p.Round)+1)-int64(p.Skipped), noticeCommits) }
		slices.SortStableFunc(overdue, func(a, b Pause) int { return cmp.Compare(counted(a), counted(b)) })
		overdue = overdue[:MaxOverdue]
		slices.SortFunc(overdue, func(a, b Pause) int { return cmp.Compare(a.Round, b.Round) })
	}
	return append(overdue, latest...)
}

// FirstOfLatest returns a round before which AmongLatest is false, and will stay so.
func (c Commits) FirstOfLatest(n int) uint64 {
	if len(c.Rounds) == 0 {
		return c.Next()
	}
	first := c.Rounds[sort.Search(len(c.Rounds)-1, func(k int) bool { return c.UsedAfter(c.Rounds[k]) < n })]
	for _, p := range c.Pauses {
		if c.AmongLatest(p.Round, n) {
			first = min(first, p.Round)
		}
	}
	return first
}

// Since returns the commits in the given round and later ones.
func (c Commits) Since(round uint64) []uint64 { return since(c.Rounds, round) }

func since(rounds []uint64, round uint64) []uint64 {
	k, _ := slices.BinarySearch(rounds, round)
	return rounds[k:]
}

func before(rounds []uint64, round uint64) []uint64 {
	k, _ := slices.BinarySearch(rounds, round)
	return rounds[:k]
}

// Before returns the list without what it says about the given round and later ones. It keeps the
// pauses, which can only make replies last longer.
func (c Commits) Before(round uint64) Commits {
	return Commits{From: min(c.From, round), Below: min(c.Below, round), Rounds: before(c.Rounds, round), Empty: before(c.Empty, round), Pauses: c.Pauses}
}

// Forget returns the list without the commits before the round from. It spares those that had
// onions, from the round spared on.
func (c Commits) Forget(from, spared uint64) Commits {
	old := slices.DeleteFunc(slices.Clone(since(before(c.Rounds, from), spared)), c.IsEmpty)
	return Commits{From: from, Below: c.Below, Rounds: append(old, c.Since(from)...), Empty: slices.Clone(since(c.Empty, from))}
}

// With returns the list with some more commits from before From, which had onions.
func (c Commits) With(spared []uint64) Commits {
	c.Rounds = slices.Concat(spared, c.Rounds)
	slices.Sort(c.Rounds)
	c.Rounds = slices.Compact(c.Rounds)
	return c
}

// Spared returns the commits before From.
func (c Commits) Spared() []uint64 { return before(c.Rounds, c.From) }

// Update makes a replica's answer to a caller whose own list covers every round before next. The
// answer leaves out the commits that the caller has, except spared ones, so it is useful only as an argument of Apply.
// It extends Below over any commits that directly follow it, since a commit is final even before
// its round is closed.
func (c Commits) Update(next uint64) Commits {
	for _, round := range c.Since(c.Below) {
		if round == c.Next() {
			c.Below = round + 1
		}
	}

	c.Rounds = slices.Concat(c.Spared(), before(c.Since(max(next, c.From)), c.Below))
	c.Empty = slices.Clone(before(since(c.Empty, next), c.Below))
	return c
}

// Apply returns the list with an Update for c.Next() added. It forgets what the ledger has forgotten.
func (c Commits) Apply(update Commits) Commits {
	from, spared := update.From, update.Spared()
	if from < c.From { // the replica lags
		from, spared = c.From, c.Spared()
	}
	pauses := c.Pauses
	if len(update.Since(c.Next())) > 0 {
		pauses = update.Pauses[:min(len(update.Pauses), MaxPauses)]
	}
	return Commits{
		From:   from,
		Below:  update.Below,
		Rounds: slices.Concat(spared, c.Since(from), update.Since(from)),
		Empty:  slices.Concat(since(c.Empty, from), since(update.Empty, from)),
		Pauses: pauses,
	}
}

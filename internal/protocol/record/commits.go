package record

import (
	"slices"
	"sort"
)

// Commits lists the rounds that committed, from the round From up to, but not including, the round
// Below. Every other round in that range aborted, so a stall of any length takes no space.
// A round before From may have committed, unless it is in Aborts: its record was deleted, or was lost with an earlier ledger.
// Rounds also has the commits before From that were spared because their replies are still kept, or that
// were imported from an earlier ledger.
//
// The methods never change the elements of the slices, so a copy may be read while the next is made.
type Commits struct {
	From, Below uint64
	Rounds      []uint64 // in order
	Empty       []uint64 `json:",omitempty"` // those of Rounds that had no onion
	Aborts      Spans    `json:",omitempty"` // rounds before From that are still known to have aborted
}

// Covers reports whether the list has its final answer for a round. Rounds count from 1, so even
// an empty list covers round 0.
func (c Commits) Covers(round uint64) bool { return round < c.Next() }

// Next is the first round that the list does not cover.
func (c Commits) Next() uint64 { return max(c.Below, 1) }

// Has reports whether the ledger has a round's commit record. The round's replies and its board are kept
// for as long as it does.
func (c Commits) Has(round uint64) bool {
	_, committed := slices.BinarySearch(c.Rounds, round)
	return committed
}

// Aborted reports whether a round is certain never to commit.
func (c Commits) Aborted(round uint64) bool {
	return !c.Has(round) && round < c.Below && (max(c.From, 1) <= round || c.Aborts.Has(round))
}

// AbortsBefore returns Aborts, and the other aborted rounds before the given one.
func (c Commits) AbortsBefore(round uint64) Spans {
	all := slices.Clone(c.Aborts)
	for _, gap := range (Span{max(c.From, 1), min(c.Below, round)}).Gaps(c.Rounds) {
		all = all.add(gap[0], gap[1])
	}
	return all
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
func (c Commits) AmongLatest(round uint64, n int) bool {
	return c.Has(round) && !c.IsEmpty(round) && c.UsedAfter(round) < n
}

// FirstOfLatest returns a round before which AmongLatest is false, and will stay so.
func (c Commits) FirstOfLatest(n int) uint64 {
	if len(c.Rounds) == 0 {
		return c.Next()
	}
	return c.Rounds[sort.Search(len(c.Rounds)-1, func(k int) bool { return c.UsedAfter(c.Rounds[k]) < n })]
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

// Before returns the list without what it says about the given round and later ones.
func (c Commits) Before(round uint64) Commits {
	return Commits{
		From:   min(c.From, round),
		Below:  min(c.Below, round),
		Rounds: before(c.Rounds, round),
		Empty:  before(c.Empty, round),
		Aborts: c.Aborts.Intersect(Spans{{1, round}}),
	}
}

// Forget returns the list without the commits before the round from. It spares those that had
// onions, from the round spared on, and it keeps the aborts.
func (c Commits) Forget(from, spared uint64) Commits {
	old := slices.DeleteFunc(slices.Clone(since(before(c.Rounds, from), spared)), c.IsEmpty)
	return Commits{
		From:   from,
		Below:  c.Below,
		Rounds: append(old, c.Since(from)...),
		Empty:  slices.Clone(since(c.Empty, from)),
		Aborts: c.AbortsBefore(from),
	}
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
	c.Empty = slices.Concat(before(c.Empty, c.From), before(since(c.Empty, max(next, c.From)), c.Below))
	return c
}

// Apply returns the list with an Update for c.Next() added. It forgets what the ledger has forgotten.
func (c Commits) Apply(update Commits) Commits {
	// While imported commits are deleted, From stays at the first round of the ledger.
	lags := update.From < c.From || (update.From == c.From && len(update.Spared()) > len(c.Spared()))
	newer := update
	if lags {
		newer = c
	}

	from := newer.From
	return Commits{
		From:   from,
		Below:  update.Below,
		Rounds: slices.Concat(newer.Spared(), c.Since(from), update.Since(from)),
		Empty:  slices.Concat(before(newer.Empty, from), since(c.Empty, from), since(update.Empty, from)),
		Aborts: newer.Aborts,
	}
}

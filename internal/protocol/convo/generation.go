package convo

// A desk and a source can also talk without a line. The desk publishes a row for the source in every issue
// of the table (row.go and read.go), and the source posts boxes on the boards (post.go and search.go).
// docs/answers.md gives the formats. This file keeps the keys for both.
//
// Each epoch of the line begins a generation of those keys, and so does each renewal by post. The two sides never
// negotiate which one to use. Each sends under the highest that it knows its partner to hold, or to be about to read, and tries all of
// its own on what comes. Every conversation has generations, so that all are stored alike.

import (
	"cmp"
	"slices"
)

const (
	// day is a day at 30 s a round. Like a turn's, these times are counted in rounds on every network.
	day = renewEvery

	// postLife is for how long a post may be under way.
	postLife = tipDays * day

	maxGenerations = 5
)

// A rank orders generations. A source can hold several of one rank, of which its desk holds at most one.
type rank struct {
	Epoch    uint64 `json:",omitzero"`
	Renewals uint64 `json:",omitzero"`
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Renewals, other.Renewals))
}

// weak reports whether the generation rests on X25519 alone.
func (r rank) weak() bool { return r == rank{} }

// A generation is one set of keys for rows and posts.
type generation struct {
	rank
	Down  ladder    // for rows
	Up    ladder    // for posts
	Chain storedKey // the input to its renewal

	Shared bool   `json:",omitzero"` // the partner is known to hold it
	Day    uint64 `json:",omitzero"` // on which it began
	// Until, unless it is zero, is the last round whose board can matter. A desk sets it once the source has a higher
	// generation. At a source it marks a renewal that no row has confirmed yet.
	Until uint64 `json:",omitzero"`
	// Whole marks a source's renewal of which every piece is on the boards.
	Whole bool `json:",omitzero"`
	// Lapsed marks a source's renewal that the desk has searched past. A restored desk may still take it.
	Lapsed bool `json:",omitzero"`
	// Abandoned marks a lapsed renewal whose last piece has never been sent.
	Abandoned bool `json:",omitzero"`
}

func newGeneration(r rank, seed [32]byte) generation {
	return generation{
		rank:  r,
		Down:  newLadder(derive(seed[:], nil, "table down")),
		Up:    newLadder(derive(seed[:], nil, "table up")),
		Chain: derive(seed[:], nil, "table chain"),
	}
}

// renewed mixes a fresh secret into g.
func (g *generation) renewed(secret []byte, round uint64) generation {
	next := newGeneration(rank{g.Epoch, g.Renewals + 1}, derive(secret, g.Chain[:], "table"))
	next.Day = round / day
	return next
}

// generations are in the order of their ranks, lowest first.
type generations []generation

// add makes room by erasing a renewal that has lapsed, or else the lowest generation.
func (list *generations) add(g generation) {
	*list = append(*list, g)
	slices.SortStableFunc(*list, func(a, b generation) int { return a.compare(b.rank) })
	if len(*list) > maxGenerations {
		i, _ := list.spare(g.Day * day)
		i = max(i, 0)
		*list = slices.Delete(*list, i, i+1)
	}
}

// spare returns the index of the lapsed renewal that is least needed in a round, or -1. It also reports whether a
// restored desk could still find that one on the boards.
func (list generations) spare(round uint64) (index int, onBoards bool) {
	oldest := -1
	for i, g := range list {
		if g.Lapsed && (oldest < 0 || g.Day < list[oldest].Day) {
			oldest = i
		}
	}
	if oldest < 0 || round >= (list[oldest].Day+1)*day+postLife+day {
		return oldest, false
	}
	if i := slices.IndexFunc(list, func(g generation) bool { return g.Lapsed && g.Abandoned }); i >= 0 {
		return i, false
	}
	return oldest, true
}

// hasRoom is false if a renewal in a round would erase one that a restored desk can still take.
func (list generations) hasRoom(round uint64) bool {
	_, onBoards := list.spare(round)
	return len(list) < maxGenerations || !onBoards
}

// abandonRenewal lets a source's outstanding renewal lapse at once. Only another copy of the store can have finished
// posting it. If it is certain that none has, it is the first to be erased.
func (list generations) abandonRenewal(certain bool) {
	i := slices.IndexFunc(list, func(g generation) bool { return g.Until != 0 })
	if i < 0 {
		return
	}
	list[i].Until, list[i].Lapsed, list[i].Abandoned = 0, true, certain
	for ; i > 0 && list[i-1].rank == list[i].rank; i-- {
		list[i-1], list[i] = list[i], list[i-1]
	}
}

func (list *generations) drop(unwanted func(generation) bool) {
	*list = slices.DeleteFunc(*list, unwanted)
}

// sending returns the generation to send under, or nil.
func (list generations) sending() *generation {
	for i := range slices.Backward(list) {
		if list[i].Shared {
			return &list[i]
		}
	}
	return nil
}

// posting returns the generation for a source's next post, or nil. A renewal counts as soon as it is on the boards, since
// the desk reads those in order. If the desk turns out to lack it, a row shows that it lacks the later posts too.
func (list generations) posting() *generation {
	shared := list.sending()
	for i := range list {
		if g := &list[i]; shared != nil && g.Whole && g.Until != 0 && g.compare(shared.rank) > 0 {
			return g
		}
	}
	return shared
}

// beginGeneration adds the first generation of an epoch, from that epoch's chain key.
func (s *saved) beginGeneration(epoch uint64, chain [32]byte, round uint64) {
	s.abandonGenerations(epoch)
	g := newGeneration(rank{Epoch: epoch}, derive(chain[:], nil, "table"))
	g.Day = round / day
	s.Generations.add(g)
}

// abandonGenerations erases those of an epoch and of all later ones, because the turn that led there is being repeated.
func (s *saved) abandonGenerations(epoch uint64) {
	before := len(s.Generations)
	s.Generations.drop(func(g generation) bool { return g.Epoch >= epoch })
	s.RenewedBefore = min(s.RenewedBefore, epoch)

	if !s.Host && len(s.Generations) < before {
		for i := range s.Generations {
			s.Generations[i].Until = 0
		}
	}
}

// shareGeneration notes that our line has reached its epoch, so the partner has that epoch's keys too.
func (s *saved) shareGeneration() {
	for i := range s.Generations {
		if g := &s.Generations[i]; g.rank == (rank{Epoch: s.Turn.Epoch}) {
			g.Shared = true
		}
	}
	if s.Host { // the desk's line is at most one epoch behind
		s.Generations.drop(func(g generation) bool { return g.Epoch+1 < s.Turn.Epoch })
	}
}

// retireBelow notes at a desk that the source had a generation in a round, and so begins no more posts under lower ones.
func (s *saved) retireBelow(r rank, round uint64) {
	for i := range s.Generations {
		if g := &s.Generations[i]; !s.Host && g.Until == 0 && g.compare(r) < 0 {
			g.Until = roundUp(round) + postLife
		}
	}
}

// blur is the precision of the stored rounds that would otherwise show just when a source was online.
const blur = day / 24

func roundDown(round uint64) uint64 { return round - round%blur }
func roundUp(round uint64) uint64   { return roundDown(round + blur - 1) }

// eraseSendingKeys erases what this side seals with, up to a round that is over.
func (s *saved) eraseSendingKeys(round uint64) {
	for i := range s.Generations {
		if g := &s.Generations[i]; s.Host {
			g.Up.erase(round)
			if s.Post == nil || !s.Post.Renews { // a renewal that has ended, however it did, is on no later board
				g.Until = min(g.Until, round+maxOutstanding)
			}
		} else {
			g.Down.erase(round)
		}
	}

	if p := s.Post; p != nil && round >= p.Until {
		s.stopPost()
	} else if p != nil {
		p.Up.erase(round)
	}
}

// lineIsStale reports whether the line's keys are older than a renewal by post, and due for a turn. Text
// waits for that turn, or a thief whom the renewal has shut out could read it.
func (s *saved) lineIsStale() bool {
	return s.RenewedBefore > s.Turn.Epoch && s.Keys.From >= s.Turn.Due
}

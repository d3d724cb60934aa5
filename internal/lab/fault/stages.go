package fault

import (
	"sync"

	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// These name the progress that no tap sees, as the kinds of tap.Piece name the rest.
const (
	uploads  = "uploads"
	outcomes = "outcomes"
	commit   = "commit"
)

// A mark is a point in a position's sending of one kind of piece: either its first
// byte, or half of all its shards.
type mark struct {
	round    uint64
	position int
	kind     string
	half     bool
}

// markOf returns the mark by which a stage can be observed from outside a position.
func markOf(stage workload.Stage, round uint64, p int) mark {
	switch last := p == onion.Positions; {
	case stage == workload.Commit:
		return mark{round, 0, commit, false}
	case stage == workload.HalfInput && p == 1:
		return mark{round, 0, uploads, true}
	case stage == workload.HalfInput:
		return mark{round, p - 1, tap.Output, true}
	case stage == workload.HalfReplies && p == 1:
		return mark{round, 0, outcomes, true}
	case stage == workload.HalfReplies || last:
		return mark{round, p, tap.Reply, stage != workload.FirstOutput}
	case stage == workload.HalfReturn:
		return mark{round, p + 1, tap.Reply, true}
	}
	return mark{round, p, tap.Output, stage == workload.HalfOutput}
}

// stages follows how far each round has come.
type stages struct {
	net *netconf.Network

	mu     sync.Mutex
	shares map[tap.Piece]float64 // the furthest transfer of each piece
	marks  map[mark]chan struct{}
}

func newStages(n *netconf.Network) *stages {
	return &stages{net: n, shares: map[tap.Piece]float64{}, marks: map[mark]chan struct{}{}}
}

// at returns a channel that is closed at the mark.
func (s *stages) at(m mark) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.marks[m] == nil {
		s.marks[m] = make(chan struct{})
	}
	return s.marks[m]
}

func (s *stages) reach(m mark) {
	reached := s.at(m)
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-reached:
	default:
		close(reached)
	}
}

func (s *stages) passed(p tap.Piece, share float64) {
	shards := s.net.Newest().Positions[p.Position-1].Shards
	if p.Kind == tap.Output {
		shards = s.net.Newest().Positions[p.Position].Shards
	}
	s.mu.Lock()
	s.shares[p] = max(s.shares[p], share)
	var sum float64
	for p.Index = range shards {
		sum += s.shares[p]
	}
	s.mu.Unlock()
	s.reach(mark{p.Round, p.Position, p.Kind, false})
	if 2*sum >= float64(shards) {
		s.reach(mark{p.Round, p.Position, p.Kind, true})
	}
}

func (s *stages) whole(p tap.Piece) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shares[p] == 1
}

// Committed says that position 1's ledger holds a round's commit.
func (b *Injector) Committed(round uint64) { b.stages.reach(mark{round, 0, commit, false}) }

// HalfSent says that half of a round's onions have been uploaded.
func (b *Injector) HalfSent(round uint64) { b.stages.reach(mark{round, 0, uploads, true}) }

// HalfReplied says that half of a round's clients hold a reply.
func (b *Injector) HalfReplied(round uint64) {
	b.Committed(round) // the ledger's observer may be waiting on a replica that has failed
	b.stages.reach(mark{round, 0, outcomes, true})
}

package load

import (
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The values of Progress.Half.
const (
	HalfSent    = "sent"
	HalfReplied = "replied"
)

// A milestones reports when half of a round's uploads have been sent and when half of its replies have
// arrived. Only clients can see those moments, and faults can be triggered by them. A nil value
// reports nothing.
type milestones struct {
	senders func(round uint64) int
	report  func(Progress)

	mu     sync.Mutex
	rounds map[uint64]*struct{ sent, accepted, replied int }
}

func newMilestones(g *generator, report func(Progress)) *milestones {
	if !g.Halves {
		return nil
	}
	senders := func(round uint64) int {
		t := g.traffic(round)
		return int(t.Connected * t.Sending * float64(g.To-g.From))
	}
	return &milestones{senders: senders, report: report, rounds: map[uint64]*struct{ sent, accepted, replied int }{}}
}

func (h *milestones) uploaded(round uint64) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.rounds[round] == nil {
		h.rounds[round] = new(struct{ sent, accepted, replied int })
	}
	r := h.rounds[round]
	r.sent++
	if r.sent == h.senders(round)/2+1 {
		h.report(Progress{Round: round, Half: HalfSent})
	}
}

func (h *milestones) accepted(round uint64) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.rounds[round]; r != nil && r.replied == 0 {
		r.accepted++
	}
}

func (h *milestones) delivered(outcome *wire.Outcome) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.rounds[outcome.Round]
	if r == nil || outcome.Status != wire.Replied {
		return
	}
	r.replied++
	if r.replied == min(r.accepted, h.senders(outcome.Round))/2+1 { // a receipt may be repeated
		h.report(Progress{Round: outcome.Round, Half: HalfReplied})
	}
}

package convo

import (
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// A step is what Compose did in one round.
type step struct {
	round      uint64
	knock      bool
	rendezvous bool
	met        bool
	status     bool
	carried    bool // the frame held a piece
	piece      uint64
	epoch      uint64 // of the mailbox
	turnTag    uint32 // the offer that led to that epoch, if we had not yet moved there
	turnPiece  bool   // the frame held a piece of a turn
	turnLabel  mark
	incoming   frameKey // decrypts the partner's frame, which may arrive after the ratchet has moved on
}

// A history remembers the steps of the latest rounds. Compose cannot wait for a disk, so the
// history is never saved. Losing it costs a few rounds and nothing else.
type history struct {
	restarted bool // an earlier process may have results outstanding

	mu    sync.Mutex
	first uint64 // the first round composed
	knock uint64 // the last round with a knock
	steps [2 * exchange.Backlog]step
}

func (t *history) add(s step) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.first == 0 || s.round < t.first {
		t.first = s.round
	}
	if s.knock {
		t.knock = s.round
	}
	t.steps[s.round%uint64(len(t.steps))] = s
}

func (t *history) find(round uint64) (step, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.steps[round%uint64(len(t.steps))]; s.round == round {
		return s, true
	}
	return step{}, false
}

// counted reports whether every knock that went out has been counted, given the round of the
// last result. Results come in order.
func (t *history) counted(round uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.knock <= round && (!t.restarted || (t.first != 0 && t.first <= round))
}

func (t *history) lastKnock() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.knock
}

// cancelKnock forgets a knock that never left.
func (t *history) cancelKnock(round uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.knock == round {
		t.knock = 0
	}
}

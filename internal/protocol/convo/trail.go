package convo

import (
	"sync"

	"github.com/harborline/deaddrop/client"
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
	incoming   frameKey // of the partner's frame; the ratchet may have moved on when that comes
}

// A trail remembers the last steps. Compose cannot wait for a disk, so the trail
// is never saved; losing it costs a few rounds and nothing else.
type trail struct {
	restarted bool // an earlier process may have results outstanding

	mu    sync.Mutex
	first uint64 // the first round composed
	knock uint64 // the last round with a knock
	steps [2 * client.Backlog]step
}

func (t *trail) add(s step) {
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

func (t *trail) find(round uint64) (step, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.steps[round%uint64(len(t.steps))]; s.round == round {
		return s, true
	}
	return step{}, false
}

// counted reports whether a state whose last result was for this round has
// counted every knock that went out. Results come in order.
func (t *trail) counted(round uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.knock <= round && (!t.restarted || t.first != 0 && t.first <= round)
}

func (t *trail) lastKnock() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.knock
}

// cancelKnock forgets a knock that never left.
func (t *trail) cancelKnock(round uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.knock == round {
		t.knock = 0
	}
}

package convo

import (
	"maps"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// A step is what Compose did in one round.
type step struct {
	round      uint64
	knock      bool
	tip        bool // the knock was a piece of a tip or a post
	rendezvous bool
	lookedBack bool // see firstepoch.go
	met        bool
	status     bool
	carried    bool // the frame held a piece
	piece      uint64
	completes  uint64 // the number of the record whose last piece the frame held, or 0
	epoch      uint64 // of the mailbox
	turnTag    uint32 // the offer that led to that epoch, if we had not yet moved there
	turnPiece  bool   // the frame held a piece of a turn
	turnLabel  mark
	incoming   frameKey // decrypts the partner's frame, which may arrive after the ratchet has moved on

	fileRoom func() int // Conversation.FileRoom, when the result is handled
	dates    dates
}

// A history remembers the steps of the latest rounds. Compose cannot wait for a disk, so the
// history is never saved. Losing it costs a few rounds and nothing else.
type history struct {
	restarted bool // an earlier process may have results outstanding

	mu     sync.Mutex
	first  uint64            // the first round composed
	knock  uint64            // the last round with a knock
	plain  uint64            // the last round with a knock that is no piece
	pieces map[uint64]uint64 // the index of the tip's piece, or the label of the post's, in each round that may be outstanding
	steps  [2 * exchange.Backlog]step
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
	if s.knock && !s.tip {
		t.plain = s.round
	}
	if s.tip {
		if t.pieces == nil {
			t.pieces = map[uint64]uint64{}
		}
		t.pieces[s.round] = s.piece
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

// completing lists the rounds after the given one in which a record's last piece was sent.
func (t *history) completing(number, after uint64) (rounds []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.steps {
		if s := &t.steps[i]; s.round > after && s.completes == number {
			rounds = append(rounds, s.round)
		}
	}
	return rounds
}

// counted reports whether every knock that went out has been counted, given the round of the
// last result. Results come in order.
func (t *history) counted(round uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.knock <= round && t.knowsAllAfter(round)
}

// knowsAllAfter reports whether no earlier process can have composed a round after the given one.
func (t *history) knowsAllAfter(round uint64) bool {
	return !t.restarted || (t.first != 0 && t.first <= round)
}

// outstandingPieces returns the pieces of a tip or a post that were sent after the round of the
// last result, and whether those are certainly all.
func (t *history) outstandingPieces(round uint64) (pieces []uint64, known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.pieces, func(sent, _ uint64) bool { return sent <= round })
	return slices.Collect(maps.Values(t.pieces)), t.knowsAllAfter(round)
}

// knocksIn counts the pieces of a tip that were sent after one round and up to another, and
// reports whether a knock of the other kind was.
func (t *history) knocksIn(after, upTo uint64) (pieces int, knock bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for sent := range t.pieces {
		if after < sent && sent <= upTo {
			pieces++
		}
	}
	return pieces, after < t.plain && t.plain <= upTo
}

// complete reports whether the history has every knock that was sent after the given round.
func (t *history) complete(round uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.knowsAllAfter(round)
}

// forget removes a round for which no onion was built. If the clock was ahead, that round is
// still to come, and must then be composed again.
func (t *history) forget(round uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := &t.steps[round%uint64(len(t.steps))]; s.round == round {
		*s = step{}
	}
	delete(t.pieces, round)
	if t.knock == round {
		t.knock = 0
	}
	if t.plain == round {
		t.plain = 0
	}
}

package messenger

import (
	"maps"
	"slices"
)

// rereadsInARow is how many boards are read again between two failures of other boards. A failure can
// take several periods, in each of which a flood evicts a board.
const rereadsInARow = 16

// A rereads decides which boards the reader fetches again. A board that is read ahead of an earlier one may
// have pieces of a tip whose knock is on that one. So searchLoop holds it if there is room, and otherwise it is
// read again once an earlier board has come. All this depends only on the sizes of the boards and on the
// gateways' answers, and never on what the desk finds.
type rereads struct {
	room   int             // how many more boxes may be held
	held   map[uint64]int  // the boxes of each held board
	unheld map[uint64]bool // the other boards that were read ahead, unless they are in the queue
	queue  []uint64        // the boards to read again

	turns    int // how many may be read before the next board that is unread
	failures int // in a row
}

func newRereads(room int) *rereads {
	return &rereads{room: room, held: map[uint64]int{}, unheld: map[uint64]bool{}}
}

// opened queues the boards after one that may have brought new knocks.
func (r *rereads) opened(round uint64) {
	had := len(r.queue)
	for later := range r.unheld {
		if later > round {
			delete(r.unheld, later)
			r.queue = append(r.queue, later)
		}
	}
	if len(r.queue) > had { // otherwise keep the order that failures have left
		slices.Sort(r.queue)
	}
}

// through returns the round up to which every board is done with, given the first that is unread. It frees their room.
func (r *rereads) through(unread uint64) uint64 {
	through := slices.Min(append(r.queue, unread)) - 1
	maps.DeleteFunc(r.unheld, func(round uint64, _ bool) bool { return round <= through })
	for round, boxes := range r.held {
		if round <= through {
			delete(r.held, round)
			r.room += boxes
		}
	}
	return through
}

// hold reports whether there is room for a board that was read ahead.
func (r *rereads) hold(round uint64, boxes int) bool {
	if boxes > r.room {
		r.unheld[round] = true
		return false
	}
	r.room -= boxes
	r.held[round] = boxes
	return true
}

// expire takes the boards before oldest out of the queue, and reports whether there were any.
func (r *rereads) expire(oldest uint64) bool {
	had := len(r.queue)
	r.queue = slices.DeleteFunc(r.queue, func(round uint64) bool { return round < oldest })
	return len(r.queue) < had
}

// isNext reports whether to read the first board of the queue now. A run of unread boards goes first while it
// succeeds, so that one pass serves the whole run.
func (r *rereads) isNext(unread int) bool { return len(r.queue) > 0 && (unread == 0 || r.turns > 0) }

// done takes the first board out of the queue. One that is still earlier may yet come.
func (r *rereads) done() {
	r.unheld[r.queue[0]] = true
	r.queue = r.queue[1:]
	r.turns--
	r.failures = 0
}

// failed moves the first boards of the queue to its end, twice as many with each failure in a row. Otherwise
// a flood could evict each board just before its turn. The step starts afresh once it is half the queue.
func (r *rereads) failed() {
	if 2<<r.failures > len(r.queue) {
		r.failures = 0
	}
	skipped := 1 << r.failures
	r.queue = slices.Concat(r.queue[skipped:], r.queue[:skipped])
	r.turns = 0
	r.failures++
}

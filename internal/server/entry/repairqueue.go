package entry

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A repairQueue is the work that the repair loop has left. It is safe for concurrent use.
type repairQueue struct {
	schedule netconf.Schedule
	wake     chan struct{}

	mu sync.Mutex
	// rounds holds the rounds to repair. The value is true if some worker may have a file of the
	// round. Such a round stays queued for a day, and the others only while they can be claimed.
	rounds map[uint64]bool
	// listed holds the workers whose stored rounds have been queued.
	listed     map[netconf.ID]bool
	listedMost bool   // a majority of the workers have listed their rounds
	started    uint64 // the last round that can have had files before this process began
}

func newRepairQueue(schedule netconf.Schedule) *repairQueue {
	return &repairQueue{schedule: schedule, wake: make(chan struct{}, 1), rounds: map[uint64]bool{}, listed: map[netconf.ID]bool{}}
}

func (q *repairQueue) start(now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.started = q.schedule.RoundAt(now) - 1
}

// addClosed queues the rounds that have closed since next. It also queues the undecided
// rounds, which have a page here but no outcome, because only the ledger may know that they
// committed.
func (q *repairQueue) addClosed(next uint64, undecided []uint64, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for number := max(next, q.schedule.Oldest(now)); number < q.schedule.RoundAt(now); number++ {
		q.rounds[number] = q.rounds[number] || number == q.started // the worker with the other copy may still be writing
	}
	for _, number := range undecided {
		q.rounds[number] = true
	}
	maps.DeleteFunc(q.rounds, func(number uint64, hasFiles bool) bool {
		return number < q.schedule.OldestBoard(now) || (!hasFiles && number < q.schedule.Oldest(now))
	})
}

// addListed queues the rounds that a worker stores.
func (q *repairQueue) addListed(id netconf.ID, rounds []uint64, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.listed[id] = true
	for _, number := range rounds {
		if number >= q.schedule.OldestBoard(now) && number <= q.schedule.RoundAt(now) {
			q.rounds[number] = true
		}
	}
}

func (q *repairQueue) hasListed(id netconf.ID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.listed[id]
}

func (q *repairQueue) markListedMost() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.listedMost = true
}

// pending lists the queued rounds, oldest first.
func (q *repairQueue) pending() []uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Sorted(maps.Keys(q.rounds))
}

func (q *repairQueue) remove(number uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.rounds, number)
}

// mayYetAppear reports whether repair may still bring a missing round to this disk.
func (q *repairQueue) mayYetAppear(number uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return !q.listedMost || q.rounds[number]
}

// caughtUp reports whether every round from before this process started has been repaired.
func (q *repairQueue) caughtUp() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for number := range q.rounds {
		if number <= q.started {
			return false
		}
	}
	return q.listedMost
}

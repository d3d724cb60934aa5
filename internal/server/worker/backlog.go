package worker

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A backlog is what reconcile has left to do. It is safe for concurrent use.
type backlog struct {
	schedule netconf.Schedule
	wake     chan struct{}

	mu sync.Mutex
	// open is the unsettled rounds. One that may have a file on some shelf is true,
	// and stays open for a day; the others only while they can be claimed.
	open map[uint64]bool
	// heard is the workers whose rounds have been opened. One that then fails to
	// answer is left alone until it has listed them again.
	heard   map[netconf.ID]bool
	stocked bool   // most workers have been heard
	started uint64 // the last round that can have had files before this process began
}

func newBacklog(schedule netconf.Schedule) *backlog {
	return &backlog{schedule: schedule, wake: make(chan struct{}, 1), open: map[uint64]bool{}, heard: map[netconf.ID]bool{}}
}

func (b *backlog) start(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.started = b.schedule.RoundAt(now) - 1
}

// takeStock opens the rounds that have closed since next, and the undecided ones,
// which have a page here but no outcome: the ledger may be alone in knowing that
// they committed.
func (b *backlog) takeStock(next uint64, undecided []uint64, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for number := max(next, b.schedule.Oldest(now)); number < b.schedule.RoundAt(now); number++ {
		b.open[number] = b.open[number] || number == b.started // its other keeper may still be writing
	}
	for _, number := range undecided {
		b.open[number] = true
	}
	maps.DeleteFunc(b.open, func(number uint64, filed bool) bool {
		return number < b.schedule.OldestBoard(now) || !filed && number < b.schedule.Oldest(now)
	})
}

// hear opens the rounds on a worker's shelf.
func (b *backlog) hear(id netconf.ID, rounds []uint64, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heard[id] = true
	for _, number := range rounds {
		if number >= b.schedule.OldestBoard(now) && number <= b.schedule.RoundAt(now) {
			b.open[number] = true
		}
	}
}

func (b *backlog) hasHeard(id netconf.ID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.heard[id]
}

func (b *backlog) fellSilent(id netconf.ID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.heard, id)
}

func (b *backlog) heardMost() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stocked = true
}

// unsettled lists the open rounds, oldest first.
func (b *backlog) unsettled() []uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Sorted(maps.Keys(b.open))
}

func (b *backlog) settled(number uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.open, number)
}

// unsure reports whether a round that is not on the shelf may yet get there.
func (b *backlog) unsure(number uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.stocked || b.open[number]
}

// caughtUp reports whether every round from before the start is settled.
func (b *backlog) caughtUp() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for number := range b.open {
		if number <= b.started {
			return false
		}
	}
	return b.stocked
}

package rpc

import (
	"math"
	"sync"
	"time"
)

const (
	// repeatShare is the part of the answered bytes that may be spent on backups that do not help.
	repeatShare = 0.1
	// spareRepeats is the bytes that may be spent so in addition. Any link carries that much.
	spareRepeats = 32 << 10
	// overdrafts is how many requests may have backups in a half-life once all is spent. They find out whether backups help again.
	overdrafts = 6
)

// A RepeatBudget limits the hedging of requests whose backups repeat a transfer. It is a retry budget, counted in bytes.
// When links are full, every call is late although every peer answers its pings, and each backup makes the others later.
//
// A late request is charged for all its backups at once, since only the last may be healthy. If one answers in time, the
// request is refunded, and none is refused for a while, unless backups stop helping.
// So any number of requests can bypass slow peers. A peer that fails or is suspected is replaced without a charge.
//
// It is safe for concurrent use. A nil budget allows everything.
type RepeatBudget struct {
	halfLife time.Duration

	mu          sync.Mutex
	balance     float64 // earned less spent, as of updated
	updated     time.Time
	lastCharged time.Time
	helped      time.Time // when a backup last answered in time; zero if a later request's did not
}

// NewRepeatBudget returns a budget that forgets half of what was earned or spent in the given time.
func NewRepeatBudget(halfLife time.Duration) *RepeatBudget { return &RepeatBudget{halfLife: halfLife} }

// charge reports whether a request of some size may have backups.
func (b *RepeatBudget) charge(size int) bool {
	if b == nil {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.decay()
	interval := max(overdraftInterval, b.halfLife/overdrafts)
	if b.balance <= -spareRepeats && time.Since(b.lastCharged) < interval && time.Since(b.helped) > interval {
		return false
	}
	b.balance -= maxBackups * float64(size)
	b.lastCharged = time.Now()
	return true
}

// settle takes a request that has been answered.
func (b *RepeatBudget) settle(size int, charged, inTime bool) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.decay()
	if inTime {
		b.balance += repeatShare * float64(size)
	}
	if inTime && charged {
		b.balance += maxBackups * float64(size)
		b.helped = time.Now()
	} else if charged {
		b.helped = time.Time{}
		b.lastCharged = time.Now() // its backups have lasted until now
	}
}

// The caller of decay holds b.mu.
func (b *RepeatBudget) decay() {
	now := time.Now()
	b.balance *= math.Exp2(-float64(now.Sub(b.updated)) / float64(b.halfLife))
	b.updated = now
}

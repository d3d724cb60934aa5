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
	// overdrafts is how many backups are allowed in a half-life once all is spent. They find out whether backups help again.
	overdrafts = 6
)

// A RepeatBudget limits the hedging of requests whose backups repeat a transfer. It is a retry budget, counted in bytes.
// When links are full, every call is late although every peer answers its pings, and each backup makes the others later.
//
// A request is charged for each backup that is asked for lateness, and refunded if a backup then answers in time.
// So any number of requests can bypass one slow peer. A peer that fails or is suspected is replaced without a charge.
//
// It is safe for concurrent use. A nil budget allows everything.
type RepeatBudget struct {
	halfLife time.Duration

	mu          sync.Mutex
	balance     float64 // earned less spent, as of updated
	updated     time.Time
	lastCharged time.Time
}

// NewRepeatBudget returns a budget that forgets half of what was earned or spent in the given time.
func NewRepeatBudget(halfLife time.Duration) *RepeatBudget { return &RepeatBudget{halfLife: halfLife} }

// charge reports whether a request of some size may have another backup.
func (b *RepeatBudget) charge(size int) bool {
	if b == nil {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.decay()
	if b.balance <= -spareRepeats && time.Since(b.lastCharged) < max(overdraftInterval, b.halfLife/overdrafts) {
		return false
	}
	b.balance -= float64(size)
	b.lastCharged = time.Now()
	return true
}

// credit takes the size of a request that has been answered, and how many of its charges to refund.
func (b *RepeatBudget) credit(size, refunds int) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.decay()
	b.balance += (repeatShare + float64(refunds)) * float64(size)
}

// The caller of decay holds b.mu.
func (b *RepeatBudget) decay() {
	now := time.Now()
	b.balance *= math.Exp2(-float64(now.Sub(b.updated)) / float64(b.halfLife))
	b.updated = now
}

package gateway

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// A backoff pauses responses in bulk when the machine's network interfaces drop packets. A pace is set for
// a machine at its usual speed, and a virtual one is often slower for a second. Every outcome that it
// drops meanwhile waits for its second copy, which comes after all the first ones.
type backoff struct {
	dropped func() uint64 // see Config.Dropped

	mu     sync.Mutex
	seen   uint64
	readAt time.Time
	until  time.Time
	pauses *rate.Limiter
}

const (
	dropPause = 20 * time.Millisecond
	// dropCheckInterval is how often the count of drops is read while responses are being sent.
	dropCheckInterval = 2 * time.Millisecond
)

// newBackoff returns nil if there is no count of drops.
func newBackoff(dropped func() uint64) *backoff {
	if dropped == nil {
		return nil
	}
	// The drops may be another program's or a flood's, so after a second the pauses take only half of the time.
	return &backoff{dropped: dropped, pauses: rate.NewLimiter(rate.Every(2*dropPause), int(time.Second/2/dropPause))}
}

// wait returns when the next few responses may be sent.
func (b *backoff) wait(ctx context.Context) {
	if b == nil {
		return
	}
	if pause := b.pause(time.Now()); pause > 0 {
		sleep.For(ctx, pause)
	}
}

func (b *backoff) pause(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Before(b.until) || now.Sub(b.readAt) < dropCheckInterval {
		return b.until.Sub(now)
	}

	dropped := b.dropped()
	if dropped > b.seen && b.pauses.AllowN(now, 1) {
		b.until = now.Add(dropPause)
	}
	b.seen = dropped
	b.readAt = now
	return b.until.Sub(now)
}

package relay

import (
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A batch is late if the first log that was asked confirms it, but only after the hedge delay. That tells congestion
// from failure: a log that has failed confirms nothing, and neither does any log if this gateway is cut off.

// Confirmations counts the onions that their first log confirmed.
type Confirmations struct{ InTime, Late int }

// lateness is safe for concurrent use.
type lateness struct {
	inTime, late atomic.Int64
	lateAt       atomic.Pointer[time.Time] // when the latest batch was confirmed, or nil if that was in time
}

// noteConfirmed takes a batch that its first log has confirmed.
func (r *Relay) noteConfirmed(onions int, took time.Duration) {
	l := &r.lateness
	if took > max(r.net.HedgeDelay(), rpc.MinHedgeDelay) {
		l.late.Add(int64(onions))
		l.lateAt.Store(new(time.Now()))
	} else {
		l.inTime.Add(int64(onions))
		l.lateAt.Store(nil)
	}
}

// LogsAreLate reports whether the latest batch was late, if one was confirmed in the last half period.
func (r *Relay) LogsAreLate() bool {
	at := r.lateness.lateAt.Load()
	return at != nil && time.Since(*at) < r.net.Period/2
}

// TakeConfirmations returns the counts since it was last called.
func (r *Relay) TakeConfirmations() Confirmations {
	return Confirmations{InTime: int(r.lateness.inTime.Swap(0)), Late: int(r.lateness.late.Swap(0))}
}

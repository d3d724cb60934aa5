// Package sleep waits for time to pass, or for a context to end.
package sleep

import (
	"context"
	"time"
)

// For waits for d to pass or ctx to end, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// UntilTick waits for the wall clock's next multiple of interval, and so for at most that long. It
// reports false if ctx ended first. Pollers that use it wake together, on all machines, and waking
// an idle process costs several times as much processor time as a small call does.
func UntilTick(ctx context.Context, interval time.Duration) bool {
	now := time.Now()
	return For(ctx, now.Truncate(interval).Add(interval).Sub(now))
}

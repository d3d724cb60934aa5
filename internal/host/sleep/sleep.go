// Package sleep waits for time to pass, or for a context to end, and repeats what fails.
package sleep

import (
	"context"
	"errors"
	"slices"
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

// checkEvery is how often Until reads its clock.
const checkEvery = 5 * time.Second

// Until waits for a wall clock to reach t, and reports whether it has while ctx was live. Use it in place of a timer for
// time.Until(t). The clock may be set forward, and timers stop while a laptop sleeps, so it reads the clock every few
// seconds. The clock may be set back, or t may come from a wrong one, so it gives up once it has waited for limit.
func Until(ctx context.Context, now func() time.Time, t time.Time, limit time.Duration) bool {
	for start := time.Now(); ctx.Err() == nil; {
		left := t.Sub(now())
		allowed := limit - time.Since(start)
		if left <= 0 || allowed <= 0 {
			return left <= 0
		}
		select {
		case <-time.After(min(left, allowed, checkEvery)):
		case <-ctx.Done():
		}
	}
	return false
}

// Retry calls try until it succeeds or ctx ends, with a pause after each failure. It returns the
// last call's results. It also gives up on any of the final errors.
func Retry[T any](ctx context.Context, pause time.Duration, try func() (T, error), final ...error) (T, error) {
	for {
		v, err := try()
		isFinal := slices.ContainsFunc(final, func(target error) bool { return errors.Is(err, target) })
		if err == nil || isFinal || !For(ctx, pause) {
			return v, err
		}
	}
}

// UntilTick waits for the wall clock's next multiple of interval, and so for at most that long. It
// reports false if ctx ended first. Pollers that use it wake together, on all machines, and waking
// an idle process costs several times as much processor time as a small call does.
func UntilTick(ctx context.Context, interval time.Duration) bool {
	now := time.Now()
	return For(ctx, now.Truncate(interval).Add(interval).Sub(now))
}

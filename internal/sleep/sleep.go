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

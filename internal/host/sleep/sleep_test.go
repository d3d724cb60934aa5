package sleep

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

func TestRetryStopsAtSuccessAFinalErrorOrTheEnd(t *testing.T) {
	passing, final := errors.New("passing"), errors.New("final")
	for third, wantCalls := range map[error]int{nil: 3, fmt.Errorf("wrapped: %w", final): 3, passing: 5} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond)
			defer cancel()
			calls := 0
			got, err := Retry(ctx, time.Second, func() (int, error) {
				calls++
				if calls == 3 {
					return calls, third
				}
				return calls, passing
			}, final)
			if got != wantCalls || err != third {
				t.Errorf("it ended after %d calls with %v, want %d and %v", got, err, wantCalls, third)
			}
		})
	}
}

// The target is a minute away, the limit is two, and the clock is set after 12 s.
func TestUntilFollowsAClockThatIsSet(t *testing.T) {
	for _, c := range []struct {
		step, waits time.Duration
		reached     bool
	}{
		{0, time.Minute, true},
		{time.Hour, 15 * time.Second, true},
		{-30 * time.Second, 90 * time.Second, true},
		{-27 * 365 * 24 * time.Hour, 2 * time.Minute, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			start := time.Now()
			now := func() time.Time {
				if time.Since(start) < 12*time.Second {
					return time.Now()
				}
				return time.Now().Add(c.step)
			}
			reached := Until(t.Context(), now, start.Add(time.Minute), 2*time.Minute)
			if waited := time.Since(start); reached != c.reached || waited != c.waits {
				t.Errorf("%+v: got %v after %v", c, reached, waited)
			}
		})
	}
}

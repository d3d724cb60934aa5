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

package sim

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// Rounds count from 1. A reader asks again after any error but ErrExpired, so one that began at 0 would never get past it.
func TestTheBoardBeforeTheFirstRoundIsExpired(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2}})
		defer w.finish(t, cancel)

		time.Sleep(period)
		if _, err := w.newReader().Read(ctx, 0); err != fetch.ErrExpired {
			t.Errorf("got %v, want %v", err, fetch.ErrExpired)
		}
	})
}

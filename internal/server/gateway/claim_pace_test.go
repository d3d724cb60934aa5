package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// The gateway does not run for a second after each wait, and no lookup ends meanwhile. It must still get to
// every kept round of every class within seconds, and never faster than the pauses allow.
func TestAStarvedGatewayMakesUpForLostPauses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var lookups sync.WaitGroup
		lookups.Add(1)
		defer lookups.Done()

		const batches = 72
		began := time.Now()
		pace := claimPace{due: began}
		for range batches {
			before := time.Now()
			pace.pause(t.Context(), &lookups, 1)
			if time.Since(before) > 0 {
				time.Sleep(time.Second)
			}
		}
		if took := time.Since(began); took < batches*claimPause || took > 3*time.Second {
			t.Errorf("%d batches took %v", batches, took)
		}
	})
}

func TestALongPauseAllowsOnlyABoundedBurstOfBatches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pace := claimPace{due: time.Now()}
		time.Sleep(time.Hour)

		batches := 0
		for resumed := time.Now(); time.Since(resumed) == 0; batches++ {
			pace.pause(t.Context(), new(sync.WaitGroup), 0)
		}
		if most := int(maxCatchUp/claimPause) + 1; batches > most {
			t.Errorf("%d batches started at once, want at most %d", batches, most)
		}
	})
}

// Each batch costs a call for each shard, which a busy gateway cannot afford forty times a second.
func TestABusyGatewayLooksUpClaimsInFewBatches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pace := claimPace{due: time.Now(), sparing: true}
		batches := 0
		for began := time.Now(); time.Since(began) < time.Second; batches++ {
			pace.pause(t.Context(), new(sync.WaitGroup), 1)
		}
		if batches != 5 {
			t.Errorf("%d batches started in a second", batches)
		}
	})
}

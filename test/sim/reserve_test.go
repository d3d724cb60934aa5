package sim

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// Zone a is down when round 3's intake logs are assigned, so each log needs both other zones. It returns,
// and then another zone falls silent, 6 s before the deadline. Only reserve logs can take the last uploads.
func TestReserveLogsReplaceASilentZoneInTime(t *testing.T) { testSilentZone(t, period*85/100) }

// No gateway has had an upload by the last moment at which reserve logs can be chosen, so none has asked for them.
func TestReserveLogsAreReadyBeforeAnyGatewayNeedsThem(t *testing.T) { testSilentZone(t, period*93/100) }

func testSilentZone(t *testing.T, uploadAt time.Duration) {
	effort.SkipUnlessFull(t)
	for _, silent := range []string{"b", "c"} {
		serversCase(t, silent, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			s := schedule{seed: 1, zones: "abc", machines: [3]int{6, 3, 3}, shards: [3]int{6, 3, 3}}
			w := newWorld(ctx, s)
			for _, f := range []fault{
				{what: "power loss", who: s.zone(1, "a"), disk: "empty", at: 2*period - 8*time.Second, until: 2*period + 10*time.Second},
				{what: "power loss", who: s.zone(1, silent), disk: "empty", at: 3*period - 6*time.Second, until: 3*period + 9*time.Second},
			} {
				w.running.Go(func() { w.inject(f) })
			}

			if count := w.unrepliedAt(3, uploadAt); count > 0 {
				t.Errorf("%d punctual uploads got no reply\n%s", count, w.history())
			}
			cancel()
			w.running.Wait()
			time.Sleep(period)
		})
	}
}

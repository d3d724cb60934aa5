package gateway_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/record"
)

func TestHedgedClaimsDoNotWaitIfTheirShardsMachineHasFailed(t *testing.T) {
	for storedBy, want := range map[[2]int]int{{0, 1}: 0, {2, 3}: 1} {
		withFixture(t, 2, 1000, func(f *fixture) {
			f.override = func(endpoint string, round uint64) ([]byte, bool) {
				if endpoint != "outcome" || round != 2 {
					return nil, false
				}
				f.sleepUntil(2, commitTime)
				ended := record.Ended{Committed: true, ReplyReplicas: [][2]int{storedBy, storedBy}, PageDigests: make([]byte, 2*sha256.Size)}
				return record.Outcome.Encode(ended), true
			}
			backup := f.start(0)
			home := f.start(1)

			f.sleepUntil(2, -period/2)
			c := backup.newClient(0)
			u := upload(2)
			c.send(home, u)
			c.send(backup, claimOf(u))

			f.sleepUntil(2, commitTime+50*time.Millisecond)
			if got := f.replies(c.receive(backup), u); got != want {
				f.Errorf("with replies on workers %v, %d copies came at once, want %d", storedBy, got, want)
			}
		})
	}
}

package gateway_test

import (
	"crypto/sha256"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

func TestHedgedClaimsDoNotWaitIfTheirShardsMachineHasFailed(t *testing.T) {
	for storedBy, want := range map[[2]int]int{{0, 1}: 0, {2, 3}: 1} {
		withFixture(t, 2, 1000, func(f *fixture) {
			f.override = storedOn(f, storedBy)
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

// A spare may have replaced a worker whose machine is only slow. Its gateway then sends the first copies as usual.
func TestHedgedClaimsOfAReplacedWorkerDelayNoUploader(t *testing.T) {
	const count, perSecond = 400, 200
	withFixture(t, 2, 4*count, func(f *fixture) {
		f.override = func(endpoint string, round uint64) ([]byte, bool) {
			if endpoint == "intake" {
				spares := []record.IntakeReplica{{Worker: 2}, {Worker: 3}}
				return record.Intake.Encode(nt.Must(record.NewAssignment(nt.Zoned("....", f.shards), spares))), true
			}
			return storedOn(f, [2]int{2, 3})(endpoint, round)
		}
		backup := f.start(0, func(cfg *gateway.Config) { cfg.Datagrams = perSecond })
		home := f.start(1)

		f.sleepUntil(2, -period/2)
		own := uploadAll(backup, 2, f.newClients(count, 0, count))
		for c, u := range uploadAll(home, 2, f.newClients(count, count, count)) {
			c.send(backup, claimOf(u))
		}

		const batch = 64 // the first may be of either kind
		f.sleepUntil(2, commitTime+(count+batch)*time.Second/perSecond)
		replied := 0
		for c, u := range own {
			replied += f.replies(c.receive(backup), u)
		}
		if replied != count {
			f.Errorf("%d of %d uploaders have their replies", replied, count)
		}
	})
}

// storedOn is a fixture.override by which round 2 commits with its replies on the given workers.
func storedOn(f *fixture, workers [2]int) func(string, uint64) ([]byte, bool) {
	return func(endpoint string, round uint64) ([]byte, bool) {
		if endpoint != "outcome" || round != 2 {
			return nil, false
		}
		f.sleepUntil(2, commitTime)
		ended := record.Ended{Committed: true, ReplyReplicas: [][2]int{workers, workers}, PageDigests: make([]byte, 2*sha256.Size)}
		return record.Outcome.Encode(ended), true
	}
}

// The round is so late that a full link would otherwise carry no second copies. Shard 0 has lost its worker, and the claims are for shard 1.
func TestAFullLinkLeavesOutNoCopyAfterALostZone(t *testing.T) {
	const count = 500
	withFixture(t, 2, 4*count, func(f *fixture) {
		f.override = func(endpoint string, round uint64) ([]byte, bool) {
			if endpoint == "outcome" && round == 2 {
				f.sleepUntil(2, period/2)
			}
			return storedOn(f, [2]int{1, 2})(endpoint, round)
		}
		link := &slowInterface{interval: time.Millisecond, queue: 400}
		s := f.start(0, link.behindQueue(0))
		other := f.start(1)

		f.sleepUntil(2, -period/2)
		uploadAll(s, 2, f.newClients(count, 0, count))
		for c, u := range uploadAll(other, 2, f.newClients(count, count, count)) {
			c.send(s, claimOf(u))
		}
		f.sleepUntil(2, 0)
		link.activate()

		f.sleepUntil(3, 0)
		if sent, dropped := link.counts(); sent != 2*count || dropped > 0 {
			f.Errorf("%d of %d outcomes were sent, and %d dropped", sent, 2*count, dropped)
		}
	})
}

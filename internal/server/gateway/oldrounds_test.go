package gateway_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A stolen replica says in round 1 that every round to come has aborted. It is then revoked, and
// the other replicas tell the truth: every round commits.
func TestALieAboutFutureRoundsDoesNotOutliveTheLiar(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, next uint64) ([]byte, bool) {
			open := f.net.RoundAt(time.Now())
			list := record.Commits{Below: open}
			for round := next; round < open; round++ {
				list.Rounds = append(list.Rounds, round)
			}
			if open == 1 {
				list = record.Commits{Below: 1 << 60}
			} else if next >= open {
				return nil, endpoint == "commits"
			}
			return nt.Must(json.Marshal(list)), endpoint == "commits"
		}
		s := f.start(0)

		const committed = 5
		f.sleepUntil(committed+netconf.RecentRounds+2, time.Second)
		got := s.newClient(0).ask(s, claimOf(upload(committed)))
		if len(got) != 1 || got[0].Status != wire.NotIncluded {
			f.Errorf("a claim for a round that committed got %+v", got)
		}
	})
}

// A client asks only twice a period for an old round, and each gateway in turn. So the claims that
// came just before the end of a stall must be answered when it ends.
func TestAClaimThatComesInALongStallIsAnsweredAtItsEnd(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		const stalled, last = 2, netconf.RecentRounds + 6
		f.override = func(endpoint string, next uint64) ([]byte, bool) {
			open := f.net.RoundAt(time.Now())
			if endpoint != "commits" || open <= last || next >= open {
				return nil, endpoint == "commits"
			}
			return nt.Must(json.Marshal(record.Commits{Below: open})), true
		}
		s := f.start(0)
		early, late := s.newClient(0), s.newClient(1)

		f.sleepUntil(last-3, 0)
		early.send(s, claimOf(upload(stalled)))
		f.sleepUntil(last, -period)
		if got := late.ask(s, claimOf(upload(stalled))); len(got) > 0 {
			f.Errorf("during the stall it got %v", got)
		}

		f.sleepUntil(last+2, 0)
		if got, stale := late.receive(s), early.receive(s); got.only() != wire.Aborted || len(stale) > 0 {
			f.Errorf("a recent claim got %v, and an old one %v", got, stale)
		}
	})
}

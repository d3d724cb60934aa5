package client

import (
	"slices"
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// withhold has round 2's outcomes come only at a later round's deadline, while the other rounds commit as usual.
func withhold(w *gw.World, until uint64) {
	w.Takes = func(round uint64) (time.Duration, bool) {
		if round == 2 {
			return w.Net.Deadline(until).Sub(w.Net.Deadline(2)), false
		}
		return gw.Latency, false
	}
}

// The workers that store round 2's replies are down for longer than a backlog lasts. Both partners must get
// every message that the other sent, once and in order, and their traffic must be that of an idle line.
func TestALineWaitsForAReplyWhileItsWorkersAreDown(t *testing.T) {
	effort.SkipUnlessFull(t)
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		const back = Backlog + 20
		for name, stops := range map[string][]uint64{"running": {back + 4}, "restarted": {40, back + 4}} {
			t.Run(name, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					w := gw.New(t, 1)
					withhold(w, back)
					idle, alice, bob := newUser(t, w, nil), newUser(t, w, says("a", true)), newUser(t, w, says("b", false))
					var wg sync.WaitGroup
					for _, u := range []*user{idle, alice, bob} {
						u.datagrams = datagrams
						wg.Go(func() {
							for _, round := range stops {
								u.must(u.run(round, 5))
							}
						})
					}
					wg.Wait()

					got := delivered(bob)
					if len(got) < maxOvertaken+3 || got[0] != 2 || got[len(got)-1] != back+4 || !slices.Equal(got, delivered(alice)) {
						t.Errorf("Alice was given the messages of the rounds\n%v, and Bob those of\n%v", delivered(alice), got)
					}
					for k, r := range bob.results {
						if (k > 0 && r.Round <= bob.results[k-1].Round) || (r.Outcome != Delivered && r.Outcome != Missed) {
							t.Errorf("result %d is %v for round %d", k, r.Outcome, r.Round)
						}
					}
					if !slices.Equal(bob.wire, idle.wire) {
						t.Errorf("Bob wrote\n%v, and an idle line\n%v", bob.wire, idle.wire)
					}
				})
			})
		}
	})
}

// Round 3 aborts, and the program must learn that its message did not go, however many rounds the line then misses.
func TestALineThatWaitsDropsOnlyTheRoundsThatItMissed(t *testing.T) {
	const back = Backlog + 20
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		withhold(w, back)
		takes := w.Takes
		w.Takes = func(round uint64) (time.Duration, bool) {
			latency, _ := takes(round)
			return latency, round == 3
		}
		u := newUser(t, w, says("a", true))
		u.must(u.run(back+2, 5))
		u.results = u.results[:3]
		u.want(2, PartnerAbsent, Aborted, PartnerAbsent)
	})
}

// Gateways that serve later rounds cannot hold their results back for longer than the ledger keeps a round.
func TestAWithheldOutcomeExpiresAfterADay(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		forgotten := 2 + uint64(w.Net.CommitsKept())
		withhold(w, 2*forgotten)
		u := newUser(t, w, nil)
		u.must(u.run(forgotten, 5))
		if len(u.results) > 0 {
			t.Fatalf("it gave up while the reply may have been kept: %v", u.results[0])
		}

		u.must(u.run(forgotten+3, 5))
		last := u.results[len(u.results)-1]
		if last.Round != forgotten+3 || last.Outcome != Idle {
			t.Errorf("the last result is %v for round %d", last.Outcome, last.Round)
		}
		u.results = u.results[:maxOvertaken+2] // the rest were missed
		u.want(2, append([]Outcome{Expired}, slices.Repeat([]Outcome{Idle}, maxOvertaken+1)...)...)
	})
}

// Position 1 loses its ledger with rounds 2 to 5 undecided, and an uncopied replica is dead. Their outcomes come
// only after netconf.RecentRounds more commits with onions, so the lines must keep uploading for that long.
func TestALineUploadsUntilTheRoundsOfALostLedgerLapse(t *testing.T) {
	const last = 5 + netconf.RecentRounds
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		w.Takes = func(round uint64) (time.Duration, bool) {
			if 2 <= round && round <= 5 {
				return w.Net.Deadline(last + 3).Sub(w.Net.Deadline(round)), false
			}
			return gw.Latency, false
		}
		u := newUser(t, w, nil)
		u.must(u.run(last+6, 5))
		u.results = u.results[:last]
		u.want(2, append(slices.Repeat([]Outcome{Idle}, last-1), Missed)...)
	})
}

// Here rounds 2 to 7 are undecided. Their outcomes come when the new ledger begins, and wait for none of its
// commits (ledger.TestADeadReplicaHoldsUpNeitherOutcomesNorRepairs).
func TestALineThatIsOwedManyRoundsOfALostLedgerKeepsUploading(t *testing.T) {
	const last = 7 + netconf.RecentRounds
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		w.Takes = func(round uint64) (time.Duration, bool) {
			if 2 <= round && round <= 7 {
				return w.Net.Deadline(12).Sub(w.Net.Deadline(round)), false
			}
			return gw.Latency, false
		}
		u := newUser(t, w, nil)
		u.must(u.run(last+6, 5))
		if slices.ContainsFunc(u.results, func(r Result) bool { return r.Round <= last && r.Outcome == Missed }) {
			t.Error("the line missed a round")
		}
	})
}

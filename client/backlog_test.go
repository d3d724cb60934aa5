package client

import (
	"slices"
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// However long Report is stuck, a line that took a message hands it over. Its traffic is that of an
// idle line with a prompt Report, also while a gateway withholds outcomes.
func TestAStuckReportLosesNoMessage(t *testing.T) {
	effort.SkipUnlessFull(t)
	const last = 2*Backlog + 10
	for name, delay := range map[string]uint64{"prompt outcomes": 0, "late outcomes": maxOvertaken - 2} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := gw.New(t, 1)
				w.Takes = func(round uint64) (time.Duration, bool) {
					if round%20 == 10 && round+delay < last {
						return gw.Latency + time.Duration(delay)*gw.Period, false
					}
					return gw.Latency, false
				}
				idle, alice, bob := newUser(t, w, nil), newUser(t, w, says("a", true)), newUser(t, w, says("b", false))
				bob.report = func(Result) { time.Sleep(time.Until(w.Net.Deadline(last - 5))) }
				var wg sync.WaitGroup
				for _, u := range []*user{idle, alice, bob} {
					wg.Go(func() { u.must(u.run(last, 15)) })
				}
				wg.Wait()

				sent, got := delivered(alice), delivered(bob)
				if !slices.Equal(sent, got) {
					t.Errorf("Alice met Bob in the rounds\n%v, and Bob was given her messages of\n%v", sent, got)
				}
				if !slices.Contains(got, last) {
					t.Error("the two did not talk again once Report had caught up")
				}
				if !slices.ContainsFunc(bob.results, func(r Result) bool { return r.Dropped > 0 }) {
					t.Error("the backlog never filled, so this tests nothing")
				}
				if !slices.Equal(bob.wire, idle.wire) {
					t.Errorf("Bob wrote\n%v, and an idle line\n%v", bob.wire, idle.wire)
				}
			})
		})
	}
}

func delivered(u *user) (rounds []uint64) {
	for _, r := range u.results {
		if r.Outcome == Delivered {
			rounds = append(rounds, r.Round)
		}
	}
	return rounds
}

// After a stall the backlog is full of aborted rounds. They must go before a message that is
// still to be reported, as after a restart.
func TestAFullBacklogDropsAnEmptyResultFirst(t *testing.T) {
	s := &state{entries: []entry{{Round: 1, Outcome: Delivered, Kind: talkKind}}}
	for round := uint64(2); round < 2*Backlog; round++ {
		s.add(entry{Round: round, Outcome: Aborted, Kind: talkKind})
	}
	if r, _ := s.oldest(); r.Round != 1 || len(s.entries) != Backlog {
		t.Errorf("the oldest of %d results is of round %d", len(s.entries), r.Round)
	}
}

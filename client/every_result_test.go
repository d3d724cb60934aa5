package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// Promises P3 and P18: every message gets its result, however slow Report is and however many rounds abort.
func TestAStuckReportLosesNoResultOfAnAbortedMessage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const last = Backlog + 20
		w := gw.New(t, 1)
		w.Takes = func(uint64) (time.Duration, bool) { return gw.Latency, true }
		var composed, told []uint64
		u := newUser(t, w, func(round uint64) *Message {
			if round > last {
				return nil
			}
			composed = append(composed, round)
			return says("a", true)(round)
		})
		u.report = func(r Result) {
			time.Sleep(time.Until(w.Net.Deadline(last)))
			if r.Talked && r.Outcome == Aborted {
				told = append(told, r.Round)
			}
		}

		u.must(u.run(last+3, 10))
		if len(composed) == 0 || !slices.Equal(composed, told) {
			t.Errorf("it sent messages in the rounds\n%v, and was told of\n%v", composed, told)
		}
	})
}

// After a long stall, a later round's outcome may come before an earlier one's.
func TestMissedRoundsDoNotDisplaceAnAbortedMessage(t *testing.T) {
	aborted := entry{Round: 2, Kind: talkKind, Outcome: Aborted}
	s := &state{entries: []entry{{Round: 1, Kind: talkKind}, aborted}}
	for round := uint64(3); round < 2*Backlog; round++ {
		s.add(entry{Round: round, Outcome: Missed})
	}
	if !slices.Contains(s.entries, aborted) {
		t.Error("the result was dropped")
	}
}

// Promise P45.
func TestRoundsThatPassDuringASlowSaveAreReported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		u := newUser(t, w, nil)
		u.store.around = func(land func()) error {
			if w.Net.RoundAt(time.Now()) == 3 {
				time.Sleep(3 * gw.Period)
			}
			land()
			return nil
		}
		u.must(u.run(8, 10))
		u.want(2, Idle, NotIncluded, Missed, Missed, Missed, Idle, Idle)
	})
}

// resultsAcrossFailedSaves runs a line until so many saves in a row have failed, from round 3 on, and then runs it again.
func resultsAcrossFailedSaves(t *testing.T, failures int) *user {
	w := gw.New(t, 1)
	u, full := newUser(t, w, nil), errors.New("disk full")
	u.store.around = func(land func()) error {
		if w.Net.RoundAt(time.Now()) == 3 && failures > 0 {
			failures--
			return full
		}
		land()
		return nil
	}
	if err := u.run(4, 10); !errors.Is(err, full) {
		t.Fatalf("the line ended with %v", err)
	}
	u.must(u.run(4, 10))
	return u
}

// Promise P45.
func TestOneFailedSaveRepeatsNoResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { resultsAcrossFailedSaves(t, 1).want(2, Idle, Idle, Idle) })
}

func TestBugAStoreThatKeepsFailingRepeatsNoResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var failure error
		if results := resultsAcrossFailedSaves(t, 2).results; results[0].Round == results[1].Round {
			failure = errors.New("a round was reported twice")
		}
		knownbug.FailsWith(t, failure)
	})
}

// A paused process wakes periods late. Its round needs a result all the same.
func TestASleepThatLastsTwoPeriodsStillReachesItsTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := &Line{net: gw.New(t, 1).Net}
		if !l.sleepUntil(t.Context(), time.Now().Add(2*gw.Period)) {
			t.Error("the line gave up, although the time had come")
		}
	})
}

package netconf

import (
	"testing"
	"time"
)

// Each inequality must hold for every period from its own minimum up to the longest allowed.
// Shorter periods, which only tests use, run with less margin.
func TestScheduleInequalities(t *testing.T) {
	const r = 100
	for period := time.Second; period <= time.Hour; period += 500 * time.Millisecond {
		s := Schedule{genesis: time.Unix(1e9, 0), period: period}
		after := func(d time.Duration) time.Time { return s.Deadline(r).Add(d) }
		check := func(minPeriod time.Duration, why string, times ...time.Time) {
			for i := 1; i < len(times) && period >= minPeriod; i++ {
				if !times[i-1].Before(times[i]) {
					t.Fatalf("period %v, step %d: %s", period, i, why)
				}
			}
		}

		check(0, "a round's steps are in order",
			s.Plan(r), s.WorkerBegins(r), s.Assign(r), s.Opens(r), s.Prepare(r), s.Start(r),
			s.Deadline(r), s.Freeze(r), s.LastFreeze(r), s.Cutoff(r), s.Expiry(r))
		check(0, "a round ends before the next one's pieces are served", s.Cutoff(r), s.Start(r+1))
		check(0, "the next round's noise is made after this one is due", s.Overdue(r), s.Prepare(r+1))
		check(0, "every replica gets its turn to plan before the workers need the plan",
			s.Plan(r).Add(MaxReplicas*s.PlanStagger()), s.WorkerBegins(r))
		check(0, "backups are asked before clients are told that the round is late",
			after(s.HedgeDelay()+s.MaxPeelSpread()), s.Overdue(r))
		check(0, "a gateway learns whether it is cut off quickly", after(s.PingTimeout()), s.Overdue(r))
		check(0, "held clients, repair and the erasure of shares each get a turn in every period",
			after(max(s.HeldInterval(), s.RepairTimeout(), s.SecretShareSweepInterval())), s.Deadline(r+1))
		check(0, "connections stay open from round to round, and the caller closes them first",
			s.Deadline(r+1), after(s.ClientIdleTimeout()), after(s.ServerIdleTimeout()))

		check(0, "the roster follows a whole probe, and the round does not wait for it",
			s.Probe(s.LastProbed(r), 3), s.RosterDue(r), s.Start(r).Add(1))

		check(1500*time.Millisecond, "a round is not late while it may still take onions", s.LastFreeze(r), s.Overdue(r))
		check(2*time.Second, "a gateway gives up on a batch before the round ends", s.LastFreeze(r), s.SubmitEnds(r), s.Cutoff(r))
		check(2*time.Second, "a gateway needs the intake records of two rounds at most", s.SubmitEnds(r), s.Assign(r+2))
		check(6500*time.Millisecond, "a silent worker does not delay the opening of intake",
			s.Assign(r).Add(s.AssignTimeout()), s.Opens(r))

		if kept := s.RoundAt(after(BoardsKept)) - s.OldestBoard(after(BoardsKept)) + 1; kept > uint64(s.CommitsKept()) {
			t.Fatalf("period %v: %d boards are kept, but CommitsKept is %d", period, kept, s.CommitsKept())
		}
		// A stall ends with round r, and every round after it commits.
		if commits := s.RoundAt(s.Expiry(r).Add(DefaultRetention)) - r; commits > uint64(s.CommitsKept()) {
			t.Fatalf("period %v: a stall must be remembered for %d commits, but CommitsKept is %d", period, commits, s.CommitsKept())
		}
	}
}

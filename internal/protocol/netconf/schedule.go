package netconf

import (
	"cmp"
	"math"
	"time"
)

// A round's replies and its board are kept for as long as the ledger keeps its commit record. That is for
// Configuration.CommitsKept commits, and for longer while the round is among the SparedCommits.

// RecentRounds is for how many periods a round counts as recent. Servers keep such a round's state in memory, and
// clients time their retries to find a reply within it. Nothing that a client needs is deleted when it ends.
const RecentRounds = 24

// SparedCommits is how many of the latest commits with onions are kept, however many empty commits follow.
// Empty rounds commit even while no client can reach the position.
const SparedCommits = 25

// Gateways keep a round's board for BoardsArchived after its deadline, whatever the retention. Their disks are sized
// for a flood that lasts for BoardsKept. One that runs short of room removes older boards, and never younger ones.
const (
	BoardsKept     = 24 * time.Hour
	BoardsArchived = 7 * BoardsKept
)

// A Schedule says when each step of a round happens. For round r, in periods
// from its deadline:
//
//	-2.5   Plan     positions draw their secrets and agree on the keys
//	-7/6   Probe    workers time their cores and links, while no round is being mixed
//	-7/6   Assign   position 1 chooses the two workers of each intake log
//	-1     Opens    intake opens
//	-0.6   Prepare  workers make noise, while no earlier round needs them
//	-1/6   RollCall each position finds out which workers are working and, by the next round's probe, fast enough
//	-0.1   Start    requests for pieces are sent, and wait for their answers
//	-1/15  Draw     a flooded gateway draws among the uploads that wait
//	 0     Deadline intake closes
//	+5/6   Cutoff   a round that has not committed aborts; secrets are erased
type Schedule struct {
	genesis time.Time
	period  time.Duration
}

// Deadline is when intake closes for a round. A peer can send any round number, so a
// number that would overflow is clamped, and gives a deadline centuries ahead.
func (s Schedule) Deadline(round uint64) time.Time {
	round = min(round, uint64(math.MaxInt64/max(s.period, 1)))
	return s.genesis.Add(time.Duration(round) * s.period)
}

// RoundAt is the round whose intake is open at t. Rounds count from 1.
func (s Schedule) RoundAt(t time.Time) uint64 {
	return uint64(max(0, t.Sub(s.genesis)/s.period)) + 1
}

// Oldest is the first round whose Expiry is after t. An earlier round is no longer recent.
func (s Schedule) Oldest(t time.Time) uint64 {
	return max(s.RoundAt(t), RecentRounds+2) - RecentRounds - 1
}

// OldestBoard is the first round whose deadline is at most BoardsKept before t.
func (s Schedule) OldestBoard(t time.Time) uint64 { return s.RoundAt(t.Add(-BoardsKept)) }

// OldestArchived is the first round whose deadline is at most BoardsArchived before t.
func (s Schedule) OldestArchived(t time.Time) uint64 { return s.RoundAt(t.Add(-BoardsArchived)) }

// Plan is when a position opens the round.
func (s Schedule) Plan(round uint64) time.Time { return s.Deadline(round).Add(-s.period * 5 / 2) }

// CheckLinks is when each gateway finds out which workers it reaches.
func (s Schedule) CheckLinks(round uint64) time.Time { return s.Assign(round).Add(-s.period / 2) }

// Assign is when the workers that answer are given the round's intake logs.
func (s Schedule) Assign(round uint64) time.Time { return s.Opens(round).Add(-s.period / 6) }

// Probe is when one of the three parts of the workers' probes begins. The round before last has then had a ProbePart in which to
// stop after its Cutoff, and the probe ends before the last round's Start.
func (s Schedule) Probe(round uint64, part int) time.Time {
	return s.Assign(round).Add(time.Duration(1+part) * s.ProbePart())
}

// ProbePart is the longest that a part of a probe takes.
func (s Schedule) ProbePart() time.Duration { return s.period / 80 }

// Opens is when intake opens.
func (s Schedule) Opens(round uint64) time.Time { return s.Deadline(round).Add(-s.period) }

// RollCall is when the replicas ask which workers can take part in the round.
func (s Schedule) RollCall(round uint64) time.Time {
	return s.RosterDue(round).Add(-min(s.AssignTimeout(), s.period*4/10))
}

// lateRosterPeriod is the shortest period in which a roll call that waits for silent workers fits between Assign and Start.
const lateRosterPeriod = 15 * time.Second

// RosterDue is when the roster is logged even if some workers are silent, unless the period is very short. The later
// that is, the fewer failures come after it.
func (s Schedule) RosterDue(round uint64) time.Time {
	if s.period < lateRosterPeriod {
		return s.Prepare(round)
	}
	return s.Start(round)
}

// LastProbed is the round whose probe is the last to end by a round's RosterDue.
func (s Schedule) LastProbed(round uint64) uint64 {
	if s.period < lateRosterPeriod {
		return round
	}
	return round + 1
}

// Prepare is when workers start on what needs no input.
func (s Schedule) Prepare(round uint64) time.Time { return s.Deadline(round).Add(-s.period * 6 / 10) }

// Start is when workers begin to serve the round's pieces.
func (s Schedule) Start(round uint64) time.Time { return s.Deadline(round).Add(-s.period / 10) }

// Draw is when a gateway that has had more than its quota of uploads admits the first of
// those that wait.
func (s Schedule) Draw(round uint64) time.Time { return s.Deadline(round).Add(-s.period / 15) }

// LastDraw is when it admits the rest, early enough for them to reach the logs before the Freeze.
func (s Schedule) LastDraw(round uint64) time.Time { return s.Deadline(round).Add(-s.period / 100) }

// LastReassign is when position 1 stops waiting for a reason to give the shards reserve logs.
func (s Schedule) LastReassign(round uint64) time.Time { return s.Deadline(round).Add(-s.period / 30) }

// Freeze is when the intake logs are frozen, unless the gateways are still passing
// on what reached them in time.
func (s Schedule) Freeze(round uint64) time.Time {
	return s.Deadline(round).Add(100 * time.Millisecond)
}

// LastFreeze is when an intake log is frozen even if gateways are still passing onions on.
func (s Schedule) LastFreeze(round uint64) time.Time {
	return s.Freeze(round).Add(min(s.period/8, 1500*time.Millisecond))
}

// Cutoff is when the round ends, one way or the other.
func (s Schedule) Cutoff(round uint64) time.Time { return s.Deadline(round).Add(s.period * 5 / 6) }

// Expiry is when the round stops being recent. Its replies can still be claimed.
func (s Schedule) Expiry(round uint64) time.Time { return s.Deadline(round + RecentRounds + 1) }

// Overdue is when a client that has no outcome yet reports that the round is slow.
func (s Schedule) Overdue(round uint64) time.Time { return s.Deadline(round).Add(s.period / 5) }

// WorkerBegins is when workers start to follow a round, in time to open its intake logs.
func (s Schedule) WorkerBegins(round uint64) time.Time { return s.Opens(round).Add(-s.period / 4) }

// SubmitEnds is when a gateway stops waiting to hear that onions were accepted.
func (s Schedule) SubmitEnds(round uint64) time.Time { return s.LastFreeze(round).Add(time.Second) }

// The servers' delays and timeouts that depend on the period follow. schedule_test.go
// checks the inequalities between them.

// PlanStagger is how long each replica waits for the previous one to draw a secret.
func (s Schedule) PlanStagger() time.Duration { return s.period / 50 }

// AssignTimeout is how long a replica waits to hear which workers can store intake logs, or take part in a round.
func (s Schedule) AssignTimeout() time.Duration { return max(time.Second, s.period/15) }

// HedgeDelay is how long a replica waits for an overdue shard before it asks a backup worker,
// and how long a gateway waits for an intake log before it tries the next one. Package rpc
// raises it to at least rpc.MinHedgeDelay, and rpc.Client.HedgeGroup decides what is overdue.
func (s Schedule) HedgeDelay() time.Duration { return s.period / 60 }

// IntakeSyncInterval is how often an intake log syncs the batches that it has collected, until
// Start. It is at most a fifth of HedgeDelay.
func (s Schedule) IntakeSyncInterval() time.Duration { return min(s.period/300, 100*time.Millisecond) }

// MaxPeelSpread is the most that a bucket adds to its hedge delay because peeling is slow.
func (s Schedule) MaxPeelSpread() time.Duration { return s.period / 20 }

// WorkOn is about how long a worker takes to fetch so many onions, or to peel them, up to MaxPeelSpread. Hedge delays
// include it, because a backup that is asked sooner only competes for the same links and cores.
func (s Schedule) WorkOn(onions int) time.Duration {
	return min(time.Duration(onions)*2*time.Microsecond, s.MaxPeelSpread())
}

// HeldInterval is the shortest time between two reports that no intake log is accepting a batch.
func (s Schedule) HeldInterval() time.Duration { return s.period / 6 }

// PingTimeout is how long a gateway waits for workers, to learn whether it is cut off.
func (s Schedule) PingTimeout() time.Duration { return min(time.Second, s.period/10) }

// RepairTimeout is how long a worker's repair loop waits for an answer from the ledger.
func (s Schedule) RepairTimeout() time.Duration { return s.period / 3 }

// SecretShareSweepInterval is how often a replica erases leftover shares of ended rounds.
func (s Schedule) SecretShareSweepInterval() time.Duration { return s.period / 6 }

// ClientIdleTimeout is how long a caller keeps an unused connection to another server.
func (s Schedule) ClientIdleTimeout() time.Duration { return 2*s.period + time.Minute }

// ServerIdleTimeout is how long a server keeps an unused connection from another server.
func (s Schedule) ServerIdleTimeout() time.Duration { return 2*s.period + 2*time.Minute }

// CommitsKept is for how many commits a commit record is kept at the default retention.
func (s Schedule) CommitsKept() int { return Configuration{Period: s.period}.CommitsKept() }

// KeptFor is the least time for which workers keep the replies and boards of an edition's rounds.
func (d Configuration) KeptFor() time.Duration { return cmp.Or(d.Retention, DefaultRetention) }

// CommitsKept is for how many commits the commit records of an edition's rounds are kept. At most one round commits
// in a period, so they last for KeptFor after a round has stopped being recent.
func (d Configuration) CommitsKept() int { return int(d.KeptFor()/d.Period) + RecentRounds + 3 }

// GatewaySyncInterval is how often a gateway polls the replicas, and checks whether it is cut off.
func (s Schedule) GatewaySyncInterval() time.Duration { return max(s.period/60, 250*time.Millisecond) }

// RequestInterval is how often a gateway lets a client repeat one request, after the first few.
func (s Schedule) RequestInterval() time.Duration { return max(s.period/60, 100*time.Millisecond) }

// ticketKeyRotation is the length of an epoch, unless a revocation ends it.
const ticketKeyRotation = 6 * time.Hour

// TicketKeyDue reports whether a ticket key that was made in one round should be
// replaced, now that another is open.
func (s Schedule) TicketKeyDue(made, open uint64) bool {
	return s.Deadline(open).Sub(s.Deadline(made)) >= ticketKeyRotation
}

// TicketKeyExpired reports whether such a key must be erased.
func (s Schedule) TicketKeyExpired(made, open uint64) bool {
	return s.Deadline(open).Sub(s.Deadline(made)) >= 2*ticketKeyRotation
}

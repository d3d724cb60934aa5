// Package overload decides what share of its clients a gateway asks for. It has no clock, no lock and no I/O.
//
// Everybody is let in until a round fails. The share then falls at once to what would have fitted, going by the goodput
// of the last rounds. After a round that did not fail, it moves as far as the processor time and the latency allow.
//
// There are three resources: the gateway's cores, the position's links, and the workers of all positions. Each gives a limit,
// and the lowest holds. Each limit has a floor that no flood can lower, since it says how much of the network's
// capacity the resource can carry. journal/one-overload-controller.md has the measurements behind the constants.
package overload

import (
	"cmp"
	"math"
)

// Processor time.
const (
	// FarMore is how many times its known cores a probe must find to be believed. A probe is short, and so it is rough.
	FarMore = 1.5
	// usable is the part of its cores that a gateway plans to use.
	usable = 0.88
	// creep is the growth of the cores that a gateway takes itself to have, in each round without queues.
	creep = 1.02
	// drift is the most by which the cost of an upload is taken to grow in a round. With few uploads, it only seems higher.
	drift = 1.05
	// After a failed intake it plans to use fewer, for the claims of those who were left out. Those last for about debtRounds.
	usableInDebt = 0.82
	debtRounds   = 3
	// keptGoodput is the least part of that intake's confirmed uploads that it plans for. That raises
	// the share by at most needError, since uploads that the sockets dropped are not counted.
	keptGoodput = 0.62
	needError   = 1.35
	// idleCost is about what a gateway needs with no uploads, as a part of what it needs with all.
	idleCost = 0.08
)

// Latency, in parts of the period after the deadline. A round that did not commit counts as 1.
const (
	wantedFinish = 0.47 // for the last outcome, which must not meet the next round's uploads
	wantedCommit = 0.6
	lateCommit   = 0.7
	// lateRounds in a row must be late before anybody is shed for that, since faults make rounds late too.
	lateRounds = 3
	// congestedRounds is for how long late logs count as congestion. Their signs end as soon as clients repeat less.
	congestedRounds = 4
)

// Factors of the share.
const (
	// queueCut is the most for a queue that passed.
	queueCut = 0.97
	// gentleCut is the most for a round that was only slow, and the least for a failed intake.
	gentleCut = 0.9
	// blindCut is for a failed intake that does not show how much would have fitted.
	blindCut = 0.65
	// On full links, the first cut follows the confirmed uploads down to firstCut, and none goes below deepestCut.
	firstCut   = 0.4
	deepestCut = 0.25
	// blindGrowth applies while nothing shows a shortage. Rounds may be slow for a reason that shedding does not cure.
	blindGrowth = 1.4
	leastShare  = 1.0 / 256
)

// Clients.
const (
	// An intake on full links has failed unless the logs confirmed mostUploads of those that it took.
	mostUploads = 7.0 / 8
	// returning is about the part of all clients that a higher share brings back in one round.
	returning = 1.0 / 6
	// shrink is the most by which their number is taken to fall in a round, since some may only be slow to come back.
	shrink = 0.9
)

// A Queue says how long requests waited for the gateway's cores.
type Queue int

// The lengths of a queue.
const (
	NoQueue Queue = iota
	PassingQueue
	LastingQueue // until the deadline
)

// A Round is what a gateway knows at a deadline. Shares are parts of all clients, and processor time is in cores.
type Round struct {
	Share      float64 // the position's, when the uploads began
	Taken      int     // uploads, with those that a jam kept out
	Confirmed  int     // those of them that the intake logs had confirmed by the deadline
	Capacity   int     // this gateway's part of the network's
	Handshakes int

	Queue  Queue
	Got    float64 // the cores while requests queued
	Used   float64 // on average, in the upload time or in the whole period, whichever is more
	Probed float64 // after a LastingQueue, the cores that it could have had at the deadline
	Enough float64 // the cores that its quota needs

	LinkFull bool
	LogsLate bool // the intake logs confirmed many uploads, but late

	Before Mixing
}

// Mixing describes the round before. It is zero if that had no input, or if a position was down.
type Mixing struct {
	Commit float64 // the latency of its outcome record
	Finish float64 // and of this gateway's last outcome
	Load   float64 // its uploads, as a part of the network's capacity
	Heavy  bool    // those were enough to make workers late
}

// A Controller is the state of the law. Its zero value lets everybody in.
type Controller struct {
	// Cores is what the gateway has, if that is too little or only just enough. Otherwise it is zero.
	Cores float64

	shed    float64 // one less the share
	offered float64 // the position's share in the last round
	absent  float64 // the part of the clients that sat out the last round
	mixed   float64 // and the part that was in it
	cost    float64 // the fewest cores that an upload has lately taken, with its part of the gateway's other work
	clients float64 // how many would upload here if all were let in

	lateLogs int  // the rounds for which they still count
	late     int  // rounds in a row
	failures int  // intakes in a row
	arriving bool // the last round had many handshakes
}

// Share is the part of the clients that the gateway asks for.
func (c Controller) Share() float64 { return 1 - c.shed }

// LogsLate reports whether the intake logs have lately fallen behind.
func (c Controller) LogsLate() bool { return c.lateLogs > 0 }

// An intake is a Round, with what the controller makes of it.
type intake struct {
	Round
	present float64 // the part of the clients that meant to upload
	due     float64 // and their number
	short   bool    // it failed for lack of cores
	jammed  bool    // it failed on the links, or at the logs
	excused bool    // it had a crowd's handshakes, which are made only once
}

// Next takes a round at its deadline.
func (c Controller) Next(r Round) Controller {
	in := c.judge(r)
	c.learn(in)
	limit := min(c.coreLimit(in), c.linkLimit(in), c.mixingLimit(r))

	c.failures++
	if !in.short && !in.jammed {
		c.failures = 0
	}
	c.offered = r.Share
	c.absent = 1 - in.present
	c.mixed = in.present * max(float64(r.Taken)/in.due, 0.5)
	c.shed = 1 - min(max(limit, leastShare), 1)
	return c
}

func (c Controller) judge(r Round) intake {
	in := intake{Round: r, present: min(r.Share, 1-c.absent+returning)}
	in.short = r.Queue == LastingQueue && r.Probed < FarMore*r.Got && max(r.Probed, r.Got) < r.Enough
	in.excused = r.arriving() && !c.arriving && c.Cores == 0

	// A gateway that is short of cores may itself be why the logs are late. And a disk can stall once.
	in.LogsLate = r.LogsLate && !in.short
	lateTwice := in.LogsLate && c.lateLogs == congestedRounds
	in.jammed = (r.LinkFull || lateTwice) && float64(r.Confirmed) < mostUploads*float64(r.Taken)
	if in.jammed && c.failures > 0 && c.clients > 0 { // a round without timely Outcomes has told no client of its cut
		in.present = max(in.present, min(float64(r.Taken)/c.clients, c.offered))
	}
	in.due = max(c.clients*in.present, float64(r.Taken), 1)
	return in
}

func (r Round) arriving() bool { return r.Handshakes > r.Taken/10 }

// learn updates all that the limits go by.
func (c *Controller) learn(in intake) {
	c.arriving = in.arriving()
	c.lateLogs = max(c.lateLogs-1, 0)
	if in.LogsLate {
		c.lateLogs = congestedRounds
	}
	if m := in.Before; m.Commit > lateCommit && (m.Heavy || c.congested(in.Round)) {
		c.late++
	} else if m.Commit > 0 {
		c.late = 0
	}

	// After a failure, repeats swell the count of uploads, and clients that had no keys are missing from it.
	taken := max(float64(in.Taken), 1)
	calm := !in.jammed && !in.short && c.failures == 0
	if calm || (in.jammed && c.clients == 0) {
		c.clients = max(taken/in.present, shrink*c.clients)
	}
	if in.Queue != LastingQueue {
		c.cost = min(in.Used/taken, cmp.Or(c.cost*drift, math.Inf(1)))
	}
	c.noteCores(in.Round, in.short)
}

func (c Controller) congested(r Round) bool { return r.LinkFull || c.LogsLate() }

// noteCores learns the cores from a queue, since a gateway then uses all that it can get.
func (c *Controller) noteCores(r Round, short bool) {
	switch {
	case short:
		c.Cores = r.Got
	case c.Cores == 0:
	case r.Queue == LastingQueue:
		c.Cores = r.Probed
	case r.Queue == PassingQueue: // it may have met only the gaps between the gateway's turns on a core
		c.Cores = min(c.Cores, max(r.Got, r.Used))
	default:
		c.Cores = max(c.Cores, r.Used) * creep
	}
	everybody := c.shed == 0 && c.absent == 0
	if c.Cores >= r.Enough || (everybody && r.Queue == NoQueue && c.Cores >= FarMore*max(r.Used, c.need())) {
		c.Cores = 0
	}
}

// leastCut is the highest share after a failed intake. If the clients have become more or dearer, the sockets may have dropped most of them.
func (c Controller) leastCut(in intake) float64 {
	if c.failures >= debtRounds || gentleCut*float64(in.Taken) > c.clients*in.present {
		return in.present * blindCut
	}
	return in.present * gentleCut
}

// need is the cores that all clients would take, or zero if that is not known.
func (c Controller) need() float64 { return c.cost * c.clients }

// coreLimit is the share that the cores can serve.
func (c Controller) coreLimit(in intake) float64 {
	need := c.need()
	floor := c.Cores / in.Enough
	switch {
	case in.short && !in.excused:
		fits := (usableInDebt*c.Cores/need - idleCost) / (1 - idleCost)
		if c.failures == 0 { // the need was measured with the hedged claims, and with cores to spare
			fits = max(fits, min(keptGoodput*in.present*float64(in.Confirmed)/in.due, needError*fits))
		}
		return max(min(fits, c.leastCut(in)), floor)
	case c.Cores > 0 && c.shed > 0 && need > 0:
		// Handshakes and readers take what time is left, so only a queue shows that uploads are too many.
		least := c.Share()
		if in.Queue != NoQueue {
			least *= queueCut
		}
		return max(in.present+(usable*c.Cores-in.Used)/need, least, floor)
	case c.Cores > 0:
		return c.Share()
	}
	return 1
}

// linkLimit is the share that a jammed intake carried. Full links confirm few uploads in time, although most would have fitted.
func (c Controller) linkLimit(in intake) float64 {
	if !in.jammed {
		return 1
	}
	floor := float64(in.Confirmed) / float64(in.Capacity)
	if c.failures > 0 && c.failures < debtRounds && 2*in.Confirmed > in.Taken {
		return max(in.present*gentleCut, floor) // the claims of those who were left out took the links
	}
	fitted := blindCut // what an earlier round still owes hides how much would have fitted
	if c.failures == 0 && in.Before.Finish < wantedFinish {
		fitted = firstCut
	}
	carried := in.present * max(float64(in.Confirmed), fitted*float64(in.Taken)) / in.due
	return max(min(carried, c.leastCut(in), c.Share()), in.present*deepestCut, floor)
}

// mixingLimit is the share at which the round before would have been in time.
func (c Controller) mixingLimit(r Round) float64 {
	m := r.Before
	congested := c.congested(r)
	switch {
	case m.Commit == 0 && congested:
		return c.Share()
	case m.Commit == 0:
		return c.Share() * blindGrowth
	case c.shed == 0 && c.late < lateRounds && (!congested || m.Commit < 1):
		return 1
	}

	limit := c.mixed * wantedFinish / m.Finish
	floor := m.Load * wantedCommit / m.Commit
	switch {
	case congested:
		floor = m.Load * wantedCommit / m.Finish
	case c.Cores > 0 && m.Commit < wantedFinish: // only the gateway can have made the outcomes late
		limit = max(limit, c.Cores/r.Enough)
	default:
		limit = max(limit, c.Share()*blindGrowth)
	}
	if m.Commit < lateCommit || c.failures > 0 { // a failed intake has had its cut
		limit = max(limit, c.Share()*gentleCut)
	}
	if m.Heavy {
		limit = min(limit, c.mixed*wantedCommit/m.Commit)
	}
	return max(limit, floor)
}

// Probed takes the cores that a probe has found between two deadlines. If they are far more than were known, the share grows with them.
func (c Controller) Probed(cores, enough float64) Controller {
	switch {
	case c.Cores == 0 || cores < min(FarMore*c.Cores, enough):
	case cores >= enough || (c.shed == 0 && cores >= FarMore*c.need()):
		c.Cores = 0
		c.shed = 0
	default:
		c.shed = 1 - min(c.Share()*cores/c.Cores, 1)
		c.Cores = cores
	}
	return c
}

// Package overload decides what share of its clients a gateway asks for. It has no clock, no lock and no I/O.
//
// Everybody is let in until a round fails. The share then falls at once to what would have fitted, going by the goodput
// of the last rounds. After a round that did not fail, it moves as far as the processor time and the latency allow.
// After a jam on the links it rises only in steps, much as TCP's window does.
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
	// AnyCores is enough for a small quota. Such a gateway never counts as short, so it cannot tell its own delays from the logs'.
	AnyCores = math.SmallestNonzeroFloat64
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
	// climbCommit is what the share rises towards after an overload. A large round that takes longer is close to the next.
	climbCommit = 1.0 / 3
	// lateRounds in a row must be late before anybody is shed for that, since faults make rounds late too.
	lateRounds = 3
	// congestedRounds is for how long late logs count as congestion. Their signs end as soon as clients repeat less.
	congestedRounds = 4
	// waryRounds is for how long a jam is remembered. A jam feeds itself, so it costs far less to stop short of the next than to end it.
	waryRounds = 20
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

// While a jam is remembered, the share rises by a step in each round. That is small after the logs have lagged, and then grows.
const (
	leastStep  = 1.0 / 128
	mostStep   = 1.0 / 8
	stepGrowth = 1.5
	// By regainedStep it has made up for a gentleCut. Lag cuts it again only then, since slow disks lag at any share.
	regainedStep = 4 * leastStep
)

// Clients.
const (
	// CongestingUploads is the fewest in a round by which a gateway judges its link and its logs without the others.
	CongestingUploads = 1000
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
	Few        int     // and of the uploads that are too few to make a round late, on any link
	Handshakes int

	Queue  Queue
	Got    float64 // the cores while requests queued
	Used   float64 // on average, in the upload time or in the whole period, whichever is more
	Probed float64 // after a LastingQueue, the cores that it could have had at the deadline
	Enough float64 // the cores that its quota needs

	LinkFull bool
	LogsLag  bool // the intake logs confirmed many uploads, but late
	LogsLate bool // and many were still unconfirmed at the deadline

	Before Mixing
}

// Mixing describes the round before. It is zero if that had no input, or if a position was down.
type Mixing struct {
	Commit float64 // the latency of its outcome record
	Finish float64 // and of this gateway's last outcome
	Load   float64 // its uploads, as a part of the network's capacity
	Heavy  bool    // those took much of its time, however fast its links were
	Light  float64 // the load up to which they do not
}

// A Controller is the state of the law. Its zero value lets everybody in.
type Controller struct {
	// Cores is what the gateway has, if that is too little or only just enough. Otherwise it is zero.
	Cores float64

	shed     float64 // one less the share
	withheld float64 // one less the climbLimit
	offered  float64 // the position's share in the last round
	heard    float64 // and the one that its clients went by, since they hear of a rise a round late
	absent   float64 // the part of the clients that sat out the last round
	mixed    float64 // and the part that was in it
	crowd    float64 // the uploads that it would have had here with everybody
	doubted  float64 // one less the overdueLimit
	cost     float64 // the fewest cores that an upload has lately taken, with its part of the gateway's other work
	clients  float64 // how many would upload here if all were let in
	step     float64 // by which the share may rise while a jam is remembered

	lateLogs int  // the rounds for which they still count
	wary     int  // and the rounds for which the last jam does
	climbing int  // and for which a large network's last overload does
	late     int  // rounds in a row
	failures int  // intakes in a row
	arriving bool // the last round had many handshakes
}

// Share is the part of the clients that the gateway asks for.
func (c Controller) Share() float64 { return 1 - c.shed }

// LogsLate reports whether the intake logs have lately fallen behind.
func (c Controller) LogsLate() bool { return c.lateLogs > 0 }

// Wary reports whether an intake has lately jammed. Clients should then go on sparing the links, even if all are let in.
func (c Controller) Wary() bool { return c.wary > 0 }

// An intake is a Round, with what the controller makes of it.
type intake struct {
	Round
	present float64 // the part of the clients that meant to upload
	due     float64 // and their number
	short   bool    // it failed for lack of cores
	jammed  bool    // it failed on the links, or at the logs
	brink   bool    // it did not, but the logs have begun to lag
	excused bool    // it had a crowd's handshakes, which are made only once
	loaded  bool    // the round before had enough uploads to be late for them, or met congestion
}

// Next takes a round at its deadline.
func (c Controller) Next(r Round) Controller {
	in := c.judge(r)
	c.learn(in)
	c.withheld = 1 - min(c.climbLimit(in), 1)
	limit := min(c.coreLimit(in), c.linkLimit(in), c.mixingLimit(in), 1-c.withheld)

	c.doubted = 1 - min(max(c.overdueLimit(in), leastShare), 1)

	c.failures++
	if !in.short && !in.jammed {
		c.failures = 0
	}
	c.heard = min(r.Share, c.offered)
	c.offered = r.Share
	c.absent = 1 - in.present
	c.mixed = in.present * max(float64(r.Taken)/in.due, 0.5)
	c.crowd = float64(r.Taken) / in.present
	c.shed = 1 - min(max(limit, leastShare), 1)
	return c
}

// Overdue takes the news that the last round has not ended, although the next one's uploads are about to begin.
// A fault can make a round late. But if its intake failed too, or the round before aborted, the load is taken for the cause.
func (c Controller) Overdue() Controller {
	c.shed = max(c.shed, c.doubted)
	return c
}

func (c Controller) judge(r Round) intake {
	in := intake{Round: r, present: min(r.Share, 1-c.absent+returning)}
	in.short = r.Queue == LastingQueue && r.Probed < FarMore*r.Got && max(r.Probed, r.Got) < r.Enough
	in.loaded = r.Before.Heavy || c.crowd >= float64(max(r.Few, 1)) || c.congested(r)
	in.excused = r.arriving() && !c.arriving && c.Cores == 0

	// A gateway that is short of cores may itself be why the logs are late. And a disk can stall once.
	// After one late round, the logs may confirm too little to be found late again.
	in.LogsLag = r.LogsLag && !in.short
	in.LogsLate = r.LogsLate && !in.short
	// With few uploads, most gateways must have found that.
	lateAgain := (in.LogsLate && c.Wary()) || (c.lateLogs == congestedRounds && !in.short)
	lateAgain = lateAgain && (r.Taken >= CongestingUploads || r.Share < 1)
	in.jammed = (r.LinkFull || lateAgain) && r.behind()
	in.brink = in.LogsLag && !in.jammed && !c.LogsLate() && c.step > regainedStep

	// A round without timely Outcomes has told no client of its cut.
	if in.jammed && c.failures > 0 && c.clients > 0 {
		came := float64(r.Taken) / c.clients
		if !r.LinkFull { // see linkLimit
			came = 1
		}
		in.present = max(in.present, min(came, c.offered))
	}
	in.due = max(c.clients*in.present, float64(r.Taken), 1)
	return in
}

// behind reports whether the logs left too many uploads unconfirmed.
func (r Round) behind() bool { return float64(r.Confirmed) < mostUploads*float64(r.Taken) }

func (r Round) arriving() bool { return r.Handshakes > r.Taken/10 }

// learn updates all that the limits go by.
func (c *Controller) learn(in intake) {
	c.arriving = in.arriving()
	c.lateLogs = max(c.lateLogs-1, 0)
	if in.LogsLate {
		c.lateLogs = congestedRounds
	}
	c.climbing = max(c.climbing-1, 0)
	if in.Before.Heavy && (in.short || in.jammed || c.LogsLate()) {
		c.climbing = waryRounds
	}
	c.wary = max(c.wary-1, 0)
	switch {
	case in.jammed && !in.LinkFull && in.Enough == AnyCores: // this may be no jam, so its cut lasts only while it does
		c.wary = max(c.wary, 1)
	case in.jammed:
		c.wary = waryRounds
		c.step = mostStep
	case in.brink:
		c.step = leastStep
	case !in.LogsLag:
		c.step = min(c.step*stepGrowth, mostStep)
	}
	if in.Before.Commit > lateCommit && in.loaded {
		c.late++
	} else if in.Before.Commit > 0 {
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
	if !c.Wary() {
		return 1
	}
	floor := float64(in.Confirmed) / float64(in.Capacity)
	if !in.jammed {
		return max(c.approach(in), floor)
	}
	if c.failures > 0 && c.failures < debtRounds && 2*in.Confirmed > in.Taken {
		return max(min(in.present*gentleCut, c.Share()), floor) // the claims of those who were left out took the links
	}

	fitted := blindCut // what an earlier round still owes hides how much would have fitted
	if c.failures == 0 && (in.Before.Finish < wantedFinish || !in.LinkFull) {
		fitted = firstCut
	}
	sent := float64(in.Taken)
	if !in.LinkFull { // a tunnel hides its queue, and also the uploads that it drops
		sent = in.due
	}
	carried := in.present * max(float64(in.Confirmed), fitted*sent) / in.due
	return max(min(carried, c.leastCut(in), c.Share()), in.present*deepestCut, floor)
}

// approach is the share that stops short of another jam. The latency gives no warning of one, but the logs lag a round before it.
func (c Controller) approach(in intake) float64 {
	tried := min(c.Share(), c.offered) // clients hear of a rise a round late
	switch {
	case in.brink:
		return gentleCut * tried
	case in.LogsLag || in.behind():
		return tried
	}
	return c.Share() + c.step
}

// climbLimit is the highest share to return to after an overload. It never lowers the share.
// It scales the clients that the round before really had, so it is not misled by rises that have yet to act.
func (c Controller) climbLimit(in intake) float64 {
	m := in.Before
	if c.climbing == 0 || m.Commit == 0 {
		return 1
	}
	had := max(min(c.mixed, c.heard), m.Load)
	return max(had*climbCommit/m.Commit, m.Light, c.Share())
}

// mixingLimit follows the rounds' latency, once some have been late.
func (c Controller) mixingLimit(in intake) float64 {
	switch {
	case in.Before.Commit == 0 && c.congested(in.Round):
		return c.Share()
	case in.Before.Commit == 0:
		return c.Share() * blindGrowth
	case c.shed == 0 && c.late < lateRounds && (!c.congested(in.Round) || in.Before.Commit < 1):
		return 1
	}
	return c.timely(in)
}

// overdueLimit is the share for the next round, if this one turns out to be overdue.
func (c Controller) overdueLimit(in intake) float64 {
	limit := 1.0
	if in.loaded && in.Before.Commit == 1 {
		limit = c.timely(in)
	}
	if in.LogsLate && c.failures == 0 {
		limit = min(limit, max(in.present*max(float64(in.Confirmed)/in.due, firstCut), float64(in.Confirmed)/float64(in.Capacity)))
	}
	return limit
}

// timely is the share at which the round before would have been in time.
func (c Controller) timely(in intake) float64 {
	m := in.Before
	limit := c.mixed * wantedFinish / m.Finish
	floor := m.Load * wantedCommit / m.Commit
	switch {
	case c.congested(in.Round):
		floor = m.Load * wantedCommit / m.Finish
	case c.Cores > 0 && m.Commit < wantedFinish: // only the gateway can have made the outcomes late
		limit = max(limit, c.Cores/in.Enough)
	case m.Commit < 1 || !in.loaded:
		limit = max(limit, c.Share()*blindGrowth)
	}
	if m.Commit < lateCommit || c.failures > 0 { // a failed intake has had its cut
		limit = max(limit, c.Share()*gentleCut)
	}
	if in.loaded {
		limit = min(limit, c.mixed*wantedCommit/m.Commit)
	}

	// The repeats and claims of a jam keep rounds slow for a while at any share, and linkLimit has made the cut for that.
	if c.LogsLate() && (m.Commit < 1 || in.jammed || c.failures > 0) {
		limit = max(limit, c.Share())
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
	c.shed = max(c.shed, c.withheld) // more cores do not make the mixing faster
	return c
}

package gateway

import (
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway/overload"
)

// Processors tells a gateway how much processor time it uses, and how much it could.
type Processors interface {
	// Used returns the process's total so far.
	Used() time.Duration
	// Probe keeps processors busy for a time, giving way to other work, and returns how many cores the process got.
	// It returns as soon as that is certain to be enough.
	Probe(ctx context.Context, d time.Duration, enough float64) (cores float64)
}

const (
	// looks is how often in a round's upload time a gateway looks whether requests are queueing.
	// The last two looks cover the clients' last repeats.
	looks = 12
	// strainedLooks of those must find a queue, or its cause was only a burst or a stumble.
	strainedLooks = 4

	// probeTime spans two periods of the kernel's bandwidth control, which hands out processor time every 100 ms.
	probeTime = 200 * time.Millisecond
	// probes in a row must find the cores that are wanted, since the first also gets time that the process had saved up.
	probes = 3
	// leastProbe is the fewest cores that end a probe early. One turn on a core can be worth less.
	leastProbe = 0.1
	// leastCores keeps the rates that follow from the cores above zero.
	leastCores = 0.001

	// quotaCost is the processor time in each period that counts as enough for one place of a quota. A datagram client
	// takes a sixth of it or less. The margin is for slower processors, and for the day when all clients use TLS.
	quotaCost = 120 * time.Microsecond
	// smallQuota is in places for each second of the period. So few clients cost little beside the
	// gateway's own calls, and shedding them would not help.
	smallQuota = 1000
	// fewUploads is the uploads for each shard and second of the period that any worker mixes with ease.
	fewUploads = 2000

	// fewestUploads in a round, and at least as many as a position's noise, can be why it is late.
	fewestUploads = 500

	congestingUploads = overload.CongestingUploads
	// The intake logs are late if more than one in lateOneIn of the onions that they confirmed was late, and as many
	// are unconfirmed at the deadline. A slow disk that keeps up must not make the next abort shed clients.
	lateOneIn = 8
)

// enoughCores is what a gateway needs for its quota. With so many, it sheds nobody for lack of processor time.
func enoughCores(quota int, period time.Duration) float64 {
	if float64(quota) < smallQuota*period.Seconds() {
		return overload.AnyCores
	}
	return float64(quota) * quotaCost.Seconds() / period.Seconds()
}

// capacity is this gateway's part of the network's.
func (g *Gateway) capacity(round uint64) int { return g.partOf(round, g.Net.At(round).Capacity) }

func (g *Gateway) partOf(round uint64, uploads int) int {
	return max(uploads/len(g.Net.At(round).Serving(1, netconf.Gateway)), 1)
}

// A reporter measures a gateway's rounds for its overload.Controller, and tells the replicas what share that asks for.
type reporter struct {
	wasOverdue bool // the round before the last

	*Gateway
	controller overload.Controller
	enough     float64 // cores, for the present round's quota
	used       float64 // cores, in the last round
	warning    rate.Sometimes
	lagged     bool    // in the last round
	since      reading // the last deadline
}

// reportLoad reports at each deadline, so that the round's Outcomes can carry the share.
func (g *Gateway) reportLoad() {
	if g.Processors == nil || g.Relay.Agreed(g.ctx) != nil {
		return
	}
	period := g.Net.Period
	r := reporter{Gateway: g, warning: rate.Sometimes{Interval: 10 * period}}
	r.sleepUntil(g.Net.Deadline(g.Net.RoundAt(g.Relay.Now())))
	r.since = r.read()
	lead := period/2 + min(period*3/20, 3*time.Second)

	for g.ctx.Err() == nil {
		round := g.Net.RoundAt(g.Relay.Now().Add(period / 4))
		deadline := g.Net.Deadline(round)
		r.enough = enoughCores(g.Net.At(round).GatewayQuota(), period)

		r.sleepUntil(deadline.Add(-lead))
		g.load.nextRound()
		r.lookForCores()

		r.sleepUntil(deadline.Add(-period/2 - period/20)) // which leaves time for the position's share to follow
		r.checkOverdue(round - 1)

		r.sleepUntil(deadline.Add(-period / 2))
		m := r.measure(round) // which may change the controller
		r.controller = r.controller.Next(m)
		r.report()
		r.warn()
	}
}

func (r *reporter) sleepUntil(t time.Time) {
	r.load.lookDue.Store(new(time.Now().Add(t.Sub(r.Relay.Now()))))
	r.Relay.SleepUntil(r.ctx, t)
}

// lookForCores finds out whether an overloaded gateway has more than it had. A starved gateway's
// queue shows what it has, and a probe would take time from the outcomes.
func (r *reporter) lookForCores() {
	had := r.controller.Cores
	if had == 0 || (r.load.starved() && r.load.behind()) {
		return
	}
	r.controller = r.controller.Probed(r.probe(overload.FarMore*had), r.enough)
	if r.controller.Cores != had {
		r.report()
	}
}

// checkOverdue runs just before the next round's uploads.
func (r *reporter) checkOverdue(number uint64) {
	round := r.knownRound(number)
	overdue := round != nil && round.ending.Load() == nil
	r.load.overdue.Store(overdue || r.wasOverdue) // the Answers before the cut had the next round's share too
	r.wasOverdue = overdue
	if cut := r.controller.Overdue(); overdue && cut != r.controller {
		r.controller = cut
		r.report()
	}
}

// A reading is the processor time that the process had used at some moment.
type reading struct {
	at   time.Time
	used time.Duration
}

func (r *reporter) read() reading { return reading{time.Now(), r.Processors.Used()} }

func (r *reporter) coresSince(from reading) float64 {
	return max(float64(r.Processors.Used()-from.used)/float64(time.Since(from.at)+1), leastCores)
}

// measure runs from the start of a round's upload time until its deadline.
func (r *reporter) measure(round uint64) overload.Round {
	l := r.load
	deadline := r.Net.Deadline(round)
	m := overload.Round{
		Share:    fraction(l.announced()),
		Capacity: r.capacity(round),
		Few:      r.partOf(round, max(r.Net.At(round).Noise, fewestUploads)),
		Enough:   r.enough,
	}
	l.taken.Store(0)
	l.refused.Store(0)

	began := r.read()
	if deadline.Sub(r.Relay.Now()) < r.Net.Period/4 {
		began = r.since // this goroutine is so late that its looks will all fall within one turn on a core
	}
	m.Queue, m.Got = r.watch(began, deadline)
	m.Used = max(r.coresSince(began), r.coresSince(r.since))
	r.used = m.Used
	r.since = r.read()

	m.Taken = int(l.taken.Load())
	m.Confirmed = max(m.Taken-int(l.refused.Load()+r.unconfirmed.Load()), 0)
	m.Handshakes = int(l.handshakes.Swap(0))
	m.LinkFull = l.link.congested.Load() || l.link.narrow.Load()
	logs := r.Relay.TakeConfirmations()
	m.LogsLag = logs.Late*lateOneIn > logs.Late+logs.InTime && (m.Taken >= min(m.Few, congestingUploads) || m.Share < 1)
	m.LogsLate = m.LogsLag && (m.Taken-m.Confirmed)*lateOneIn > m.Taken
	m.Before = r.mixing(round - 1)

	if m.Queue == overload.LastingQueue && !r.load.starved() {
		m.Probed = r.probe(overload.FarMore * m.Got)
	}
	return m
}

// mixing describes a round whose cutoff has passed.
func (r *reporter) mixing(number uint64) overload.Mixing {
	mixed, ok := r.load.mixed(number)
	if !ok {
		return overload.Mixing{}
	}

	e := r.Net.At(number)
	light := fewUploads * e.Period.Seconds() * float64(e.Positions[0].Shards)
	m := overload.Mixing{
		Commit: mixed.Latency,
		Finish: mixed.Latency,
		Load:   float64(mixed.Uploads) / float64(e.Capacity),
		Heavy:  float64(mixed.Uploads) >= light,
		Light:  light / float64(e.Capacity),
	}
	if round := r.knownRound(number); round != nil {
		m.Finish = max(m.Finish, float64(round.lastSent.Load())/float64(e.Period))
	}
	return m
}

// watch looks at the queues until a deadline. It also returns the cores that the process got until the last one that it saw.
// The queues of handshakes do not count, since shedding the clients that have tickets would not shorten them.
func (r *reporter) watch(began reading, deadline time.Time) (_ overload.Queue, cores float64) {
	var waits, unreadInRow int
	var taken, takenBefore int64
	drops := dropped(r.Sockets)
	link := &r.load.link
	busyLooks := link.busyLooks.Load()
	narrow := false
	for left := looks - 1; left >= 0; left-- {
		r.sleepUntil(deadline.Add(-r.Net.Period / 2 * time.Duration(left) / looks))
		dropsBefore := drops
		drops = dropped(r.Sockets)
		unreadInRow++
		if r.load.lagging.Load() == 0 && drops == dropsBefore {
			unreadInRow = 0
		}

		// Reading an upload costs less than answering it, so the Answers are the first to wait.
		unanswered := r.unconfirmed.Load() > r.load.taken.Load()-takenBefore
		takenBefore = taken
		taken = r.load.taken.Load()
		if unreadInRow > 0 || unanswered {
			waits++
			cores = r.coresSince(began)
			if waits == 2 {
				r.protect()
			}
		}

		answered := 1 - float64(r.unconfirmed.Load())/float64(max(taken, 1))
		narrow = narrow || (taken >= congestingUploads && isNarrow(link.busyLooks.Load()-busyLooks, time.Since(began.at), answered))
		if narrow && !link.narrow.Swap(true) {
			r.report()
		}
	}
	link.narrow.Store(narrow)

	switch {
	case waits < strainedLooks && unreadInRow < 2:
		return overload.NoQueue, cores
	case waits < strainedLooks || unreadInRow < 2:
		return overload.PassingQueue, cores
	}
	return overload.LastingQueue, cores
}

// protect makes the gateway count as overloaded at once, if it has little more than the last round took.
// That turns nobody away, and it saves the hedged claims, which may be enough.
func (r *reporter) protect() {
	if r.load.overloaded() || r.used == 0 {
		return
	}
	wanted := min(overload.FarMore*r.used, r.enough)
	if cores := r.probe(wanted); cores < wanted {
		r.controller.Cores = max(cores, leastCores)
		r.setCores(r.controller.Cores)
	}
}

// probe returns the cores that the process can have. It stops once they seem to be fewer than are wanted.
func (r *reporter) probe(wanted float64) float64 {
	convincing := min(max(wanted, leastProbe), r.enough)
	cores := math.Inf(1)
	for k := 0; k < probes && cores >= min(wanted, r.enough); k++ {
		cores = min(cores, r.Processors.Probe(r.ctx, probeTime, convincing))
	}
	return cores
}

func (r *reporter) report() {
	share := shareOf(r.controller.Share())
	if r.controller.LogsLate() || r.controller.Wary() || r.load.link.congested.Load() || r.load.link.narrow.Load() {
		share = min(share, api.Congested)
	}
	r.setCores(r.controller.Cores)
	r.load.setWish(share)
	r.tasks.Go(func() { r.Relay.ReportLoad(r.ctx, share) })
}

// warn follows each deadline. It also speaks for a gateway whose floor keeps it from shedding.
func (r *reporter) warn() {
	laggedBefore := r.lagged
	r.lagged = r.load.lagged.Swap(false)
	if r.load.overloaded() || (r.lagged && laggedBefore) {
		r.warning.Do(func() { r.Log.Warn("this gateway is short of processor time; give it more, or add gateways") })
	} else if r.load.link.congested.Load() {
		r.warning.Do(func() { r.Log.Warn("this machine's link is full; give it more bandwidth, or add machines") })
	} else if r.controller.LogsLate() {
		r.warning.Do(func() {
			r.Log.Warn("the intake logs confirm uploads late; check position 1's links and disks, or add machines")
		})
	}
}

// setCores says that the gateway is overloaded, and has so many. Zero ends that.
func (g *Gateway) setCores(cores float64) {
	g.load.cores.Store(math.Float64bits(cores))
	g.limitQueues(cores)
}

package gateway

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/server/api"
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
)

// A reporter measures a gateway's rounds, and tells the replicas what it can carry.
type reporter struct {
	*Gateway
	estimate   estimate
	congestion congestion
	enough     float64 // cores, for the present round's quota
	warning    rate.Sometimes
	lagged     bool    // in the last round
	since      reading // the last deadline
	// scarce is the cores of a gateway that lets everybody in, but has little to spare. Otherwise it is zero.
	scarce float64
}

// reportLoad reports at each deadline. While it is overloaded, it also probes shortly before the uploads,
// so that the Answers to those can say that the shortage is over.
func (g *Gateway) reportLoad() {
	if g.Processors == nil || g.Relay.Agreed(g.ctx) != nil {
		return
	}
	period := g.Net.Period
	r := reporter{Gateway: g, warning: rate.Sometimes{Interval: 10 * period}}
	g.Relay.SleepUntil(g.ctx, g.Net.Deadline(g.Net.RoundAt(g.Relay.Now())))
	r.since = r.read()
	lead := period/2 + min(period*3/20, 3*time.Second)

	for g.ctx.Err() == nil {
		round := g.Net.RoundAt(g.Relay.Now().Add(period / 4))
		deadline := g.Net.Deadline(round)
		r.enough = enoughCores(g.Net.At(round).GatewayQuota(), period)

		g.Relay.SleepUntil(g.ctx, deadline.Add(-lead))
		g.load.nextRound()
		r.lookForCores()

		g.Relay.SleepUntil(g.ctx, deadline.Add(-period/2))
		m := r.measure(deadline)
		r.estimate.update(m)
		r.congestion.update(m, g.Relay.TakeConfirmations())
		r.report()
		r.warn()
	}
}

// lookForCores finds out whether an overloaded gateway has more than it had.
func (r *reporter) lookForCores() {
	switch had := r.estimate.cores; {
	case r.load.starved() && r.load.behind():
		// Its queue shows what it has, and a probe would take time from the outcomes.
	case had > 0:
		r.scarce = 0
		r.estimate.probed(r.probe(farMore*had), r.enough)
		if r.estimate.cores != had {
			r.report()
		}
	case r.scarce > 0:
		r.checkScarcity()
	}
}

// checkScarcity makes the gateway count as overloaded if it has little to spare. That turns nobody
// away, and it saves the hedged claims, which may be enough.
func (r *reporter) checkScarcity() {
	wanted := min(farMore*r.estimate.cost, r.enough)
	r.scarce = 0
	if cores := r.probe(wanted); cores < wanted {
		r.scarce = max(cores, leastCores)
	}
	r.setCores(r.scarce)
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
func (r *reporter) measure(deadline time.Time) measurement {
	l := r.load
	m := measurement{share: l.announced(), enough: r.enough}
	l.taken.Store(0)

	began := r.read()
	if deadline.Sub(r.Relay.Now()) < r.Net.Period/4 {
		began = r.since // this goroutine is so late that its looks will all fall within one turn on a core
	}
	m.strain, m.cores = r.watch(began, deadline)
	m.peak = r.coresSince(began)
	m.taken = int(l.taken.Load())
	m.unconfirmed = int(r.unconfirmed.Load())
	m.handshakes = int(l.handshakes.Swap(0))
	m.used = r.coresSince(r.since)
	r.since = r.read()
	if m.strain == fellShort && r.estimate.short == 0 {
		m.probed = r.probe(farMore * m.cores)
	}
	return m
}

// watch looks at the queues until a deadline. It also returns the cores that the process got until the last one that it saw.
func (r *reporter) watch(began reading, deadline time.Time) (_ strain, cores float64) {
	var waits, unreadInRow int
	var taken, takenBefore int64
	dropped := r.dropped()
	for left := looks - 1; left >= 0; left-- {
		r.Relay.SleepUntil(r.ctx, deadline.Add(-r.Net.Period/2*time.Duration(left)/looks))
		droppedBefore := dropped
		dropped = r.dropped()
		unreadInRow++
		if !r.load.behind() && dropped == droppedBefore {
			unreadInRow = 0
		}

		// Reading an upload costs less than answering it, so the Answers are the first to wait.
		unanswered := r.unconfirmed.Load() > r.load.taken.Load()-takenBefore
		takenBefore = taken
		taken = r.load.taken.Load()
		if unreadInRow > 0 || unanswered {
			waits++
			cores = r.coresSince(began)
			r.react(waits, began)
		}
	}

	switch {
	case waits < strainedLooks && unreadInRow < 2:
		return atEase, cores
	case waits < strainedLooks || unreadInRow < 2:
		return stretched, cores
	}
	return fellShort, cores
}

// react is called when uploads have been seen waiting so many times since their time began.
func (r *reporter) react(waits int, began reading) {
	e := &r.estimate
	switch {
	case waits == 2 && !r.load.overloaded() && e.cost > 0:
		r.checkScarcity()
	case waits == 3 && r.coresSince(began) < e.cores/farMore && r.probe(e.cores) < e.cores:
		// It turns clients away already, and this round's Answers can still tell more of them.
		e.queued(r.coresSince(began))
		r.report()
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
	share := r.estimate.share(r.enough)
	if r.congestion > 0 || r.load.link.congested.Load() {
		share = min(share, api.Congested)
	}
	r.load.setWish(share)
	r.setCores(cmp.Or(r.estimate.cores, r.scarce))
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
	} else if r.congestion > 0 {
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

package gateway

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// A client that is left out of a round by chance costs more than one that is served, since it repeats its upload and
// then claims. So an overloaded position sheds whole clients, before they upload. Every Answer carries its share, and
// a client whose draw (ticket.Serial.Draw) is above that stays silent.
//
// Once in each round, a gateway works out the share that it could carry (estimate.go), and tells the replicas. They set
// one share for the position (replica/throttle.go), which comes back in their answers to its polls.

// Processors tells a gateway how much processor time it uses, and how much it could.
type Processors interface {
	// Used returns the process's total so far.
	Used() time.Duration
	// Probe keeps processors busy for a time, giving way to other work, and returns how many cores the process got,
	// and how much of their time the probe itself took. It returns as soon as that is certain to be more than enough.
	Probe(ctx context.Context, d time.Duration, enough float64) (cores float64, spent time.Duration)
}

// starvedShare is the share under which a gateway spares the polls and pings that it can; see rpc.Client.SetStarved.
const starvedShare = wire.Everybody / 16

// A load is safe for concurrent use.
type load struct {
	net   *netconf.Network
	alarm chan struct{} // tells reportLoad that uploads are waiting too long

	lag        atomic.Int64  // the longest wait of an upload since the last report
	handshakes atomic.Int64  // since the last report
	lagging    atomic.Int32  // readers whose last batch had waited for behindAfter
	wish       atomic.Uint32 // the share that was last reported
	cores      atomic.Uint64 // the bits of the last probe's result

	share    atomic.Uint32 // the position's
	enforced atomic.Uint32 // the highest share that a client may have heard for a round that is open

	mu       sync.Mutex
	replicas map[netconf.ID]datedShare
	highest  [2]uint8 // of share since the last report, and in the round before
}

type datedShare struct {
	share uint8
	heard time.Time
}

func newLoad(n *netconf.Network) *load {
	l := &load{net: n, alarm: make(chan struct{}, 1), replicas: map[netconf.ID]datedShare{}}
	l.highest = [2]uint8{wire.Everybody, wire.Everybody}
	l.wish.Store(wire.Everybody)
	l.share.Store(wire.Everybody)
	l.enforced.Store(wire.Everybody)
	l.cores.Store(math.Float64bits(1))
	return l
}

// waited takes the wait of a reader's batch, whether its last one was behind, and whether clients were uploading when this one arrived.
// A reader counts as behind until it has caught up, because one that gets no turn at all is the furthest behind.
func (l *load) waited(lag time.Duration, wasBehind, uploads bool) {
	behind := lag >= behindAfter
	if behind && !wasBehind {
		l.lagging.Add(1)
	} else if wasBehind && !behind {
		l.lagging.Add(-1)
	}

	if uploads && int64(lag) > l.lag.Load() {
		l.lag.Store(int64(lag)) // another reader's figure may be lost, but it will have more like it
	}
	if (behind && !l.overloaded()) || (uploads && lag > tolerableLag(l.net.Period)) {
		signal(l.alarm)
	}
}

// behind reports whether requests are queueing now.
func (l *load) behind() bool { return l.lagging.Load() > 0 }

// sparing reports whether work that no round waits for should be put off.
func (l *load) sparing() bool { return l.behind() || l.overloaded() }

// surprised reports whether this gateway is overloaded, while clients still act as if it were not.
func (l *load) surprised() bool { return l.overloaded() && l.enforced.Load() == wire.Everybody }

// overloaded reports whether this gateway has too little processor time for all its clients.
func (l *load) overloaded() bool { return l.wish.Load() < wire.Everybody }

func (l *load) starved() bool { return l.wish.Load() < starvedShare }

// coreShare is how much of one core the gateway gets, as far as it knows.
func (l *load) coreShare() float64 { return math.Float64frombits(l.cores.Load()) }

// announced is the share for Answers. A starved gateway may be too slow to hear the position's.
func (l *load) announced() uint8 {
	if l.starved() {
		return uint8(min(l.share.Load(), l.wish.Load()))
	}
	return uint8(l.share.Load())
}

// letsIn enforces the draw. It refuses no client that has kept to a share which it was given.
func (l *load) letsIn(serial ticket.Serial, round uint64) bool {
	share := uint8(l.enforced.Load())
	return share == wire.Everybody || serial.Draw(round) <= share
}

// receiveShare is the replicaclient.Subscriber that follows the position's share. That is the lowest
// which a majority of the replicas have lately asked for or gone below, so that no stolen replica can silence the clients.
func (l *load) receiveShare(_ context.Context, replica netconf.ID) replicaclient.PollHandler {
	return func(answer api.PollAnswer, err error) (soon bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if err == nil {
			l.replicas[replica] = datedShare{wire.Everybody - answer.Shed, time.Now()}
		}

		shares := slices.Repeat([]uint8{wire.Everybody}, netconf.MaxReplicas)
		for _, s := range l.replicas {
			if time.Since(s.heard) < api.LoadPeriods*l.net.Period {
				shares = append(shares, s.share)
			}
		}
		slices.Sort(shares)
		share := shares[l.net.Majority(1)-1]

		l.highest[0] = max(l.highest[0], share)
		l.enforced.Store(uint32(max(l.highest[0], l.highest[1])))
		l.share.Store(uint32(share))
		return false
	}
}

// nextRound forgets the shares that no client can still be going by.
func (l *load) nextRound() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.highest = [2]uint8{l.announced(), l.highest[0]}
}

// earlyReports is how often in a round waiting requests make a gateway probe its processors.
const earlyReports = 3

// A reporter measures a gateway's rounds, and tells the replicas what it can carry.
type reporter struct {
	*Gateway
	estimate *estimate
	warning  rate.Sometimes
	lagged   int // rounds in a row in which uploads have waited too long

	// These are the totals at the start of the round that is being measured. used also has the probes since.
	used    time.Duration
	dropped uint64
	share   uint8 // what that round's clients had heard
}

// reportLoad reports once in each round, between the last round's outcomes and this round's uploads. So the
// Answers to those bring the new share. If requests begin to wait, it also reports at once, which saves a round.
func (g *Gateway) reportLoad() {
	if g.Processors == nil || g.Relay.Agreed(g.ctx) != nil {
		return
	}
	period := g.Net.Period
	r := reporter{Gateway: g, estimate: newEstimate(period), warning: rate.Sometimes{Interval: 10 * period}, used: g.Processors.Used(), share: wire.Everybody}
	probeBegins := period*4/10 - longProbe(period)

	for g.ctx.Err() == nil {
		round := g.Net.RoundAt(g.Relay.Now().Add(-probeBegins))
		quota := g.Net.At(round).GatewayQuota()
		waiting, cancel := g.Relay.Until(g.ctx, g.Net.Deadline(round).Add(probeBegins))
		for range earlyReports {
			select {
			case <-g.load.alarm:
				if waiting.Err() == nil {
					r.reportEarly(quota)
				}
			case <-waiting.Done():
			}
		}
		<-waiting.Done()
		cancel()

		m := r.measure(quota)
		m.asked = uint8(g.load.wish.Load())
		r.report(r.estimate.update(m), r.estimate.cores)
	}
}

// reportEarly asks for fewer clients, if the cores have become too few for the share that was last reported.
func (r *reporter) reportEarly(quota int) {
	isTooHigh := func(cores float64) bool {
		share := r.estimate.share(cores, quota, 0)
		return float64(share) < 0.8*float64(r.load.wish.Load()) || (share < wire.Everybody && !r.load.overloaded())
	}
	first := r.probe(shortProbe, quota)
	if !isTooHigh(first) {
		return
	}

	// A second probe shows whether the machine has only stumbled.
	second := r.probe(shortProbe, quota)
	if cores := (first + second) / 2; second < 2*first && isTooHigh(cores) {
		r.report(r.estimate.share(cores, quota, r.estimate.backlogs+1), cores)
	}
}

// measure ends a round, and begins the next.
func (r *reporter) measure(quota int) measurement {
	l := r.load
	m := measurement{share: r.share, lag: time.Duration(l.lag.Swap(0)), handshakes: int(l.handshakes.Swap(0)), quota: quota}
	r.share = l.announced()
	l.nextRound()

	// A longer queue would have held what was dropped. Most of that is repeats.
	dropped := r.Gateway.dropped()
	if m.lag >= behindAfter {
		m.lag += min(time.Duration(float64(dropped-r.dropped)*float64(requestCost)/8/l.coreShare()), r.Net.Period)
	}
	r.dropped = dropped

	r.lagged++
	if m.lag <= tolerableLag(r.Net.Period) {
		r.lagged = 0
	}
	if r.lagged > 0 || l.overloaded() {
		m.cores = r.probe(longProbe(r.Net.Period), quota)
	}
	used := r.Processors.Used()
	m.used = used - r.used
	r.used = used

	select {
	case <-l.alarm:
	default:
	}
	return m
}

func (r *reporter) probe(d time.Duration, quota int) float64 {
	cores, spent := r.Processors.Probe(r.ctx, d, enoughCores(quota, r.Net.Period))
	r.used += spent
	return cores
}

func (r *reporter) report(share uint8, cores float64) {
	r.load.wish.Store(uint32(share))
	if share == wire.Everybody {
		r.load.cores.Store(math.Float64bits(1))
		r.limitQueues(0)
	} else {
		r.load.cores.Store(math.Float64bits(min(max(cores, 0.001), 1)))
		r.limitQueues(max(cores, 0.001))
	}
	if share < wire.Everybody || r.lagged >= 2 {
		r.warning.Do(func() { r.Log.Warn("this gateway is short of processor time; give it more, or add gateways") })
	}
	r.tasks.Go(func() { r.Relay.ReportLoad(r.ctx, share) })
}

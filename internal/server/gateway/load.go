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
	// Probe keeps processors busy for a time, giving way to other work, and returns how many cores the process got.
	// It returns as soon as that is certain to be more than enough.
	Probe(ctx context.Context, d time.Duration, enough float64) (cores float64)
}

// starvedShare is the share under which a gateway spares the polls and pings that it can; see rpc.Client.SetStarved.
const starvedShare = wire.Everybody / 16

// A load is safe for concurrent use.
type load struct {
	net     *netconf.Network
	started time.Time
	alarm   chan struct{} // tells reportLoad that uploads are waiting too long

	lag      atomic.Int64  // the longest wait of an upload since the last report
	behindAt atomic.Int64  // when a request had last waited for behindAfter, since started
	wish     atomic.Uint32 // the share that was last reported
	cores    atomic.Uint64 // the bits of the last probe's result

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
	l := &load{net: n, started: time.Now(), alarm: make(chan struct{}, 1), replicas: map[netconf.ID]datedShare{}}
	l.highest = [2]uint8{wire.Everybody, wire.Everybody}
	l.wish.Store(wire.Everybody)
	l.share.Store(wire.Everybody)
	l.enforced.Store(wire.Everybody)
	l.cores.Store(math.Float64bits(1))
	return l
}

// waited takes the longest waits in a batch: that of any request, and that of a long one.
func (l *load) waited(any, long time.Duration) {
	if any >= behindAfter {
		l.behindAt.Store(int64(time.Since(l.started)))
	}
	if int64(long) > l.lag.Load() {
		l.lag.Store(int64(long)) // another reader's figure may be lost, but it will have more like it
		if long > tolerableLag(l.net.Period) {
			signal(l.alarm)
		}
	}
}

// behind reports whether requests are queueing now.
func (l *load) behind() bool {
	at := time.Duration(l.behindAt.Load())
	return at != 0 && time.Since(l.started)-at < behindAfter
}

// overloaded reports whether this gateway has too little processor time for all its clients.
func (l *load) overloaded() bool { return l.wish.Load() < wire.Everybody }

func (l *load) starved() bool { return l.wish.Load() < starvedShare }

// coreShare is how much of one core the gateway gets, as far as it knows.
func (l *load) coreShare() float64 { return math.Float64frombits(l.cores.Load()) }

func (l *load) announced() uint8 { return uint8(l.share.Load()) }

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

// reportLoad reports once in each round, between the last round's outcomes and this round's uploads. So the
// Answers to those bring the new share. If uploads begin to wait, it also reports at once, which saves a round.
func (g *Gateway) reportLoad() {
	if g.Processors == nil || g.Relay.Agreed(g.ctx) != nil {
		return
	}
	l := g.load
	period := g.Net.Period
	e := newEstimate(period)
	warning := rate.Sometimes{Interval: 10 * period}
	var probed time.Duration // the processor time of the probes
	used := g.Processors.Used()

	probe := func(quota int) float64 {
		before := g.Processors.Used()
		cores := g.Processors.Probe(g.ctx, probeTime(period), enoughCores(quota, period))
		if !l.behind() {
			probed += g.Processors.Used() - before
		}
		return cores
	}
	report := func(share uint8, cores float64) {
		l.wish.Store(uint32(share))
		l.cores.Store(math.Float64bits(1))
		if share < wire.Everybody {
			l.cores.Store(math.Float64bits(min(max(cores, 0.001), 1)))
			warning.Do(func() {
				g.Log.Warn("this gateway is short of processor time, and asks for fewer clients in each round; give it more, or add gateways")
			})
		}
		g.tasks.Go(func() { g.Relay.ReportLoad(g.ctx, share) })
	}

	for share := l.announced(); g.ctx.Err() == nil; {
		round := g.Net.RoundAt(g.Relay.Now().Add(-period * 3 / 10))
		quota := g.Net.At(round).GatewayQuota()
		waiting, cancel := g.Relay.Until(g.ctx, g.Net.Deadline(round).Add(period*3/10))
		select {
		case <-l.alarm:
			cores := probe(quota)
			report(min(e.share(cores, quota), uint8(l.wish.Load())), cores)
		case <-waiting.Done():
		}
		<-waiting.Done()
		cancel()

		m := measurement{share: share, lag: time.Duration(l.lag.Swap(0)), quota: quota}
		select {
		case <-l.alarm:
		default:
		}
		now := g.Processors.Used()
		m.used = now - used - probed
		used = now
		probed = 0
		share = l.announced() // what the clients of the next round have heard
		l.nextRound()

		if m.lag > tolerableLag(period) || l.overloaded() {
			m.cores = probe(quota)
		}
		report(e.update(m), m.cores)
	}
}

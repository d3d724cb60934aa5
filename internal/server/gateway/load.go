package gateway

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
// Once in each round, a gateway works out the share that it could carry (package overload), and tells the replicas (report.go).
// The median of those is the position's share (replica/throttle.go), which comes back in their answers to its polls.

// starvedShare is the share under which a gateway spares the polls and pings that it can; see rpc.Client.SetStarved.
const starvedShare = wire.Everybody / 16

// provingRounds is for how many reports a gateway goes on proving denials after it was starved.
const provingRounds = 4

// tolerableLag is the longest wait of an upload that makes few clients repeat theirs.
func tolerableLag(period time.Duration) time.Duration { return max(period/20, 2*behindAfter) }

// fraction is the part of all clients that a share lets in.
func fraction(share uint8) float64 { return (float64(share) + 1) / (wire.Everybody + 1) }

func shareOf(fraction float64) uint8 {
	return uint8(min(max(fraction*(wire.Everybody+1)-1, 0), wire.Everybody))
}

// A load is safe for concurrent use.
type load struct {
	now  func() time.Time // the position's clock
	net  *netconf.Network
	link linkState

	lookDue atomic.Pointer[time.Time] // when the reporter should next wake, or should last have

	taken         atomic.Int64  // uploads, since the upload time began
	refused       atomic.Int64  // those of them that a jam kept out
	handshakes    atomic.Int64  // since the last deadline
	lagged        atomic.Bool   // a batch has waited too long, likewise
	lagging       atomic.Int32  // readers of requests whose last batch had waited for behindAfter
	laggingHellos atomic.Int32  // and of handshakes
	cores         atomic.Uint64 // the bits of a float64; zero unless the gateway is overloaded
	wish          atomic.Uint32 // the share that was last reported
	wasStarved    atomic.Int32  // counts the reports until it is long since the gateway was starved
	justCut       atomic.Bool   // it has just fallen, and the position may not have followed yet

	overdue  atomic.Bool   // one of the last two rounds had not ended when the next one's uploads began
	cutOff   atomic.Bool   // it has not heard a majority of the replicas in the last quarter of a period
	share    atomic.Uint32 // the position's
	enforced atomic.Uint32 // the highest share that a client may have heard for a round that is open

	crowd atomic.Uint32 // a wire.Count; see countCrowd

	mu       sync.Mutex
	replicas map[netconf.ID]datedShare
	highest  [2]uint8 // of share since the last report, and in the round before
}

type datedShare struct {
	share uint8
	mixed api.Mixed
	heard time.Time
}

func newLoad(n *netconf.Network, now func() time.Time) *load {
	l := &load{net: n, now: now, replicas: map[netconf.ID]datedShare{}}
	l.highest = [2]uint8{wire.Everybody, wire.Everybody}
	l.wish.Store(wire.Everybody)
	l.share.Store(wire.Everybody)
	l.enforced.Store(wire.Everybody)
	return l
}

// waited takes the wait of a reader's batch, and whether its last one was behind.
// A reader counts as behind until it has caught up, because one that gets no turn at all is the furthest behind.
func (l *load) waited(lag time.Duration, wasBehind, forHellos bool) {
	if lag > tolerableLag(l.net.Period) {
		l.lagged.Store(true)
	}

	readers := &l.lagging
	if forHellos {
		readers = &l.laggingHellos
	}
	behind := lag >= behindAfter
	if behind && !wasBehind {
		readers.Add(1)
	} else if wasBehind && !behind {
		readers.Add(-1)
	}
}

// behind reports whether requests or handshakes are queueing now.
func (l *load) behind() bool { return l.lagging.Load()+l.laggingHellos.Load() > 0 }

// sparing reports whether work that no round waits for should be put off.
func (l *load) sparing() bool { return l.behind() || l.overloaded() }

// surprised reports whether this gateway is overloaded, while clients still act as if it were not.
func (l *load) surprised() bool { return l.overloaded() && l.enforced.Load() == wire.Everybody }

// overloaded reports whether this gateway has too little processor time for all its clients.
func (l *load) overloaded() bool { return l.cores.Load() != 0 }

// strained reports whether it is overloaded, or its link is congested.
func (l *load) strained() bool { return l.overloaded() || l.link.congested.Load() }

// positionIsStrained reports whether most gateways are strained. One that cannot hear the replicas must assume so.
func (l *load) positionIsStrained() bool { return l.share.Load() < wire.Everybody || l.cutOff.Load() }

func (l *load) starved() bool { return l.overloaded() && l.wish.Load() < starvedShare }

// coreShare is how much of one core the gateway gets, as far as it knows.
func (l *load) coreShare() float64 {
	return min(cmp.Or(math.Float64frombits(l.cores.Load()), 1), 1)
}

// provesDenials reports whether a client could hardly get a second gateway's word. That holds for a few rounds after a
// gateway was starved, since its relief may be brief. It also holds while the reporter is too slow to find the overload.
func (l *load) provesDenials() bool {
	due := l.lookDue.Load()
	overdue := due != nil && time.Since(*due) > max(l.net.Period/8, 2*probes*probeTime)
	return overdue || l.overloaded() || l.wasStarved.Load() > 0
}

// setWish follows setCores. Only an overloaded gateway acts at once on its own wish, since a slow link may be only this machine's.
func (l *load) setWish(share uint8) {
	if before := l.wish.Swap(uint32(share)); l.overloaded() && float64(share) < 0.9*float64(before) {
		l.justCut.Store(true)
	}
	l.wasStarved.Store(max(l.wasStarved.Load()-1, 0))
	if l.starved() {
		l.wasStarved.Store(provingRounds)
	}
}

// announced is the share for Answers. A starved gateway, or one on a full link, may not hear the position's. And the
// clients that have just been left out ask for keys at once, so they would all upload again before it had fallen.
func (l *load) announced() uint8 {
	if l.starved() || l.justCut.Load() || (l.cutOff.Load() && l.link.congested.Load()) {
		return uint8(min(l.share.Load(), l.wish.Load()))
	}
	if l.strained() { // this leaves nobody out, and makes clients spare the gateway
		return uint8(min(l.share.Load(), api.Congested))
	}
	return uint8(l.share.Load())
}

// letsIn enforces the draw. It refuses no client that has kept to a share which it was given, unless one of
// the last two rounds was overdue. Its Outcomes have then told nobody of a cut, and this round would be lost as well.
func (l *load) letsIn(serial ticket.Serial, round uint64) bool {
	share := uint8(l.enforced.Load())
	if l.overdue.Load() {
		share = uint8(l.share.Load())
	}
	return share >= api.Congested || serial.Draw(round) <= share
}

// receiveShare is the replicaclient.Subscriber that follows the position's share. That is the lowest
// which a majority of the replicas have lately asked for or gone below, so that no stolen replica can silence the clients.
func (l *load) receiveShare(_ context.Context, replica netconf.ID) replicaclient.PollHandler {
	return func(answer api.PollAnswer, err error) (soon bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if err == nil {
			l.replicas[replica] = datedShare{wire.Everybody - answer.Shed, answer.Mixed, time.Now()}
		}
		l.crowd.Store(uint32(l.countCrowd()))

		shares := slices.Repeat([]uint8{wire.Everybody}, netconf.MaxReplicas)
		fresh := 0
		for _, s := range l.replicas {
			if time.Since(s.heard) < max(l.net.Period/4, 3*replicaclient.PollInterval) {
				fresh++
			}
			if time.Since(s.heard) < api.LoadPeriods*l.net.Period {
				shares = append(shares, s.share)
			}
		}
		l.cutOff.Store(fresh < l.net.Majority(1))
		slices.Sort(shares)
		share := shares[l.net.Majority(1)-1]

		l.highest[0] = max(l.highest[0], share)
		l.enforced.Store(uint32(max(l.highest[0], l.highest[1])))
		l.share.Store(uint32(share))
		return false
	}
}

// mixed returns how a round went, if a majority of the replicas have said. A majority have found it at least
// so late, and with at most so many uploads, so that no stolen replica can make the gateway shed clients.
func (l *load) mixed(round uint64) (_ api.Mixed, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var latencies []float64
	var uploads []int
	for _, s := range l.replicas {
		if s.mixed.Round == round && s.mixed.Latency > 0 {
			latencies = append(latencies, min(s.mixed.Latency, 1))
			uploads = append(uploads, s.mixed.Uploads)
		}
	}

	majority := l.net.Majority(1)
	if len(uploads) < majority {
		return api.Mixed{}, false
	}
	slices.Sort(latencies)
	slices.Sort(uploads)
	return api.Mixed{Round: round, Latency: latencies[len(latencies)-majority], Uploads: uploads[majority-1]}, true
}

// nextRound forgets the shares that no client can still be going by.
func (l *load) nextRound() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.justCut.Store(false)
	l.highest = [2]uint8{l.announced(), l.highest[0]}
}

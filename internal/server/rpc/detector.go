package rpc

import (
	"context"
	"errors"
	"math"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// PingPath gets an empty answer from every Mux, to any authenticated caller.
const PingPath = "/echo"

const (
	// A watched peer is pinged every minPingInterval, unless it has just answered a call. With many
	// watched peers the interval grows, so that a node sends one ping in pingSpacing at most.
	minPingInterval = 200 * time.Millisecond
	pingSpacing     = 15 * time.Millisecond

	// A ping's timeout is minPingTimeout, which allows for one TCP retransmission, plus twice the
	// slowest recent round trip. A mean would not do: servers are idle for most of a period, and
	// only their round trips in the busy seconds matter. So the slowest one is remembered for a
	// few periods.
	minPingTimeout    = 300 * time.Millisecond
	maxPingTimeout    = 1300 * time.Millisecond
	roundTripHalfLife = time.Minute

	// A timer that runs this late shows that this node was paused, or is short of processor time.
	starvedAfter = minPingTimeout / 2
)

// A detector is a node's failure detector. It suspects a peer that has answered nothing, not even
// a ping, for an adaptive timeout. Only answers count, and not heartbeats: behind a one-way
// partition a peer would send those for ever, on calls that it cannot finish. It also suspects a peer
// whose last answer to a ping was ErrImpaired, and one that other nodes suspect (findings.go).
//
// It pings a peer only while somebody watches it. A hedged request does so while it has another
// node to turn to. A suspicion cancels no call, so a false one costs only duplicate work.
type detector struct {
	mu      sync.Mutex
	ping    func(context.Context, netconf.ID) error
	spacing time.Duration // the least mean time between two pings
	peers   map[netconf.ID]*peerState
	watched int // how many peers have watchers
}

type peerState struct {
	id        netconf.ID
	watchers  map[*watcher]bool
	direct    int       // how many of the watchers want this node's own pings, whatever others have found
	unwatched time.Time // when the last watcher left

	quietSince time.Time // the last answer, or the first watcher's arrival if that is later
	firstPing  time.Time // when the first ping of a silence was sent
	suspected  bool
	impaired   bool
	pinging    bool
	pingEnded  time.Time
	pingFailed bool

	slowest   time.Duration // the slowest recent round trip, as of slowestAt
	slowestAt time.Time

	judged       bool // a finding has been adopted
	adopted      Finding
	adoptedUntil time.Time

	timer *time.Timer // runs check
	due   time.Time
}

type watcher struct {
	ctx     context.Context // for pings
	changed chan<- struct{}
}

func (w *watcher) notify() {
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

func newDetector(ping func(context.Context, netconf.ID) error) *detector {
	return &detector{ping: ping, spacing: pingSpacing, peers: map[netconf.ID]*peerState{}}
}

// watch monitors a peer until stop is called. When the peer becomes suspected, it sends on
// changed without blocking.
func (d *detector) watch(ctx context.Context, id netconf.ID, changed chan<- struct{}) (stop func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.peer(id)

	w := &watcher{ctx, changed}
	p.watchers[w] = true
	if len(p.watchers) == 1 {
		d.watched++
		p.suspected = p.suspected && p.recentlyWatched()
		p.impaired = p.impaired && p.recentlyWatched()
		p.quietSince = time.Now()
		d.schedule(p)
	}

	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(p.watchers, w)
		if len(p.watchers) == 0 {
			d.watched--
			p.unwatched = time.Now()
			p.timer.Stop()
		}
	}
}

// watchDirectly is watch for a caller that depends on its own link to the peer, or must be the first to know.
func (d *detector) watchDirectly(ctx context.Context, id netconf.ID, changed chan<- struct{}) (stop func()) {
	unwatch := d.watch(ctx, id, changed)
	count := func(by int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.peers[id].direct += by
		d.schedule(d.peers[id])
	}

	count(+1)
	return func() {
		unwatch()
		count(-1)
	}
}

// suspects reports whether a peer is suspected.
func (d *detector) suspects(id netconf.ID) bool {
	silent, impaired := d.verdict(id)
	return silent || impaired
}

// verdict says why a peer is suspected, if it is.
func (d *detector) verdict(id netconf.ID) (silent, impaired bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.peers[id]
	switch {
	case p == nil:
		return false, false
	case len(p.watchers) == 0 && !p.recentlyWatched():
		return false, p.standing().Suspected
	default:
		return p.suspected, p.impaired || p.standing().Suspected
	}
}

// heard records that a peer has sent an answer, or part of one.
func (d *detector) heard(id netconf.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.peers[id]
	if p == nil {
		return
	}

	p.quietSince = time.Now()
	if p.suspected {
		p.suspected = false
		d.schedule(p)
	}
}

// allowance is how much longer than usual an overdue answer from a peer is waited for. When all
// servers are overloaded, their round trips grow, and so hedging slows down.
func (d *detector) allowance(id netconf.ID) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if p := d.peers[id]; p != nil {
		return 2 * max(p.roundTrip(), p.standing().RoundTrip)
	}
	return 0
}

// The caller of the next seven methods holds d.mu.

func (d *detector) peer(id netconf.ID) *peerState {
	p := d.peers[id]
	if p == nil {
		p = &peerState{id: id, watchers: map[*watcher]bool{}}
		p.timer = time.AfterFunc(minPingInterval, func() { d.check(p) })
		d.peers[id] = p
	}
	return p
}

// recentlyWatched reports whether a suspicion still stands after the last watcher has left. It does
// for a while, so that each stage of a round need not wait for the same dead node.
func (p *peerState) recentlyWatched() bool { return time.Since(p.unwatched) < idleTimeout }

// roundTrip is the slowest recent one, or zero if none has been measured.
func (p *peerState) roundTrip() time.Duration {
	halvings := float64(time.Since(p.slowestAt)) / float64(roundTripHalfLife)
	return time.Duration(float64(p.slowest) * math.Exp2(-halvings))
}

func (p *peerState) timeout() time.Duration {
	if p.slowestAt.IsZero() {
		return maxPingTimeout // the first ping needs a handshake, at a time when many others do
	}
	return min(minPingTimeout+2*p.roundTrip(), maxPingTimeout)
}

func (d *detector) pingInterval() time.Duration {
	return max(minPingInterval, time.Duration(d.watched)*d.spacing)
}

// deadlines returns when a peer is to be pinged, and when suspected, if it stays silent.
func (d *detector) deadlines(p *peerState) (ping, suspect time.Time) {
	// Pings leave together, on a tick of the clock, because that takes less processor time.
	interval := d.pingInterval()
	tickAfter := func(t time.Time) time.Time { return t.Add(t.Add(interval * 3 / 2).Truncate(interval).Sub(t)) }

	// While others vouch for the peer, its silence has not begun.
	quietSince := p.quietSince
	if p.direct == 0 && !p.suspected && !p.impaired && p.adoptedUntil.After(quietSince) {
		quietSince = p.adoptedUntil
	}

	ping = tickAfter(quietSince)
	suspect = ping.Add(p.timeout())
	if p.firstPing.After(ping) { // the interval may have shrunk since that ping was scheduled
		suspect = p.firstPing.Add(p.timeout())
	}
	if p.pingEnded.After(quietSince) {
		ping = tickAfter(p.pingEnded)
	}
	return ping, suspect
}

// schedule sets a watched peer's timer for the first deadline that applies.
func (d *detector) schedule(p *peerState) {
	ping, suspect := d.deadlines(p)
	switch {
	case len(p.watchers) == 0, p.pinging && p.suspected:
		p.timer.Stop()
		return
	case p.pinging:
		p.due = suspect
	case p.suspected, ping.Before(suspect):
		p.due = ping
	default:
		p.due = suspect
	}
	if now := time.Now(); p.due.Before(now) {
		p.due = now
	}
	p.timer.Reset(time.Until(p.due))
}

// check pings or suspects a peer, if it is time to.
func (d *detector) check(p *peerState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	ping, _ := d.deadlines(p)

	// If this timer is late, this node was paused or starved, and may have answers that it has
	// not read yet. So the peer gets a whole new timeout.
	if now.Sub(p.due) > starvedAfter {
		p.quietSince = now
	}

	for w := range p.watchers {
		if !p.pinging && !now.Before(ping) {
			p.pinging = true
			if !p.firstPing.After(p.quietSince) {
				p.firstPing = now
			}
			go d.measure(w.ctx, p, d.ping)
		}
		if _, suspect := d.deadlines(p); !now.Before(suspect) {
			p.suspected = true
			w.notify()
		}
	}
	d.schedule(p)
}

// measure pings a peer once, and records the round trip.
func (d *detector) measure(ctx context.Context, p *peerState, ping func(context.Context, netconf.ID) error) {
	// A handshake takes several round trips, and would lengthen the timeout for minutes.
	var start atomic.Pointer[time.Time]
	start.Store(new(time.Now()))
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { start.Store(new(time.Now())) },
	})
	err := ping(ctx, p.id)
	impaired := errors.Is(err, ErrImpaired)
	answered := err == nil || impaired
	took := time.Since(*start.Load())

	d.mu.Lock()
	defer d.mu.Unlock()
	// The end of an outage says nothing about how a working peer answers. Nor does a ping that
	// outlasted its own timeout, which means that this node was paused.
	if answered && !p.pingFailed && took < idleTimeout {
		p.slowest = max(min(took, maxPingTimeout), p.roundTrip())
		p.slowestAt = time.Now()
	}
	if answered {
		p.impaired = impaired
	}
	if impaired {
		for w := range p.watchers {
			w.notify()
		}
	}
	p.pinging = false
	p.pingFailed = !answered
	p.pingEnded = time.Now()
	d.schedule(p)
}

// ping returns nil or ErrImpaired if a node answers at all.
func (c *Client) ping(ctx context.Context, id netconf.ID) error {
	return c.pingWith(ctx, Call{To: id, Path: PingPath})
}

func (c *Client) pingWith(ctx context.Context, call Call) error {
	_, err := c.Do(ctx, call)
	if status, answered := errors.AsType[Status](err); answered && status != ErrImpaired {
		return nil
	}
	return err
}

// Watch monitors a node until ctx ends. If the node falls silent, a later hedged request
// need not wait for it.
func (c *Client) Watch(ctx context.Context, id netconf.ID) {
	defer c.detector.watchDirectly(ctx, id, nil)()
	<-ctx.Done()
}

// AwaitSuspicion monitors a node, and returns true once it is suspected, or false when ctx ends.
func (c *Client) AwaitSuspicion(ctx context.Context, id netconf.ID) bool {
	changed := make(chan struct{}, 1)
	defer c.detector.watchDirectly(ctx, id, changed)()
	for !c.Suspects(id) {
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Suspects reports whether a node is suspected. Only a node that is monitored can become so.
func (c *Client) Suspects(id netconf.ID) bool { return c.detector.suspects(id) }

// DoUnlessSuspected is Do for a caller that makes many calls to one node. It monitors the node
// while it waits, and fails at once if the node is already suspected. So a silent node holds up
// the first calls only. An impaired node is still asked, since it can serve what it has stored.
func (c *Client) DoUnlessSuspected(ctx context.Context, call Call) ([]byte, error) {
	if silent, _ := c.detector.verdict(call.To); silent {
		return nil, errSilent
	}
	if !c.isSelf(call.To) {
		defer c.detector.watchDirectly(ctx, call.To, nil)()
	}
	return c.Do(ctx, call)
}

package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A gateway that is short of processor time sheds load, so that it can finish what it has begun. A client
// that is left out of a round by chance costs more than one that is served, since it retries and claims.
// So the gateway sheds whole clients, before they upload: it gives each round's announcement to only a
// share of them, and tells the others that it is busy. It never sheds an ordinary Claim, nor an upload that
// could still be in its round.
//
// The share falls while a socket's queue is standing, which means that its reader does not keep
// up. It rises at all other times. A flood makes queues stand too, and must not be able to keep
// clients out that way. So the share has a floor, which follows from how fast the gateway reads and from
// its quota, and not from what anyone sends. The floor of a gateway that is fast enough for its quota is 1.

const (
	// A queue is standing if its reader has been behind for three quarters of a sample of this length.
	sampleTime = 500 * time.Millisecond
	// A reader that gets to no batch for longestGap was paused or blocked, which says nothing about its rate.
	// If that happens again before it has caught up, it is the rate.
	longestGap = 1500 * time.Millisecond

	// readsPerClient is how many requests a gateway must be able to read in a period, for each client that
	// it is sure to let in. A client sends two. But uploads come in a third of the period, outcomes take
	// time too, and a standing queue holds many requests that are cheap to drop.
	readsPerClient = 16
	// A request over TLS, and a handshake, cost about as much as so many datagrams.
	streamReads    = 2
	handshakeReads = 32
	// A gateway that uses this much processor time could have read a request, whatever it did instead.
	// That takes about half as long.
	readCost = 20 * time.Microsecond
	// A busy gateway gives handshakes a quarter of its time, and accepts at least minHandshakes a second.
	// It may save up maxCatchUp of that, because its waits last much longer than they should.
	handshakesDivisor = 4
	minHandshakes     = 4

	// The share changes like TCP's congestion window. These are rates of exponential change in a period. It
	// falls while a queue stands. It then rises quickly to safePart of what it was before. Above that it rises
	// at a rate that starts at slowRise, and grows by as much in each period.
	fall      = 2
	quickRise = 1.1
	slowRise  = 0.05
	safePart  = 0.6

	// The overload is over once no datagram has waited for lagLimit in a whole period. A gateway that is
	// still short of processor time lags at the peaks of each round, even with a small share.
	lagLimit = 2 * behindAfter

	// While the gateway is busy, its queues hold what it can read in longestQueue, or else minQueue datagrams.
	// It would otherwise spend its time on requests whose answers come too late.
	longestQueue = time.Second
	minQueue     = 4 * batchSize

	// A gateway is starved once its floor is under starvedFloor, and its share has fallen under starvedShare.
	// The floor alone does not show that, because one short pause can make it seem low.
	starvedShare = 0.25
	starvedFloor = 0.5 / readsPerClient
	// busyPatience is for how many periods after a deadline a busy gateway tells a Claim to wait.
	busyPatience = 4

	// ownTurns is how many turns a busy gateway's other goroutines get for each batch of new requests.
	// They get no more after longestWay, because only reading shows the gateway that it is still behind.
	ownTurns   = 16
	longestWay = time.Second
	// So many datagrams that are dropped unopened cost as much as one request, and so many accepted
	// connections as much as one batch. Most of those have been given up, and the handshakes have their own pace.
	dropsPerRead    = 8
	acceptsPerBatch = 16

	// turnRounds is for how many rounds in a row a client is let in or turned away.
	turnRounds = 4
)

// An overload is a gateway's measure of how many clients it can serve. It is safe for concurrent use.
type overload struct {
	period     time.Duration
	warning    rate.Sometimes
	handshakes *rate.Limiter

	busy        atomic.Bool  // the share is below 1
	streamReads atomic.Int64 // counts the work of TLS connections, in requests
	datagrams   atomic.Int64 // counts those that have been read

	mu      sync.Mutex
	safe    float64   // the share up to which it rises quickly
	lowest  float64   // the share when a queue last stood
	stoodAt time.Time // when that was

	claimedAt time.Time // when it last read a Claim for a closed round, while it was busy

	laggedAt   time.Time // when a queue last stood, or a datagram had waited for lagLimit
	speed      float64   // requests a second, as a moving average
	measuredAt time.Time // when that had its last sample
	floor      float64   // what follows from it
}

func newOverload(period time.Duration) *overload {
	return &overload{
		period:     period,
		warning:    rate.Sometimes{Interval: 10 * period},
		handshakes: rate.NewLimiter(minHandshakes, minHandshakes*int(maxCatchUp.Seconds())),
	}
}

// share returns the part of all clients that may be let in.
func (o *overload) share() float64 {
	if !o.busy.Load() {
		return 1
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	share := o.shareAt(time.Now())
	o.busy.Store(share < 1)
	return share
}

func (o *overload) isBusy() bool { return o.share() < 1 }

// shareAt needs o.mu.
func (o *overload) shareAt(t time.Time) float64 {
	if !o.busy.Load() {
		return 1
	}
	// A queue may stand at only one time of each round, so it takes a while to see that it has stopped.
	calm := max(float64(t.Sub(o.stoodAt))/float64(o.period)-0.5, 0)
	quick := min(calm, max(math.Log(o.safe/o.lowest), 0)/quickRise)
	slow := calm - quick
	return min(o.lowest*math.Exp(quickRise*quick+slowRise*(slow+slow*slow/2)), 1)
}

// stood records that the queues have stood for a time, while the gateway read so many requests a second.
func (o *overload) stood(d time.Duration, speed float64, quota int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	if now.Sub(o.measuredAt) < o.period {
		speed = o.speed + (speed-o.speed)*min(float64(d)/float64(o.period)*2, 1)
	}
	o.speed = speed
	o.measuredAt = now
	o.floor = speed * o.period.Seconds() / readsPerClient / float64(quota)

	handshakes := max(speed/handshakeReads/handshakesDivisor, minHandshakes)
	o.handshakes.SetLimit(rate.Limit(handshakes))
	o.handshakes.SetBurst(int(handshakes * maxCatchUp.Seconds()))
	o.lower(now, d)
}

// lower lets the share fall for a time that has just ended. It needs o.mu.
func (o *overload) lower(now time.Time, d time.Duration) {
	share := o.shareAt(now)
	if share == 1 || now.Sub(o.stoodAt) > o.period {
		o.safe = share * safePart
	}

	o.lowest = min(max(share*math.Exp(-fall*float64(d)/float64(o.period)), o.floor), 1)
	o.stoodAt = now
	o.laggedAt = now
	o.busy.Store(o.lowest < 1)
}

// waited records how long the oldest datagram of a batch has waited, and may end the overload. Only
// readers do that, because a gateway that has been paused has seen no lag either.
func (o *overload) waited(d time.Duration) {
	if !o.busy.Load() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	switch now := time.Now(); {
	case d > longestGap:
		// The readers may be so starved that they take no sample. The floor then stays as it is.
		o.lower(now, min(d, now.Sub(o.stoodAt)))
	case d >= lagLimit:
		o.laggedAt = now
	case now.Sub(o.laggedAt) >= o.period:
		o.busy.Store(false)
	}
}

// starved reports whether the gateway is so slow that its own calls would time out, and take all its time.
func (o *overload) starved() bool {
	if o.share() >= starvedShare {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.floor < starvedFloor
}

// claimed records a Claim for a round that has closed.
func (o *overload) claimed() {
	if !o.busy.Load() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.claimedAt = time.Now()
}

// hasClaims reports whether some client still lacks an outcome. Claims are repeated within two periods.
func (o *overload) hasClaims() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Since(o.claimedAt) < 2*o.period
}

// letsIn reports whether a client may have a round's announcement. All gateways make the same draw, so
// asking several gains a client only the largest of their shares. The draw is new every turnRounds
// rounds, or two partners might never be in the same round. It changes for all clients at once, since an
// observer could recognise a client by a rhythm of its own.
func (g *Gateway) letsIn(serial ticket.Serial, round uint64) bool {
	share := g.overload.share()
	if share == 1 {
		return true
	}
	if wire.State(g.state.Load()) != wire.Slow {
		return false // it could not answer for more onions
	}
	draw := sha256.Sum256(binary.BigEndian.AppendUint64(serial[:], round/turnRounds))
	return float64(binary.BigEndian.Uint32(draw[:])) < share*(1<<32)
}

// giveWay is called between batches of new requests. A busy gateway first gets on with the work that it has
// taken on already. That has many short steps, such as those of a call to a worker, and Go would give
// each of them only as many turns as it gives to reading more.
func (g *Gateway) giveWay() {
	if !g.overload.isBusy() {
		return
	}
	began := time.Now()
	for turn := 0; turn < ownTurns && time.Since(began) < longestWay; turn++ {
		runtime.Gosched()
	}
}

// paceHandshakes is called between accepting one connection and the next. Clients whose datagrams go
// unanswered make handshakes, which would leave a busy gateway no time for anything else.
func (g *Gateway) paceHandshakes() {
	g.overload.streamReads.Add(handshakeReads)
	if !g.overload.isBusy() {
		return
	}
	g.overload.handshakes.Wait(g.ctx)
}

// A queueLimiter is a Socket whose queue can be shortened. What the kernel drops costs the gateway nothing.
type queueLimiter interface {
	// LimitQueue makes the queue hold about so many datagrams. Zero restores its full length.
	LimitQueue(datagrams int)
}

// A lengthFilter is a Socket that can drop datagrams by their length, before they enter its queue.
type lengthFilter interface {
	// KeepOnly drops the datagrams of every other length. Zero keeps all again.
	KeepOnly(length int)
}

// A queueWatch tells the gateway when a socket's queue is standing. It belongs to the socket's reader.
type queueWatch struct {
	gateway    *Gateway
	socket     Socket
	limited    bool
	onlyClaims bool // see keepOnlyClaims

	lastBatch time.Time
	paused    bool // after the last batch
	stopped   bool // for over longestGap, and it has been behind ever since

	// These are of the sample that is being taken.
	from        time.Time
	behind      time.Duration // for how long requests waited for the reader
	reads       int           // in that time
	streamReads int64         // the gateway's count at the start
	used        time.Duration // and its processor time
}

// note takes each batch that has been read.
func (w *queueWatch) note(batch []Datagram) {
	g := w.gateway
	if len(batch) > 0 {
		g.overload.waited(batch[0].Age)
		g.overload.datagrams.Add(int64(len(batch)))
	}
	if w.limited && !g.overload.isBusy() {
		w.limit(0)
	}
	if len(batch) < batchSize {
		w.keepOnlyClaims(false)
	}

	now := time.Now()
	gap := now.Sub(w.lastBatch)
	behind := len(batch) == batchSize && batch[0].Age >= behindAfter
	w.stopped = w.stopped && behind
	if gap > longestGap && !w.stopped {
		w.stopped = behind
		w.restart(now)
	} else if behind {
		waited := min(gap, batch[0].Age)
		if w.paused {
			waited -= min(waited, longReadPause)
		}
		w.behind += waited
		w.reads += len(batch)
	}
	w.lastBatch = now
	w.paused = len(batch) < batchSize

	if passed := now.Sub(w.from); passed >= sampleTime {
		stood := w.behind >= passed*3/4
		if stood {
			w.report()
		}
		w.keepOnlyClaims(stood && g.overload.starved() && g.overload.hasClaims())
		w.restart(now)
	}
}

// report passes on a sample in which the queue stood.
func (w *queueWatch) report() {
	g := w.gateway
	sockets := len(g.Sockets) // they share the processors, and the senders, about equally
	reads := float64(w.reads*sockets) + float64(g.overload.streamReads.Load()-w.streamReads)
	g.stood(w.behind/time.Duration(sockets), reads/w.behind.Seconds(), g.coresSince(w.from, w.used))
	if g.overload.isBusy() {
		w.limit(max(int(float64(w.reads)*float64(longestQueue)/float64(w.behind)), minQueue))
	}
}

// stood records that a queue has stood for a time, while the gateway read so many requests a second
// on so many cores. Strangers can cause work that is no request, but they cannot take cores away.
func (g *Gateway) stood(d time.Duration, speed, cores float64) {
	g.overload.stood(d, max(speed, cores/readCost.Seconds()), g.Net.Newest().GatewayQuota())
	if g.overload.isBusy() {
		g.overload.warning.Do(func() {
			g.Log.Warn("this gateway is short of processor time, and lets only some clients into each round; give it more, or add gateways")
		})
	}
}

func (g *Gateway) processorTime() time.Duration {
	if g.ProcessorTime == nil {
		return 0
	}
	return g.ProcessorTime()
}

// coresSince returns how many cores the gateway has kept busy since a time, when it had used so much.
func (g *Gateway) coresSince(from time.Time, used time.Duration) float64 {
	return float64(g.processorTime()-used) / float64(time.Since(from))
}

func (w *queueWatch) restart(now time.Time) {
	w.from = now
	w.behind = 0
	w.reads = 0
	w.streamReads = w.gateway.overload.streamReads.Load()
	w.used = w.gateway.processorTime()
}

func (w *queueWatch) limit(datagrams int) {
	if socket, ok := w.socket.(queueLimiter); ok {
		socket.LimitQueue(datagrams)
	}
	w.limited = datagrams > 0
}

// keepOnlyClaims gives the whole queue to Claims, or ends that. A full queue takes a random sample of what
// clients send, which is mostly Polls, and a starved gateway turns nearly all of those away. The filter
// goes as soon as the queue is empty, so other requests get whatever time the Claims leave.
func (w *queueWatch) keepOnlyClaims(only bool) {
	socket, ok := w.socket.(lengthFilter)
	if !ok || only == w.onlyClaims {
		return
	}

	w.onlyClaims = only
	if only {
		socket.KeepOnly(wire.ClaimDatagram)
	} else {
		socket.KeepOnly(0)
	}
}

package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// A gateway can make a round's responses faster than its machine can send them, and the machine then drops the excess
// without telling the sender. Each of those clients asks again, which costs several times as much. So all responses
// that come in bulk keep to one pace, in a strict order of priority. The gateway finds the pace from the kernel:
//
//   - A packet in an interface's queue is charged to its socket. Responses wait while that queue is long (back pressure).
//   - A tunnel hides its queue, and shows only a count of drops. When that rises, the gateway lowers its rate,
//     which then grows again with each response.
//
// Immediate answers never wait. They lengthen the queue, so the other responses make room for them.

// A priority is a place in that order. Responses wait while any of an earlier one are being sent.
type priority uint8

const (
	receipt     priority = iota // Answers to admitted uploads, which clients would soon repeat
	firstCopy                   // outcomes that no other gateway sends
	claimedCopy                 // outcomes for late claims, and for hedged ones whose other gateway may have failed
	secondCopy                  // outcomes that nearly all clients already have
	priorities
)

const (
	// maxUnsent is in bytes of the kernel's memory. It is about 150 outcomes.
	maxUnsent = 128 << 10
	// On a slow link so many take longer than TCP waits for an acknowledgement, and every connection then sends
	// its packets again. So while the queue outlasts the longest look, its room shrinks, down to minUnsent.
	minUnsent = maxUnsent / 4
	// maxUnsentWait is the longest wait for a queue that gets no shorter. The answers to a flood could otherwise stop the outcomes.
	maxUnsentWait = 100 * time.Millisecond
	// The time between two looks at a long queue follows the link's speed, within these bounds.
	minLook, maxLook = 250 * time.Microsecond, 16 * time.Millisecond

	// maxClaimsAhead is how long late claims may hold up second copies, after which the two take turns. Anybody can invent
	// claims without end, and a round's table stays in memory until its last copy has left.
	maxClaimsAhead = 10 * time.Second

	// paceInterval is the longest time whose packets may be sent together.
	paceInterval = 5 * time.Millisecond
	// These are in responses a second. A gateway cannot make the highest rate, and any interface takes the lowest.
	lowestRate, highestRate = 10_000, 2_000_000

	// The count of drops is read after every dropsEvery responses. A rise within dropsFresh is taken to be their doing.
	dropsEvery = batchSize
	dropsFresh = 100 * time.Millisecond
	// A rise stops the responses for dropPause, and multiplies the rate by rateCut. The size of the rise says
	// nothing, since it counts the drops of all the machine's programs, and of every moment in which a tunnel had no core.
	dropPause = 20 * time.Millisecond
	rateCut   = 0.85
	// A rate far above tunnelRate, which is about what a tunnel passes, is halved instead.
	tunnelRate = 150_000
	// rateGrowth is added to the rate for each outcome. Answers come in short bursts, which test no rate.
	// A rate that is in full use thus grows by this part in a second.
	rateGrowth = 0.25
	// That soon undoes one cut. But other traffic may have caused many cuts and then ended, so a rate
	// that has been in use for probeAfter without a drop grows by probeGrowth instead.
	probeAfter  = 500 * time.Millisecond
	probeGrowth = 2.0
)

// A pace is safe for concurrent use.
type pace struct {
	dropped func() uint64 // see Config.Dropped
	// least and most bound the rate. The drops may be another program's or a flood's, so they must not stop the outcomes.
	least, most float64

	turns [priorities]chan struct{} // only the first sender of each priority waits for room

	mu      sync.Mutex
	senders [priorities]int
	ended   sync.Cond     // a sender has ended
	changed time.Time     // when the last began or ended
	busy    time.Duration // see timeOfFirstCopies
	copying time.Time     // since when second copies have had a sender
	rate    float64
	clean   time.Duration // for how long outcomes have used the rate since the last drop
	due     time.Time     // when the rate allows the next batch
	look    time.Duration // see minLook
	room    int           // see minUnsent
	stood   bool          // the last batch left only because its wait had ended
	lowest  int           // the shortest queue of the present wait
	movedAt time.Time     // when the queue was last found short, or shorter than that
	drops   uint64
	readAt  time.Time // of drops
	sent    int       // responses since then
}

// newPace takes the operator's ceiling or zero, and the rate that the gateway's quota needs.
func newPace(ceiling int, needed float64, dropped func() uint64) *pace {
	p := &pace{dropped: dropped, look: time.Millisecond, room: maxUnsent}
	p.least = cmp.Or(float64(ceiling)/2, max(needed, lowestRate))
	p.most = cmp.Or(float64(ceiling), highestRate)
	p.rate = p.most
	p.ended.L = &p.mu
	for k := range p.turns {
		p.turns[k] = make(chan struct{}, 1)
	}
	return p
}

// begin holds back all later priorities until end is called.
func (p *pace) begin(pr priority) (end func()) {
	p.count(pr, 1)
	return func() {
		p.count(pr, -1)
		p.ended.Broadcast()
	}
}

func (p *pace) count(pr priority, senders int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.senders[firstCopy] > 0 {
		p.busy += now.Sub(p.changed)
	}
	if p.senders[secondCopy] == 0 {
		p.copying = now
	}
	p.changed = now
	p.senders[pr] += senders
}

// owes reports whether responses to admitted uploads are leaving. Handshakes give way to those.
func (p *pace) owes() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.senders[receipt]+p.senders[firstCopy] > 0
}

// timeOfFirstCopies returns for how long those have been leaving since it was last called.
func (p *pace) timeOfFirstCopies() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	busy := p.busy
	p.busy = 0
	return busy
}

// giveWay returns when no earlier priority has a sender. The caller holds p.mu.
func (p *pace) giveWay(pr priority) {
	for slices.ContainsFunc(p.senders[:pr], func(senders int) bool { return senders > 0 }) {
		if pr == secondCopy && time.Since(p.copying) > maxClaimsAhead {
			pr = claimedCopy
			continue
		}
		p.ended.Wait()
	}
}

// take waits until n responses may be sent. It reports false if ctx ends first.
// unsent returns the bytes that have been written, and have not left the machine.
func (p *pace) take(ctx context.Context, pr priority, n int, unsent func() int) bool {
	// A turn passes to a goroutine that is not running yet, so taking one for each batch would keep all senders
	// on one core. That is enough only for a slow link, whose short queue has no room for several batches at once.
	began := time.Now()
	if p.batch() == batchSize && p.reserve(pr, n, unsent, began, false) == 0 {
		return true
	}

	p.turns[pr] <- struct{}{}
	defer func() { <-p.turns[pr] }()

	for waited := false; ; waited = true {
		wait := p.reserve(pr, n, unsent, began, waited)
		if wait == 0 {
			return true
		}
		if !sleep.For(ctx, wait) {
			return false
		}
	}
}

// reserve takes room for n responses that were ready at began, or returns how long to wait before trying again.
func (p *pace) reserve(pr priority, n int, unsent func() int, began time.Time, waited bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.giveWay(pr)
	now := time.Now()
	p.followDrops(now)
	if now.Before(p.due) {
		return p.due.Sub(now)
	}

	if p.queueIsLong(unsent(), now, began, waited) {
		return p.look
	}

	takes := time.Duration(float64(n) / p.rate * float64(time.Second))
	p.due = now.Add(takes - min(now.Sub(p.due), paceInterval))
	p.sent += n
	if pr != receipt {
		p.grow(n, takes)
	}
	return 0
}

// grow raises the rate for n outcomes, which take so long at it. The caller holds p.mu.
func (p *pace) grow(n int, takes time.Duration) {
	growth := rateGrowth
	if p.clean > probeAfter {
		growth = probeGrowth
	}
	p.rate = min(p.rate+growth*float64(n), p.most)
	p.clean += takes
}

// queueIsLong reports whether a batch must wait for the kernel's queue. The caller holds p.mu.
func (p *pace) queueIsLong(unsent int, now, began time.Time, waited bool) bool {
	// Each look costs as much as several responses, so a wait should last until much of the queue has left, but not all.
	switch {
	case !waited:
	case unsent > p.room && p.look < maxLook:
		p.look = min(2*p.look, maxLook)
	case unsent > p.room:
		p.room = max(p.room*3/4, minUnsent)
	case unsent < p.room/4 && p.room < maxUnsent:
		p.room = min(p.room*5/4, maxUnsent)
	case unsent < p.room/4:
		p.look = max(p.look/2, minLook)
	}

	if !waited {
		p.lowest = unsent
	}
	if unsent <= p.room || unsent < p.lowest {
		p.lowest = unsent
		p.movedAt = now
	}
	long := unsent > p.room && min(now.Sub(began), now.Sub(p.movedAt)) < maxUnsentWait
	if !long {
		p.stood = unsent > p.room
	}
	return long
}

// batch is how many responses should be written together. A small room must not lower the floor that maxUnsentWait gives.
func (p *pace) batch() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stood {
		return batchSize
	}
	return batchSize * p.room / maxUnsent
}

// followDrops lowers the rate if the machine has just dropped packets. The caller holds p.mu.
func (p *pace) followDrops(now time.Time) {
	fresh := now.Sub(p.readAt) < dropsFresh
	if p.dropped == nil || (fresh && p.sent < dropsEvery) {
		return
	}

	drops := p.dropped()
	if fresh && drops > p.drops {
		p.clean = 0
	}
	if fresh && drops > p.drops && rateCut*p.rate > p.least {
		p.rate = min(rateCut*p.rate, max(p.rate/2, tunnelRate))
		p.due = now.Add(dropPause)
	}
	p.drops = drops
	p.readAt = now
	p.sent = 0
}

// linkIsNeeded reports whether a round's second copies would take a full link from the next round's intake. That is so if
// the other responses, for which it waits, are still leaving the machine when the copies could no longer end before the uploads.
func (g *Gateway) linkIsNeeded(round uint64) bool {
	g.pace.mu.Lock()
	g.pace.giveWay(secondCopy)
	g.pace.mu.Unlock()
	_, spread := g.spans()
	return g.unsent() > minUnsent/4 && g.Relay.Now().Sub(g.Net.Deadline(round))+spread.Of(g.Net.Period)/4 > g.Net.Period/2
}

// A writeLimit is the operator's ceiling on the outcomes over TLS.
type writeLimit struct {
	*rate.Limiter
	step int // how many wait together. It is a millisecond's worth, because a sender has to be woken for each step
}

// newWriteLimit takes a rate of zero as no limit.
func newWriteLimit(perSecond int) writeLimit {
	if perSecond == 0 {
		return writeLimit{rate.NewLimiter(rate.Inf, 0), batchSize}
	}
	return writeLimit{rate.NewLimiter(rate.Limit(perSecond), 1+perSecond/int(time.Second/paceInterval)), 1 + perSecond/1000}
}

// sendMany calls send with the index of each row, at the pace.
// The two transports send at the same time, so that a ceiling on TLS writes delays no datagram.
func (g *Gateway) sendMany(pr priority, rows []*row, send func(out *outbox, k int)) {
	defer g.pace.begin(pr)()

	var streams []int32
	datagrams := make([]int32, 0, len(rows))
	for k, r := range rows {
		if r.peer.conn != 0 {
			streams = append(streams, int32(k))
		} else {
			datagrams = append(datagrams, int32(k))
		}
	}

	var writing sync.WaitGroup
	if len(streams) > 0 {
		unsent := func() int { return g.unsent() + g.streams.Unsent() }
		writing.Go(func() { g.sendPaced(pr, streams, unsent, g.writes, send) })
	}
	g.sendPaced(pr, datagrams, g.unsent, newWriteLimit(0), send)
	writing.Wait()
}

func (g *Gateway) sendPaced(pr priority, all []int32, unsent func() int, limit writeLimit, send func(out *outbox, k int)) {
	out := g.outbox()
	defer out.release()

	for len(all) > 0 {
		batch := all[:min(len(all), g.pace.batch())]
		all = all[len(batch):]
		if !g.pace.take(g.ctx, pr, len(batch), unsent) {
			return
		}
		for step := range slices.Chunk(batch, limit.step) {
			if limit.WaitN(g.ctx, len(step)) != nil {
				return
			}
			for _, k := range step {
				send(out, int(k))
			}
			out.flush()
		}
	}
}

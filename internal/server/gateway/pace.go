package gateway

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// A pace limits the rate at which one transport sends responses in bulk, such as a round's
// outcomes. A gateway can send those faster than its machine's network interface takes
// them, and the interface then drops the excess without telling the sender. Immediate
// answers never wait, but responses in bulk leave room for them.
type pace struct {
	limiter *rate.Limiter
	answers *rate.Limiter // limits how much of limiter's rate immediate answers can take
	step    int           // how many responses wait for the limiter together
}

// paceInterval is the longest time whose packets may be sent together.
const paceInterval = 5 * time.Millisecond

// newPace takes a rate of zero as no limit. A step is at least the given number of responses, and
// at least a millisecond's worth, because a sender has to be woken for each.
func newPace(perSecond, step int) *pace {
	step = max(step, perSecond/1000)
	p := &pace{limiter: rate.NewLimiter(rate.Inf, 0), answers: rate.NewLimiter(0, 0), step: batchSize}
	if perSecond > 0 {
		p.step = step
		p.limiter = rate.NewLimiter(rate.Limit(perSecond), step+perSecond/int(time.Second/paceInterval))
		p.answers = rate.NewLimiter(rate.Limit(perSecond)*3/4, step+perSecond/int(time.Second/readPause))
	}
	return p
}

// charge accounts for packets that did not wait for this pace, such as immediate answers. They can
// take three quarters of it and no more, so that a flood of requests cannot stop the outcomes.
func (p *pace) charge(answers int) {
	if now := time.Now(); p.answers.AllowN(now, answers) {
		p.limiter.ReserveN(now, answers)
	}
}

// An urgency says whether responses must wait for more important ones.
type urgency bool

const (
	urgent     urgency = true
	background urgency = false // these are sent only while no urgent ones are
)

// sendMany calls send with the index of each row, at the pace of the row's transport.
// The two transports send at the same time.
func (g *Gateway) sendMany(u urgency, rows []*row, send func(out *outbox, k int)) {
	var streams []int32
	datagrams := make([]int32, 0, len(rows))
	for k, r := range rows {
		if r.peer.conn != 0 {
			streams = append(streams, int32(k))
		} else {
			datagrams = append(datagrams, int32(k))
		}
	}

	if len(streams) > 0 {
		done := make(chan struct{})
		defer func() { <-done }()
		go func() {
			defer close(done)
			g.sendPaced(g.streamPace, u, streams, send)
		}()
	}
	g.sendPaced(g.datagramPace, u, datagrams, send)
}

func (g *Gateway) sendPaced(p *pace, u urgency, all []int32, send func(out *outbox, k int)) {
	if u == urgent {
		g.hurrying.Add(1)
		defer g.hurrying.Add(-1)
	}
	out := g.outbox()
	defer out.release()

	for some := range slices.Chunk(all, p.step) {
		for u == background && g.hurrying.Load() > 0 && sleep.For(g.ctx, paceInterval) {
		}
		g.backoff.wait(g.ctx)
		if p == g.datagramPace && g.Datagrams == 0 {
			g.awaitLink()
		}
		if p.limiter.WaitN(g.ctx, len(some)) != nil {
			return
		}
		if p == g.streamPace {
			g.datagramPace.charge(len(some)) // the same interface has to take both
		}
		for _, k := range some {
			send(out, int(k))
		}
		out.flush()
	}
}

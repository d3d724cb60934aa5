package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// requestCost is about the processor time of one request and its response.
const requestCost = 7 * time.Microsecond

// timing is what the last rounds say about the next. Clients set the times of their claims by it.
// It is safe for concurrent use.
type timing struct {
	mu        sync.Mutex
	latencies []time.Duration // until the last outcome was sent, in up to eight committed rounds
	counts    counts
	expected  time.Duration // zero until there is a latency to go by
	spread    time.Duration
}

// counts describes a round's table.
type counts struct {
	datagram, tls int // admitted uploads
	rows          int
}

// last returns the counts of the last round.
func (t *timing) last() counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.counts
}

// spans returns an Answer's Expected and Spread.
func (t *timing) spans(period time.Duration) (expected, spread wire.Span) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return wire.SpanOf(t.expected, period), wire.SpanOf(t.spread, period)
}

// noteRound takes a round whose outcomes have just been sent.
//
// If clients expected their outcomes too soon, they would all claim in every round. If one slow round made them
// wait, those that lose an outcome in the quick rounds after it would pay. So the expected time is the second latest.
// The spread must let everybody's claims, and their outcomes, fit both one processor and the pace.
func (g *Gateway) noteRound(c counts, committed bool, latency time.Duration) {
	period := g.Net.Period
	clients := time.Duration(c.datagram + c.tls)
	spread := time.Duration(float64(clients*requestCost) / g.load.coreShare())
	if g.Datagrams > 0 {
		spread = max(spread, 2*clients*time.Second/time.Duration(g.Datagrams))
	}

	t := &g.timing
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts = c
	t.spread = min(spread, period/2)
	if !committed || latency <= 0 {
		return // a round with nobody to answer is quick, and says nothing about the next one
	}

	t.latencies = append(t.latencies[max(len(t.latencies)-7, 0):], latency)
	sorted := slices.Sorted(slices.Values(t.latencies))
	if len(sorted) == 1 && latency > period/5 {
		return // a first round may have been slow only here, as when this gateway was cut off
	}
	secondLatest := sorted[max(len(sorted)-2, 0)]
	t.expected = min(max(secondLatest, period/50), period)
}

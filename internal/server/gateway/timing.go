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
	keyed     [4]keyed // by round, in a ring
}

// keyed counts the responses that have carried a round's keys.
type keyed struct {
	round     uint64
	responses int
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

func (t *timing) noteKeys(round uint64, responses int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch k := t.keyedFor(round); {
	case k.round < round:
		*k = keyed{round, responses}
	case k.round == round:
		k.responses += responses
	}
}

func (t *timing) keyedFor(round uint64) *keyed { return &t.keyed[round%uint64(len(t.keyed))] }

// spans returns an Answer's Expected and Spread.
//
// The last round says nothing about a crowd that has arrived since. But each of its clients needs the open round's keys well
// before it uploads. Anyone can ask for those, so they count only up to the quota, as uploads do. See journal/slow-rounds.md.
func (g *Gateway) spans() (wire.Span, wire.Span) {
	period := g.Net.Period
	open := g.Net.RoundAt(g.Relay.Now())
	t := &g.timing
	t.mu.Lock()
	expected, spread := t.expected, t.spread
	before, coming := t.counts.datagram+t.counts.tls, *t.keyedFor(open)
	t.mu.Unlock()

	if !g.load.overloaded() { // otherwise many who have keys will not upload
		if coming.round == open && coming.responses > 2*before {
			spread = max(spread, g.spreadOf(min(coming.responses, g.Net.At(open).GatewayQuota())))
		}
		if expected != 0 {
			expected = max(expected, spread) // the outcomes alone take that long, however quick smaller rounds were
		}
	}
	return wire.SpanOf(expected, period), wire.SpanOf(spread, period)
}

// spreadOf lets a claim from each client, and its outcome, fit both one processor and the pace.
func (g *Gateway) spreadOf(clients int) time.Duration {
	spread := time.Duration(float64(clients) * float64(requestCost) / g.load.coreShare())
	if g.Datagrams > 0 {
		spread = max(spread, 2*time.Duration(clients)*time.Second/time.Duration(g.Datagrams))
	}
	return min(spread, g.Net.Period/2)
}

// noteRound takes a round whose outcomes have just been sent.
//
// If clients expected their outcomes too soon, they would all claim in every round. If one slow round made them
// wait, those that lose an outcome in the quick rounds after it would pay. So the expected time is the second latest.
func (g *Gateway) noteRound(c counts, committed bool, latency time.Duration) {
	period := g.Net.Period
	t := &g.timing
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts = c
	t.spread = g.spreadOf(c.datagram + c.tls)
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

package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// requestCost is about the processor time of one request and its response.
const requestCost = 7 * time.Microsecond

const (
	// Outcomes that leave within briefSending do not show the link's speed, and their clients' claims could not delay a round.
	briefSending = 500 * time.Millisecond
	// slowestOutcome bounds the time that counts for each, since the gateway may have been paused meanwhile.
	slowestOutcome = 500 * time.Microsecond
)

// timing is what the last rounds say about the next. Clients set the times of their claims by it.
// It is safe for concurrent use.
type timing struct {
	firstSpread time.Duration // see spans; it never changes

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
//
// After a cold start, no round says how many clients the next will have. If S were too short, their
// claims would fill the machine's interface and delay the round. So a gateway with a ceiling at first assumes its share of the capacity.
// One without assumes the lowest rate, and that half of its clients have uploaded.
func (g *Gateway) spans() (expected, spread wire.Span) {
	t := &g.timing
	t.mu.Lock()
	defer t.mu.Unlock()

	needed := t.spread
	if g.Datagrams > 0 && len(t.latencies) == 0 {
		needed = max(needed, t.firstSpread)
	} else if len(t.latencies) == 0 {
		needed = max(needed, g.spreadOfSending(2*time.Duration(g.load.taken.Load())*time.Second/lowestRate))
	}
	return wire.SpanOf(t.expected, g.Net.Period), wire.SpanOf(needed, g.Net.Period)
}

// isFull reports whether one request from each client takes a noticeable part of the period. Clients use the same limit.
func (g *Gateway) isFull() bool {
	_, spread := g.spans()
	return spread.Of(g.Net.Period) > g.Net.Period/30
}

// spreadOf lets a claim from each client, and its outcome, fit both one processor and the operator's ceiling.
func (g *Gateway) spreadOf(clients int) time.Duration {
	spread := time.Duration(float64(clients) * float64(requestCost) / g.load.coreShare())
	if g.Datagrams > 0 {
		spread = max(spread, 2*time.Duration(clients)*time.Second/time.Duration(g.Datagrams))
	}
	return min(spread, g.Net.Period/2)
}

// spreadOfSending does the same for clients whose outcomes take so long to leave. That fills the link, while
// a ceiling is about half of its rate. The hedged claims share the link with intake, so they need the other half.
func (g *Gateway) spreadOfSending(d time.Duration) time.Duration {
	if d < briefSending {
		return 0
	}
	return min(4*d, g.Net.Period/2)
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
	clients := c.datagram + c.tls
	sending := min(g.pace.timeOfFirstCopies(), time.Duration(clients)*slowestOutcome)
	// Only the datagram clients' part counts. A long S makes all TLS clients check their links just after the deadline.
	sending = sending / time.Duration(max(clients, 1)) * time.Duration(c.datagram)
	t.spread = max(g.spreadOf(clients), g.spreadOfSending(sending))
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

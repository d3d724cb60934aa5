package check

import (
	"maps"
	"math"
	"slices"
)

// The most requests that the client library may send in a period, whatever happens. Gateways are provisioned
// for these numbers, so they are stated here, and not taken from the code under test.
const (
	maxLong  = 6 // uploads, and questions for keys
	maxShort = 9 // claims
)

// keysAhead is the most periods before a round's own in which a request can name it.
const keysAhead = 3

// requestCounts counts the requests of each client's library, by the period in which they were sent. A
// period has the number of the round at whose deadline it ends.
type requestCounts struct {
	clients       int
	first         int64 // the run's first round
	opens, period int64 // when its period begins, and for how long
	byPeriod      map[int64][]requestCount

	// Most events are of the same period as the one before.
	latest int64
	counts []requestCount
}

type requestCount struct{ long, short, restarts uint8 }

func plus(a, b uint8) uint8 { return uint8(min(int(a)+int(b), math.MaxUint8)) }

func (n *requestCount) add(m requestCount) {
	*n = requestCount{plus(n.long, m.long), plus(n.short, m.short), plus(n.restarts, m.restarts)}
}

func newRequestCounts(run Run) requestCounts {
	deadline := run.Deadline(run.First)
	period := max(run.Deadline(run.First+1).Sub(deadline), 1)
	return requestCounts{
		clients:  run.Clients,
		first:    int64(run.First),
		opens:    deadline.Add(-period).UnixNano(),
		period:   int64(period),
		byPeriod: map[int64][]requestCount{},
	}
}

func (r *requestCounts) periodOf(at int64) int64 {
	return r.first + int64(math.Floor(float64(at-r.opens)/float64(r.period)))
}

func (r *requestCounts) in(period int64) []requestCount {
	if r.counts == nil || r.latest != period {
		if r.byPeriod[period] == nil {
			r.byPeriod[period] = make([]requestCount, r.clients)
		}
		r.latest = period
		r.counts = r.byPeriod[period]
	}
	return r.counts
}

// add ignores an event that is not its concern.
func (r *requestCounts) add(e Event) {
	var n requestCount
	switch e.Kind {
	case Uploaded, Asked:
		n.long = 1
	case Claimed:
		n.short = 1
	case Restarted:
		n.restarts = 1
	default:
		return
	}
	if e.Marks&Raw == 0 && int(e.Client) < r.clients {
		r.in(r.periodOf(e.At))[e.Client].add(n)
	}
}

func (r *requestCounts) merge(other requestCounts) {
	for period, counts := range other.byPeriod {
		sums := r.in(period)
		for client, n := range counts {
			sums[client].add(n)
		}
	}
}

// judge reports the clients that sent too much in the periods before a given one, and forgets those periods.
func (r *requestCounts) judge(report *Report, before int64) {
	for _, period := range slices.Sorted(maps.Keys(r.byPeriod)) {
		if period >= before {
			break
		}
		for client, n := range r.byPeriod[period] {
			lives := 1 + int(n.restarts)
			if int(n.long) > lives*maxLong || int(n.short) > lives*maxShort {
				report.add(OffTimetable, uint64(max(period, 0)), uint32(client))
			}
		}
		delete(r.byPeriod, period)
	}
	r.counts = nil
}

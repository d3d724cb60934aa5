package check

import (
	"maps"
	"math"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The moments that a client's timetable has in a period, whatever happens. Gateways are provisioned for these
// numbers, so they are copied here from docs/protocol.md, and not taken from the code under test.
const (
	maxLong  = 16 // uploads, and questions for keys
	maxShort = 16 // claims
	// At each moment a client sends at most one datagram, and one request on each of its connections.
	maxConnections = 2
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

// A requestCount has the requests by datagram first, and then those on connections.
type requestCount struct {
	long, short [2]uint8
	// A round's request is sent again at once on a new connection, or with a new chain. An outcome that
	// ends a wait, or that needs a second gateway's word, brings one claim forward.
	resumed, prompted uint8
	restarts          uint8
}

func (n requestCount) withinBounds() bool {
	for transport, paths := range [...]int{1, maxConnections} {
		timetables := paths * (1 + int(n.restarts))
		if int(n.long[transport]) > timetables*maxLong+int(n.resumed) {
			return false
		}
		if int(n.short[transport]) > timetables*maxShort+int(n.resumed)+paths*int(n.prompted) {
			return false
		}
	}
	return true
}

func plus(a, b uint8) uint8 { return uint8(min(int(a)+int(b), math.MaxUint8)) }

func (n *requestCount) add(m requestCount) {
	for k := range n.long {
		n.long[k] = plus(n.long[k], m.long[k])
		n.short[k] = plus(n.short[k], m.short[k])
	}
	n.resumed = plus(n.resumed, m.resumed)
	n.prompted = plus(n.prompted, m.prompted)
	n.restarts = plus(n.restarts, m.restarts)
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

// add takes an event of a round, and ignores one that is not its concern.
func (r *requestCounts) add(round uint64, e Event) {
	var n requestCount
	transport := 0
	if e.Marks&OnConnection != 0 {
		transport = 1
	}

	switch kind := e.Kind; {
	case kind == Uploaded, kind == Asked:
		n.long[transport] = 1
	case kind == Claimed:
		n.short[transport] = 1
	case kind == Resumed:
		n.resumed = 1
	case kind == Delivered && r.periodOf(e.At) > int64(round)+1, kind == Outcome && e.Status != wire.Replied:
		n.prompted = 1
	case kind == Restarted:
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
			if !n.withinBounds() {
				report.add(OffTimetable, uint64(max(period, 0)), uint32(client))
			}
		}
		delete(r.byPeriod, period)
	}
	r.counts = nil
}

package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// GoodTime is how long before the deadline an upload must be sent to count as on time. A later one may
// miss the round.
const GoodTime = 100 * time.Millisecond

// Margin is the time before the deadline from which an upload must get in even when
// most clients upload at the last moment.
const Margin = 500 * time.Millisecond

// EstablishedRounds is for how many rounds after it was last in one a client counts as
// established. Gateways treat it like a newcomer, which the two quotas should show.
const EstablishedRounds = 3

// An Inclusion counts some onions, and those of them that are known to be in their round.
type Inclusion struct{ Onions, In int }

func (n *Inclusion) add(in bool) {
	n.Onions++
	if in {
		n.In++
	}
}

// countIncluded counts the onions that got in, and checks their number against the limit.
func (c *checker) countIncluded(r *Round, deadline int64) {
	taken := 0
	for i := range c.clients {
		s := &c.clients[i]
		if s.taken() {
			taken++
		}
		in := s.presence() == present
		if s.expected {
			r.Due.add(in)
		}
		began := cmp.Or(s.handed, s.sent)
		if began == 0 || s.marks&(Hostile|Passing) != 0 {
			continue
		}

		// Time counts from the hand-over, so a client that fails to send counts as left
		// out, and a generator that is behind its schedule does not.
		early := time.Duration(deadline - max(began, s.due))
		if early >= Margin {
			r.WithMargin.add(in)
		}
		if early >= GoodTime {
			r.OnTime.add(in)
		}
		if early >= GoodTime && c.lastIn[i] != 0 && r.Round-c.lastIn[i] <= EstablishedRounds {
			r.Established.add(in)
		}
		if in {
			c.lastIn[i] = r.Round
		}
	}

	if c.maxUploads != nil && taken > c.maxUploads(r.Round) {
		c.AddBetween(OverCapacity, r.Round, fmt.Sprintf("%d onions", taken))
	}
}

// A Tally is what became of some clients' onions.
type Tally struct {
	Uploaded   int // clients that sent their onion
	Missed     int // clients that had one, and no way to send it, or were kept silent by the share
	Accepted   int // with a receipt, or with a reply although the receipt was lost
	Refused    int // refused or kept for a draw, and then found not to be in the round
	Excluded   int // neither, and then told that the round committed without them
	Unanswered int // neither, and given no outcome
	Uninformed int // accepted, and given no outcome
	Left       int // given no outcome before they ended their visit, and so in neither of the last two
	Replies    int // each of them checked
	Delivered  int // replies that held the right partner's message

	// These two count onions that are not known to be in their committed round.
	Stranded int // sent in good time
	Delayed  int // due in good time, but sent later or never

	// Seconds from the scheduled deadline until that share of the accepted
	// clients held a reply. A missing reply makes it infinite.
	Spread
}

// A Spread is the median, three higher percentiles and the greatest of some times.
type Spread struct{ P50, P90, P99, P999, Max float64 }

func spread(seconds []float64) Spread {
	if len(seconds) == 0 {
		return Spread{}
	}
	slices.Sort(seconds)
	at := func(thousandths int) float64 { return seconds[(len(seconds)*thousandths+999)/1000-1] }
	return Spread{at(500), at(900), at(990), at(999), at(1000)}
}

// tallies returns the two that a client counts in.
func (r *Round) tallies(s *client) [2]*Tally {
	if s.marks&Hostile != 0 {
		return [2]*Tally{&r.Tally, &r.Hostile}
	}
	return [2]*Tally{&r.Tally, &r.Honest}
}

func (r *Round) count(clients []client, deadline, period int64) {
	latencies := map[*Tally][]float64{}
	var away, tls, datagrams []float64
	r.FirstReply = math.Inf(1)
	for i := range clients {
		s := &clients[i]
		if s.dropped != 0 && s.left == 0 {
			away = append(away, since(s.dropped, s.rejoined, s.rejoined != 0))
		}
		if began := cmp.Or(s.handed, s.sent); began != 0 {
			r.Lag = max(r.Lag, time.Duration(began-s.due))
		}
		for _, t := range r.tallies(s) {
			t.add(s, r.Verdict, deadline)
		}
		if s.uploads == 0 || !s.taken() {
			continue
		}

		latency := since(deadline, s.answered, s.status == wire.Replied)
		r.FirstReply = min(r.FirstReply, latency)
		// A visitor that left within a period is left out even if it had its reply, or fast replies would count more often than slow ones.
		if s.left != 0 && s.left < deadline+period {
			continue
		}
		for _, t := range r.tallies(s) {
			if t != &r.Tally || s.marks&Slow == 0 {
				latencies[t] = append(latencies[t], latency)
			}
		}
		switch {
		case s.marks&Slow != 0:
		case s.marks&Datagram != 0:
			datagrams = append(datagrams, latency)
		default:
			tls = append(tls, latency)
		}
	}

	var sorting sync.WaitGroup
	for t, seconds := range latencies {
		sorting.Go(func() { t.Spread = spread(seconds) })
	}
	r.Rejoin = spread(away)
	r.TLS = spread(tls)
	r.Datagrams = spread(datagrams)
	sorting.Wait()
}

func since(from, to int64, happened bool) float64 {
	if !happened {
		return math.Inf(1)
	}
	return time.Duration(to - from).Seconds()
}

func (t *Tally) add(s *client, verdict Verdict, deadline int64) {
	meant := s.built && s.marks&Passing == 0
	if good := deadline - int64(GoodTime); verdict == Committed && meant && !s.mustBeRefused() && s.presence() != present {
		if s.uploads > 0 && s.sent <= good {
			t.Stranded++
		} else if s.due <= good {
			t.Delayed++
		}
	}
	if s.uploads == 0 {
		if meant {
			t.Missed++
		}
		return
	}
	left := s.leftWaiting() && !s.informed()
	if left {
		t.Left++
	}
	switch t.Uploaded++; {
	case s.taken():
		if t.Accepted++; !s.informed() && !left {
			t.Uninformed++
		}
	case (s.refused || s.entered) && s.presence() == absent:
		t.Refused++
	case s.status == wire.NotIncluded:
		t.Excluded++
	case !s.informed() && !left:
		t.Unanswered++
	}
}

func (r *Round) replied(s *client, delivered bool) {
	for _, t := range r.tallies(s) {
		if t.Replies++; delivered {
			t.Delivered++
		}
	}
}

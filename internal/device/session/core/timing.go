package core

import (
	"math"
	"time"
)

// An instant is a time, counted from the network's genesis. It is a third of the size of
// a time.Time, and holds no pointer.
type instant = time.Duration

const never instant = math.MaxInt64

const (
	// minTimeout is the shortest wait for the answer to a datagram.
	minTimeout = 250 * time.Millisecond
	// pollDelay comes before a first poll. The announcements of a greeting are right behind its
	// ticket, and must be read before a poll asks for them or a probe ends the connection.
	pollDelay = 5 * time.Millisecond
	// idlePeriods is how long a client may send nothing before it polls. That keeps its
	// connection open and its ticket fresh.
	idlePeriods = 2
	// A client repeats its handshake after one to two renewal intervals.
	renewalInterval = 2 * time.Hour
)

// Backoff is the one rule for every retry: exponential backoff with jitter. It doubles first
// once for each failure, up to limit, and takes off up to a quarter as random decides.
func Backoff(first, limit time.Duration, failures uint8, random uint64) time.Duration {
	d := doubled(first, limit, failures)
	return d - time.Duration(random%uint64(d/4+1))
}

func doubled(d, limit time.Duration, times uint8) time.Duration { return min(d<<min(times, 12), limit) }

func (m *Machine) backoff(first, limit time.Duration, failures uint8) time.Duration {
	return Backoff(first, limit, failures, m.random(m.now, saltJitter))
}

// maxInterval is the limit of the backoff between two requests for the same thing.
func (m *Machine) maxInterval() time.Duration { return max(m.net.Period/5, minTimeout) }

// maxClaimInterval is maxInterval times the number of outstanding rounds, up to a period. So a stall
// or an outage does not multiply the client's rate of claims.
func (m *Machine) maxClaimInterval() time.Duration {
	return min(m.roundsOutstanding()*m.maxInterval(), m.net.Period)
}

func (m *Machine) roundsOutstanding() (rounds time.Duration) {
	for k := range m.requests {
		if m.requests[k].forOnion() {
			rounds++
		}
	}
	return max(rounds, 1)
}

// timeout is how long to wait for the answer to a request that is being sent.
func (m *Machine) timeout(r *request) time.Duration {
	first := m.rtt()*3/2 + minTimeout
	if r.onStream {
		return m.streamTimeout(r, first+2*minTimeout) // TCP may have to retransmit
	}

	if r.asks == poll && m.sparing() {
		// Quick retries of polls that will be turned away would keep the gateways overloaded.
		return m.backoff(m.net.Period, 2*m.net.Period, r.misses)
	}

	// Each retry goes to another gateway, so the timeout stays short, even after one slow round trip.
	// The retry budget, and not the timeout, limits the rate of retries.
	limit := max(m.net.Period/20, 2*minTimeout)
	if r.asks == poll {
		// A poll has seconds to spare. After an outage every client sends one, so answers are slow.
		first = max(first, m.net.Period/40)
	}
	if r.asks == claim {
		// The first claim may leave a quarter of a period after the deadline. About ten more then fit
		// into the time for which it is urgent.
		return min(max(first, m.backoff(first, limit/2, r.misses)), limit)
	}
	if r.asks != upload {
		return min(max(first, m.backoff(first, limit, r.misses)), limit)
	}

	// Uploads get quicker as the deadline nears, so that there is time for more tries.
	left := m.deadline(r.round) - m.now
	return max(min(m.uploadTimeout(first), left/3), m.rtt()*3/2, minTimeout)
}

// uploadTimeout allows for a gateway that batches uploads for a sixtieth of a period. The random
// part keeps a repeat apart from a line's other steps, which follow its upload at fixed times.
func (m *Machine) uploadTimeout(least time.Duration) time.Duration {
	return max(least, time.Second+m.net.Period/60) + m.draw(m.now, minTimeout/5, saltDelay)
}

// streamTimeout is the timeout of a request over TLS, where a miss begins a handover.
func (m *Machine) streamTimeout(r *request, first time.Duration) time.Duration {
	if m.sparing() {
		return max(first, m.net.Period)
	}

	// The repeat of an upload is the last try at this gateway. Near the deadline it gets no extra
	// time, so that there is still time to upload elsewhere.
	lastChance := r.misses > 0 && m.deadline(r.round)-m.now < m.net.Period/15
	if r.asks == upload && !lastChance {
		first = m.uploadTimeout(first)
	}

	// A handover costs a handshake. So a client gives a connection longer if it has begun several
	// lately, or if the round is slow: every client is then claiming, and the gateway is busy.
	return doubled(first, max(first, m.net.Period), m.conn.timeouts/2+min(r.waits/2, 1))
}

// rtt estimates the round trip. A client seldom gets an immediate answer, and the last one may
// have been slow. It gets Accepted in every round, but batching makes that only an upper bound.
func (m *Machine) rtt() time.Duration {
	return max(min(m.immediateDelay, m.acceptedDelay, m.clockSlack()), 0)
}

// clockSlack is the longest that an answer is assumed to take on its way.
func (m *Machine) clockSlack() time.Duration { return max(m.net.Period/10, time.Second) }

// clockTolerance is how far a clock may be from the gateway's and still be right. It allows nothing
// for transit: a gateway writes its answer between the request and the answer's arrival. It must be
// less than hedgeWindow, or a line whose uploads are all refused as late might never learn why.
func (m *Machine) clockTolerance() time.Duration { return m.net.Period / 10 }

// hedgeWindow is the last part of a round, in which hedged Claims are sent. Lines do not upload then.
func (m *Machine) hedgeWindow() time.Duration { return m.net.Period * 15 / 100 }

// burstWindow is the last part of a round, in which a first upload counts as part of a burst.
func (m *Machine) burstWindow() time.Duration { return m.net.Period / 10 }

// hedgeAt is when a datagram client asks a second gateway for the round's outcome. It is late
// in the round, so that a NAT still has the mapping when the outcome comes. A client that uploads
// in the burst window waits until just after the deadline, so that it does not add to the burst.
func (m *Machine) hedgeAt(r *request) instant {
	deadline := m.deadline(r.round)
	if r.uploadedLate {
		return deadline + m.net.Period/60 + m.draw(deadline, m.net.Period/30, saltHedge)
	}
	return deadline - m.draw(deadline, m.hedgeWindow(), saltHedge)
}

// claimSpread is the random part of the times of a round's claims, which keeps apart the clients
// of a slow round.
func (m *Machine) claimSpread(r *request) time.Duration {
	return m.draw(m.deadline(r.round), m.askAfter/4, saltClaim)
}

// overdueAt is when this client takes a round's outcome to be overdue.
func (m *Machine) overdueAt(r *request) instant {
	return m.deadline(r.round) + m.askAfter + m.claimSpread(r)
}

// claimAt is when to claim an outcome that has not come by itself. A TLS client gets no second
// copy of the outcome, so it claims before that is overdue, and once more before that, to find
// out in good time whether its gateway is alive.
func (m *Machine) claimAt(r *request) instant {
	liveness := m.deadline(r.round) + m.askAfter/8 + m.claimSpread(r)*3/2
	switch {
	case m.sparing():
		return m.deadline(r.round) + m.net.Period/2 + m.claimSpread(r)
	case !r.onStream:
		return m.overdueAt(r)
	case m.now < liveness:
		return liveness
	default:
		return m.overdueAt(r) - m.askAfter/4
	}
}

// quietMoment returns a random moment in the quiet part of the round that is open at t. By
// then the last outcome has normally come, and no line has begun its next message.
func (m *Machine) quietMoment(t instant) instant {
	period := m.net.Period
	return t - t%period + period/4 + m.draw(t, period/20, saltQuiet)
}

// reached reports whether a timer has fired. If not, it makes Next wake up in time for it.
func (m *Machine) reached(timer instant) bool {
	if m.now < timer {
		m.wake = min(m.wake, timer)
	}
	return m.now >= timer
}

func (m *Machine) instant(t time.Time) instant   { return t.Sub(m.net.Genesis) }
func (m *Machine) deadline(round uint64) instant { return m.instant(m.net.Deadline(round)) }

// increment adds one to a counter, which stops well before it could overflow.
func increment(counter *uint8) { *counter = min(*counter+1, 100) }

// Salts keep apart the random draws that can be made for one instant.
const (
	saltJitter = iota + 1
	saltHedge
	saltClaim
	saltPause
	saltQuiet
	saltDelay
	saltRenewal
	saltRound
	saltShuffle // plus a place in the order
)

// random hashes the seed, a time and a salt, with the finalizer of SplitMix64. A
// generator with a state would make each draw depend on the order of simultaneous events,
// and then no test could compare two clients exactly.
func (m *Machine) random(at instant, salt uint64) uint64 {
	x := m.seed
	for _, input := range [...]uint64{uint64(at), salt} {
		x += input + 0x9e3779b97f4a7c15
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		x ^= x >> 31
	}
	return x
}

// draw returns a duration from zero up to limit, which is always the same for one instant.
func (m *Machine) draw(at instant, limit time.Duration, salt uint64) time.Duration {
	return time.Duration(m.random(at, salt) % uint64(max(limit, 1)))
}

func millis(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

package core

import "time"

const (
	// minTimeout is the shortest wait for the answer to a datagram.
	minTimeout = 250 * time.Millisecond
	// idlePeriods is how long a client may send nothing before it polls. That keeps its
	// connection open and its ticket fresh.
	idlePeriods = 2
	// A datagram client repeats its handshake after one to two renewal intervals.
	renewalInterval = 2 * time.Hour
)

// gatewayTimeout is how long a healthy gateway may take to answer over TLS. It is long,
// because leaving a gateway costs a handshake. The minimum is for short periods on a
// busy machine.
func (m *Machine) gatewayTimeout() time.Duration { return max(m.net.Period/10, time.Second) }

// batchDelay is the longest that a gateway lets an upload wait for others.
func (m *Machine) batchDelay() time.Duration { return m.net.Period / 60 }

// maxAskInterval is the limit of the backoff between two requests for the same thing.
func (m *Machine) maxAskInterval() time.Duration { return max(m.net.Period/5, minTimeout) }

// datagramTimeout is how long to wait for an answer that the gateway sends at once.
func (m *Machine) datagramTimeout(misses uint8) time.Duration {
	first := m.rtt*3/2 + minTimeout
	if misses == 0 {
		return first
	}
	return max(first, m.jitter(doubled(first, misses, m.maxAskInterval())))
}

// streamTimeout is how long to wait for an answer on the connection.
func (m *Machine) streamTimeout() time.Duration {
	return max(m.gatewayTimeout()/2, 2*m.rtt+m.batchDelay())
}

// measureRTT takes the time that an immediate answer took.
func (m *Machine) measureRTT(sample time.Duration) { m.rtt = min(max(sample, 0), m.gatewayTimeout()) }

// quietMoment returns a random moment in the first quiet part of a round from t on. By
// then the last outcome has normally come, and no line has begun its next message.
func (m *Machine) quietMoment(t instant) instant {
	period := m.net.Period
	at := t - t%period + period/4 + m.draw(period/20, saltQuiet)
	if at <= t {
		at += period
	}
	return at
}

func doubled(d time.Duration, times uint8, limit time.Duration) time.Duration {
	return min(d<<min(times, 10), limit)
}

// increment adds one to a counter, which stops at its largest value.
func increment(counter *uint8) { *counter = max(*counter, *counter+1) }

// Salts keep apart the random draws that can be made at one instant.
const (
	saltJitter = iota + 1
	saltAsk
	saltPause
	saltQuiet
	saltDelay
	saltRenewal
	saltRefresh
	saltGateway // plus the gateway's number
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

// draw returns a duration from zero up to limit.
func (m *Machine) draw(limit time.Duration, salt uint64) time.Duration {
	return m.drawAt(m.now, limit, salt)
}

// drawAt is the draw that would have been made at another time.
func (m *Machine) drawAt(at instant, limit time.Duration, salt uint64) time.Duration {
	return time.Duration(m.random(at, salt) % uint64(max(limit, 1)))
}

// jitter shortens a duration by up to a quarter.
func (m *Machine) jitter(d time.Duration) time.Duration { return d - m.draw(d/4, saltJitter) }

func millis(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

package core

import (
	"math"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// An instant is a time, counted from the network's genesis. It is a third of the size of
// a time.Time, and holds no pointer.
type instant = time.Duration

const never instant = math.MaxInt64

// minGap is the shortest wait for the response to a datagram, however short the period is.
const minGap = 250 * time.Millisecond

// Backoff is exponential backoff with jitter. It doubles first once for each failure, up to
// limit, and takes off up to a quarter as random decides.
func Backoff(first, limit time.Duration, failures uint8, random uint64) time.Duration {
	d := doubled(first, limit, failures)
	return d - time.Duration(random%uint64(d/4+1))
}

func doubled(d, limit time.Duration, times uint8) time.Duration { return min(d<<min(times, 12), limit) }

func (m *Machine) backoff(first, limit time.Duration, failures uint8) time.Duration {
	return Backoff(first, limit, failures, m.random(m.now, saltJitter))
}

// after returns a random time, from one to two times d from now.
func (m *Machine) after(d time.Duration) instant { return m.now + d + m.draw(m.now, d, saltDelay) }

// expectedTime is E, and spreadTime is S. Their limits bound how long a stolen gateway can keep a client from asking.
func (m *Machine) expectedTime() time.Duration {
	return min(max(m.expected.AsExpected(m.net.Period), m.net.Period/50), m.net.Period/2)
}
func (m *Machine) spreadTime() time.Duration { return min(m.spread.Of(m.net.Period), m.net.Period/8) }

// handshakeWait is a random wait before something that all clients may want at once, and that costs
// a gateway as much as a hundred requests.
func (m *Machine) handshakeWait() time.Duration {
	return m.draw(m.now, min(100*m.spreadTime(), m.net.Period), saltDelay)
}

// A client is in one of three states, each of which includes the rules of the one before:
//
//	normal      silence means a lost datagram or a failed gateway
//	congested   a round has lately needed a third claim, so more requests and handshakes might prolong the silence
//	overloaded  the gateways have said that they are congested, or that they leave clients out
//
// congestionPeriods is how long the second lasts, and how long silence means nothing in the third.
const congestionPeriods = 4

func (m *Machine) congested() bool  { return m.overloaded() || m.now < m.congestedUntil }
func (m *Machine) overloaded() bool { return m.toldCongested || m.share != wire.Everybody }

func (m *Machine) noteCongestion() {
	m.lossy = m.lossy && m.congested()
	m.congestedUntil = m.now + congestionPeriods*m.net.Period
}

// crowded reports whether one request from each client takes a noticeable part of a gateway's period.
func (m *Machine) crowded() bool { return m.spreadTime() > m.net.Period/30 }

// packed reports whether the gateways' links have so little room that the clients' own timetable could jam one. TCP then
// sends each packet several times, which keeps the link jammed; see journal/slow-hosts.md.
func (m *Machine) packed() bool { return m.spreadTime() > 2500*time.Millisecond }

// reached reports whether a timer has fired. If not, it makes Next wake up in time for it.
func (m *Machine) reached(timer instant) bool {
	if m.now < timer {
		m.wake = min(m.wake, timer)
	}
	return m.now >= timer
}

func (m *Machine) instant(t time.Time) instant   { return t.Sub(m.net.Genesis) }
func (m *Machine) deadline(round uint64) instant { return m.instant(m.net.Deadline(round)) }
func (m *Machine) roundAt(t instant) uint64      { return m.net.RoundAt(m.net.Genesis.Add(t)) }

// increment adds one to a counter, which stops well before it could overflow.
func increment(counter *uint8) { *counter = min(*counter+1, 100) }

// Salts keep apart the random draws that can be made for one instant.
const (
	saltDirection = iota
	saltJitter
	saltDelay
	saltHedge
	saltClaim
	saltDoubt
	saltFetch
	saltRank // plus a gateway's index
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

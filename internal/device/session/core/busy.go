package core

import (
	"math"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A gateway that is short of processor time says that it is busy. It then gives each round's announcement
// to only some clients. A client that is turned away tries one other gateway, and after that asks only for
// every second round. And since such a gateway is slow and drops requests, a client that has heard this
// lately spares the gateways: it claims later, repeats polls slowly, asks for no announcement while an outcome
// is long overdue, and is slow to take silence as a reason for a handshake, which costs more than many requests.

const (
	// busyRounds is for how many rounds after the open one a client remembers that a gateway was busy.
	busyRounds = 8
	// busyIdlePeriods replaces idlePeriods meanwhile. A gateway closes a connection that is idle for four.
	busyIdlePeriods = 3
	// maxTurnedAway is how often in a row a TLS client is turned away before it tries another gateway.
	maxTurnedAway = 8
)

func (m *Machine) sparing() bool { return m.sparingRounds > 0 }

// forgetBusy is called when another round is about to be the open one. A clock that is set back ends both counts.
func (m *Machine) forgetBusy(round uint64) {
	passed := uint8(min(round-m.round, math.MaxUint8))
	m.sparingRounds -= min(m.sparingRounds, passed)
	m.sitsOutRounds -= min(m.sitsOutRounds, passed)
}

// idleTime is how long the client may send nothing.
func (m *Machine) idleTime() time.Duration {
	if m.sparing() {
		return busyIdlePeriods * m.net.Period
	}
	return idlePeriods * m.net.Period
}

// maxPostponed is for how many rounds a renewal may wait. A busy gateway may not grant the new connection.
func (m *Machine) maxPostponed() uint8 {
	if m.sparing() {
		return netconf.RecentRounds
	}
	return MoveRounds
}

// sitsOut reports whether the client does not ask for a round's announcement. It has just been turned
// away, or else busy gateways have long owed it an outcome, which comes before new work.
func (m *Machine) sitsOut(round uint64) bool {
	turnedAway := m.round <= round && round < m.round+uint64(m.sitsOutRounds)
	longOwed := func(r *request) bool { return r.asks == claim && m.now > m.deadline(r.round)+m.net.Period/2 }
	return turnedAway || (m.sparing() && m.find(longOwed) != nil)
}

// receiveBusy ignores a replay, which could otherwise keep the client out of rounds.
func (m *Machine) receiveBusy(from *Source) {
	if !from.sealed || (from.attempt.answered && !from.Stream) {
		return
	}
	m.sparingRounds = 1 + busyRounds
	r := m.findByQuestion(poll)
	if r != nil && r.round != 0 && m.sitsOut(r.round) {
		m.end(r)
		return
	}
	if from.attempt.asks != poll || r == nil || r.round != from.attempt.round {
		return
	}

	increment(&m.turnedAway)
	if !from.Stream {
		m.demote(from.attempt.gateway)
		r.gateway = m.order[0]
		if m.turnedAway == 1 {
			return
		}
	}
	m.sitsOutRounds = 2 + uint8(min(max(r.round, m.round)-m.round, Lookahead))
	m.end(r)

	if from.Stream && m.conn.state == open && m.turnedAway >= maxTurnedAway {
		m.turnedAway = 0
		m.conn.giveUpAt = min(m.conn.giveUpAt, m.now+m.draw(m.now, m.net.Period, saltDelay))
	}
}

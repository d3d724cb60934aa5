package core

import (
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const (
	// MoveRounds is over how many rounds clients leave a drained gateway, or fill a new one.
	MoveRounds = 4

	maxFailed     = maxQuickTries + 1 // how many failed gateways are remembered
	failureMemory = 4                 // and for how many periods
	// maxFailBackDelay is in periods.
	maxFailBackDelay = 64
)

// A choice is which gateways a client uses and avoids.
type choice struct {
	failBackAt instant // when to try home again; never if that is not planned
	stormUntil instant // a connection is not given up voluntarily before this
	failedAt   instant

	current uint16 // where new requests go
	// home is the gateway to return to. If clients did not return, a machine that had
	// failed would stay empty. It follows the ticket whenever that names a new one.
	home uint16

	// failed lists the gateways whose connections have failed, the latest last.
	failed    [maxFailed]uint16
	numFailed uint8
	fresh     uint8 // how many of those have failed since a gateway last served the client

	homeFailures uint8
	postponed    uint8 // how often in a row the client was too busy to fail back
}

func (m *Machine) nodes() []netconf.Node { return m.edition.Positions[0].Gateways }

func (m *Machine) serves(gateway int) bool {
	return gateway >= 0 && gateway < len(m.nodes()) && m.nodes()[gateway].Serves()
}

// hasPlace reports whether the ticket reserves a place at a gateway that takes clients.
func (m *Machine) hasPlace() bool { return m.serves(int(m.ticket.Home)) }

// sameHost reports whether two gateways are on one machine, and so fail together.
func (m *Machine) sameHost(a, b int) bool {
	host := func(gateway int) string {
		address := m.nodes()[gateway].Address
		return address[:max(strings.LastIndexByte(address, ':'), 0)]
	}
	return max(a, b) < len(m.nodes()) && host(a) == host(b)
}

// pick draws evenly among the gateways of the lowest rank. It skips drained ones until so
// many dials have failed that they may be all that is left of the gateways that we know.
func (m *Machine) pick(rank func(gateway int) int) int {
	const failuresBeforeDrained = 3
	best := -1
	var bestRank int
	var bestLot uint64
	for g, node := range m.nodes() {
		if node.Address == "" || (node.Drained && m.backoff.failures < failuresBeforeDrained) {
			continue
		}
		r := rank(g)
		lot := m.random(m.now, saltGateway+uint64(g))
		if best < 0 || r < bestRank || (r == bestRank && lot < bestLot) {
			best = g
			bestRank = r
			bestLot = lot
		}
	}
	return best
}

// anyGateway draws evenly among the gateways that take clients.
func (m *Machine) anyGateway() int {
	return m.pick(func(g int) int { return weight(!m.serves(g), 1) })
}

// otherGateway draws a gateway that is unlikely to have failed with the given one, or with home.
func (m *Machine) otherGateway(last uint16) int {
	home := int(m.gateways.home)
	return m.pick(func(g int) int {
		return weight(!m.serves(g), 16) + weight(g == int(last), 8) + weight(g == home, 4) +
			weight(m.sameHost(g, int(last)), 2) + weight(m.sameHost(g, home), 1)
	})
}

func weight(condition bool, w int) int {
	if condition {
		return w
	}
	return 0
}

// nextGateway returns where a datagram goes after one that failed. It alternates between
// the two gateways that honour the client's place, and after a few misses adds others.
func (m *Machine) nextGateway(last uint16, misses uint8) uint16 {
	const missesBeforeOthers = 4
	home := m.ticket.Home
	backup := m.ticket.Backup
	switch {
	case !m.hasPlace():
	case last == home && backup != home && m.serves(int(backup)):
		return backup
	case last != home && (last != backup || misses < missesBeforeOthers):
		return home
	}
	return uint16(m.otherGateway(last))
}

// dialTarget prefers the current gateway, and then those that honour the client's place.
func (m *Machine) dialTarget() uint16 {
	c := &m.gateways
	preferred := []uint16{c.current, m.ticket.Home, m.ticket.Backup}
	if !m.hasPlace() {
		preferred = preferred[:1]
	}
	for _, g := range preferred {
		if m.serves(int(g)) && !c.failedLately(g) {
			return g
		}
	}
	return uint16(m.pick(m.suspicion))
}

func (c *choice) failedLately(gateway uint16) bool {
	return slices.Contains(c.failed[c.numFailed-c.fresh:c.numFailed], gateway)
}

// suspicion is highest for the latest failure. A gateway that shares a host with a fresh
// failure is worse than any that failed in an earlier round, which is probably back.
func (m *Machine) suspicion(gateway int) int {
	c := &m.gateways
	failed := c.failed[:c.numFailed]
	old := len(failed) - int(c.fresh)
	near := func(g uint16) bool { return m.sameHost(int(g), gateway) }

	rank := weight(slices.ContainsFunc(failed[:old], near), 1)
	if k := slices.Index(failed, uint16(gateway)); k >= 0 {
		rank = 2 + k
	}
	return rank + weight(slices.ContainsFunc(failed[old:], near), 2+maxFailed)
}

// blame records that a gateway's connection has failed.
func (m *Machine) blame(gateway uint16) {
	c := &m.gateways
	if gateway == c.home {
		increment(&c.homeFailures)
		c.failBackAt = never
	}

	failed := c.failed[:c.numFailed]
	if m.now-c.failedAt > failureMemory*m.net.Period {
		failed = failed[:0]
	}
	failed = slices.DeleteFunc(failed, func(g uint16) bool { return g == gateway })
	if len(failed) == maxFailed {
		failed = slices.Delete(failed, 0, 1)
	}

	c.failed[len(failed)] = gateway
	c.numFailed = uint8(len(failed) + 1)
	c.fresh = min(c.fresh+1, c.numFailed)
	c.failedAt = m.now
}

// served records that a gateway has accepted an onion or sent an outcome.
func (m *Machine) served(from *Source) {
	m.stalled = false
	if from.Gateway == int(m.gateways.home) {
		m.gateways.homeFailures = 0
	}

	// Working datagrams say nothing about a renewal whose dials keep failing.
	if from.Stream || m.now < m.renewAt {
		m.backoff.reset()
		m.gateways.fresh = 0
	}
}

// followEdition switches to the gateways of the edition in force. It moves home so that
// all clients together stay evenly spread, and as few as possible move.
func (m *Machine) followEdition() {
	e := m.net.At(m.openRound())
	if e.Edition == m.edition.Edition {
		return
	}
	before := m.nodes()
	m.edition = e

	kept := func(g int) bool { return g < len(before) && m.serves(g) && before[g] == m.nodes()[g] }
	g := m.anyGateway()
	if !kept(g) || !kept(int(m.gateways.home)) {
		m.moveHome(uint16(g), m.draw(MoveRounds, saltDelay)*m.net.Period)
	}
}

// moveHome chooses a new home, to which the client moves after a delay.
func (m *Machine) moveHome(gateway uint16, delay instant) {
	c := &m.gateways
	c.home = gateway
	c.homeFailures = 0
	c.failBackAt = m.quietMoment(m.now + delay)
	if m.datagramsWork && delay == 0 {
		c.current = gateway
	}
}

// stepFailBack returns to the home gateway. By datagram it polls there once a round, and
// returns when that brings an announcement. Over TLS it must give up a working connection
// to find out, so it backs off, and waits until no request is outstanding.
func (m *Machine) stepFailBack() Action {
	c := &m.gateways
	period := m.net.Period
	if c.current == c.home {
		c.failBackAt = never
		c.postponed = 0
		return Action{}
	}

	if c.failBackAt == never && m.datagramsWork {
		c.failBackAt = m.quietMoment(m.now)
	} else if c.failBackAt == never {
		delay := doubled(period/4, c.homeFailures, maxFailBackDelay*period) + m.draw(period, saltDelay)
		c.failBackAt = m.quietMoment(m.now + delay)
	}
	if !m.reached(c.failBackAt) {
		return Action{}
	}

	// A hold can have delayed this step until the quiet part of the round is over.
	busy := len(m.requests) > 0 || m.now-c.failBackAt > period/40
	c.failBackAt = m.quietMoment(m.now + period/2)
	if m.datagramsWork {
		return m.pollAction(Send, c.home)
	}

	mustLeave := !m.serves(int(c.current)) && c.postponed >= MoveRounds
	if m.conn.state != open || m.now < c.stormUntil || (busy && !mustLeave) {
		increment(&c.postponed)
		m.reached(c.failBackAt)
		return Action{}
	}

	m.close(errFailBack)
	c.current = c.home
	c.fresh = 0
	return m.reportHangUp()
}

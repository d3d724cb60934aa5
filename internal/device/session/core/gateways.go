package core

// A client ranks the gateways by rendezvous hashing, so a new edition moves as few clients as it can. It goes
// round them in an order that begins with the best, which is its home, and that takes the zones in turn.
// Drained gateways come last: they may be all that is left for a client that has been away for weeks.
//
// A client that is away from home tries home again after one or two periods, and then half as often each time.
// It asks for keys there, or dials, and moves only if the answer is good. So the gateways stay evenly loaded,
// and with them the shards, since a client names the shard of its gateway.

import (
	"cmp"
	"slices"
	"strings"
)

const (
	// MoveRounds is the number of rounds over which clients leave a drained gateway, or fill a new one.
	MoveRounds = 4
	// maxReturnPeriods limits the backoff between two tries at home.
	maxReturnPeriods = 32
)

type gateways struct {
	order      []uint16
	returnAt   instant // when to try home; never while the client is there
	ranking    uint32  // salts the ranks
	departures uint8   // tries at home since it last delivered a reply
	reversed   bool    // the order runs backwards from home; see settle
	backup     backup
	settledAt  witness
}

type backup struct {
	of, is     witness
	nth        uint8
	unanswered uint8
	// mark is the first byte of the latest hedged claim's Outcome. That normally comes after the round
	// is forgotten. A forger gains nothing by it but that the client keeps its backup.
	mark byte
}

func (m *Machine) home() uint16 { return m.order[0] }

func (m *Machine) serves(gateway uint16) bool {
	nodes := m.edition.Positions[0].Gateways
	return int(gateway) < len(nodes) && nodes[gateway].Serves()
}

// zone names what fails together with a gateway: its zone, or without one its host.
func (m *Machine) zone(gateway uint16) string {
	nodes := m.edition.Positions[0].Gateways
	if int(gateway) >= len(nodes) {
		return ""
	}
	address := nodes[gateway].Address
	return cmp.Or(nodes[gateway].Zone, address[:max(strings.LastIndexByte(address, ':'), 0)])
}

func (m *Machine) rank(gateway uint16) uint64 {
	rank := m.random(instant(m.ranking), saltRank+uint64(gateway)) >> 1
	if !m.serves(gateway) {
		rank |= 1 << 63
	}
	return rank
}

func (m *Machine) byRank(a, b uint16) int { return cmp.Compare(m.rank(a), m.rank(b)) }

// chooseHome draws ranks until the given gateway is the best, if that one serves.
func (m *Machine) chooseHome(home int) {
	m.listGateways()
	if home >= 0 && home < len(m.edition.Positions[0].Gateways) && m.serves(uint16(home)) {
		for slices.ContainsFunc(m.order, func(g uint16) bool { return m.byRank(g, uint16(home)) < 0 }) {
			m.ranking++
		}
	}
	m.sortGateways()
	m.gateway = m.home()
	m.nextDial = m.home()
	m.nextFetch = m.home()
}

// reorder is called when another edition is in force.
func (m *Machine) reorder() {
	m.listGateways()
	m.sortGateways()
	m.departures = 0
	m.backup = backup{}
	m.returnAt = m.now + m.draw(m.now, MoveRounds*m.net.Period, saltDelay)

	for _, g := range [...]*uint16{&m.gateway, &m.nextDial, &m.nextFetch} {
		if !m.serves(*g) {
			*g = m.home()
		}
	}
}

func (m *Machine) listGateways() {
	nodes := m.edition.Positions[0].Gateways
	m.order = slices.Grow(m.order[:0], len(nodes))
	for g, node := range nodes {
		if node.Address != "" {
			m.order = append(m.order, uint16(g))
		}
	}
}

// sortGateways fills each place with the best gateway of the zone that has waited longest for its turn.
func (m *Machine) sortGateways() {
	m.reversed = false
	m.settledAt = 0
	slices.SortFunc(m.order, m.byRank)
	for place := 1; place < len(m.order); place++ {
		best, longest := place, 0
		for k := place; k < len(m.order) && m.serves(m.order[k]); k++ {
			waited := 0
			for zone := m.zone(m.order[k]); waited < place && m.zone(m.order[place-1-waited]) != zone; {
				waited++
			}
			if waited > longest {
				best, longest = k, waited
			}
		}

		chosen := m.order[best]
		copy(m.order[place+1:], m.order[place:best])
		m.order[place] = chosen
	}
}

// settle is called when the gateway in use has served a round. At each new one but home, the client draws the
// direction in which it will go on. If it kept its direction, zones that fail one after another would drive half of
// all clients before them, and the next zone would lack room for their shards; see journal/wide-networks.md.
//
// A search never turns round, since it ends before this call. So it still reaches every gateway, and zones take turns.
func (m *Machine) settle(round uint64) {
	gateway := m.gatewayInUse()
	if m.settledAt == witness(gateway+1) {
		return
	}
	m.settledAt = witness(gateway + 1)

	reversed := gateway != m.home() && m.mayReverse() && m.random(m.deadline(round), saltDirection)%2 == 1
	if reversed == m.reversed {
		return
	}
	m.reversed = reversed
	slices.Reverse(m.order[1:])
	if m.usesTLS() {
		m.nextDial = m.next(gateway)
	}
}

// mayReverse reports whether there are three zones or more, and no drained gateway that must stay last.
func (m *Machine) mayReverse() bool {
	if len(m.order) < 3 || !m.serves(m.order[len(m.order)-1]) {
		return false
	}
	third := m.zone(m.order[2])
	return third != m.zone(m.order[0]) && third != m.zone(m.order[1])
}

// next returns the gateway that follows the given one, or home if that one is unknown.
func (m *Machine) next(gateway uint16) uint16 {
	return m.order[(slices.Index(m.order, gateway)+1)%len(m.order)]
}

// outsideZoneOf returns the first serving gateway, from first on, that is not in avoided's zone. If there is none, it returns first.
func (m *Machine) outsideZoneOf(avoided, first uint16) uint16 {
	gateway := first
	for range m.order {
		if m.serves(gateway) && m.zone(gateway) != m.zone(avoided) {
			return gateway
		}
		gateway = m.next(gateway)
	}
	return first
}

// backupOf returns where to hedge an onion that a gateway has. That is the edition's choice, which sits beside
// the reply's second copy, unless that has left two hedged claims in a row unanswered, or is in the zone that the client has left.
func (m *Machine) backupOf(gateway uint16, round uint64) uint16 {
	b := &m.backup
	switch {
	case b.of != witness(gateway+1) || (b.nth > 0 && (round+m.seed%maxReturnPeriods)%maxReturnPeriods == 0):
		*b = backup{of: witness(gateway + 1)}
		if gateway != m.home() && m.zone(m.nthBackup(0)) == m.zone(m.home()) {
			b.nth = 1
		}
	case b.unanswered == 2:
		*b = backup{of: b.of, nth: b.nth + 1}
	}
	if b.is == 0 {
		b.is = witness(m.nthBackup(b.nth) + 1)
	}
	b.unanswered++
	return uint16(b.is - 1)
}

// secondBackup returns where to claim an outcome of which neither copy has come. One of their two gateways may have failed,
// and the client cannot tell which. So it asks in a third zone, unless it has already found that one silent; see journal/lost-zone.md.
func (m *Machine) secondBackup() uint16 {
	if m.backup.nth > 0 {
		return uint16(m.backup.is - 1)
	}
	return m.nthBackup(1)
}

func (m *Machine) nthBackup(nth uint8) uint16 {
	return uint16(m.net.BackupGateway(m.edition, int(m.backup.of-1), int(nth)))
}

func (m *Machine) gatewayInUse() uint16 {
	if m.usesTLS() {
		return m.link(m.main).gateway
	}
	return m.gateway
}

// distrust puts off going back to a gateway that answers but does not serve, since finding that out costs rounds.
func (m *Machine) distrust(gateway uint16) {
	if gateway == m.home() {
		m.departures = max(m.departures, 5)
		m.returnAt = never
	}
}

// returnDue reports, once each time, whether to try home now.
func (m *Machine) returnDue(away bool) bool {
	switch {
	case !away || ((m.congested() || m.stalled) && m.serves(m.gatewayInUse())):
		m.returnAt = never
	case m.returnAt == never:
		m.returnAt = m.after(doubled(m.net.Period, maxReturnPeriods*m.net.Period, m.departures))
	}
	if !m.reached(m.returnAt) {
		return false
	}

	m.returnAt = never
	increment(&m.departures)
	return true
}

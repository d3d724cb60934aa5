package core

import (
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A client keeps the gateways in a random order. It uses the first, and a gateway that fails
// it goes to the end, with its zone. Drained gateways start at the end: they may be all that is
// left of the gateways that a client knows, if it has been away for weeks.

const (
	// MoveRounds is the number of rounds over which TLS clients leave a drained gateway, or fill a new one.
	MoveRounds = 4
	// shuffleRounds is how long an order lasts on average. Without new ones, a gateway that
	// had failed would stay empty.
	shuffleRounds = 32
)

func (m *Machine) nodes() []netconf.Node { return m.edition.Positions[0].Gateways }

func (m *Machine) serves(gateway uint16) bool {
	return int(gateway) < len(m.nodes()) && m.nodes()[gateway].Serves()
}

// sameHost reports whether two gateways' addresses differ only in the port.
func (m *Machine) sameHost(a, b uint16) bool {
	host := func(gateway uint16) string {
		address := m.nodes()[gateway].Address
		return address[:max(strings.LastIndexByte(address, ':'), 0)]
	}
	return int(max(a, b)) < len(m.nodes()) && host(a) == host(b)
}

// failTogether reports whether two gateways are in one zone. If either names none, their hosts decide.
func (m *Machine) failTogether(a, b uint16) bool {
	nodes := m.nodes()
	if int(max(a, b)) < len(nodes) && nodes[a].Zone != "" && nodes[b].Zone != "" {
		return nodes[a].Zone == nodes[b].Zone
	}
	return m.sameHost(a, b)
}

// shuffle draws a new order, which begins with the given gateway if that one serves.
func (m *Machine) shuffle(first int) {
	m.order = slices.Grow(m.order[:0], len(m.nodes()))
	for g, node := range m.nodes() {
		if node.Address != "" {
			place := m.random(m.deadline(m.round), saltShuffle+uint64(g)) % uint64(len(m.order)+1)
			m.order = slices.Insert(m.order, int(place), uint16(g))
		}
	}

	m.moveToEnd(func(g uint16) bool { return int(g) != first })
	m.moveToEnd(func(g uint16) bool { return !m.serves(g) })
}

// moveToEnd moves the chosen gateways behind all others, and otherwise keeps the order.
func (m *Machine) moveToEnd(chosen func(gateway uint16) bool) {
	kept := 0
	for k, g := range m.order {
		if !chosen(g) {
			copy(m.order[kept+1:], m.order[kept:k])
			m.order[kept] = g
			kept++
		}
	}
}

// demote moves a gateway that has failed to the end, behind the others in its zone and on its host.
func (m *Machine) demote(gateway uint16) {
	m.moveToEnd(func(g uint16) bool { return m.failTogether(g, gateway) })
	m.moveToEnd(func(g uint16) bool { return m.failTogether(g, gateway) && m.sameHost(g, gateway) })
	m.moveToEnd(func(g uint16) bool { return g == gateway })
}

// choosesByDialing reports whether lost datagrams must leave the order alone. A path that blocks datagrams
// loses them to every gateway, and that would bring one whose dial has just failed ahead of one not yet tried.
func (m *Machine) choosesByDialing() bool {
	return !m.datagramsWork && (m.blocked > 0 || m.conn.dialFailed)
}

// gatewayAfter returns the next gateway in the order, or the first if there is no next.
func (m *Machine) gatewayAfter(gateway uint16) uint16 {
	return m.order[(slices.Index(m.order, gateway)+1)%len(m.order)]
}

// secondGateway returns the best gateway that is unlikely to fail together with the given one.
func (m *Machine) secondGateway(gateway uint16) uint16 {
	best := gateway
	for _, g := range m.order {
		switch {
		case !m.serves(g):
		case !m.failTogether(g, gateway):
			return g
		case best == gateway:
			best = g
		}
	}
	return best
}

// beginRound updates the order of the gateways. It is called when a round opens, and when the client
// learns of an edition that is already in force.
func (m *Machine) beginRound(round uint64, edition *netconf.Edition) {
	before := m.edition
	m.round = round
	m.edition = edition
	opens := m.deadline(round - 1)
	random := m.random(opens, saltRound)

	// A client that is about to reconnect keeps its order, because it has chosen its next gateway.
	// So does one that is trying each gateway in turn.
	moving := m.renewAt-opens < MoveRounds*m.net.Period || m.searching()
	switch {
	case edition.Edition != before.Edition:
		m.shuffle(-1)
		m.conn.departures = 0
	case random%shuffleRounds == 0 && !moving:
		m.shuffle(-1)
	case m.conn.failures == 0:
		m.moveToEnd(func(g uint16) bool { return !m.serves(g) })
	}
	if random%4 == 1 && m.conn.timeouts > 0 {
		m.conn.timeouts-- // so each is remembered for about four rounds
	}

	// Moving costs a TLS client a handshake. It moves only if its gateway is drained or it has
	// drawn a new one, so that all clients together stay evenly spread and as few as possible move.
	old := before.Positions[0].Gateways
	first := m.order[0]
	drewNew := int(first) >= len(old) || old[first].Address != m.nodes()[first].Address || old[first].Drained != m.nodes()[first].Drained
	if m.conn.state == open && (drewNew || !m.serves(m.conn.gateway)) {
		m.renewAt = min(m.renewAt, opens+m.draw(opens, MoveRounds, saltDelay)*m.net.Period)
	}
}

package core

// A dial cannot tell a silent gateway from a long queue of handshakes. If clients soon gave up, every queue would hold
// only dials that are about to end. So a dial keeps its long timeout, and a client that is in a hurry hedges it: on a
// third link it tries the next few gateways, each for the shortest timeout. The first connection ends the other dial.
//
// A full gateway can tell the client that its handshake is in the queue. The others are then likely to have queues too, so
// that dial is not hedged, and keeps its place for a period.

import "time"

// maxHedges limits the hedged dials until a connection serves the client again.
const maxHedges = 4

func (c *connections) hedgeLink() uint8 { return Links - c.main - c.spare }

// dialing returns the field that names the link of the ordinary dial, or nil if none is in progress.
func (c *connections) dialing() *uint8 {
	for _, role := range [...]*uint8{&c.main, &c.spare} {
		if c.link(*role).state == dialing {
			return role
		}
	}
	return nil
}

// endRace gives a hedged dial that has been answered the place of the ordinary one. stepHedge hangs up on the loser.
func (c *connections) endRace(winner uint8) {
	if winner != c.hedgeLink() {
		return
	}
	if role := c.dialing(); role != nil {
		*role = winner
	} else {
		c.link(winner).state = failed
	}
}

// QueueTimeout is how long a Dial that has just begun may last once it is Queued. It is zero if that must not be reported.
func (m *Machine) QueueTimeout() time.Duration {
	if m.hasTicket && !m.crowded() { // a new client does not know S
		return 0
	}
	return max(m.net.Period, m.dialTimeout())
}

// Queued reports that a link's Dial waits in its gateway's queue of handshakes.
func (m *Machine) Queued(now time.Time, path uint8) {
	m.advance(now)
	if l := m.link(path); l.state == dialing {
		l.queued = true
		m.endRace(path)
	}
}

func (m *Machine) stepHedge() Action {
	path, role := m.hedgeLink(), m.dialing()
	inUse := m.link(path).state != closed
	if inUse && (role == nil || m.link(*role).queued) {
		return m.hangUp(path, nil)
	}
	if inUse || role == nil || m.link(*role).queued || int(m.hedges) >= min(maxHedges, len(m.order)-2) || !m.inHurry() {
		return Action{}
	}

	slow := m.link(*role)
	left := slow.since + m.dialTimeout() - m.now
	if !m.reached(slow.since+m.shortestDial()) || left < m.shortestDial()/2 {
		return Action{}
	}
	m.hedges++
	a := m.dialGateway(path, m.nextToDial(path))
	a.Until = m.net.Genesis.Add(m.now + m.shortestDial())
	return a
}

// inHurry reports whether only a new connection can save an upload, or bring a recent round's outcome. An outcome
// waits for one timeout, which is as long as the queue that a failed zone causes. After a false alarm, silence
// more likely means a full link, which hedges would only fill further.
func (m *Machine) inHurry() bool {
	needsTLS := m.tlsOnly || m.blocked
	if !needsTLS || m.overloaded() || m.alarms > 0 || m.good(m.link(m.main)) {
		return false
	}
	return m.any(func(o *owed) bool { return o.onion != nil || (m.slowDials > 0 && o.round+2 >= m.round) })
}

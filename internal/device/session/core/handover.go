package core

import "github.com/harborline/deaddrop/internal/protocol/wire"

// A client leaves a silent gateway by make-before-break. The gateway may be only busy, and then
// handshakes are hard to get too, so a client that hung up first could be left with nothing.
// During such a handover the old connection goes on carrying requests while the client dials. The
// handover ends when the new gateway greets the client, or when the old one answers.
//
// A client that leaves a gateway for another reason does the same if an outcome is owed on the connection.
// An overloaded gateway may take itself for cut off or stalled before it finds that it is busy. Its answers
// do not end that kind of handover, because they are the reason for it.

// Links is the most TLS connections that a client has at once. Actions and events name a
// connection by its link, which is a number below Links.
const Links = 2

const (
	// maxHandoverPeriods is how long a silent connection is kept. A gateway would close it by then.
	maxHandoverPeriods = 4
	// maxExtensions is how often that time begins again while an outcome is owed on the connection.
	maxExtensions = 11
)

// An oldConnection is on the link that Machine.conn is not on. It is open during a handover. When a
// handover is called off, the dial takes its place, until the caller has been told to cancel that.
type oldConnection struct {
	since    instant // when it was made
	giveUpAt instant
	gateway  uint16
	state    connState // closed, open or closing

	extensions uint8
	left       bool // the client does not go back to it; see leave
}

func (m *Machine) handingOver() bool { return m.old.state == open }

// carrier returns the link and the gateway of the connection that carries requests.
func (m *Machine) carrier() (link uint8, gateway uint16) {
	if m.handingOver() {
		return 1 - m.conn.link, m.old.gateway
	}
	return m.conn.link, m.conn.gateway
}

// beginHandover is called when a request on the open connection has timed out.
func (m *Machine) beginHandover() {
	c := &m.conn
	m.old = oldConnection{since: c.since, giveUpAt: m.now + maxHandoverPeriods*m.net.Period, gateway: c.gateway, state: open}
	increment(&c.timeouts)
	m.abandon(nil)
	c.link = 1 - c.link
	c.state = closed
	if m.sparing() { // the answer is probably on its way, and a handshake would delay everyone's
		c.notBefore = max(c.notBefore, m.now+m.net.Period+m.draw(m.now, 2*m.net.Period, saltDelay))
	}
}

// leave gives up a connection whose gateway may still answer. The reason is nil for a renewal, which is no
// failure. The next dial comes at the same time whether or not the connection is kept meanwhile.
func (m *Machine) leave(why error) {
	c := &m.conn
	other := m.old
	keep := c.state == open && !m.datagramsWork && m.owedOnStream()
	if keep {
		m.old = oldConnection{since: c.since, giveUpAt: m.now + maxHandoverPeriods*m.net.Period, gateway: c.gateway, state: open, left: true}
	}

	if why == nil {
		m.close(nil)
	} else {
		m.abandon(why)
	}

	if keep {
		// The caller may have yet to be told to close the other link.
		c.link = 1 - c.link
		c.state = other.state
		m.wake = m.now // for the dial's timer, and the old connection's
		if other.state == closing {
			c.gateway = other.gateway
			c.why = nil
		}
		for k := range m.requests {
			m.copyClaim(&m.requests[k])
		}
	}
}

// copyClaim has a Claim sent to another gateway by datagram too, if it is on a connection that the client has
// left, or that has long been silent. That connection may never bring the outcome, and a path that loses every
// probe may still carry Claims.
func (m *Machine) copyClaim(r *request) {
	r.copyPending = r.asks == claim && r.onStream && m.handingOver() && (m.old.left || m.old.extensions > 0) && !m.tlsOnly
}

// nextCopyGateway returns where a Claim's next copy goes. The copies go to the other gateways in turn,
// because the first in the order may be one at which a dial hangs.
func (m *Machine) nextCopyGateway(r *request) uint16 {
	g := m.secondGateway(r.gateway)
	for range int(r.copies) % max(len(m.order)-1, 1) {
		g = m.gatewayAfter(g)
		if g == r.gateway {
			g = m.gatewayAfter(g)
		}
	}
	r.copies++
	return g
}

// owedOnStream reports whether the connection carries an onion that may be in its round.
func (m *Machine) owedOnStream() bool {
	return m.find(func(r *request) bool { return r.forOnion() && r.onStream && r.refusal == nil }) != nil
}

// receiveOnOld takes a frame of a response on the old connection. From a gateway that the client has left,
// it takes only what helps the client to go on asking there.
func (m *Machine) receiveOnOld(from *Source, frame wire.Frame) {
	if !m.old.left {
		m.callOffHandover()
		return
	}

	m.old.extensions = 0
	switch f := frame.(type) {
	case wire.Accepted:
		m.receiveAccepted(from, f)
	case wire.Ticket:
		m.receiveTicket(from, &f)
	case wire.Announce:
		m.receiveAnnounce(from, f.Keys.Round)
	case wire.Waiting:
		if f.State == wire.Busy {
			m.receiveBusy(from)
		}
	}
}

// callOffHandover goes back to the old connection, which has answered.
func (m *Machine) callOffHandover() {
	c := &m.conn
	kept := m.old
	m.old = oldConnection{gateway: c.gateway}
	if c.state != closed {
		m.old.state = closing
	}

	c.link = 1 - c.link
	c.state = open
	c.gateway = kept.gateway
	c.since = kept.since
	c.giveUpAt = never
	c.notBefore = m.now
	c.dialFailed = false
	// Rounds may have closed unannounced only because the gateway is slow.
	m.unannounced = 0
	m.startProbe(probeTries) // one may have ended meanwhile, for lack of a connection
}

// closeOld gives up the old connection, if there is one.
func (m *Machine) closeOld() {
	if m.handingOver() {
		m.old.state = closing
		m.restartStreamRequests()
	}
}

// extendHandover keeps the old connection for longer if it carries an Upload or a Claim, and reports whether it
// has. An overloaded gateway may take many periods to say anything, even that it is busy. It answers in the
// end, and grants no new connection meanwhile.
func (m *Machine) extendHandover() bool {
	if !m.owedOnStream() || m.old.extensions == maxExtensions {
		return false
	}
	m.old.extensions++
	m.old.giveUpAt += maxHandoverPeriods * m.net.Period

	// The connection may be dead, and datagrams may have begun to work. The next probe could be too late for the reply.
	if r := m.findByQuestion(probe); r != nil {
		m.end(r)
	}
	m.startProbe(probeTries)
	return true
}

// stepOld hangs up the old connection once it has no use. It comes before the steps of the
// requests, so that the link is free if one of them begins a handover.
func (m *Machine) stepOld() Action {
	if m.handingOver() && (m.datagramsWork || (m.reached(m.old.giveUpAt) && !m.extendHandover())) {
		m.closeOld()
	}
	if m.old.state != closing {
		return Action{}
	}
	m.old.state = closed
	return Action{Kind: HangUp, Link: 1 - m.conn.link, Gateway: int(m.old.gateway)}
}

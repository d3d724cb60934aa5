package core

import (
	"errors"
	"time"
)

var (
	errUnanswered     = errors.New("the gateway did not answer")
	errNothingOffered = errors.New("the gateway sent no ticket, or announces no rounds")
	errNotServing     = errors.New("the gateway keeps saying that its position has stalled, or that the round is not open")
	errDropped        = errors.New("the connection was dropped on request")
)

type connState uint8

const (
	closed connState = iota
	dialing
	greeting // connected, and waiting for the ticket
	open
	closing // given up, and the caller has yet to be told to close it
)

// A connection is the state of a client's newest TLS connection, and of the attempts to make one.
type connection struct {
	why       error         // while closing, the reason
	since     instant       // when the dial began, then when it succeeded, and then when the pause began
	dialedAt  instant       // when the latest dial began
	pause     time.Duration // before the next dial
	notBefore instant       // no handshake begins before this
	giveUpAt  instant       // when to leave a gateway that owes a ticket or an announcement
	leaveAt   instant       // when to leave a gateway that keeps putting the client off; see putOff

	editionSought uint32 // the newest edition that has already brought the next handshake forward
	gateway       uint16
	// origin is the gateway that a TLS client goes back to, if departures is not zero. Otherwise
	// restarts would gather all such clients on a few gateways.
	origin     uint16
	departures uint8 // how often origin has failed since it last served the client
	state      connState
	link       uint8
	failures   uint8 // dials and connections that have failed since the backoff was last reset
	slowDials  uint8 // those of them that timed out
	timeouts   uint8 // handovers that were begun lately
	postponed  uint8 // rounds for which a renewal has waited for outcomes
	desertions uint8 // gateways that were left for putting the client off, since one served it
	dialFailed bool
	probed     bool // see stepDial
}

// resetBackoff makes the pause before the next dial short again.
func (c *connection) resetBackoff() {
	c.failures = 0
	c.slowDials = 0
}

// Connected reports that a Dial has succeeded.
func (m *Machine) Connected(now time.Time) {
	m.advance(now)
	c := &m.conn
	if c.state != dialing {
		return
	}

	if !m.datagramsWork {
		m.immediateDelay = (m.now - c.since) / 2
	}
	c.state = greeting
	c.since = m.now
	c.dialFailed = false
	m.awaitGreeting()
}

// awaitGreeting restarts the wait for the greeting's ticket. A gateway may itself wait 2 s for
// its keys, and must not be able to keep a client waiting for ever.
func (m *Machine) awaitGreeting() {
	if c := &m.conn; c.state == greeting {
		c.giveUpAt = min(m.now+m.dialTimeout()+m.rtt(), c.since+m.longestDial())
	}
}

// greeted opens the connection, once the gateway has sent the ticket that follows a handshake.
func (m *Machine) greeted() {
	m.closeOld()
	c := &m.conn
	c.state = open
	c.giveUpAt = never
	c.leaveAt = never
	c.notBefore = m.now
	c.editionSought = 0
	c.postponed = 0

	m.chain++
	m.hasTicket = true
	m.silences = 0
	m.unannounced = 0
	m.sentAt = m.now
	m.renewAt = m.now + renewalInterval + m.draw(m.now, renewalInterval, saltRenewal)
	if c.departures > 0 && c.gateway != c.origin && !m.datagramsWork {
		m.renewAt = m.now + doubled(m.net.Period/2, renewalInterval, c.departures) + m.draw(m.now, m.net.Period, saltDelay)
	}

	for k := range m.requests {
		if r := &m.requests[k]; m.transport(r) == Write || (r.asks == probe && m.blocked == 0) {
			m.restart(r)
		}
	}
	m.startProbe(probeTries)
}

// Disconnected reports that a link's Dial has failed, or that its connection has ended. The
// gateway goes to the end of the order. A HangUp follows, at a time that Hold allows.
func (m *Machine) Disconnected(now time.Time, link uint8) {
	m.advance(now)
	c := &m.conn
	if link != c.link {
		m.closeOld()
		return
	}
	if c.state == closed || c.state == closing {
		return
	}

	if c.state == dialing {
		c.dialFailed = true
		if m.now-c.since >= m.dialTimeout() {
			m.dialTimedOut()
		}
	}
	m.abandon(nil)
}

// dialTimedOut slows later dials. If the client can send datagrams, it now knows that TCP fares no
// better, so the cause is an outage or congestion. A handshake would cure neither.
func (m *Machine) dialTimedOut() {
	increment(&m.conn.slowDials)
	if m.hasTicket && !m.tlsOnly && m.blocked == 0 {
		m.conn.notBefore = m.now + m.backoff(2*m.net.Period, 2*m.net.Period, 0)
	}
}

// Drop gives up every connection, without blaming a gateway.
func (m *Machine) Drop(now time.Time) {
	m.advance(now)
	m.closeOld()
	if m.conn.state == greeting || m.conn.state == open {
		m.close(errDropped)
	}
}

// abandon gives up a connection that has failed. If it had lasted for a period, the backoff
// starts afresh, whatever the gateway's answers were.
func (m *Machine) abandon(why error) {
	c := &m.conn
	if c.state == open && m.now-c.since >= m.net.Period {
		c.resetBackoff()
	}

	// Finding out that a gateway answers but does not serve costs rounds, so the client does not go back to one.
	useless := c.state == open && (why == errNotServing || why == errNothingOffered)
	switch {
	case useless && c.gateway == c.origin:
		c.departures = 0
	case useless:
	case c.departures == 0 && c.state == open && !m.datagramsWork && m.serves(c.gateway):
		c.origin = c.gateway
		c.departures = 1
	case c.departures > 0 && c.gateway == c.origin:
		increment(&c.departures)
	}

	m.demote(c.gateway)
	m.close(why)
	increment(&c.failures)
}

// close gives up the connection, and pauses before the next.
func (m *Machine) close(why error) {
	m.conn.state = closing
	m.conn.why = why
	m.pause()
	if !m.handingOver() {
		m.restartStreamRequests()
	}
}

func (m *Machine) restartStreamRequests() {
	for k := range m.requests {
		if r := &m.requests[k]; r.onStream {
			m.restart(r)
		}
	}
}

// stepConnection dials when a connection is needed, and hangs up when it is not.
func (m *Machine) stepConnection() Action {
	c := &m.conn
	// Whoever has stolen a ticket's key could block every handshake, and so pass for the gateways
	// for ever. A ticket whose renewal is long overdue is therefore given up.
	if m.hasTicket && c.state != open && m.now-renewalInterval > m.renewAt {
		m.dropTicket()
	}

	needed := !m.datagramsWork || m.reached(m.renewAt)
	inUse := m.find(func(r *request) bool { return r.onStream || r.asks == probe }) != nil
	switch {
	case c.state == closed && needed:
		return m.stepDial()
	case c.state == closed:
		c.resetBackoff()
	case c.state == closing:
	case !needed && (c.state != open || !inUse):
		m.close(nil)
	case c.state != dialing && m.reached(c.giveUpAt):
		m.leave(errNothingOffered)
	case c.state == open && m.searching() && m.reached(c.leaveAt):
		m.desert()
	case c.state == open:
		m.stepRenewal()
	}

	if c.state != closing {
		return Action{}
	}
	c.state = closed
	return Action{Kind: HangUp, Link: c.link, Gateway: int(c.gateway), Err: c.why}
}

// stepRenewal replaces a working connection. It picks a moment when nothing is about to be sent,
// and waits for a few rounds if outcomes are owed then. Going back to an earlier gateway can also wait
// while gateways are busy.
func (m *Machine) stepRenewal() {
	c := &m.conn
	for m.reached(m.quietMoment(m.renewAt)) {
		canWait := m.find((*request).forOnion) != nil || (m.sparing() && c.departures > 0)
		if !canWait || c.postponed >= m.maxPostponed() {
			m.moveToEnd(func(g uint16) bool { return c.departures > 0 && g != c.origin })
			c.resetBackoff()
			m.leave(nil)
			return
		}
		c.postponed++
		m.renewAt = max(m.renewAt, m.now) + m.net.Period
	}
}

func (m *Machine) stepDial() Action {
	c := &m.conn
	if !m.reached(max(m.pauseEnd(), c.notBefore)) {
		return Action{}
	}

	// After an outage every client is dialing. So each first sends one probe: if that is answered,
	// it needs no handshake.
	if !m.datagramsWork && m.blocked == 0 {
		if c.dialFailed && !c.probed {
			c.probed = true
			m.startProbe(1)
			m.wake = m.now
		}
		if m.findByQuestion(probe) != nil {
			return Action{}
		}
	}

	c.state = dialing
	c.gateway = m.order[0]
	c.since = m.now
	c.dialedAt = m.now
	c.probed = false
	return Action{Kind: Dial, Link: c.link, Gateway: int(c.gateway), Until: m.net.Genesis.Add(m.now + m.dialTimeout())}
}

// dialTimeout bounds TCP and TLS together, since a paused gateway completes the first. It
// grows, because in a storm a handshake waits in a long queue, and a client that gives up
// goes to the back of another.
func (m *Machine) dialTimeout() time.Duration {
	return doubled(max(m.net.Period/10, 2*time.Second), m.longestDial(), m.conn.slowDials)
}

func (m *Machine) longestDial() time.Duration { return max(2*m.net.Period, time.Minute) }

// pause starts the wait before the next dial. The first few are short, so that one failed
// gateway's clients get their replies in time, even if the next gateway is full or has failed
// with it. Later ones grow, since by then every client is likely to be dialing. One dial that
// timed out suggests a paused gateway, and a second suggests such a storm.
func (m *Machine) pause() {
	c := &m.conn
	period := m.net.Period
	quickTries := uint8(min(8, len(m.order)))
	if c.slowDials > 1 {
		quickTries = 0
	}

	// During a hold, the moment at which a failure was noticed may depend on secret work.
	c.since = max(m.now, m.holdUntil)
	random := m.random(c.since, saltJitter)
	c.pause = Backoff(period/75, period/75, 0, random)
	if c.failures >= quickTries {
		c.pause = Backoff(period/15, period/2, c.failures-quickTries, random)
	}

	// The pause is the only random part of dialing. Without a wide spread, clients that timed
	// out together would keep dialing together.
	c.pause -= m.draw(c.since, c.pause/2, saltPause)
}

// pauseEnd shrinks the pause with the time that a waiting onion has left, so that backing
// off does not cost the round.
func (m *Machine) pauseEnd() instant {
	c := &m.conn
	r := m.findByQuestion(upload)
	if r == nil {
		return c.since + c.pause
	}
	left := float64(m.deadline(r.round)-c.since) / float64(m.net.Period)
	return c.since + min(c.pause, max(time.Duration(left*float64(c.pause)), m.net.Period/30))
}

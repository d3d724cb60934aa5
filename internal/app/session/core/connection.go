package core

import (
	"errors"
	"time"
)

var (
	errFailBack = errors.New("going back to the home gateway")
	errDropped  = errors.New("the connection was dropped on request")
)

type connState uint8

const (
	closed connState = iota
	dialing
	open
)

// A connection is the state of the one TLS connection that a client may have.
type connection struct {
	// abandoned is why the machine has given up a connection that the caller has yet to close.
	abandoned error
	since     instant // when the dial began, and then when it succeeded
	notBefore instant // a gateway has asked for no handshake before this

	gateway    uint16
	state      connState
	resumed    bool // the ticket has been shown, if there is one
	polled     bool
	gotTicket  bool
	dialFailed bool
	probeFirst bool // see stepDial
}

// Connected reports that a Dial has succeeded.
func (m *Machine) Connected(now time.Time) {
	m.advance(now)
	c := &m.conn
	if c.state != dialing {
		return
	}

	if !m.datagramsWork {
		m.measureRTT((m.now - c.since) / 2)
		m.gateways.current = c.gateway
	}
	*c = connection{state: open, gateway: c.gateway, since: m.now, notBefore: m.now}
	m.poll.unannounced = 0
}

// Disconnected reports that a Dial has failed, or that the connection has ended. The
// gateway is avoided for a while.
func (m *Machine) Disconnected(now time.Time) {
	m.advance(now)
	c := &m.conn
	if c.state == closed {
		return
	}

	if c.state == dialing {
		c.dialFailed = true
		if m.now-c.since >= m.dialTimeout() {
			m.dialTimedOut()
		}
	}
	c.probeFirst = m.probe.failures == 0
	m.abandon(nil)
}

// Drop gives up the connection, if there is one, without blaming its gateway.
func (m *Machine) Drop(now time.Time) {
	m.advance(now)
	if m.conn.state == open {
		m.close(errDropped)
	}
}

// abandon gives up the connection, and avoids its gateway for a while.
func (m *Machine) abandon(why error) {
	m.blame(m.conn.gateway)
	m.close(why)
}

// close gives up the connection, and pauses before the next. If there is a reason, Next
// tells the caller to hang up.
func (m *Machine) close(why error) {
	m.conn.state = closed
	m.conn.abandoned = why
	m.pause()

	for k := range m.requests {
		if r := &m.requests[k]; r.onStream {
			m.restart(r)
			r.gateway = m.nextGateway(m.conn.gateway, 0)
		}
	}
	m.forgetStreamPoll()
}

func (m *Machine) forgetStreamPoll() {
	p := &m.poll
	if !p.onStream {
		return
	}
	p.onStream = false
	p.awaiting = false
	p.due = never
	if p.want != 0 {
		p.due = m.now
	}
}

func (m *Machine) reportHangUp() Action {
	a := Action{Kind: HangUp, Gateway: int(m.conn.gateway), Err: m.conn.abandoned}
	m.conn.abandoned = nil
	return a
}

// stepGreeting sends a connection's first frames. The old ticket keeps the client's serial
// and place, and the poll brings a new one.
func (m *Machine) stepGreeting() Action {
	c := &m.conn
	if c.state != open || c.polled {
		return Action{}
	}
	if m.hasTicket && !c.resumed {
		c.resumed = true
		return Action{Kind: Write, frame: ticketFrame, Gateway: int(c.gateway)}
	}
	c.polled = true
	return m.transmitPoll(Write)
}

// stepConnection dials when a connection is needed, and hangs up when it is not.
func (m *Machine) stepConnection() Action {
	c := &m.conn
	needed := !m.datagramsWork || m.reached(m.renewAt)
	if c.state == closed && needed {
		return m.stepDial()
	}

	inUse := c.state == open && m.probe.active
	for k := range m.requests {
		inUse = inUse || m.requests[k].onStream
	}
	if c.state == closed || needed || inUse {
		return Action{}
	}

	c.state = closed
	m.forgetStreamPoll()
	m.backoff.reset()
	return m.reportHangUp()
}

func (m *Machine) stepDial() Action {
	c := &m.conn
	if !m.reached(max(m.pauseEnd(), c.notBefore)) {
		return Action{}
	}

	// After an outage every client is dialing. One poll spares each of them a handshake.
	if c.probeFirst && !m.datagramsWork && !m.probe.active {
		c.probeFirst = false
		m.startProbe(m.dialTarget(), 1)
		if m.probe.active {
			return m.stepProbe()
		}
	}
	if m.probe.active {
		return Action{}
	}

	c.state = dialing
	c.gateway = m.dialTarget()
	c.since = m.now
	return Action{Kind: Dial, Gateway: int(c.gateway), Until: m.net.Genesis.Add(m.now + m.dialTimeout())}
}

// A backoff decides when to dial next. The first try is quick, so that one failed
// gateway's clients get their replies in time. So are a few more, because the next gateway
// may be full or may have failed with the first. Later tries spread out, since by then
// every client is likely to be dialing.
type backoff struct {
	from   instant // when the pause began
	length time.Duration

	// These count from when a gateway last accepted an onion or sent an outcome.
	failures   uint8
	quickTries uint8
	timeouts   uint8
	forgave    bool // one timeout has been left out of that count
}

const maxQuickTries = 8

func (b *backoff) reset() { *b = backoff{from: b.from, length: b.length} }

// dialTimeout bounds TCP and TLS together, since a paused gateway completes the first. It
// grows, because in a storm a handshake waits in a long queue, and a client that gives up
// goes to the back of another.
func (m *Machine) dialTimeout() time.Duration {
	period := m.net.Period
	return doubled(max(period/10, 2*time.Second), m.backoff.timeouts, max(2*period, time.Minute))
}

func (m *Machine) dialTimedOut() {
	increment(&m.backoff.timeouts)
	m.gateways.stormUntil = m.now + failureMemory*m.net.Period
}

// pause starts the wait before the next dial. It grows after timeouts too, because the pause
// is the only random part: without it, clients that timed out together would keep dialing
// together.
func (m *Machine) pause() {
	b := &m.backoff
	period := m.net.Period
	longest := doubled(period/30, b.failures, period/2)

	// One timeout suggests a paused gateway. A second suggests a storm.
	noStorm := b.timeouts == 0 || (b.timeouts == 1 && !b.forgave)
	if b.failures == 1 && noStorm && int(b.quickTries) < min(maxQuickTries, len(m.nodes())-1) {
		longest = period / 150
		b.quickTries++
		b.forgave = b.forgave || b.timeouts > 0
		b.timeouts = 0
	} else {
		increment(&b.failures)
	}

	b.from = m.now
	b.length = longest/4 + m.draw(longest*3/4, saltPause)
}

// pauseEnd shrinks the pause with the time that a waiting onion has left, so that backing
// off does not cost the round.
func (m *Machine) pauseEnd() instant {
	b := &m.backoff
	length := b.length
	for k := range m.requests {
		if r := &m.requests[k]; m.uploading(r) {
			left := float64(m.deadline(r.round)-b.from) / float64(m.net.Period)
			length = min(length, max(time.Duration(left*float64(b.length)), m.net.Period/30))
		}
	}
	return b.from + length
}

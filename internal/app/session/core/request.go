package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

var (
	errUnanswered  = errors.New("the gateway did not answer")
	errUnannounced = errors.New("the gateway announces no rounds")
)

// A request is one round's onion, until its outcome is known. It is uploaded until a
// gateway accepts it or the deadline passes, and after that it is claimed.
type request struct {
	round uint64
	onion *onion.Onion // nil once there is no point in uploading it
	id    onion.ID
	// refusal answered the only upload, which went over TLS. It is final unless the
	// onion is uploaded again.
	refusal *RefusedError

	due       instant // when the wait for an answer ends, or else when to send next
	sentAt    instant
	notBefore instant // no upload before this, because the round was full
	askAt     instant // when the outcome is overdue

	gateway     uint16 // where its next datagram goes
	uploads     uint8
	connections uint8 // on which it has been sent
	misses      uint8 // sends in a row that brought no usable answer
	waits       uint8 // times that it has been told to wait
	accepted    bool
	awaiting    bool // an answer to the last send is expected
	onStream    bool // it has been sent on the present connection
}

// Deliver starts a request that uploads an onion and gets its outcome. The onion must not
// change until the request ends, which it does when Receive returns true, with a Fail
// action, or by Cancel. Several rounds may be outstanding, each once.
func (m *Machine) Deliver(now time.Time, round uint64, o *onion.Onion) error {
	return m.start(now, request{round: round, onion: o, id: o.ID()})
}

// Claim starts a request for the outcome of an onion that was sent earlier.
func (m *Machine) Claim(now time.Time, round uint64, id onion.ID) error {
	return m.start(now, request{round: round, id: id})
}

func (m *Machine) start(now time.Time, r request) error {
	m.advance(now)
	if m.request(r.round) != nil {
		return fmt.Errorf("round %d is already outstanding", r.round)
	}

	r.due = m.now
	r.notBefore = m.now
	r.gateway = m.gateways.current
	m.expectOutcome(&r, m.net.Period/5)
	m.requests = append(m.requests, r)
	return nil
}

// Cancel ends a round's request, if there is one.
func (m *Machine) Cancel(round uint64) {
	m.requests = slices.DeleteFunc(m.requests, func(r request) bool { return r.round == round })
	m.sent = slices.DeleteFunc(m.sent, func(d sentDatagram) bool { return d.round == round })
}

func (m *Machine) request(round uint64) *request {
	for k := range m.requests {
		if m.requests[k].round == round {
			return &m.requests[k]
		}
	}
	return nil
}

// expectOutcome sets when to claim. The random part spreads the claims of a slow round.
func (m *Machine) expectOutcome(r *request, after time.Duration) {
	r.askAt = m.deadline(r.round) + after + m.draw(after/4, saltAsk)
}

// uploading reports whether an upload can still help.
func (m *Machine) uploading(r *request) bool { return r.onion != nil && m.now < m.deadline(r.round) }

// transport returns Write or Send, or Wait if there is no way to send. Datagrams are
// tried even when they are not known to work, if there is nothing better.
func (m *Machine) transport(preferStream bool) Kind {
	switch {
	case m.conn.state == open && (preferStream || !m.datagramsWork):
		return Write
	case m.hasTicket && !m.tlsOnly:
		return Send
	default:
		return Wait
	}
}

// stepUnsent handles a request whose onion is in no round so far.
func (m *Machine) stepUnsent(r *request) Action {
	unsent := r.onion != nil && r.uploads == 0
	var err error
	switch {
	case unsent && m.transport(false) != Wait:
		// The first upload goes out even if it seems late, since the gateway's clock decides.
		return m.transmit(r, uploadFrame)
	case unsent && m.reached(m.deadline(r.round)):
		err = ErrMissed
	case r.refusal != nil && (r.onion == nil || m.reached(m.deadline(r.round))):
		err = r.refusal
	default:
		return Action{}
	}

	round := r.round
	m.Cancel(round)
	return Action{Kind: Fail, Round: round, Err: err}
}

// stepRequest retransmits an upload, or claims the outcome.
func (m *Machine) stepRequest(r *request) Action {
	transport := m.transport(r.onStream)
	if transport == Wait {
		return Action{}
	}
	if transport == Write && !r.onStream {
		m.restart(r)
	}
	if !m.reached(r.due) {
		return Action{}
	}

	if r.awaiting {
		increment(&r.misses)
		// One more upload goes to the same gateway. The first may have been lost, and a
		// repeat makes a gateway say if intake is slow everywhere.
		repeat := m.uploading(r) && r.misses == 1
		switch {
		case r.onStream && !repeat:
			m.abandon(errUnanswered)
			return m.reportHangUp()
		case !r.onStream && !repeat:
			r.gateway = m.nextGateway(r.gateway, r.misses)
		}
		if !r.onStream {
			m.noteSilence(r.gateway)
		}
	}

	if m.uploading(r) {
		return m.transmit(r, uploadFrame)
	}
	return m.transmit(r, claimFrame)
}

// restart makes a request due at once, because the way to send it has changed.
func (m *Machine) restart(r *request) {
	r.onStream = false
	r.awaiting = false
	r.misses = 0
	r.due = m.now
	if r.notBefore > m.now && m.uploading(r) {
		m.schedule(r, r.notBefore)
	}
}

func (m *Machine) transmit(r *request, frame frameType) Action {
	a := Action{Kind: m.transport(r.onStream), frame: frame, Gateway: int(r.gateway), Round: r.round}
	if a.Kind == Write {
		a.Gateway = int(m.conn.gateway)
		r.gateway = m.conn.gateway
		if !r.onStream {
			increment(&r.connections)
		}
		r.onStream = true
	}

	r.sentAt = m.now
	r.awaiting = true
	r.refusal = nil
	if frame == uploadFrame {
		increment(&r.uploads)
		m.schedule(r, m.now+m.uploadTimeout(r))
		return a
	}

	if r.onion != nil { // this is the first claim
		r.onion = nil
		r.misses = 0
	}
	r.due = m.now + m.claimTimeout(r)
	return a
}

// schedule sets a request's timer. If that leaves no time for another upload, the next
// step is to claim, and the lack of an answer is no reason to leave the gateway.
func (m *Machine) schedule(r *request, due instant) {
	r.due = due
	if r.onion != nil && due >= m.deadline(r.round) {
		r.due = max(r.askAt, m.now+m.datagramTimeout(0))
		r.awaiting = false
	}
}

// uploadTimeout doubles after several failures, in case intake is slow for everyone. By
// datagram it shrinks as the deadline nears, so that there is time for more tries.
func (m *Machine) uploadTimeout(r *request) time.Duration {
	if r.onStream {
		return doubled(m.streamTimeout(), r.connections-1, m.net.Period)
	}

	const quickTries = 4
	usual := time.Second + m.batchDelay()
	longest := doubled(usual, max(r.misses, quickTries)-quickTries, max(usual, m.maxAskInterval()))
	left := m.deadline(r.round) - m.now
	return max(min(left/3, longest), m.rtt*3/2, minTimeout)
}

func (m *Machine) claimTimeout(r *request) time.Duration {
	// The first claims find a gateway that works, so one slow round trip must not draw them out.
	const quickTries = 8
	if !r.onStream && r.misses < quickTries {
		return min(m.datagramTimeout(r.misses), m.gatewayTimeout()/2)
	}
	if !r.onStream {
		return m.datagramTimeout(r.misses)
	}

	// In a slow round every client claims, and a busy gateway must not lose them all.
	timeout := m.streamTimeout()
	if r.waits > 1 {
		timeout *= 2
	}
	return max(timeout, m.instant(m.net.Overdue(r.round))+m.gatewayTimeout()-m.now)
}

// wait backs off after a gateway has said that it has no answer yet.
func (m *Machine) wait(r *request) {
	r.awaiting = false
	r.misses = 0
	interval := m.jitter(doubled(m.net.Period/10, r.waits, m.maxAskInterval()))

	switch {
	case m.uploading(r):
		m.schedule(r, m.now+max(min(interval, (m.deadline(r.round)-m.now)/2), minTimeout))
	case m.now < r.askAt-m.net.Period/20:
		r.due = r.askAt
	default:
		// The outstanding rounds share one rate, so that a stall does not multiply it.
		increment(&r.waits)
		r.due = m.now + min(interval*time.Duration(len(m.requests)), m.jitter(m.net.Period))
	}
}

// redirect sends a datagram request to the next gateway, after this one has said that it
// cannot help. That is immediate only at first, since all of them may say so.
func (m *Machine) redirect(r *request) {
	increment(&r.misses)
	r.gateway = m.nextGateway(r.gateway, r.misses)
	r.awaiting = false

	const immediateTries = 2
	if r.misses <= immediateTries {
		m.schedule(r, m.now)
	}
}

// A poll is the state of asking for an announcement, or just for a sign of life.
type poll struct {
	want uint64 // the round whose announcement is lacking, or zero
	due  instant
	// leaveAt is when to leave a connected gateway that announces nothing.
	leaveAt instant

	gateway     uint16
	misses      uint8
	waits       uint8
	unannounced uint8 // wanted rounds in a row that have closed unannounced
	awaiting    bool
	onStream    bool
}

// maxUnannounced is how many rounds a connected gateway may fail to announce. Usually
// every gateway lacks the same announcements, so leaving sooner would only cause a storm.
const maxUnannounced = 4

// Want makes the machine poll for a round's announcement, until Receive gets it or the
// round closes. Call it only for one that is lacking, since the next round's normally
// comes with the answer to an upload. Of several rounds it keeps the earliest.
func (m *Machine) Want(now time.Time, round uint64) {
	m.advance(now)
	p := &m.poll
	m.expireWant()
	if p.want != 0 && p.want <= round {
		return
	}

	p.want = round
	if !p.awaiting {
		p.gateway = m.gateways.current
		p.due = max(m.now, m.deadline(round)-2*m.net.Period)
	}
}

func (m *Machine) expireWant() {
	p := &m.poll
	if p.want == 0 || !m.reached(m.deadline(p.want)) {
		return
	}
	deadline := m.deadline(p.want)
	p.want = 0
	increment(&p.unannounced)
	if p.unannounced == maxUnannounced {
		p.leaveAt = deadline + m.drawAt(deadline, m.net.Period, saltDelay) // all clients may lack it
	}
	if !p.awaiting {
		p.due = never
	}
}

func (m *Machine) stepPoll() Action {
	p := &m.poll
	m.expireWant()
	transport := m.transport(!m.conn.gotTicket)
	if transport == Write && p.unannounced >= maxUnannounced && !m.stalled && m.reached(p.leaveAt) {
		m.abandon(errUnannounced)
		return m.reportHangUp()
	}
	if transport == Wait {
		return Action{}
	}

	if p.due == never && m.reached(m.sentAt+idlePeriods*m.net.Period) {
		p.gateway = m.gateways.current
		p.due = m.now
	}
	if !m.reached(p.due) {
		return Action{}
	}

	if p.awaiting && p.onStream {
		m.abandon(errUnanswered)
		return m.reportHangUp()
	}
	if p.awaiting {
		increment(&p.misses)
		p.gateway = m.nextGateway(p.gateway, p.misses)
		m.noteSilence(p.gateway)
	}
	return m.transmitPoll(transport)
}

func (m *Machine) transmitPoll(transport Kind) Action {
	p := &m.poll
	p.awaiting = true
	p.onStream = transport == Write
	p.due = m.now + m.datagramTimeout(p.misses)
	if p.onStream {
		p.gateway = m.conn.gateway
		p.due = m.now + m.streamPollTimeout()
	}
	return m.pollAction(transport, p.gateway)
}

// streamPollTimeout is generous, because a poll follows each handshake, and in a storm of
// handshakes a gateway is slow.
func (m *Machine) streamPollTimeout() time.Duration {
	first := 4 * m.streamTimeout()
	return doubled(first, m.backoff.failures/2, max(first, m.net.Period))
}

func (m *Machine) pollAction(transport Kind, gateway uint16) Action {
	round := m.poll.want
	if round == 0 {
		round = m.openRound() + 1
	}
	return Action{Kind: transport, frame: pollFrame, Gateway: int(gateway), Round: round}
}

// pollAnswered ends the wait for a poll. If the announcement is still lacking, the next
// poll goes to another gateway, as far as the transport allows.
func (m *Machine) pollAnswered(from *Source) {
	p := &m.poll
	if !p.awaiting || p.onStream != from.Stream {
		return
	}

	p.awaiting = false
	p.misses = 0
	p.due = never
	if p.want != 0 {
		p.gateway = m.nextGateway(p.gateway, p.waits)
		p.due = m.now + m.jitter(doubled(m.net.Period/30, p.waits, m.maxAskInterval()))
		increment(&p.waits)
	}
}

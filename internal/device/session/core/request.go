package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A question is the kind of a request.
type question uint8

const (
	// An upload becomes a claim when a gateway accepts it, or when sending it again can no longer help.
	upload question = iota
	claim
	// A poll asks for a round's announcement. With round zero it wants only a sign of life.
	poll
	// A probe is a poll that tests whether datagrams work. Unanswered uploads and claims do not
	// settle that, because a healthy gateway is silent about those while it waits for other
	// servers. It answers a poll at once.
	probe
)

// isLong reports whether the request's datagram has the greatest length. A path may lose only those.
func (q question) isLong() bool { return q == upload || q == probe }

const (
	probeTries = 3
	// immediateTries is how often a request goes on to the next gateway as soon as one refuses it.
	immediateTries = 2
	// maxProbeInterval is in periods. It is about an hour at a period of 30 s.
	maxProbeInterval = 128
	// maxUnannounced is how many rounds a connected gateway may fail to announce. Usually
	// every gateway lacks the same announcements, so leaving sooner would only cause a storm.
	maxUnannounced = 4
)

// A request is something that the client keeps asking until it has the answer. There is one
// for each outstanding round, and at most one poll and one probe.
type request struct {
	round uint64
	due   instant // when the wait for an answer ends, or else when to send next
	onion *onion.Onion
	id    onion.ID
	// refusal is set if the onion was uploaded only once, over TLS, and was refused. It is
	// final unless the onion is uploaded again.
	refusal *RefusedError
	denials denials

	gateway        uint16 // where it went last, or goes next
	asks           question
	uploads        uint8
	misses         uint8 // sends in a row that brought no usable answer
	waits          uint8 // times that it has been told to wait
	copies         uint8 // Claims that were sent by datagram too; see copyClaim
	uploadedLate   bool  // its first upload was in the burst window
	uploadPutOff   bool  // its latest upload was answered with "stalled" or "early"
	uploadTimedOut bool  // one of its uploads got no answer in time
	awaiting       bool  // an answer to the last send is expected
	onStream       bool  // it has been sent on the present connection
	accepted       bool
	newRound       bool // a poll has not been sent since it began to ask for this round
	hedgePending   bool // it has been uploaded by datagram, and the hedged Claim is still to be sent
	copyPending    bool // a Claim is still to be sent by datagram too; see copyClaim
}

// forOnion reports whether the request is an upload or a claim.
func (r *request) forOnion() bool { return r.asks <= claim }

func (m *Machine) find(match func(*request) bool) *request {
	for k := range m.requests {
		if match(&m.requests[k]) {
			return &m.requests[k]
		}
	}
	return nil
}

func (m *Machine) findByQuestion(q question) *request {
	return m.find(func(r *request) bool { return r.asks == q })
}

func (m *Machine) outstanding(round uint64) *request {
	return m.find(func(r *request) bool { return r.forOnion() && r.round == round })
}

func (m *Machine) eachRequest(step func(*request) Action) (a Action) {
	for k := 0; k < len(m.requests) && a.Kind == Wait; k++ {
		a = step(&m.requests[k])
	}
	return a
}

// start adds a request. Pointers to other requests become invalid.
func (m *Machine) start(r request) *request {
	m.restart(&r)
	m.requests = append(m.requests, r)
	return &m.requests[len(m.requests)-1]
}

// end removes a request, if r is not nil. Pointers to other requests become invalid.
func (m *Machine) end(r *request) {
	if r == nil {
		return
	}
	ended := *r
	m.requests = slices.DeleteFunc(m.requests, func(other request) bool { return other == ended })
	m.sent = slices.DeleteFunc(m.sent, func(a attempt) bool { return a.belongsTo(&ended) })
}

// Deliver starts a request that uploads an onion and gets its outcome. The onion must not
// change until the request ends, which it does when Receive returns true, with a Fail
// action, or by Cancel. Several rounds may be outstanding, each once.
func (m *Machine) Deliver(now time.Time, round uint64, o *onion.Onion) error {
	return m.startRound(now, request{asks: upload, round: round, onion: o, id: o.ID()})
}

// Claim starts a request for the outcome of an onion that was sent earlier.
func (m *Machine) Claim(now time.Time, round uint64, id onion.ID) error {
	return m.startRound(now, request{asks: claim, round: round, id: id})
}

func (m *Machine) startRound(now time.Time, r request) error {
	m.advance(now)
	if m.outstanding(r.round) != nil {
		return fmt.Errorf("round %d is already outstanding", r.round)
	}
	m.start(r)
	return nil
}

// Cancel ends a round's request, if there is one.
func (m *Machine) Cancel(round uint64) { m.end(m.outstanding(round)) }

// Want makes the machine poll for a round's announcement, until Receive gets it or the
// round closes. Call it only for one that is lacking, since the next round's normally
// comes with the answer to an upload. Of several rounds it keeps the earliest.
func (m *Machine) Want(now time.Time, round uint64) {
	m.advance(now)
	m.expireWant()
	if m.sitsOut(round) {
		return
	}
	r := m.findByQuestion(poll)
	if r == nil {
		r = m.start(request{asks: poll, waits: m.unannounced})
	}
	if r.round != 0 && r.round <= round {
		return
	}

	r.round = round
	r.newRound = true
	if !r.awaiting {
		r.due = max(m.now+pollDelay, m.deadline(round)-2*m.net.Period)
	}
}

// expireWant stops asking for the announcement of a round that has closed.
func (m *Machine) expireWant() {
	r := m.findByQuestion(poll)
	if r == nil || r.round == 0 || !m.reached(m.deadline(r.round)) {
		return
	}

	deadline := m.deadline(r.round)
	increment(&m.unannounced)
	if m.unannounced >= maxUnannounced && !m.stalled && !m.sparing() && m.conn.state == open { // see putOff and receiveBusy
		m.conn.giveUpAt = min(m.conn.giveUpAt, deadline+m.draw(deadline, m.net.Period, saltDelay)) // all clients may lack it
	}

	r.round = 0 // if the poll is in flight, its answer still shows whether the gateway is alive
	if !r.awaiting {
		m.end(r)
	}
}

// startPolls starts the machine's own polls: one after a long idle time, and a probe after losses.
func (m *Machine) startPolls() {
	if m.hasTicket && m.findByQuestion(poll) == nil && m.reached(m.sentAt+m.idleTime()) {
		m.start(request{asks: poll})
	}
	if m.datagramsWork && m.datagramsMayBeBlocked() {
		m.startProbe(probeTries)
	}
}

func (m *Machine) startProbe(tries uint8) {
	if m.hasTicket && !m.tlsOnly && m.findByQuestion(probe) == nil {
		m.start(request{asks: probe}).misses = probeTries - tries
	}
}

// transport returns Write or Send, or Wait if there is no way to send. Datagrams are
// tried even when they are not known to work, if there is nothing better.
func (m *Machine) transport(r *request) Kind {
	switch {
	case !m.hasTicket:
		return Wait
	case (m.conn.state == open || m.handingOver()) && r.asks != probe && (r.onStream || !m.datagramsWork):
		return Write
	case m.tlsOnly:
		return Wait
	default:
		return Send
	}
}

// stepUnsent sends an onion's first upload, or fails a request whose onion can be in no round.
// Hold does not delay it.
func (m *Machine) stepUnsent(r *request) Action {
	unsent := r.asks == upload && r.uploads == 0
	a := Action{Kind: Fail, Round: r.round}
	switch {
	case unsent && m.transport(r) != Wait:
		// The first upload goes out even if it seems late, since the gateway's clock decides.
		r.gateway = m.order[0]
		return m.transmit(r)
	case unsent && m.reached(m.deadline(r.round)):
		a.Err = ErrMissed
	case r.refusal != nil && (r.asks == claim || m.reached(m.deadline(r.round))):
		a.Err = r.refusal
	default:
		return Action{}
	}

	m.end(r)
	return a
}

// stepRequest sends a request when it is due, to another gateway if the last one was silent.
func (m *Machine) stepRequest(r *request) Action {
	if r.asks == upload && m.reached(m.deadline(r.round)) {
		m.stopUploading(r)
	}
	transport := m.transport(r)
	switch {
	case transport == Wait:
		return Action{}
	case transport == Send && r.hedgePending && m.reached(m.hedgeAt(r)):
		r.hedgePending = false
		return Action{Kind: Send, asks: claim, Hedged: true, Gateway: int(m.secondGateway(r.gateway)), Round: r.round}
	case r.copyPending:
		r.copyPending = false
		return Action{Kind: Send, asks: claim, Gateway: int(m.nextCopyGateway(r)), Round: r.round}
	}
	if !m.reached(r.due) || m.leavesDenier(r) {
		return Action{}
	}

	unanswered := r.awaiting || r.misses > immediateTries
	if unanswered && !r.onStream && !r.newRound && !m.mayRetry(r) {
		return Action{}
	}
	if r.awaiting && !m.timedOut(r) {
		m.wake = m.now // the timeout may have changed the transport of the other requests
		return Action{}
	}
	return m.transmit(r)
}

// timedOut handles the lack of an answer, and reports whether to send again now.
func (m *Machine) timedOut(r *request) bool {
	increment(&r.misses)
	r.uploadTimedOut = r.uploadTimedOut || r.asks == upload

	// One more upload goes to the same gateway, if there is time. The first may have been lost. And
	// if no intake log is accepting onions, the gateway answers a repeat with Waiting, which tells
	// the client that another gateway would do no better.
	repeat := r.asks == upload && r.misses == 1 && (r.onStream || m.deadline(r.round)-m.now > 2*minTimeout)
	if r.onStream && !repeat {
		m.missedOnStream(r)
		return false
	}

	if !r.onStream {
		increment(&m.silences)
		if r.asks.isLong() {
			increment(&m.longMisses)
		}
	}
	switch {
	case repeat:
	case m.choosesByDialing():
		r.gateway = m.gatewayAfter(r.gateway)
	default:
		m.demote(r.gateway)
		r.gateway = m.order[0]
	}
	if len(m.order) > 2 && r.denials.include(r.gateway) {
		r.gateway = m.gatewayAfter(r.gateway) // its answer is known
	}
	if r.asks == probe && r.misses >= probeTries {
		m.probeFailed(r)
		return false
	}
	return true
}

// missedOnStream begins a handover, unless datagrams can take the connection's place at once. TCP
// still has the request, so it is repeated only after a period, in case a busy gateway dropped it.
func (m *Machine) missedOnStream(r *request) {
	if m.datagramsWork {
		m.abandon(errUnanswered)
		return
	}
	if !m.handingOver() {
		m.beginHandover()
	}
	m.wait(r)
	r.due = max(r.due, m.now+m.net.Period)
}

// probeFailed switches to TLS. If a connection is open, the ticket is new and the network works,
// so datagrams must be blocked. Otherwise the cause may also be an outage, or that the gateways
// no longer have the key to the ticket.
func (m *Machine) probeFailed(r *request) {
	if m.datagramsWork && m.conn.state == closed {
		m.pause()
	}
	m.datagramsWork = false
	if m.conn.state != open && m.blocked == 0 {
		m.end(r)
		return
	}

	increment(&m.blocked)
	m.restart(r)
	r.due = m.now + m.backoff(m.net.Period, maxProbeInterval*m.net.Period, m.blocked)
}

// restart makes a request due at once. It is for a new request, or one whose transport has changed.
func (m *Machine) restart(r *request) {
	r.onStream = false
	r.copyPending = false
	r.awaiting = false
	r.misses = 0
	r.gateway = m.order[0]
	r.due = m.now
	if !r.forOnion() {
		r.due += pollDelay
	}
}

func (m *Machine) transmit(r *request) Action {
	a := Action{Kind: m.transport(r), asks: r.asks, Round: r.round}
	if a.Kind == Write {
		a.Link, r.gateway = m.carrier()
		r.onStream = true
		m.copyClaim(r)
	}
	a.Gateway = int(r.gateway)
	if !r.forOnion() && r.round == 0 {
		// It wants only a sign of life, but may as well bring the announcement that is needed next.
		a.Round = min(max(m.announced+1, m.round), m.round+1)
	}

	if r.asks == upload {
		m.uploaded = m.newest
		r.uploadPutOff = false
		if r.uploads == 0 {
			r.uploadedLate = m.now > m.deadline(r.round)-m.burstWindow()
		}
		r.hedgePending = a.Kind == Send && (r.hedgePending || m.now < m.hedgeAt(r) || r.uploads == 0)
		increment(&r.uploads)
	}
	r.refusal = nil
	r.newRound = false
	r.awaiting = true
	r.due = m.now + m.timeout(r)
	return a
}

// stopUploading turns an upload into a claim. If the upload had no answer, that is no reason
// to leave the gateway.
func (m *Machine) stopUploading(r *request) {
	r.asks = claim
	r.onion = nil
	r.awaiting = false
	r.misses = 0
	r.due = max(m.claimAt(r), m.now+minTimeout)
}

// wait backs off after a gateway has said that it has no answer yet.
func (m *Machine) wait(r *request) {
	period := m.net.Period
	r.awaiting = false
	r.misses = 0

	switch {
	case r.asks == upload:
		// The onion is waiting for a draw. Repeats show whether its gateway has died meanwhile.
		left := m.deadline(r.round) - m.now
		r.due = m.now + max(m.backoff(period/15, left/2, 0), minTimeout)
	case r.asks == poll:
		// The next poll goes to another gateway, as far as the transport allows.
		r.gateway = m.gatewayAfter(r.gateway)
		r.due = m.now + m.backoff(period/30, m.maxInterval(), r.waits)
		increment(&r.waits)
	case m.now < m.claimAt(r):
		r.due = m.claimAt(r)
	default:
		// The backoff starts when the outcome is overdue, so that a TLS client, which claims
		// before then, makes no more claims in a slow round than a datagram client does.
		delay := m.backoff(m.roundsOutstanding()*period/10, m.maxClaimInterval(), r.waits)
		m.takeToken(r)
		r.due = max(max(m.now, m.overdueAt(r))+delay, m.tokenAt(r))
		increment(&r.waits)
	}
}

// redirect sends a datagram request to the next gateway, after this one has said that it
// cannot help. That is immediate only at first, since all of them may say so.
func (m *Machine) redirect(r *request) {
	m.demote(r.gateway)
	r.gateway = m.order[0]
	r.awaiting = false

	increment(&r.misses)
	if r.misses <= immediateTries {
		r.due = m.now
	}
}

package core

import (
	"errors"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Errors for leaving a gateway.
var (
	ErrCutOff   = errors.New("the gateway cannot reach its position")
	ErrProtocol = errors.New("the gateway broke the protocol")
)

// Lookahead is how many rounds after the open one can be announced, if our clock is right.
// Positions plan less than two rounds ahead.
const Lookahead = 4

// A Source says where frames came from. Get one from Open, and pass the same one to Receive
// with each frame of a response. For a frame that is not sealed, fill in the exported fields.
type Source struct {
	Gateway int
	Stream  bool  // the frames came over TLS
	Link    uint8 // and on which connection

	sealed      bool
	attempt     attempt // the attempt that the frames answer, as it was before this response
	newAccepted bool    // the response held the first Accepted of its round
}

// Receive handles a frame. It returns true if the frame is the Outcome that ends a request,
// which happens once, however often an outcome arrives. See denial.go for an Outcome without a reply.
//
// The caller verifies and keeps announcements, and adopts editions. It passes on those
// frames too, except for an announcement that fails verification.
func (m *Machine) Receive(now time.Time, from *Source, frame wire.Frame) (done bool) {
	m.advance(now)
	if from.Stream && from.sealed && from.Link != m.conn.link && m.handingOver() {
		m.receiveOnOld(from, frame)
	}
	// An outcome counts even from a connection that has been given up. Nothing else does.
	if f, ok := frame.(wire.Outcome); ok && f.Status >= wire.Replied && f.Status <= wire.Expired {
		return m.receiveOutcome(from, f.Round, f.Status)
	}
	established := m.conn.state == greeting || m.conn.state == open
	if from.Stream && (from.Link != m.conn.link || !established) {
		return false
	}

	switch f := frame.(type) {
	case wire.Accepted:
		m.receiveAccepted(from, f)
	case wire.Ticket:
		m.receiveTicket(from, &f)
	case wire.Announce:
		m.receiveAnnounce(from, f.Keys.Round)
	case wire.Waiting:
		m.receiveWaiting(from, f)
	case wire.Refused:
		m.receiveRefused(from, f)
	case wire.Edition:
		m.awaitGreeting() // the greeting's ticket comes after the edition, which may be a long download
	default:
		m.reject(from, ErrProtocol)
	}
	return false
}

// reject leaves the gateway of a connection. A bad datagram is simply ignored, and its
// request times out.
func (m *Machine) reject(from *Source, why error) {
	if from.Stream {
		m.abandon(why)
	}
}

// answeredRequest returns a round's request, if the frames answer one of its attempts.
func (m *Machine) answeredRequest(from *Source, round uint64) *request {
	if r := m.outstanding(round); r != nil && from.sealed && from.attempt.belongsTo(r) {
		return r
	}
	return nil
}

// isFresh reports whether a frame comes from the request's present gateway, and cannot be a replay.
// Only such a frame may postpone the request, or a replay could keep a client at a dead gateway.
func (r *request) isFresh(from *Source) bool {
	a := &from.attempt
	return a.stream == r.onStream && a.gateway == r.gateway && !a.hedged && (a.stream || !a.answered)
}

func (m *Machine) receiveAccepted(from *Source, f wire.Accepted) {
	r := m.answeredRequest(from, f.Round)
	if r == nil || r.accepted || r.uploads == 0 {
		return
	}
	m.acceptedDelay = m.now - from.attempt.at
	m.askAfter = min(millis(f.AskAfterMillis), m.net.Period/2)
	if from.Stream {
		m.askAfter = min(m.askAfter, m.net.Period/5) // only its claims show a TLS client that its gateway is alive
	}
	m.judgeClock(false)
	m.served(from)

	from.newAccepted = true
	r.accepted = true
	r.refusal = nil
	if !r.onStream {
		r.gateway = from.attempt.gateway
	}
	m.stopUploading(r)
}

func (m *Machine) receiveOutcome(from *Source, round uint64, status wire.Status) bool {
	r := m.answeredRequest(from, round)
	if r == nil || (status != wire.Replied && !m.believes(r, from, status)) {
		return false
	}

	m.end(r)
	m.served(from)
	m.hold()
	return true
}

// served records that a gateway has accepted an onion or sent an outcome.
func (m *Machine) served(from *Source) {
	m.stalled = false
	m.conn.desertions = 0
	if from.Stream {
		m.conn.leaveAt = never
		m.conn.resetBackoff()
	}
	if from.Gateway == int(m.conn.origin) {
		m.conn.departures = 0
	}
}

func (m *Machine) receiveWaiting(from *Source, f wire.Waiting) {
	if f.State == wire.Busy {
		m.receiveBusy(from)
		f.State = wire.Slow
	}
	r := m.answeredRequest(from, f.Round)
	fresh := r != nil && r.isFresh(from)
	if f.State != wire.Slow && f.State != wire.Stalled {
		if from.Stream {
			m.leave(ErrCutOff)
		} else if fresh {
			m.redirect(r)
		}
		return
	}

	m.stalled = f.State == wire.Stalled
	if fresh && !m.stalled {
		r.denials.heardWaiting(r.gateway)
	}
	if fresh && r.awaiting {
		m.wait(r)
	}
	if fresh && from.attempt.asks == claim && !from.attempt.answered {
		m.immediateDelay = m.now - from.attempt.at
	}
	if m.stalled {
		m.putOff(from, r)
	}
}

// putOff handles "stalled" and "early". Either may be true of the whole position, or only of this
// gateway, which cannot tell: it may be on the small side of a partition, or have a slow clock. So
// the client asks another. r is the round's request that the frame answers, or nil.
func (m *Machine) putOff(from *Source, r *request) {
	if r != nil && from.attempt.asks == upload {
		r.uploadPutOff = true
	}

	c := &m.conn
	switch {
	case !from.Stream:
		if r != nil && r.isFresh(from) {
			m.demote(r.gateway)
			r.gateway = m.order[0]
		}
	case c.state != open:
	case m.stalled && c.failures == 0 && m.returnToDenier(r):
	case c.leaveAt == never:
		// Leaving costs a handshake, and in a real stall every TLS client leaves. So the wait doubles with
		// every third gateway, unless a reply could then expire before the client has tried them all.
		period := m.net.Period
		wait := doubled(2*period, 8*period, c.desertions/3) + m.draw(m.now, period, saltDelay)
		if m.searching() {
			share := searchPeriods * period / time.Duration(len(m.order))
			wait = min(wait, share-m.draw(m.now, share/4, saltDelay))
		}
		c.leaveAt = m.now + wait
	case m.now >= c.leaveAt:
		m.desert()
	}
}

// searchPeriods is how long a client that may be owed a reply takes to try every gateway. The rest of
// the time for which a round is recent allows for the first gateway, and for the handshakes.
const searchPeriods = netconf.RecentRounds * 2 / 3

// searching reports whether the client has left a gateway that put it off, and may be owed a reply.
func (m *Machine) searching() bool {
	mayBeIncluded := func(r *request) bool { return r.asks == claim && (r.accepted || !r.uploadPutOff) }
	return m.conn.desertions > 0 && m.find(mayBeIncluded) != nil
}

// desert leaves a gateway that has put the client off for too long. The client has waited there, so it
// does not also back off before the next dial.
func (m *Machine) desert() {
	increment(&m.conn.desertions)
	m.conn.resetBackoff()
	m.leave(errNotServing)
}

// askedAt is when the client asked for what a frame answers. The gateway wrote the frame between
// then and now, however long it has waited to be read, as it does while the machine is paused.
func (m *Machine) askedAt(from *Source) time.Time {
	asked := m.conn.dialedAt
	if from.sealed {
		asked = from.attempt.at
	}
	return m.net.Genesis.Add(min(asked, m.now))
}

// judgeClock records what a gateway's answer has just said about the clock.
func (m *Machine) judgeClock(wrong bool) {
	m.disputed = wrong
	m.disputedAt = m.now
}

// clockWrong reports whether a gateway has disputed the clock lately. A client that is in reach
// asks something every idlePeriods, so a clock that is still wrong is disputed again in time.
// Without this limit, a clock that has been set would be blamed for as long as rounds stall.
func (m *Machine) clockWrong(now time.Time) bool {
	return m.disputed && (m.instant(now)-m.disputedAt).Abs() < idlePeriods*m.net.Period+m.net.Period/4
}

func (m *Machine) receiveAnnounce(from *Source, round uint64) {
	// A signed announcement may still be a replay, so a stray one proves nothing.
	if round < m.net.RoundAt(m.askedAt(from))-1 || round > m.round+Lookahead {
		m.judgeClock(true)
	}

	m.announced = max(m.announced, min(round, m.round+1))
	m.unannounced = 0
	m.turnedAway = 0
	if m.conn.state == open {
		m.conn.giveUpAt = never
	}
	if r := m.findByQuestion(poll); r != nil && r.round == round {
		m.end(r)
		m.stalled = false
	}
}

func (m *Machine) receiveRefused(from *Source, f wire.Refused) {
	if f.Reason == wire.Late || f.Reason == wire.Early {
		// A client whose clock is ahead is refused as early, never as late. So if a refusal as late
		// names an old round, it was only delayed, and says nothing about the clock.
		now := m.net.Genesis.Add(m.now)
		ahead := f.Reason == wire.Early && f.Open < m.net.RoundAt(m.askedAt(from).Add(-m.clockTolerance()))
		m.judgeClock(ahead || f.Open > m.net.RoundAt(now.Add(m.clockTolerance())))
	}
	if f.Reason == wire.Renew {
		m.receiveRenew(from, f)
		return
	}

	if r := m.answeredRequest(from, f.Round); r != nil {
		m.refuse(r, from, f)
		if f.Reason == wire.Early {
			m.putOff(from, r)
		}
	}
	aboutOneRound := f.Reason == wire.Late || f.Reason == wire.Early || f.Reason == wire.Second || f.Reason == wire.Full
	switch {
	case f.Reason == wire.Closed && from.Stream:
		m.leave(&RefusedError{f})
	case !aboutOneRound:
		m.reject(from, &RefusedError{f})
	}
}

// refuse applies a refusal to its request. A refusal speaks for one gateway and one copy of
// the upload. If there may be another copy, only the round's outcome says what became of
// the onion. By datagram there may always be one, since the network can replay it.
func (m *Machine) refuse(r *request, from *Source, f wire.Refused) {
	ofUpload := r.asks == upload && from.attempt.gateway == r.gateway
	final := from.attempt.asks == upload && from.Stream && r.uploads == 1 && !r.accepted
	if final {
		r.refusal = &RefusedError{f}
	}

	switch {
	case f.Reason == wire.Late, f.Reason == wire.Full, f.Reason == wire.Second, f.Reason == wire.Early && final:
		if ofUpload {
			m.noteRefusal(r, r.gateway)
			m.stopUploading(r)
		} else if r.isFresh(from) && from.attempt.asks == claim {
			m.wait(r)
		}
	case !r.isFresh(from) || from.attempt.asks != r.asks:
		// It is a replay, or answers an upload that has since become a claim. The request's own timer goes on.
	case f.Reason == wire.Early:
		m.wait(r)
	case !from.Stream:
		m.redirect(r)
	}
}

func (m *Machine) receiveTicket(from *Source, f *wire.Ticket) {
	// Responses can be reordered or replayed. The ticket that records the latest admission must
	// not be replaced by one that descends from an older ticket, or from an older handshake.
	greets := !from.sealed && m.conn.state == greeting
	newer := from.attempt.key == m.newest.key || (from.newAccepted && from.attempt.chain == m.chain)
	if !greets && !(from.sealed && newer) {
		return
	}

	m.newest = credential{f.Key, f.Ticket}
	if greets {
		m.greeted()
	} else if !from.Stream && f.Edition > uint64(max(m.conn.editionSought, uint32(m.net.Newest().Edition))) {
		// The next handshake brings the edition, at a random time before its first round is planned.
		m.conn.editionSought = uint32(f.Edition)
		left := m.instant(m.net.Plan(f.From)) - m.now
		m.renewWithin(m.draw(m.now, max(min(left, renewalInterval), m.net.Period/4), saltRenewal))
	}
}

// renewWithin brings the next handshake forward. Handshakes stay a period apart, whatever a
// gateway claims.
func (m *Machine) renewWithin(delay time.Duration) {
	m.renewAt = min(m.renewAt, max(m.now+delay, m.conn.since+m.net.Period))
}

// receiveRenew drops a ticket that the gateways no longer honour. A refusal with round zero is
// only a warning: the ticket still works, and is kept until the next handshake.
func (m *Machine) receiveRenew(from *Source, f wire.Refused) {
	const longestRetry = 4 // periods
	retry := min(millis(f.RetryMillis), longestRetry*m.net.Period)
	switch {
	case !m.hasTicket || from.attempt.key != m.newest.key:
		// It is about a ticket that has been replaced already.
	case f.Round == 0:
		m.renewWithin(retry)
		m.conn.postponed = max(m.conn.postponed, m.maxPostponed()-1) // the ticket will soon be refused
	case !from.attempt.answered || from.Stream:
		m.dropTicket()
		if m.conn.state == open {
			m.abandon(&RefusedError{f})
		} else if m.conn.state == closed {
			m.pause()
		}
		m.conn.notBefore = m.now + retry
	}
}

func (m *Machine) dropTicket() {
	m.closeOld()
	m.hasTicket = false
	m.datagramsWork = false
	m.end(m.findByQuestion(probe))
}

package core

import (
	"errors"
	"time"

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

// A Source says where frames came from. Get one from Open or Stream, and pass the same one
// to Receive with each frame of a datagram.
type Source struct {
	Gateway int
	Stream  bool // the frames came over TLS

	round       uint64 // of the request that the datagram answers; zero for a poll
	first       bool   // no earlier datagram has answered it, so this is no replay
	currentKey  bool   // it was made with the present ticket
	newAccepted bool   // the datagram held the first Accepted of its round
	unproved    bool   // it is what an unproved address gets for an upload
}

// Stream is the source of the frames on the connection.
func (m *Machine) Stream() Source { return Source{Gateway: int(m.conn.gateway), Stream: true} }

// Receive handles a frame. It returns true if the frame is the Outcome that ends a request,
// which happens once, however often an outcome arrives.
//
// The caller verifies and keeps announcements, and adopts editions. It passes on those
// frames too, except for an announcement that fails verification.
func (m *Machine) Receive(now time.Time, from *Source, frame wire.Frame) (done bool) {
	m.advance(now)
	if from.Stream && m.conn.state != open {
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
	case wire.Outcome:
		return m.receiveOutcome(from, &f)
	case wire.Edition:
		if from.Stream && m.poll.awaiting && m.poll.onStream {
			m.poll.due = m.now + m.streamPollTimeout() // the answer is behind a long download
		}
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

// asked returns a round's request, if the source is an answer to it.
func (m *Machine) asked(from *Source, round uint64) *request {
	r := m.request(round)
	if r == nil || (from.Stream && !r.onStream) || (!from.Stream && from.round != round) {
		return nil
	}
	return r
}

// current reports whether a frame answers a request's latest attempt. Only such a frame
// may change the request's timer, or a replay could keep a client at a dead gateway.
func (r *request) current(from *Source) bool {
	return from.Stream || (from.first && !r.onStream && from.Gateway == int(r.gateway))
}

func (m *Machine) receiveAccepted(from *Source, f wire.Accepted) {
	r := m.asked(from, f.Round)
	if r == nil || r.accepted || r.uploads == 0 {
		return
	}
	if r.uploads == 1 {
		m.measureRTT(min(m.rtt, m.now-r.sentAt)) // the batching delay makes this an upper bound
	}

	r.accepted = true
	r.onion = nil
	r.refusal = nil
	r.awaiting = false
	r.misses = 0
	r.waits = 0
	r.gateway = uint16(from.Gateway)
	m.expectOutcome(r, min(millis(f.AskAfterMillis), m.net.Period/5))
	r.due = r.askAt
	m.planRefresh(r, from)

	from.newAccepted = true
	m.clockWrong = false
	m.gateways.current = r.gateway
	m.served(from)
}

func (m *Machine) receiveOutcome(from *Source, f *wire.Outcome) bool {
	if f.Status < wire.Replied || f.Status > wire.Expired {
		m.reject(from, ErrProtocol)
		return false
	}
	r := m.asked(from, f.Round)
	if r == nil {
		return false
	}

	if !from.Stream && r.misses > 0 && m.datagramsWork {
		m.gateways.current = uint16(from.Gateway) // the one that it asked first is silent
	}
	m.Cancel(f.Round)
	m.served(from)
	m.hold()
	return true
}

func (m *Machine) receiveWaiting(from *Source, f wire.Waiting) {
	r := m.asked(from, f.Round)
	if f.State != wire.Slow && f.State != wire.Stalled {
		m.reject(from, ErrCutOff)
		if r != nil && !from.Stream && r.current(from) {
			m.redirect(r)
		}
		return
	}

	m.stalled = f.State == wire.Stalled
	if r != nil && r.awaiting && r.current(from) {
		m.wait(r)
	}
	if from.round == 0 && r == nil {
		m.pollAnswered(from)
	}
}

func (m *Machine) receiveAnnounce(from *Source, round uint64) {
	// A signed announcement may still be a replay, so a stray one proves nothing.
	if open := m.openRound(); round < open-1 || round > open+Lookahead {
		m.clockWrong = true
	}

	p := &m.poll
	p.unannounced = 0
	if round == p.want {
		p.want = 0
		p.waits = 0
		p.misses = 0
		p.awaiting = false
		p.due = never
		m.stalled = false
	}
	if from.round == 0 {
		m.pollAnswered(from)
	}
	if from.first && from.round == 0 && from.Gateway == int(m.gateways.home) {
		m.gateways.current = m.gateways.home // see stepFailBack
	}
}

func (m *Machine) receiveRefused(from *Source, f wire.Refused) {
	if f.Reason == wire.Late || f.Reason == wire.Early {
		// A clock that is ahead is never late. Such a refusal has only waited to be read.
		now := m.net.Genesis.Add(m.now)
		ahead := f.Reason == wire.Early && f.Open < m.net.RoundAt(now.Add(-m.gatewayTimeout()))
		m.clockWrong = ahead || f.Open > m.net.RoundAt(now.Add(m.gatewayTimeout()))
	}
	if f.Reason == wire.Renew && !from.Stream {
		m.receiveRenew(from, f)
		return
	}

	r := m.asked(from, f.Round)
	if r != nil && r.current(from) {
		m.refuse(r, from, f)
	}

	aboutOneRound := f.Reason == wire.Late || f.Reason == wire.Early || f.Reason == wire.Second || f.Reason == wire.Full
	if !aboutOneRound {
		m.reject(from, &RefusedError{f})
	}
}

// refuse applies a refusal to its request. A refusal speaks for one gateway and one copy of
// the upload. If there may be another copy, only the round's outcome says what became of
// the onion. By datagram there may always be one, since the network can replay it.
func (m *Machine) refuse(r *request, from *Source, f wire.Refused) {
	final := from.Stream && r.onion != nil && r.uploads == 1
	if final {
		r.refusal = &RefusedError{f}
	}

	switch {
	case r.onion == nil && (f.Reason == wire.Early || f.Reason == wire.Second):
		m.wait(r)
	case r.onion == nil:
		// It answers an upload that is behind us. A claim's own timer goes on.
	case f.Reason == wire.Full:
		m.refusedAsFull(r, from, millis(f.RetryMillis))
	case f.Reason == wire.Early && !final:
		m.wait(r)
	case f.Reason == wire.Late, f.Reason == wire.Early, f.Reason == wire.Second:
		r.onion = nil
		r.awaiting = false
		r.due = m.now
	case !from.Stream:
		m.redirect(r)
	}
}

// refusedAsFull sends a client that holds a place back to the gateways that honour it. Any
// other waits as it was told, and tries another gateway in the next round.
func (m *Machine) refusedAsFull(r *request, from *Source, retry time.Duration) {
	gateway := uint16(from.Gateway)
	place := m.ticket.Home
	r.awaiting = false

	if !m.hasPlace() || gateway == place {
		m.moveHome(uint16(m.otherGateway(gateway)), 0)
		r.notBefore = m.now + max(retry, minTimeout)
		m.schedule(r, r.notBefore)
		if r.refusal != nil && r.notBefore+m.gatewayTimeout() > m.deadline(r.round) {
			r.onion = nil // so the refusal is reported at once
		}
		return
	}

	// The backup honours the place as soon as the position has found the home gateway down.
	m.gateways.home = place
	atBackup := gateway == m.ticket.Backup
	if !atBackup {
		retry = 0
	}
	r.notBefore = m.now + max(retry, minTimeout)
	m.schedule(r, r.notBefore)

	switch {
	case !from.Stream && atBackup && r.misses > 0:
		r.misses = 0 // home has just been silent, so the retry is here
	case !from.Stream:
		r.misses = 1 // one more miss leads to the backup
		r.gateway = place
	case !atBackup || !m.backupMayLag(place):
		m.close(errFailBack)
		m.gateways.current = place
		m.gateways.fresh = 0
	}
}

// backupMayLag reports whether the home gateway failed so recently that the backup may not
// know yet. After that, a refusal by the backup means that home is up again.
func (m *Machine) backupMayLag(home uint16) bool {
	lag := m.net.GatewaySilence() + 2*m.net.GatewaySyncInterval()
	return m.gateways.failedLately(home) && m.now-m.gateways.failedAt < lag
}

func (m *Machine) receiveTicket(from *Source, f *wire.Ticket) {
	if from.round == 0 {
		m.pollAnswered(from)
	}
	// Datagrams can be reordered or replayed. The ticket that records the latest admission
	// must not be replaced by one that descends from an older ticket.
	if !from.Stream && !from.newAccepted && !(from.round == 0 && from.currentKey) {
		return
	}

	if f.Home != m.ticket.Home && m.serves(int(f.Home)) {
		m.gateways.home = f.Home
	}
	m.ticket = *f
	m.hasTicket = true

	if from.Stream {
		m.renewed()
	} else if f.Edition > uint64(max(m.newestEdition, uint32(m.net.Newest().Edition))) {
		m.fetchEdition(f)
	}
}

// renewed follows a ticket that came over TLS.
func (m *Machine) renewed() {
	m.renewAt = m.now + renewalInterval + m.draw(renewalInterval, saltRenewal)
	m.newestEdition = 0
	if m.conn.gotTicket {
		return
	}

	m.conn.gotTicket = true
	m.measureRTT(m.now - m.conn.since)
	if m.probe.failures == 0 {
		m.startProbe(m.conn.gateway, probesPerTest)
	}
}

// fetchEdition moves the next handshake to a random time before a new edition's first round
// is planned. Handshakes stay a period apart, whatever a gateway claims.
func (m *Machine) fetchEdition(f *wire.Ticket) {
	m.newestEdition = uint32(f.Edition)
	left := m.instant(m.net.Plan(f.From)) - m.now
	at := m.now + m.draw(max(min(left, renewalInterval), m.net.Period/4), saltRenewal)
	m.renewAt = min(m.renewAt, max(at, m.conn.since+m.net.Period))
}

// receiveRenew drops a ticket that the gateways no longer honour. If no round is refused,
// the ticket still works, and is kept until the handshake.
func (m *Machine) receiveRenew(from *Source, f wire.Refused) {
	const longestRetry = 4 // periods
	handshakeAt := m.now + min(millis(f.RetryMillis), longestRetry*m.net.Period)
	if from.currentKey && f.Round == 0 {
		m.renewAt = min(m.renewAt, max(handshakeAt, m.conn.since+m.net.Period))
		if from.round == 0 {
			m.pollAnswered(from)
		}
		return
	}
	if !from.currentKey || !from.first {
		return
	}

	m.hasTicket = false
	m.datagramsWork = false
	m.probe.active = false
	m.conn.notBefore = handshakeAt
	m.pause()

	// If even a new ticket is refused, the next would be too. Stay on TLS for a while.
	if m.now-m.conn.since < m.net.Period {
		m.postponeProbe()
	}
}

// dropUnrenewedTicket gives up a ticket whose renewal is long overdue. Whoever has stolen its
// key could otherwise block every handshake, and pass for the gateways for ever.
func (m *Machine) dropUnrenewedTicket() {
	if m.hasTicket && m.conn.state != open && m.now-renewalInterval > m.renewAt {
		m.hasTicket = false
		m.datagramsWork = false
		m.probe.active = false
	}
}

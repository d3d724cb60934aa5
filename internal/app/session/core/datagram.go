package core

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A sentDatagram holds what is needed to open the answers to one datagram.
type sentDatagram struct {
	id       ticket.RequestID
	key      ticket.ClientKey
	round    uint64 // of its request; zero for a poll
	at       instant
	gateway  uint16
	answered bool
}

// maxSent is how many datagrams are remembered for each request, and for all polls. A
// gateway answers the latest that it got, and a request alternates between few gateways.
const maxSent = 4

// AppendDatagram appends the datagram of a Send action. Call it exactly once for each such
// action. The ID must differ from the machine's other recent IDs, and a real client draws
// it at random.
func (m *Machine) AppendDatagram(dst []byte, a Action, id ticket.RequestID) []byte {
	d := sentDatagram{id: id, key: m.ticket.Key, round: a.Round, at: m.now, gateway: uint16(a.Gateway)}
	if a.frame == pollFrame {
		d.round = 0
	}
	m.remember(d)

	// The frame is built in dst's spare room, behind the place of the datagram.
	dst = slices.Grow(dst, ticket.RequestSize+ticket.RequestRoom)
	frame := m.AppendFrame(dst[len(dst)+ticket.RequestSize:len(dst)+ticket.RequestSize], a)
	return ticket.AppendRequest(dst, &m.ticket.Ticket, &m.ticket.Key, a.Gateway, id, frame)
}

// remember makes room by forgetting the request's oldest datagram. It spares the last one
// that was answered, since the outcome may come under that one's key.
func (m *Machine) remember(d sentDatagram) {
	count := 0
	spared := -1
	for k := range m.sent {
		if m.sent[k].round != d.round {
			continue
		}
		count++
		if m.sent[k].answered {
			spared = k
		}
	}

	for k := 0; count == maxSent; k++ {
		if m.sent[k].round == d.round && k != spared {
			m.sent = slices.Delete(m.sent, k, k+1)
			count--
		}
	}
	m.sent = append(m.sent, d)
}

// Open authenticates a datagram and decrypts it in place. Pass each of its frames to
// Receive. If ok is false, the datagram is forged, or answers a request that has ended,
// and nothing has changed. The sender's address does not matter.
func (m *Machine) Open(now time.Time, datagram []byte) (frames []byte, from Source, ok bool) {
	id, err := ticket.RequestIDOf(datagram)
	k := slices.IndexFunc(m.sent, func(d sentDatagram) bool { return d.id == id })
	if err != nil || k < 0 {
		return nil, Source{}, false
	}
	d := &m.sent[k]
	frames, err = ticket.OpenResponse(datagram, &d.key, int(d.gateway))
	if err != nil {
		return nil, Source{}, false
	}

	m.advance(now)
	from = Source{Gateway: int(d.gateway), round: d.round, first: !d.answered, currentKey: d.key == m.ticket.Key}
	from.unproved = len(frames) == unprovedReceiptSize
	d.answered = true
	if d.round == 0 {
		m.measureRTT(m.now - d.at)
		m.sent = slices.Delete(m.sent, k, k+1) // a poll has only one answer
	}

	if from.first && m.hasTicket {
		m.datagramsWork = true
		m.conn.dialFailed = false
		m.probe = probe{}
	}
	return frames, from, true
}

// unprovedReceiptSize is the length of Accepted and a Ticket, with no announcement.
var unprovedReceiptSize = wire.Size(wire.Accepted{}) + wire.Size(wire.Ticket{})

// refreshRounds is for how many rounds a client assumes that a NAT will change its port again.
const refreshRounds = 32

// planRefresh makes a client behind a forgetful NAT claim shortly before the deadline. That
// keeps the NAT's mapping alive until the outcome comes. It also proves the new address
// with the ticket that came with Accepted, so the gateway sends the outcome twice.
//
// The sign of such a NAT is an Accepted without the next announcement. It does not show in
// every round, since a poll or an earlier refresh may have proved the address.
func (m *Machine) planRefresh(r *request, from *Source) {
	if from.unproved {
		m.refreshesLeft = refreshRounds
	}
	if from.Stream || m.refreshesLeft == 0 {
		return
	}

	m.refreshesLeft--
	r.due = m.deadline(r.round) - m.draw(m.net.Period/10, saltRefresh)
}

// A probe tests whether datagrams work, with polls to several gateways. Unanswered uploads
// and claims do not settle that, because a healthy gateway is silent about those while it
// waits for other servers. It answers a poll at once.
type probe struct {
	due     instant // of the next poll; between tests, of the next test from a connection
	gateway uint16
	left    uint8 // polls
	// silences counts the requests that have timed out since a datagram last came.
	silences uint8
	// failures counts the tests that have failed although a connection worked.
	failures uint8
	active   bool
}

const (
	probesPerTest   = 3
	silencesPerTest = 2
	// maxTestInterval is in periods. It is about an hour at a period of 30 s.
	maxTestInterval = 128
)

// noteSilence counts a datagram that timed out. next is the gateway that is tried next.
func (m *Machine) noteSilence(next uint16) {
	increment(&m.probe.silences)
	if m.datagramsWork && !m.probe.active && m.probe.silences >= silencesPerTest {
		m.startProbe(next, probesPerTest)
	}
}

func (m *Machine) startProbe(gateway uint16, polls uint8) {
	if m.tlsOnly || !m.hasTicket {
		return
	}
	m.probe.active = true
	m.probe.gateway = gateway
	m.probe.left = polls
	m.probe.due = m.now
}

func (m *Machine) stepProbe() Action {
	p := &m.probe
	fallenBack := m.conn.state == open && m.conn.gotTicket && !m.datagramsWork
	if !p.active && fallenBack && !m.tlsOnly && m.hasTicket && m.reached(p.due) {
		m.startProbe(m.conn.gateway, probesPerTest)
	}
	if !p.active || !m.reached(p.due) {
		return Action{}
	}
	if p.left == 0 {
		m.probeFailed()
		return Action{}
	}

	// The last poll waits longest, so that a backlog at the gateways causes no handshakes.
	p.left--
	timeout := max(m.datagramTimeout(0), m.batchDelay())
	if p.left == 0 {
		timeout *= 2
	}
	p.due = m.now + timeout

	a := m.pollAction(Send, p.gateway)
	p.gateway = uint16(m.otherGateway(p.gateway))
	return a
}

func (m *Machine) postponeProbe() {
	p := &m.probe
	increment(&p.failures)
	p.due = m.now + m.jitter(doubled(m.net.Period, p.failures, maxTestInterval*m.net.Period))
}

// probeFailed turns to TLS. Without a connection, the cause may also be an outage, or that
// the ticket's key is gone. With one, the ticket is new, so datagrams are blocked.
func (m *Machine) probeFailed() {
	p := &m.probe
	p.active = false
	if m.conn.state == open {
		m.postponeProbe()
		m.gateways.current = m.conn.gateway
	} else if m.datagramsWork {
		m.pause()
	}

	m.datagramsWork = false
	m.wake = m.now // the requests may have another way to go
}

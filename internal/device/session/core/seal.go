package core

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A credential is what a request is sealed with.
type credential struct {
	key    ticket.ClientKey
	ticket ticket.Ticket
}

// An attempt is one sending of a request. It holds what is needed to open the responses.
type attempt struct {
	id       ticket.RequestID
	key      ticket.ClientKey
	round    uint64
	at       instant
	gateway  uint16
	asks     question
	chain    uint8
	link     uint8
	stream   bool
	hedged   bool
	answered bool
}

func (a *attempt) belongsTo(r *request) bool {
	if r.forOnion() {
		return a.asks <= claim && a.round == r.round
	}
	return a.asks == r.asks
}

// maxAttempts is how many attempts are remembered for each request and transport. A gateway sends the outcome
// under the key of the latest attempt that reached it, and under overload that may be any of them.
// The retry budget allows about this many in five periods.
const maxAttempts = 32

// Ticket returns the newest ticket, if there is one. The load generator uses it to send what
// no real client would.
func (m *Machine) Ticket() (wire.Ticket, bool) {
	return wire.Ticket{Key: m.newest.key, Ticket: m.newest.ticket}, m.hasTicket
}

// Key returns the key of a Write or Send action, with which its responses can be checked.
func (m *Machine) Key(a Action) ticket.ClientKey { return m.credential(a).key }

// credential returns the newest ticket, except for a hedged Claim, which shows the upload's ticket
// again. The newest will be shown with the next round's upload. If it were seen in both rounds, an
// observer could follow the client through a change of address.
func (m *Machine) credential(a Action) *credential {
	if a.Hedged {
		return &m.uploaded
	}
	return &m.newest
}

// Request returns which frame a Write or Send action sends. Unlike Frame, it allocates nothing.
func (a Action) Request() wire.RequestKind {
	switch a.asks {
	case upload:
		return wire.UploadRequest
	case claim:
		return wire.ClaimRequest
	default:
		return wire.PollRequest
	}
}

// Frame returns the frame of a Write or Send action as a value, for logs and tests.
func (m *Machine) Frame(a Action) wire.Frame {
	frame, _ := m.appendFrame(nil, a)
	f, _, _ := wire.Parse(frame) // it was encoded just now
	return f
}

// appendFrame appends an action's frame. It also returns the length to which a datagram must be
// padded, because a gateway sends back no more bytes than it got.
func (m *Machine) appendFrame(dst []byte, a Action) (frame []byte, padTo int) {
	r := m.outstanding(a.Round)
	switch {
	case a.asks == upload:
		return wire.Append(dst, wire.Upload{Round: a.Round, Onion: *r.onion}), wire.UploadDatagram
	case a.Hedged:
		return wire.Append(dst, wire.Claim{Round: a.Round, ID: r.id}), wire.HedgeDatagram
	case a.asks == claim:
		return wire.Append(dst, wire.Claim{Round: a.Round, ID: r.id}), wire.ClaimDatagram
	case a.asks == probe: // it must show that an Upload would get through
		return wire.Append(dst, wire.Poll{Round: a.Round}), wire.UploadDatagram
	default:
		return wire.Append(dst, wire.Poll{Round: a.Round}), wire.PollDatagram
	}
}

// AppendRequest appends the datagram of a Send action, or the Sealed frame of a Write action.
// Call it exactly once for each. The ID must differ from the machine's other recent IDs, and a
// real client draws it at random. It needs room in dst for wire.UploadDatagram bytes.
func (m *Machine) AppendRequest(dst []byte, a Action, id ticket.RequestID) []byte {
	c := m.credential(a)
	m.remember(attempt{
		id: id, key: c.key, round: a.Round, at: m.now, gateway: uint16(a.Gateway),
		asks: a.asks, chain: m.chain, link: a.Link, stream: a.Kind == Write, hedged: a.Hedged,
	})

	// To avoid allocating, the frame and the request are built in dst's spare capacity, each at an
	// offset that leaves room for the header that will precede it.
	dst = slices.Grow(dst, wire.UploadDatagram)
	spare := dst[len(dst):cap(dst)]
	frame, padTo := m.appendFrame(spare[ticket.RequestOverhead:][:0], a)
	if a.Kind == Send {
		return ticket.AppendRequest(dst, &c.ticket, &c.key, a.Gateway, id, frame, padTo)
	}
	request := ticket.AppendRequest(spare[wire.HeaderSize:][:0], &c.ticket, &c.key, a.Gateway, id, frame, 0)
	return wire.Append(dst, wire.Sealed(request))
}

// owner returns the request of which an attempt was a sending, unless that has ended.
func (m *Machine) owner(a *attempt) *request { return m.find(a.belongsTo) }

// remember adds an attempt, and forgets the request's oldest on that transport if it has maxAttempts already.
func (m *Machine) remember(added attempt) {
	r := m.owner(&added)
	count := 0
	oldest := 0
	for k := len(m.sent) - 1; k >= 0; k-- {
		if m.sent[k].belongsTo(r) && m.sent[k].stream == added.stream {
			count++
			oldest = k
		}
	}

	if count == maxAttempts {
		m.sent = slices.Delete(m.sent, oldest, oldest+1)
	}
	m.sent = append(m.sent, added)
}

// Open authenticates a datagram or the body of a Sealed frame, and decrypts it in place. Pass
// each of its frames to Receive. If ok is false, the response is forged, or answers a request
// that has ended, and nothing has changed. The sender's address does not matter.
func (m *Machine) Open(now time.Time, response []byte) (frames []byte, from Source, ok bool) {
	id, err := ticket.RequestIDOf(response)
	k := slices.IndexFunc(m.sent, func(a attempt) bool { return a.id == id })
	if err != nil || k < 0 {
		return nil, Source{}, false
	}
	a := m.sent[k]
	frames, err = ticket.OpenResponse(response, &a.key, int(a.gateway))
	if err != nil {
		return nil, Source{}, false
	}

	m.advance(now)
	m.sent[k].answered = true
	from = Source{Gateway: int(a.gateway), Stream: a.stream, Link: a.link, sealed: true, attempt: a}
	if a.answered {
		return frames, from, true
	}

	if r := m.owner(&a); !r.forOnion() {
		m.immediateDelay = m.now - a.at
		m.pollAnswered(r, &from)
	}
	if !a.stream && m.hasTicket {
		m.datagramAnswered(a.asks)
	}
	// The gateways may have lost the key to the newest ticket, and still answer an older one.
	if !a.stream && a.key == m.newest.key {
		m.silences = 0
	}
	return frames, from, true
}

// datagramAnswered concludes that datagrams work, unless the datagram was short and long ones are in doubt.
func (m *Machine) datagramAnswered(asked question) {
	if asked.isLong() {
		m.longMisses = 0
		m.onlyShort = 0
	} else if m.longMisses >= longMissRun {
		m.longMisses = 0
		increment(&m.onlyShort)
	}
	if !asked.isLong() && (m.blocked > 0 || m.onlyShort >= maxOnlyShort) {
		if !m.datagramsWork {
			m.startProbe(1) // an outage may have ended, and then an answer spares the handshake
		}
		return
	}

	m.datagramsWork = true
	m.conn.dialFailed = false
	m.blocked = 0
	m.end(m.findByQuestion(probe))
}

// pollAnswered ends a poll that wanted only a sign of life. Any other waits to ask again, unless
// the announcement is among the frames that are about to be received.
func (m *Machine) pollAnswered(r *request, from *Source) {
	switch {
	case r.round == 0:
		m.end(r)
	case r.awaiting && r.onStream == from.Stream:
		m.wait(r)
	}
}

// Package core decides what one client sends to the gateways, where and when. It is
// a state machine with no socket, goroutine or clock, so a load generator can run
// millions of the same clients that package session runs one at a time.
//
// The caller reports each event with the present time, and then calls Next and carries
// out its actions until one is Wait. There are two ways to send. Datagrams are the
// default, and need a ticket from a TLS handshake. TLS is used while datagrams are not
// known to work, and always if Config.TLSOnly is set. Both carry the same frames, and
// gateways only ever answer, so the machine asks again for whatever it lacks.
//
// The machine never sees what an onion or a reply holds. Its actions depend only on the
// clock, its seed and what the network does, so they cannot show who talks.
package core

import (
	"errors"
	"math"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Config is what a Machine needs. Net must be set.
type Config struct {
	Net *netconf.Network
	// Gateway is the first one to try. If there is no such gateway, one is picked at random.
	Gateway int
	// TLSOnly forbids datagrams.
	TLSOnly bool
	// Seed drives timing jitter and the choice of gateways. It should be random.
	Seed uint64
}

// A Kind is a kind of Action.
type Kind uint8

// The kinds of action.
const (
	// Wait says that there is nothing to do before Until, or before the next event.
	Wait Kind = iota
	// Dial starts a TLS connection to Gateway. Give up at Until, and report the result
	// with Connected or Disconnected.
	Dial
	// HangUp closes the connection or cancels the dial. Report nothing more about it.
	// Err says why, and is nil if the connection is simply not needed.
	HangUp
	// Write sends AppendFrame's bytes on the connection.
	Write
	// Send sends AppendDatagram's bytes to Gateway.
	Send
	// Fail ends the request for Round with Err, which is ErrMissed or a *RefusedError.
	Fail
)

// An Action is one thing for the caller to do. Encode its frame before calling any other
// method of the machine.
type Action struct {
	Kind    Kind
	frame   frameType
	Gateway int
	Round   uint64
	Until   time.Time
	Err     error
}

type frameType uint8

const (
	pollFrame frameType = iota
	uploadFrame
	claimFrame
	ticketFrame
)

// ErrMissed says that the round's deadline passed with nothing sent, because there was
// no way to reach a gateway or no announcement.
var ErrMissed = errors.New("the round closed before an onion could be sent")

// A RefusedError is a refusal that is final: the request put the onion in no round.
type RefusedError struct{ wire.Refused }

func (e *RefusedError) Error() string { return "the gateway refused: " + e.Reason.String() }

// A State describes the client's contact with the network.
type State uint8

// The states.
const (
	Connecting State = iota // no gateway is in reach, and no attempt to connect has failed yet
	Connected
	Slow    // connected; a round is overdue
	Stalled // connected; position 1's ledger has no majority
	Offline // the last attempt to connect failed
)

func (s State) String() string {
	return [...]string{"connecting", "connected", "slow", "stalled", "offline"}[s]
}

// A Status is a client's state at one moment.
type Status struct {
	State   State
	Gateway int // the one in use, or last tried
	// Datagrams says that requests go by datagram, and not over TLS.
	Datagrams bool
	// ClockWrong says that a gateway disagrees with us about which round is open.
	// That cannot be verified, so nothing on the wire depends on it.
	ClockWrong bool
}

// An instant is a time, counted from the network's genesis. It is a third of the size of
// a time.Time, and holds no pointer.
type instant = time.Duration

const never instant = math.MaxInt64

// A Machine is one client. It is not safe for concurrent use, and must not be copied once
// it is in use. With one round in progress it takes about 700 bytes.
type Machine struct {
	net     *netconf.Network
	edition *netconf.Edition // the one whose gateways it chooses from
	seed    uint64

	now       instant // of the latest call
	wake      instant // the earliest timer that Next has come across
	holdUntil instant // see Hold
	sentAt    instant // when it last sent anything
	rtt       time.Duration

	requests []request
	poll     poll

	ticket   wire.Ticket
	renewAt  instant // when to get a new ticket by TLS
	sent     []sentDatagram
	probe    probe
	conn     connection
	backoff  backoff
	gateways choice

	// newestEdition is the newest edition that has already moved renewAt.
	newestEdition uint32
	refreshesLeft uint8 // see planRefresh

	tlsOnly       bool
	hasTicket     bool
	datagramsWork bool
	stalled       bool
	clockWrong    bool
}

// New returns a machine whose first action is to dial.
func New(cfg Config, now time.Time) Machine {
	m := Machine{net: cfg.Net, seed: cfg.Seed, tlsOnly: cfg.TLSOnly, renewAt: never}
	m.now = m.instant(now)
	m.poll.due = never
	m.backoff.from = m.now
	m.conn.notBefore = m.now
	m.holdUntil = m.now
	m.ticket.Home = wire.NoGateway
	m.edition = m.net.At(m.openRound())

	first := cfg.Gateway
	if !m.serves(first) {
		first = m.anyGateway()
	}
	m.gateways = choice{current: uint16(first), home: uint16(first), failBackAt: never}
	m.conn.gateway = uint16(first)
	return m
}

// Next returns the next action. Call it after every event, and again until it returns Wait.
func (m *Machine) Next(now time.Time) Action {
	m.advance(now)
	m.followEdition()
	m.dropUnrenewedTicket()
	m.wake = m.now + idlePeriods*m.net.Period

	// Each step returns the zero Action if it has nothing to do.
	a := m.stepUrgent()
	if a.Kind == Wait && m.reached(m.holdUntil) {
		a = m.stepTimers()
	}

	switch a.Kind {
	case Wait:
		a.Until = m.net.Genesis.Add(m.wake)
	case Write, Send:
		m.sentAt = m.now
	}
	return a
}

// stepUrgent does what Hold must not delay.
func (m *Machine) stepUrgent() Action {
	if m.conn.abandoned != nil {
		return m.reportHangUp()
	}
	if a := m.stepGreeting(); a.Kind != Wait {
		return a
	}
	for k := range m.requests {
		if a := m.stepUnsent(&m.requests[k]); a.Kind != Wait {
			return a
		}
	}
	return Action{}
}

func (m *Machine) stepTimers() Action {
	for k := range m.requests {
		if a := m.stepRequest(&m.requests[k]); a.Kind != Wait {
			return a
		}
	}
	if a := m.stepPoll(); a.Kind != Wait {
		return a
	}
	if a := m.stepProbe(); a.Kind != Wait {
		return a
	}
	if a := m.stepFailBack(); a.Kind != Wait {
		return a
	}
	return m.stepConnection()
}

// Hold postpones everything but an onion's first upload for a twentieth of a period. Call
// it before work whose duration is secret, such as composing a message: on a busy
// processor, that work would show in the timing of whatever was sent meanwhile. An
// outcome starts a hold by itself.
func (m *Machine) Hold(now time.Time) {
	m.advance(now)
	m.hold()
}

func (m *Machine) hold() { m.holdUntil = m.now + m.net.Period/20 }

// Status returns the state at the given time.
func (m *Machine) Status(now time.Time) Status {
	s := Status{State: Connected, Gateway: int(m.gateways.current), Datagrams: m.datagramsWork, ClockWrong: m.clockWrong}
	if !m.datagramsWork {
		s.Gateway = int(m.conn.gateway)
	}

	overdue := false
	for k := range m.requests {
		overdue = overdue || now.After(m.net.Overdue(m.requests[k].round))
	}

	inReach := m.datagramsWork || m.conn.state == open
	switch {
	case !inReach && m.conn.dialFailed:
		s.State = Offline
	case !inReach:
		s.State = Connecting
	case m.stalled:
		s.State = Stalled
	case overdue:
		s.State = Slow
	}
	return s
}

// AppendFrame appends the frame of a Write or Send action.
func (m *Machine) AppendFrame(dst []byte, a Action) []byte {
	switch a.frame {
	case uploadFrame:
		return wire.Append(dst, wire.Upload{Round: a.Round, Onion: *m.request(a.Round).onion})
	case claimFrame:
		return wire.Append(dst, wire.Claim{Round: a.Round, ID: m.request(a.Round).id})
	case ticketFrame:
		return wire.Append(dst, m.ticket)
	default:
		return wire.Append(dst, wire.Poll{Round: a.Round})
	}
}

// Frame returns the frame of a Write or Send action as a value, for logs and tests.
func (m *Machine) Frame(a Action) wire.Frame {
	f, _, _ := wire.Parse(m.AppendFrame(nil, a)) // it was encoded just now
	return f
}

// advance sets the machine's clock. If that has been set far back, every timer would be
// late by as much, so they all fire now.
func (m *Machine) advance(now time.Time) {
	before := m.now
	m.now = m.instant(now)
	if m.now > before-m.net.Period {
		return
	}

	for k := range m.requests {
		m.requests[k].due = m.now
	}
	for _, timer := range []*instant{
		&m.holdUntil, &m.sentAt, &m.renewAt, &m.poll.due, &m.probe.due,
		&m.conn.notBefore, &m.backoff.from, &m.gateways.failBackAt,
	} {
		if *timer != never {
			*timer = min(*timer, m.now)
		}
	}
}

// reached reports whether a timer has fired. If not, it makes Next wake up in time for it.
func (m *Machine) reached(timer instant) bool {
	if m.now >= timer {
		return true
	}
	m.wake = min(m.wake, timer)
	return false
}

func (m *Machine) instant(t time.Time) instant   { return t.Sub(m.net.Genesis) }
func (m *Machine) deadline(round uint64) instant { return m.instant(m.net.Deadline(round)) }
func (m *Machine) openRound() uint64             { return m.net.RoundAt(m.net.Genesis.Add(m.now)) }

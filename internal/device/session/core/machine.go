// Package core decides what one client sends to the gateways, where and when. It is
// a state machine with no socket, goroutine or clock, so a load generator can run
// millions of the same clients that package session runs one at a time.
//
// The caller reports each event with the present time, and then calls Next and carries
// out its actions until one is Wait. A TLS handshake brings a ticket, and every request is
// sealed with one. Requests go by datagram once datagrams are known to work, and otherwise
// on the connection. Gateways only ever answer, so the machine asks again for whatever it
// lacks. "What a client does" in docs/protocol.md states the same rules in prose.
//
// The machine never sees what an onion or a reply holds. Its actions depend only on the
// clock, its seed and what the network does, so they cannot show who talks.
package core

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Config is what a Machine needs. Net must be set.
type Config struct {
	Net *netconf.Network
	// Gateway is the first one to try. If there is no such gateway, one is picked at random.
	Gateway int
	// TLSOnly forbids datagrams. client.Config says what that gains, why it is off by default and
	// when to turn it on, from journal/tickets-and-datagrams.md.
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
	// Dial starts a TLS connection to Gateway, on Link. Give up at Until, and report the result
	// with Connected or Disconnected.
	Dial
	// HangUp closes Link's connection or cancels its dial. Report nothing more about it. Err says
	// why, and is nil if the connection is not needed, is replaced or was reported as Disconnected.
	HangUp
	// Write sends AppendRequest's bytes on Link's connection.
	Write
	// Send sends AppendRequest's bytes to Gateway in a datagram.
	Send
	// Fail ends the request for Round with Err, which is ErrMissed or a *RefusedError.
	Fail
)

// An Action is one thing for the caller to do. Encode its request before reporting any event.
type Action struct {
	Kind    Kind
	Hedged  bool // it is the Claim that asks a second gateway for a copy of the Outcome
	asks    question
	Link    uint8
	Gateway int
	Round   uint64
	Until   time.Time
	Err     error
}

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
	// ClockWrong says that a gateway has lately disagreed with us about which round is open.
	// That cannot be verified, so nothing on the wire depends on it.
	ClockWrong bool
}

// A Machine is one client. It is not safe for concurrent use, and must not be copied once
// it is in use. With one round in progress it takes about 800 bytes.
type Machine struct {
	net     *netconf.Network
	edition *netconf.Edition // the one whose gateways it chooses from
	seed    uint64

	round     uint64 // the open one
	announced uint64 // the latest whose announcement has come

	now       instant // of the latest call
	wake      instant // the earliest timer that Next has come across
	holdUntil instant // see Hold
	sentAt    instant // when it last sent anything
	renewAt   instant // when to get a new ticket by TLS

	disputedAt   instant // see judgeClock
	budgetFullAt instant // see budget.go

	immediateDelay time.Duration // how long the latest immediate answer took; see rtt
	acceptedDelay  time.Duration // and the latest Accepted
	askAfter       time.Duration // how long after a deadline the outcome is overdue

	order    []uint16 // the gateways, best first
	requests []request
	sent     []attempt
	conn     connection
	old      oldConnection

	newest   credential
	uploaded credential // the one that sealed the latest upload

	chain       uint8 // counts handshakes, each of which begins a new chain of tickets
	silences    uint8 // datagrams that have timed out since one with the newest ticket was answered
	longMisses  uint8 // Uploads and probes by datagram that have timed out in the present run; see longMissRun
	onlyShort   uint8 // runs of those that a short datagram's answer has ended, since a long one was answered
	blocked     uint8 // probes in a row that have failed although a connection worked
	unannounced uint8 // wanted rounds in a row that have closed unannounced
	turnedAway  uint8 // polls in a row that busy gateways have turned away

	// These count rounds, from the open one on. See busy.go.
	sparingRounds uint8
	sitsOutRounds uint8

	tlsOnly       bool
	hasTicket     bool
	datagramsWork bool
	stalled       bool
	disputed      bool // see judgeClock
}

// New returns a machine whose first action is to dial.
func New(cfg Config, now time.Time) Machine {
	m := Machine{net: cfg.Net, seed: cfg.Seed, tlsOnly: cfg.TLSOnly, renewAt: never, acceptedDelay: never, askAfter: cfg.Net.Period / 5}
	m.now = m.instant(now)
	m.round = m.net.RoundAt(now)
	m.holdUntil = m.now
	m.budgetFullAt = m.now
	m.edition = m.net.At(m.round)

	m.shuffle(cfg.Gateway)
	m.conn = connection{gateway: m.order[0], since: m.now, notBefore: m.now}
	return m
}

// Next returns the next action. Call it after every event, and again until it returns Wait.
func (m *Machine) Next(now time.Time) Action {
	m.advance(now)
	m.wake = m.now + idlePeriods*m.net.Period

	// Each step returns the zero Action if it has nothing to do.
	a := m.eachRequest(m.stepUnsent)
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

// stepTimers does everything that Hold postpones.
func (m *Machine) stepTimers() Action {
	if a := m.stepOld(); a.Kind != Wait {
		return a
	}
	m.expireWant()
	m.startPolls()

	// The request that has waited longest goes first, so that all get their turn at the retry budget.
	slices.SortFunc(m.requests, func(a, b request) int {
		return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.asks, b.asks), cmp.Compare(a.round, b.round))
	})
	if a := m.eachRequest(m.stepRequest); a.Kind != Wait {
		return a
	}
	return m.stepConnection()
}

// Hold postpones everything but an onion's first upload for a twentieth of a period. Call
// it before work whose duration is secret, such as composing a message: on a busy
// processor, that work would show in the timing of whatever was sent or closed meanwhile.
// An outcome starts a hold by itself.
func (m *Machine) Hold(now time.Time) {
	m.advance(now)
	m.hold()
}

// HeldUntil returns when the latest hold ends.
func (m *Machine) HeldUntil() time.Time { return m.net.Genesis.Add(m.holdUntil) }

func (m *Machine) hold() { m.holdUntil = m.now + HoldLeft(m.net.Period, m.holdUntil-m.now) }

// HoldLeft returns how long a hold that starts now lasts, given what is left of the last one.
// A hold that has only just begun is not extended. Its work may have delayed the caller, and the
// end of the extension would show by how much.
func HoldLeft(period, left time.Duration) time.Duration {
	if JustBegun(period, left) {
		return min(left, period/20)
	}
	return period / 20
}

// JustBegun reports whether a hold of which so much is left is still in its first tenth.
func JustBegun(period, left time.Duration) bool { return left > period/20-period/200 }

// Status returns the state at the given time.
func (m *Machine) Status(now time.Time) Status {
	s := Status{State: Connected, Gateway: int(m.order[0]), Datagrams: m.datagramsWork, ClockWrong: m.clockWrong(now)}
	if !m.datagramsWork {
		s.Gateway = int(m.conn.gateway)
	}

	overdue := m.find(func(r *request) bool { return r.forOnion() && now.After(m.net.Overdue(r.round)) })
	inReach := m.datagramsWork || m.conn.state == open
	switch {
	case !inReach && m.conn.dialFailed:
		s.State = Offline
	case !inReach:
		s.State = Connecting
	case m.stalled:
		s.State = Stalled
	case overdue != nil:
		s.State = Slow
	}
	return s
}

// advance sets the machine's clock. If that has been set far back, every timer would be
// late by as much, so they all fire now.
func (m *Machine) advance(now time.Time) {
	before := m.now
	m.now = m.instant(now)
	if m.now <= before-m.net.Period {
		for k := range m.requests {
			m.requests[k].due = m.now
		}
		for _, timer := range []*instant{&m.holdUntil, &m.sentAt, &m.renewAt, &m.budgetFullAt, &m.conn.since, &m.conn.notBefore, &m.conn.giveUpAt, &m.conn.leaveAt, &m.old.giveUpAt} {
			*timer = min(*timer, m.now)
		}
	}

	// A timer that was a little late is reported with the time at which it was due. That does not
	// reopen a round, or what the client sends next would show that the timer was late.
	round := m.net.RoundAt(now)
	if round < m.round && m.deadline(m.round-1)-m.now < m.net.Period/200 {
		round = m.round
	}
	if edition := m.net.At(round); round != m.round || edition.Edition != m.edition.Edition {
		m.forgetBusy(round)
		m.beginRound(round, edition)
	}
}

// Package core decides what one client sends to the gateways, where and when. It is a state machine
// with no socket, goroutine or clock, so a load generator can run millions of the same clients that
// package session runs one at a time. The caller reports each event with the present time, and then
// calls Next and carries out its actions until one is Wait.
//
// A client follows the fixed timetable in docs/protocol.md, which also defines the symbols that are used here: the period P,
// and the expected delivery time E and the spread S of the latest Answer. rounds.go has it, and timing.go the states that thin it out.
// In a period a line sends at most sixteen long requests and sixteen short ones, by datagram and on each of two connections. A restart,
// a new connection or a new chain adds one request for each outstanding round, and a first denial or a late outcome adds one claim.
//
// The other rules are at the heads of the files: chain.go for handshakes, keys.go for the share and the
// choice of transport, gateways.go for the order of gateways, links.go for connections, and denial.go
// for outcomes without a reply.
//
// The machine never sees what an onion or a reply holds. Its actions depend only on the
// clock, its seed and what the network does, so they cannot show who talks.
package core

import (
	"errors"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Config is what a Machine needs. Net and Verifier must be set.
type Config struct {
	Net      *netconf.Network
	Verifier Verifier
	// Gateway is the client's home. If there is no such gateway, one is picked at random.
	Gateway int
	// TLSOnly forbids datagrams. client.Config says what that gains, why it is off by default and
	// when to turn it on, from journal/tickets-and-datagrams.md.
	TLSOnly bool
	// Proxied allows for the delays of a proxy such as Tor; see client.Config, and journal/timetable.md.
	Proxied bool
	// Seed drives timing jitter and the choice of gateways. It should be random.
	Seed uint64
}

// A Verifier checks signatures for Receive. Many machines may share one that remembers its results.
type Verifier interface {
	// Keys reports whether all three positions have signed a round's keys. The caller keeps those.
	Keys(round uint64, keys *wire.PackedKeys) bool
	HandshakeKey(*wire.SignedKey) (*wire.HandshakeKey, error)
	Proved(*wire.Outcome) bool
}

// Signatures has the two methods of a Verifier that keep nothing.
type Signatures struct{ Net *netconf.Network }

// HandshakeKey is wire.SignedKey.Verify.
func (s Signatures) HandshakeKey(k *wire.SignedKey) (*wire.HandshakeKey, error) {
	return k.Verify(s.Net)
}

// Proved is wire.Outcome.Proved.
func (s Signatures) Proved(o *wire.Outcome) bool { return o.Proved(s.Net) }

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
	// why, and is nil if the connection is not needed or was reported as Disconnected.
	HangUp
	// Write sends Encode's bytes on Link's connection, after their length.
	Write
	// Send sends Encode's bytes to Gateway in a datagram, after Pad.
	Send
	// Fail ends the request for Round with Err, which is ErrMissed.
	Fail
	// Fetch gets the newest edition and the list of revoked gateways from Gateway. Give up at
	// Until, and report the result with Fetched. Unless Round is zero, it gets the leases too; see Leased.
	Fetch
)

// An Action is one thing for the caller to do.
type Action struct {
	Kind    Kind
	Message Message // of a Write or a Send
	Hedged  bool    // it is the Claim that asks a second gateway for a copy of the Outcome
	Secure  bool    // the Fetch goes inside TLS
	Link    uint8   // Datagram, for a Send
	half    uint8   // of a KeyQuery
	Gateway int
	Round   uint64
	Until   time.Time
	Err     error
}

// ErrMissed says that nothing was sent in a round, because there was no way to reach a gateway,
// there were no keys, or the gateways' share left the client out.
var ErrMissed = errors.New("the round closed before an onion could be sent")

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
// it is in use. With one round in progress it takes under 1 KB, and a calm round allocates nothing.
type Machine struct {
	net      *netconf.Network
	edition  *netconf.Edition // the one whose gateways it chooses from
	verifier Verifier
	seed     uint64
	round    uint64 // the open one

	now            instant // of the latest call
	wake           instant // the earliest timer that Next has come across
	holdUntil      instant // see Hold
	congestedUntil instant
	disputedAt     instant // when a gateway last disputed the clock, or never

	rounds []owed    // in the order in which they were started
	sent   []attempt // oldest first

	chain
	gateways
	datagrams
	connections
	files
	want query

	// These are from the latest Answer.
	expected, spread wire.Span
	share            uint8 // an Outcome may have lowered it since
	toldCongested    bool
	stalled          bool

	tlsOnly, proxied bool
}

// New returns a machine whose first action begins a handshake.
func New(cfg Config, now time.Time) Machine {
	m := Machine{net: cfg.Net, verifier: cfg.Verifier, seed: cfg.Seed, tlsOnly: cfg.TLSOnly, proxied: cfg.Proxied}
	m.now = m.instant(now)
	m.round = m.net.RoundAt(now)
	m.edition = m.net.At(m.round)
	m.share = wire.Everybody
	m.spare = 1
	m.chooseHome(cfg.Gateway)

	m.holdUntil = m.now
	m.congestedUntil = m.now
	m.dialAt = m.now
	m.askedAt = m.now
	m.fallbackAt = m.now + firstContact
	m.fetchAt = m.after(renewalInterval / 2)
	m.disputedAt = never
	m.returnAt = never
	m.probeAt = never
	m.recheckAt = never
	return m
}

// Next returns the next action. Call it after every event, and again until it returns Wait.
func (m *Machine) Next(now time.Time) Action {
	m.advance(now)
	m.wake = m.now + idlePeriods*m.net.Period

	// Each step returns the zero Action if it has nothing to do.
	a := m.stepUnsent()
	if a.Kind == Wait && m.reached(m.holdUntil) {
		a = m.stepTimers()
	}
	if a.Kind == Wait {
		a.Until = m.net.Genesis.Add(m.wake)
	}
	return a
}

// stepTimers does everything that Hold postpones.
func (m *Machine) stepTimers() Action {
	for _, step := range [...]func() Action{m.stepLinks, m.stepHedge, m.stepChain, m.stepRounds, m.stepKeys, m.stepFiles} {
		if a := step(); a.Kind != Wait {
			return a
		}
	}
	return Action{}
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
	s := Status{State: Connected, Gateway: int(m.gatewayInUse()), Datagrams: m.hasTicket && !m.usesTLS()}

	// A clock that is still wrong is disputed again in time. Without this limit, a clock that has
	// been set would be blamed for as long as rounds stall.
	s.ClockWrong = m.disputedAt != never && (m.instant(now)-m.disputedAt).Abs() < m.net.Period*9/4

	inReach := s.Datagrams || (m.hasTicket && m.link(m.main).state == open)
	switch {
	case !inReach && m.dialFailed:
		s.State = Offline
	case !inReach:
		s.State = Connecting
	case m.stalled:
		s.State = Stalled
	case m.any(func(o *owed) bool { return now.After(m.net.Overdue(o.round)) }):
		s.State = Slow
	}
	return s
}

// Credential returns the newest ticket, if there is one. The load generator uses it to send what
// no real client would.
func (m *Machine) Credential() (ticket.Credential, bool) { return m.credential, m.hasTicket }

// advance sets the machine's clock. If that has been set far back, every timer would be
// late by as much, so they all move with it.
func (m *Machine) advance(now time.Time) {
	before := m.now
	m.now = m.instant(now)
	if m.now <= before-m.net.Period {
		m.shiftTimers(m.now - before)
	}

	// A timer that was a little late is reported with the time at which it was due. That does not
	// reopen a round, or what the client sends next would show that the timer was late.
	round := m.net.RoundAt(now)
	if round >= m.round || m.deadline(m.round-1)-m.now >= m.net.Period/200 {
		m.round = round
	}
	if edition := m.net.At(m.round); edition.Edition != m.edition.Edition {
		m.edition = edition
		m.reorder()
	}
}

func (m *Machine) shiftTimers(by time.Duration) {
	shift := func(timers ...*instant) {
		for _, t := range timers {
			if *t != never {
				*t += by
			}
		}
	}

	shift(&m.holdUntil, &m.recheckAt, &m.checkedAt, &m.congestedUntil, &m.renewAt, &m.joinedAt, &m.askedAt, &m.fallbackAt, &m.probeAt, &m.returnAt, &m.dialAt, &m.fetchAt)
	for k := range m.links {
		l := &m.links[k]
		shift(&l.since, &l.usedAt, &l.silentAt, &l.leaveAt)
	}
	for k := range m.rounds {
		o := &m.rounds[k]
		shift(&o.sentAt, &o.due, &o.doubtAt, &o.askAgainAt)
	}
	m.handshake = nil
	m.want = query{}
}

package core

// Every request is sealed with a ticket, and each Answer brings the next ticket of the chain. A chain begins
// with a handshake: a Greeting on a connection, or else two KeyQuerys and a Hello by datagram. Each try by
// datagram goes to the next gateway. A client dials as well if it hears nothing at its start, or if a handshake
// by datagram has not succeeded within one or two periods.
//
// A client begins a new chain every two to four hours, which a thief of the old one cannot follow. It does so
// sooner when a gateway says "renew", and when its datagrams have long gone unanswered, since the gateways may
// have lost its ticket's key. It uses the old chain meanwhile, but gives it up after two more hours. Otherwise
// a thief who blocked the handshakes could pose as the gateways for ever.
//
// A stolen gateway could also keep a client by giving it tickets that no other can read. So a client makes a
// handshake with the next gateway if only one responds, again and again, and no round brings a reply or an abort.

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const (
	renewalInterval = 2 * time.Hour
	// maxKeyAge is the age of an epoch at which its handshake key is refused. An epoch lasts for six hours.
	maxKeyAge = 7 * time.Hour
	// maxStatementAge is longer than an epoch's key is kept. An older statement may be under a replaced signing key.
	maxStatementAge = 13 * time.Hour
	// loneResponses is how often one gateway responds, with requests to others unanswered in between, before its tickets are suspected.
	loneResponses = 6
	// firstContact is how long a client that has just started waits for any datagram. It covers three tries.
	firstContact = 5 * minGap
	// deadTicketMisses is how many long datagrams in a row go unanswered before the ticket is suspected.
	deadTicketMisses = 20
)

type chain struct {
	credential ticket.Credential // the newest
	serial     ticket.Serial
	handshake  *handshake // nil unless one is under way by datagram
	renewAt    instant
	joinedAt   instant // of the latest Welcome
	askedAt    instant // of the latest long request
	keyed      uint32  // the latest round whose keys have come
	epoch      uint32  // the newest that position 1 is known to have signed
	number     uint8   // counts the chains
	hasTicket  bool

	responder   witness // the gateway that last responded by datagram
	lone        uint8   // see loneResponses
	askedOthers bool    // since that response
}

// A handshake is the state of one by datagram.
type handshake struct {
	signed  wire.SignedKey
	key     *wire.HandshakeKey // once both halves are verified
	cookie  ticket.Cookie
	gateway uint16     // which made the cookie
	queries []keyQuery // that are unanswered, since the last Hello

	due     instant // of the next try
	dialAt  instant
	asking  uint16 // the gateway of the present try
	epoch   uint8  // of the halves
	have    paths  // which halves have come
	unasked paths  // which are still to be asked for in this try
	tries   uint8
	hellos  uint8
	ready   bool // for a Hello
}

// A keyQuery is kept beyond its own try. A busy gateway answers later than the first tries follow each other.
type keyQuery struct {
	wire.KeyQuery
	gateway uint16
}

const maxKeyQueries = 10

const bothHalves paths = 3

// Join begins a chain with a Welcome that the caller has made itself, as the load generator does to spare itself
// handshakes. Call it before Next. A client that uses only TLS still dials and greets.
// It returns the round whose keys the handshake would have asked for.
func (m *Machine) Join(now time.Time, w *wire.Welcome) (keysRound uint64) {
	m.advance(now)
	m.join(w)
	m.takeNumbers(&w.Answer, m.gateway)
	m.shard = w.Shard
	m.datagramsWork()
	return m.neededRound()
}

func (m *Machine) join(w *wire.Welcome) {
	m.credential = w.Credential
	m.serial = w.Serial
	m.hasTicket = true
	m.number++
	m.handshake = nil
	m.joinedAt = m.now
	m.askedAt = m.now
	m.renewAt = m.after(renewalInterval)
	for k := range m.rounds {
		m.rounds[k].credential = m.credential
	}
}

// chainOn returns a path's own chain, or nil.
func (m *Machine) chainOn(path uint8) *linkChain {
	if path == Datagram {
		return nil
	}
	return m.link(path).chain
}

// isCurrent reports whether a request's chain is still the one for its path.
func (m *Machine) isCurrent(a *attempt) bool {
	if own := m.chainOn(a.path); own != nil {
		return a.chain == own.number
	}
	return a.chain == m.number
}

// renewIn follows a gateway's "renew". A revocation leaves four periods, of which half is kept for the handshake.
// Handshakes stay a quarter of a period apart, whatever a gateway says.
func (m *Machine) renewIn(wait time.Duration) {
	m.renewAt = min(m.renewAt, max(m.now+min(wait, 2*m.net.Period), m.joinedAt+m.net.Period/4))
}

// noteResponder takes the first response to a datagram, or one that ends a round.
func (m *Machine) noteResponder(gateway uint16, e *Event) {
	served := e.Done && (e.Outcome.Status == wire.Replied || e.Outcome.Status == wire.Aborted)
	if served || m.responder != witness(gateway+1) {
		m.lone = 0
	} else if m.askedOthers {
		m.lone++
	}
	m.responder = witness(gateway + 1)
	m.askedOthers = false

	if m.lone == loneResponses {
		m.lone = 0
		m.distrust(gateway)
		m.renewAt = min(m.renewAt, m.now)
		m.beginHandshake(m.next(gateway))
	}
}

// askAgain sends every outstanding round's request on a path that has just become usable.
func (m *Machine) askAgain(path uint8) {
	for k := range m.rounds {
		if o := &m.rounds[k]; o.onion == nil || o.uploads > 0 {
			o.pending |= 1 << path
		}
	}
}

func (m *Machine) stepChain() Action {
	if m.hasTicket && m.now-renewalInterval > m.renewAt {
		m.hasTicket = false
	}

	due := !m.hasTicket || m.reached(m.renewAt)
	for k := range m.links {
		l := &m.links[k]
		if l.state == open && (l.greeting == ungreeted || (due && l.greeting == welcomed)) {
			l.greeting = greeted
			l.greetedFor = uint32(m.neededRound())
			return m.write(uint8(k), Greeting, uint64(l.greetedFor))
		}
	}

	connected := m.good(m.link(m.main))
	if m.tlsOnly || connected || (!due && m.misses < deadTicketMisses) {
		m.handshake = nil
		return Action{}
	}
	return m.stepHandshake()
}

func (m *Machine) beginHandshake(gateway uint16) {
	m.handshake = &handshake{due: m.now, dialAt: m.after(m.net.Period), asking: gateway}
}

func (m *Machine) stepHandshake() Action {
	if m.handshake == nil {
		m.beginHandshake(m.gateway)
		m.wake = m.now // for the dial's timer
	}
	h := m.handshake

	if m.reached(h.due) {
		if h.tries > 0 {
			h.asking = m.next(h.asking)
		}
		h.unasked = max(bothHalves&^h.have, 1) // it needs a cookie in any case
		if h.tries > 0 && h.have == 0 {
			h.unasked = 1 // one query shows whether a gateway answers
		}
		h.due = m.now + m.queryWait(h.tries)
		increment(&h.tries)
		if h.hellos > 0 {
			h.due = max(h.due, m.now+m.helloWait(h.hellos-1))
		}
		if !m.needsChain() {
			h.due = m.after(m.net.Period) // an outage is more likely than a lost key
		}
	}

	switch {
	case h.ready:
		h.ready = false
		h.due = m.now + m.helloWait(h.hellos)
		increment(&h.hellos)
		return Action{Kind: Send, Link: Datagram, Message: Hello, Gateway: int(h.gateway), Round: m.neededRound()}
	case h.unasked != 0:
		return Action{Kind: Send, Link: Datagram, Message: KeyQuery, Gateway: int(h.asking), half: h.unasked.take()}
	}
	return Action{}
}

// queryWait is short until each of three zones has been asked. After that the likely cause of silence is a long
// queue, which more queries would only lengthen; see journal/late-answers.md.
func (m *Machine) queryWait(failures uint8) time.Duration {
	if failures >= 2 {
		failures *= 2
	}
	return m.backoff(minGap*4/3, max(m.net.Period/2, minGap), failures)
}

// helloWait is the time for a Welcome. Gateways that answer queries and not Hellos have a crowd waiting. Its tries
// keep getting rarer, so however large it is, they soon cost the gateways little beside the handshakes that succeed.
func (m *Machine) helloWait(failures uint8) time.Duration {
	return m.backoff(max(m.net.Period/15, 2*minGap), max(2*m.net.Period, 2*minGap), failures)
}

func (m *Machine) receiveHalf(message []byte) bool {
	h := m.handshake
	half, err := wire.ParseKeyHalf(message)
	if err != nil || h == nil {
		return false
	}
	k := slices.IndexFunc(h.queries, func(q keyQuery) bool { return q.KeyQuery == half.KeyQuery })
	if k < 0 {
		return false
	}
	h.gateway = h.queries[k].gateway
	h.queries = slices.Delete(h.queries, k, k+1)

	if !m.hasTicket && !m.blocked && m.fallbackAt != never {
		m.fallbackAt = never
		h.dialAt = m.after(congestionPeriods * m.net.Period)
	}
	if !m.needsChain() && half.Epoch == m.credential.Ticket.Epoch() {
		// The ticket is good, so an outage has just ended. Every client is in that state, and needs no handshake.
		h.queries = nil
		m.gateway = h.gateway
		m.misses = 0
		m.want.pending |= 1 << Datagram
		return true
	}

	// Only the first half may turn the client to its sender, or a forger could keep it there with halves that never fit.
	otherAsked := slices.ContainsFunc(h.queries, func(q keyQuery) bool { return q.gateway == h.gateway && q.Half != half.Half })
	if h.have == 0 && !otherAsked {
		h.asking = h.gateway
		h.unasked = bothHalves &^ (1 << half.Half)
	}

	// A gateway of another epoch, or a forger, must not leave a half behind that spoils the later tries.
	if h.have != 0 && (half.Epoch != h.epoch || (h.have.has(half.Half) && h.signed[half.Half] != *half.Bytes)) {
		h.unasked = bothHalves &^ (1 << half.Half)
		h.have = 0
		h.key = nil
	}
	h.epoch = half.Epoch
	h.have |= 1 << half.Half
	h.signed[half.Half] = *half.Bytes
	h.cookie = half.Cookie
	if h.have != bothHalves {
		return true
	}

	h.queries = nil
	h.unasked = 0
	if h.key == nil {
		h.key, err = m.verifier.HandshakeKey(&h.signed)
	}
	if err != nil || h.key.Statement.Epoch < uint64(m.epoch) || m.now-m.deadline(h.key.Statement.FirstRound) > maxKeyAge {
		// Our clock or our edition may be the cause, and only a connection can show that.
		h.dialAt = min(h.dialAt, m.now+firstContact)
		h.have = 0
		h.key = nil
		return true
	}
	m.epoch = uint32(h.key.Statement.Epoch)
	h.ready = true
	if h.hellos == 0 && !m.hasTicket { // only a path that drops long datagrams still needs the dial
		h.dialAt = m.after(congestionPeriods * m.net.Period)
	}
	return true
}

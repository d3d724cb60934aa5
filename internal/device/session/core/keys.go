package core

// The next round's keys normally come in the Answer to an upload. A client asks for them only if it lacks them.
//
// Under overload, a client whose draw is above the share neither uploads nor asks for keys. It is left with the
// request that every idle client sends, which brings a fresh share. That goes to the next gateway, so that one
// gateway's false share cannot keep the client silent.
//
// A client also uses TLS once four long datagrams in a row have gone unanswered, which takes it to three zones.
// Under overload it waits for four more periods, and any datagram calls that off.
// It goes on sending datagrams whenever no connection serves it. Beside a good connection it only asks for
// keys by datagram, at once and then half as often each time, and the first Answer ends the use of TLS.

import (
	"math/bits"
	"time"
)

// Lookahead is how many rounds after the open one can be announced, if our clock is right.
// Positions plan less than two rounds ahead.
const Lookahead = 4

const (
	// idlePeriods is how long a client may send no long request. A gateway closes a connection that is idle for four.
	idlePeriods = 3
	// fallbackMisses is how many long datagrams in a row go unanswered before a client dials.
	fallbackMisses = 4
	// maxProbePeriods is about an hour at a period of 30 s.
	maxProbePeriods = 128
)

// paths is a set of ways to send. Each link is one, and Datagram is another.
type paths uint8

// Datagram stands in the place of a link for what travels by datagram.
const Datagram = Links

func (p paths) has(path uint8) bool { return p&(1<<path) != 0 }

// take removes one path from the set.
func (p *paths) take() uint8 {
	path := uint8(bits.TrailingZeros8(uint8(*p)))
	*p &^= 1 << path
	return path
}

// datagrams is the state of that transport.
type datagrams struct {
	fallbackAt instant // from when to use TLS; never while datagrams are answered
	checkedAt  instant // of the latest probe before a dial
	probeAt    instant // when to try a datagram beside a good connection
	gateway    uint16  // the present one
	shard      uint16  // the one that it has named
	misses     uint8   // long requests since the last Answer
	probes     uint8
	lossy      bool  // a datagram has come since the congestion began, so they are not simply blocked
	blocked    bool  // a connection has worked since the last Answer
	leftOut    uint8 // rounds in a row that committed without the client's onion
}

// A query is a need for a round's keys.
type query struct {
	round      uint64 // zero if there is none
	due, until instant
	tries      uint8
	pending    paths
}

func (m *Machine) usesTLS() bool { return m.tlsOnly || m.now >= m.fallbackAt }

// possible returns every path on which a request can go.
func (m *Machine) possible() (p paths) {
	if !m.hasTicket {
		return 0
	}
	for k := range m.links {
		if l := &m.links[k]; l.state == open && !l.cautious {
			p |= 1 << k
		}
	}
	if !m.tlsOnly {
		p |= 1 << Datagram
	}
	return p
}

// paths returns those on which requests go now.
func (m *Machine) paths() paths {
	switch {
	case !m.usesTLS():
		return m.possible() & (1 << Datagram)
	case m.good(m.link(m.main)):
		return m.possible() & (1 << m.main)
	}
	return m.possible()
}

// Want asks for a round's keys, until the Verifier has got them or the given time has come. Call it only for
// keys that are lacking. Of several rounds it keeps the earliest.
func (m *Machine) Want(now time.Time, round uint64, until time.Time) {
	m.advance(now)
	w := &m.want
	end := min(m.instant(until), m.deadline(round))
	switch {
	case w.round == round && m.now < w.until:
		w.until = max(w.until, end)
	case w.round == 0 || round < w.round || m.now >= w.until:
		*w = query{round: round, due: max(m.now, m.deadline(round)-2*m.net.Period), until: end}
	}
}

// TakesPart reports whether the gateways' share lets the client upload in a round. Ask it before building an onion.
func (m *Machine) TakesPart(round uint64) bool {
	serial := m.serial
	if l := m.link(m.main); m.usesTLS() && l.state == open && l.chain != nil {
		serial = l.chain.serial
	}
	return !m.overloaded() || serial.Draw(round) <= m.share
}

// Shard returns the shard for which to build an onion, in a round in which position 1 has so many.
func (m *Machine) Shard(shards uint16) uint16 {
	if l := m.link(m.main); m.usesTLS() && l.state == open {
		return l.shard % shards
	}
	return m.shard % shards
}

// neededRound is the round whose keys the client is likely to need next.
func (m *Machine) neededRound() uint64 {
	if m.want.round != 0 && m.now < m.want.until {
		return m.want.round
	}
	if uint64(m.keyed) < m.round && m.now < m.deadline(m.round)-m.net.Period/2 {
		return m.round
	}
	return m.round + 1
}

func (m *Machine) stepKeys() Action {
	if !m.hasTicket {
		return Action{}
	}

	w := &m.want
	if w.round != 0 && m.now >= w.until {
		*w = query{}
	}
	if w.round != 0 && m.TakesPart(w.round) && m.paths() != 0 && m.reached(w.due) {
		w.pending |= m.paths() &^ m.awaited()
		w.due = m.now + doubled(m.net.Period/15, m.net.Period/2, max(w.tries, 1)-1)
		if m.stalled {
			w.due = m.now + doubled(m.net.Period/9, m.net.Period/2, w.tries)
		}
		if m.misses > 1 && m.crowded() { // everybody may be asking, and three requests each would leave no time for claims
			w.due = m.now + m.net.Period/2
		}
		increment(&w.tries)
	}

	if m.reached(m.askedAt + m.idleTime()) {
		w.pending |= m.paths()
	}

	w.pending &= m.possible()
	switch {
	case w.pending != 0:
		return m.sendLong(w.pending.take(), Keys, m.neededRound())
	case !m.usesTLS() && m.returnDue(m.gateway != m.home()):
		return Action{Kind: Send, Link: Datagram, Message: Keys, Gateway: int(m.home()), Round: m.neededRound()}
	case m.usesTLS() && !m.tlsOnly && m.reached(m.probeAt):
		m.probeAt = m.now + m.backoff(m.net.Period, maxProbePeriods*m.net.Period, m.probes)
		increment(&m.probes)
		m.gateway = m.next(m.gateway)
		return Action{Kind: Send, Link: Datagram, Message: Keys, Gateway: int(m.gateway), Round: m.neededRound()}
	}
	return Action{}
}

// idleTime is how long the client may send no long request. Many fall silent when the share is cut, so under
// overload it is random. A client that is left out hears of a higher share only then, or when its turn comes.
func (m *Machine) idleTime() time.Duration {
	period := m.net.Period
	switch {
	case m.proxied:
		// A proxy may silently forget an idle stream, and a late upload would find that out with no time left to dial.
		// This keep-alive comes 3/8 of a period before each upload; see journal/bugs/bug-426-a-proxy-forgets-idle-streams.md.
		return period * 5 / 8
	case m.overloaded() && m.usesTLS():
		return m.beforeUploads(m.askedAt+period*7/4+m.draw(m.askedAt, 2*period, saltDelay)) - m.askedAt
	case m.overloaded() && m.misses == 1: // one silence is more likely a loss than a full queue
		return m.beforeUploads(m.askedAt+period) - m.askedAt
	case m.overloaded():
		return m.beforeUploads(m.askedAt+period*9/4+m.draw(m.askedAt, 4*period, saltDelay)) - m.askedAt
	}
	return idlePeriods * period
}

// beforeUploads moves a time into the first 45% of its round, in proportion. A gateway's time is scarcest while clients upload.
func (m *Machine) beforeUploads(t instant) instant {
	opens := m.deadline(m.roundAt(t)) - m.net.Period
	return opens + (t-opens)*9/20
}

// sendLong sends an upload, or a request for keys.
func (m *Machine) sendLong(path uint8, what Message, round uint64) Action {
	m.askedAt = m.now
	if path != Datagram {
		return m.write(path, what, round)
	}

	// A datagram is lost more often than a gateway fails, so an upload's first repeat stays with its shard.
	if m.misses > 1 || (m.misses == 1 && (what == Keys || m.congested() || m.owed(round).entered)) {
		m.gateway = m.next(m.gateway)
	}
	increment(&m.misses)

	if m.misses >= fallbackMisses && m.fallbackAt == never {
		m.fallbackAt = m.now + 2*minGap + m.handshakeWait()
		if m.overloaded() {
			m.fallbackAt += congestionPeriods * m.net.Period
		} else if m.lossy && m.congested() {
			m.fallbackAt = m.after(m.net.Period)
		}
	}
	return Action{Kind: Send, Link: Datagram, Message: what, Gateway: int(m.gateway), Round: round}
}

// datagramsWork is called for each new Answer by datagram, for the last round's reply, and under overload for any Outcome.
func (m *Machine) datagramsWork() {
	m.lossy = m.congested()
	m.blocked = false
	m.misses = 0
	m.probes = 0
	m.fallbackAt = never
	m.probeAt = never
	m.dialFailed = false
}

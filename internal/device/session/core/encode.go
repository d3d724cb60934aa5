package core

import (
	"net/netip"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A Message is a kind of thing that a client sends.
type Message uint8

// The messages. The first three are the kinds of wire.Request.
const (
	Upload = Message(wire.Upload)
	Keys   = Message(wire.Keys)
	Claim  = Message(wire.Claim)

	Greeting = Claim + 1
	KeyQuery = Claim + 2
	Hello    = Claim + 3
)

func (m Message) String() string {
	return [...]string{"nothing", "upload", "keys", "claim", "greeting", "key query", "hello"}[m]
}

// An attempt is a request that was sent, with what is needed to open its responses.
type attempt struct {
	at       instant
	exchange wire.Exchange
	message  Message
	path     uint8
	round    uint32
	chain    uint8
	answered bool
}

func (a *attempt) forOnion() bool { return a.message == Upload || a.message == Claim }

// An overloaded gateway drops most requests, and answers the rest many periods late. So any may be answered, and each
// kind has its own limit: later requests must not displace the upload whose reply is about to come.
const (
	// attemptsPerRound is how many of a kind are remembered for each outstanding round. The timetable has at most so many in a period.
	attemptsPerRound = 16
	// olderClaims more are remembered in all, which is those of 32 periods on two paths.
	olderClaims = 128
)

// Encode returns the message of a Write or Send action, at the start of a buffer of at least wire.MaxDatagram bytes,
// or wire.LongDatagram6 unless it is a KeyQuery or a Hello. Call it exactly once for each such action, before
// reporting any event. THE BYTES ARE PLAINTEXT UNTIL THE SEALER IS FLUSHED.
func (m *Machine) Encode(s *wire.Sealer, buffer []byte, a Action) []byte {
	sent := attempt{at: m.now, message: a.Message, path: a.Link, round: uint32(a.Round), chain: m.number}
	h := m.handshake
	switch a.Message {
	case Greeting:
		return append(buffer[:0], wire.Greeting(a.Round)...)
	case KeyQuery:
		query := wire.KeyQuery{Nonce: s.NewNonce(), Half: a.half}
		h.queries = append(h.queries[max(len(h.queries)+1-maxKeyQueries, 0):], keyQuery{query, uint16(a.Gateway)})
		return query.Append(buffer[:0])
	case Hello:
		// Only a key that position 1 made badly fails. The empty datagram then counts as lost.
		hello, exchange, err := h.key.Hello(h.cookie, uint16(a.Gateway), a.Round)
		if err == nil {
			sent.exchange = exchange
			m.remember(sent)
		}
		return append(buffer[:0], hello...)
	}

	r := wire.Request{Kind: wire.Kind(a.Message), Round: a.Round}
	credential := &m.credential
	yields := false
	if a.Message != Keys {
		o := m.owed(a.Round)
		yields = a.Message == Claim && a.Link == Datagram && o.uploads > 0 && !o.accepted
		r.Shard = o.shard
		r.Onion = o.onion
		r.ID = o.id
		credential = &o.credential
	}
	if own := m.chainOn(a.Link); own != nil {
		credential = &own.credential
		sent.chain = own.number
	}
	sent.exchange = wire.Exchange{Key: credential.Key, Nonce: s.NewNonce(), Gateway: uint16(a.Gateway)}
	m.askedOthers = m.askedOthers || (a.Link == Datagram && witness(a.Gateway+1) != m.responder)
	if a.Hedged {
		m.backup.mark = sent.exchange.Nonce[0]
	}
	m.remember(sent)
	request := s.Request(buffer, &m.sent[len(m.sent)-1].exchange, &credential.Ticket, &r)
	if yields {
		return wire.PadYielding(request)
	}
	return request
}

// Exchange returns that of the request or the Hello that was encoded last, with which its responses can be checked.
func (m *Machine) Exchange() wire.Exchange { return m.sent[len(m.sent)-1].exchange }

// Pad makes a message a datagram for the given address. It moves no byte of a buffer that is long enough for Encode.
func Pad(message []byte, to netip.Addr) []byte {
	if len(message) == wire.LongSize || len(message) == wire.ShortSize {
		return wire.Pad(message, to)
	}
	return message
}

func (m *Machine) remember(added attempt) {
	m.sent = slices.DeleteFunc(m.sent, func(a attempt) bool {
		return !a.forOnion() && (a.answered || (m.now-a.at).Abs() > m.longestDial())
	})

	room := attemptsPerRound * max(len(m.rounds), 1)
	if added.message == Claim {
		room += olderClaims
	}
	alike := func(a attempt) bool { return a.message == added.message }
	for _, a := range m.sent {
		if alike(a) {
			room--
		}
	}
	if room <= 0 {
		oldest := slices.IndexFunc(m.sent, alike)
		m.sent = slices.Delete(m.sent, oldest, oldest+1)
	}
	m.sent = append(m.sent, added)
}

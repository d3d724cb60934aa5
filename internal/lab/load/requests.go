package load

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"net/netip"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Clients share sockets, and on a fleet's host they share an address too. A response names no client, so a loop
// keeps the requests that are still owed one, and looks a response up by where it arrived, which gateway
// sent it, and its first byte. If that leaves several requests, only decryption can tell.
//
// The same table does two more jobs. It has the keys to the copies that a machine no longer opens, all of
// which the checker compares. And a datagram that is not in it is one that nobody has paid for.

// A returnPath is what a response shows of its request before it is opened.
type returnPath struct {
	address uint32 // the client's; zero if clients share one; on a connection, the client's index
	gateway uint16
	socket  uint8
	first   byte // of the nonce
}

// onConnection is the socket of the paths that are not for datagrams.
const onConnection = 0xff

func addressBits(a netip.Addr) uint32 {
	if !a.Is4() {
		return 0
	}
	b := a.As4()
	return binary.BigEndian.Uint32(b[:])
}

// A responseKind is a kind of message that a request can be owed.
type responseKind uint8

const (
	anAnswer responseKind = iota
	anOutcome
	aKeyHalf
	aWelcome
	// aNotice is an Outcome that ends nothing, such as "pending". A claim on a connection may get one besides its
	// real Outcome. Another of the gateway's goroutines sends that, so they come in either order.
	aNotice
	responseKinds
)

// kindOfResponse reports false if no sealed response, or half of a key, has this length.
func kindOfResponse(length int) (responseKind, bool) {
	switch length {
	case wire.AnswerSize:
		return anAnswer, true
	case wire.OutcomeSize:
		return anOutcome, true
	case wire.KeyHalfSize:
		return aKeyHalf, true
	case wire.WelcomeSize:
		return aWelcome, true
	}
	return 0, false
}

// owed counts responses of each kind.
type owed [responseKinds]uint8

func (o *owed) add(more owed) {
	for k := range o {
		o[k] += more[k]
	}
}

// allows reports whether a response that has not been opened yet may be one of these.
func (o *owed) allows(kind responseKind) bool {
	return o[kind] > 0 || (kind == anOutcome && o[aNotice] > 0)
}

// paidBy returns the responses that one copy of a request pays for.
func paidBy(kind wire.Kind) (o owed) {
	if kind != wire.Claim {
		o[anAnswer] = 1
	}
	if kind != wire.Keys {
		o[anOutcome] = 1
	}
	return o
}

// A sentRequest is one request, however often its bytes were sent.
type sentRequest struct {
	exchange wire.Exchange
	stream   uint16 // in the record
	path     returnPath
	client   int32
	round    uint32    // in the record, which for a bad request is not the one that it names
	kind     wire.Kind // zero in a handshake
	use      requestUse
	owed     owed

	moves uint8 // the client's, when it was sent
	holds uint8 // how many of its copies and responses are under way, or parked
	age   uint8 // in sweeps
	next  requestID
}

// A requestUse says who reads a request's responses.
type requestUse uint8

const (
	forMachine requestUse = iota
	forRecord
	onlyIfTaken // it named another round, so of its Outcomes only a reply says anything about its onion
	forNobody
)

// A requestID is a place in a requestTable, from 1.
type requestID int32

// A requestTable is a hash table with chaining.
type requestTable struct {
	buckets []requestID
	all     pages[sentRequest]
	free    requestID // the first of a list
}

func newRequestTable(clients int) requestTable {
	return requestTable{buckets: make([]requestID, 2<<bits.Len(uint(clients)))}
}

func (t *requestTable) at(id requestID) *sentRequest { return t.all.at(int32(id)) }

func (t *requestTable) bucket(p returnPath) *requestID {
	const golden = 0x9e3779b97f4a7c15
	key := uint64(p.address)<<32 | uint64(p.gateway)<<16 | uint64(p.socket)<<8 | uint64(p.first)
	place, _ := bits.Mul64(key*golden, uint64(len(t.buckets)))
	return &t.buckets[place]
}

// add keeps a request, and holds it.
func (t *requestTable) add(r sentRequest) requestID {
	id := t.free
	if id != 0 {
		t.free = t.at(id).next
	} else {
		t.all.add()
		id = requestID(t.all.len)
	}

	bucket := t.bucket(r.path)
	r.holds = 1
	r.next = *bucket
	*t.at(id) = r
	*bucket = id
	return id
}

// addAgain is add, for a request that the table may still have.
func (t *requestTable) addAgain(r sentRequest) requestID {
	for id := *t.bucket(r.path); id != 0; id = t.at(id).next {
		if known := t.at(id); known.path == r.path && known.exchange == r.exchange {
			t.hold(id)
			return id
		}
	}
	return t.add(r)
}

// owing yields the requests that may have caused a response, newest first.
func (t *requestTable) owing(path returnPath, kind responseKind) iter.Seq[requestID] {
	return func(yield func(requestID) bool) {
		for id := *t.bucket(path); id != 0; id = t.at(id).next {
			if r := t.at(id); r.path == path && r.owed.allows(kind) && !yield(id) {
				return
			}
		}
	}
}

// hold keeps a request until release is called.
func (t *requestTable) hold(id requestID) { t.at(id).holds++ }

// release ends a hold. A request that is not held, and is owed nothing, is forgotten.
func (t *requestTable) release(id requestID) {
	r := t.at(id)
	r.holds--
	if r.holds > 0 || r.owed != (owed{}) {
		return
	}

	link := t.bucket(r.path)
	for *link != id {
		link = &t.at(*link).next
	}
	*link = r.next
	r.next = t.free
	t.free = id
}

// maxAge is for how many periods a response is waited for. A starved gateway has answered requests that were 35 periods
// old. The response to one that is forgotten may be taken for another's, and the record then shows a reply that nobody sent.
const maxAge = 3 * netconf.RecentRounds

// sweep is called once a period, and gives up on the oldest requests.
func (t *requestTable) sweep() {
	for id := requestID(1); id <= requestID(t.all.len); id++ {
		r := t.at(id)
		if r.owed == (owed{}) {
			continue
		}
		r.age++
		if r.age > maxAge {
			r.owed = owed{}
			t.hold(id)
			t.release(id)
		}
	}
}

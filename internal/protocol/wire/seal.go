package wire

import (
	"io"

	"github.com/harborline/deaddrop/internal/crypto/aead16"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// Messages are sealed with ChaCha20-Poly1305 under the client's key and a random nonce:
//
//	request:  ticket ‖ nonce ‖ sealed fields
//	response:          nonce ‖ sealed fields
//
// The associated data names the direction and the gateway, and a response's also holds its request's
// nonce. So a request cannot be reflected or shown to another gateway, and an old response never passes
// for a new one. The ticket needs no protection, since the key depends on all of it. Every response
// begins with the first byte of its request's nonce, which spares the client most trial decryptions.
//
// An Outcome with a reply is that byte and the reply, XORed with a part of the request's key stream
// that the request did not use. That makes two copies look unrelated. Position 1's tag, inside the
// reply, authenticates it. The stream is used twice only for a replayed request, and an onion has one reply.
//
// Every Outcome ends with the share, which is public. It is XORed into the request's nonce before
// either form is made. So the tag that is already there authenticates it, and it takes only one byte.
const (
	requestLabel  = "deaddrop/7 ask"
	responseLabel = "deaddrop/7 say"
	maskBlock     = 16

	lanes         = aead16.Lanes
	maxAssociated = len(responseLabel) + 2 + nonceSize
)

// A Nonce is a request's random number.
type Nonce [nonceSize]byte

// An Exchange is what each side must keep of a request, to make or read its responses.
type Exchange struct {
	Key     ticket.ClientKey
	Nonce   Nonce
	Gateway uint16 // its index in the edition
}

// MayAnswer reports whether a response can belong to this exchange. Nothing has been authenticated yet.
func (x *Exchange) MayAnswer(response []byte) bool {
	return len(response) > 0 && response[0] == x.Nonce[0]
}

func (x *Exchange) responseData(dst []byte) []byte {
	return append(be.AppendUint16(append(dst, responseLabel...), x.Gateway), x.Nonce[:]...)
}

// withShare returns the exchange under which an Outcome is made.
func (x Exchange) withShare(share uint8) Exchange {
	x.Nonce[nonceSize-1] ^= share
	return x
}

// A queue holds messages of one length until there are enough to process side by side.
type queue struct {
	n          int
	messages   [lanes]aead16.Message
	associated [lanes][maxAssociated]byte
}

// drain returns the messages, which are valid until the next one is added.
func (q *queue) drain() []aead16.Message {
	n := q.n
	q.n = 0
	return q.messages[:n]
}

// A Sealer encrypts messages sixteen at a time. Each method fills the start of a buffer and returns
// that part, but THE BYTES ARE PLAINTEXT UNTIL THE NEXT Flush, and must not be sent or moved before it.
// It is not safe for concurrent use.
type Sealer struct {
	// Random must be set, and must not fail.
	Random io.Reader

	sealed, masked queue
	nonces         [lanes * nonceSize]byte
	unused         int // bytes at the start of nonces
}

// Flush finishes every message.
func (s *Sealer) Flush() {
	aead16.Seal(s.sealed.drain())
	aead16.XOR(s.masked.drain(), maskBlock)
}

// NewNonce returns a random nonce.
func (s *Sealer) NewNonce() Nonce {
	if s.unused == 0 {
		s.unused = must(io.ReadFull(s.Random, s.nonces[:]))
	}
	s.unused -= nonceSize
	return Nonce(s.nonces[s.unused:])
}

// next returns the place of a message whose plaintext is about to fill text, and room for its associated data.
func (s *Sealer) next(text []byte) (*aead16.Message, []byte) {
	q := &s.sealed
	if q.n == lanes || (q.n > 0 && len(q.messages[0].Sealed) != len(text)) {
		aead16.Seal(q.drain())
	}
	q.n++
	m := &q.messages[q.n-1]
	m.Plain, m.Sealed = text[:len(text)-tagSize], text
	return m, q.associated[q.n-1][:0]
}

// Request makes a request. x must hold the ticket's key, and a nonce that has never been used.
func (s *Sealer) Request(buffer []byte, x *Exchange, t *ticket.Ticket, r *Request) []byte {
	b := buffer[:r.Size()]
	copy(b[copy(b, t[:]):], x.Nonce[:])
	m, associated := s.next(b[requestHead:])
	m.Key, m.Nonce = x.Key, x.Nonce
	m.Associated = be.AppendUint16(append(associated, requestLabel...), x.Gateway)
	r.put(m.Plain)
	return b
}

// response begins a sealed response that fills b, and returns the place of its fields.
func (s *Sealer) response(b []byte, x *Exchange) []byte {
	m, associated := s.next(b[nonceSize:])
	m.Key, m.Nonce = x.Key, s.NewNonce()
	m.Nonce[0] = x.Nonce[0]
	m.Associated = x.responseData(associated)
	copy(b, m.Nonce[:])
	return m.Plain
}

// Answer makes the Answer of an exchange.
func (s *Sealer) Answer(buffer []byte, x *Exchange, a *Answer) []byte {
	b := buffer[:AnswerSize]
	a.put(s.response(b, x))
	return b
}

// Outcome makes the Outcome of an exchange.
func (s *Sealer) Outcome(buffer []byte, of *Exchange, o *Outcome) []byte {
	share := Everybody - o.Shed
	x := of.withShare(share)
	b := buffer[:outcomeBody]
	if o.Status != Replied {
		o.putDenial(s.response(b, &x))
		return append(b, share)
	}

	q := &s.masked
	if q.n == lanes {
		aead16.XOR(q.drain(), maskBlock)
	}
	b[0] = x.Nonce[0]
	copy(b[1:], o.Reply[:])
	q.messages[q.n] = aead16.Message{Key: x.Key, Nonce: x.Nonce, Plain: b[1:], Sealed: b[1:]}
	q.n++
	return append(b, share)
}

// OpenRequests decrypts requests in place, each under its key, and reports which are authentic.
// Each must have a request's length. It is fastest when those of one length are together.
func (s *Sealer) OpenRequests(ok []bool, requests [][]byte, keys []ticket.ClientKey, gateway uint16) {
	q := &s.sealed
	aead16.Seal(q.drain())
	associated := be.AppendUint16(append(q.associated[0][:0], requestLabel...), gateway)
	for k, b := range requests {
		text := b[requestHead:]
		q.messages[q.n] = aead16.Message{Key: keys[k], Nonce: NonceOf(b), Plain: text[:len(text)-tagSize], Sealed: text, Associated: associated}
		q.n++
		if q.n == lanes || k+1 == len(requests) || len(requests[k+1]) != len(b) {
			batch := q.drain()
			authentic := aead16.Open(batch)
			copy(ok[k+1-len(batch):k+1], authentic[:])
		}
	}
}

// open returns the fields of a sealed response. It leaves the response as it is.
func (x *Exchange) open(response []byte, size int) ([]byte, error) {
	if len(response) != size || !x.MayAnswer(response) {
		return nil, ErrInvalid
	}
	fields := size - nonceSize - tagSize
	b := make([]byte, fields+maxAssociated)
	m := aead16.Message{Key: x.Key, Nonce: Nonce(response), Plain: b[:fields], Sealed: response[nonceSize:], Associated: x.responseData(b[fields:fields])}
	if !aead16.Open([]aead16.Message{m})[0] {
		return nil, ErrInvalid
	}
	return m.Plain, nil
}

// OpenAnswer returns the Answer in a response, if it is this exchange's.
func (x *Exchange) OpenAnswer(response []byte) (Answer, error) {
	b, err := x.open(response, AnswerSize)
	if err != nil {
		return Answer{}, err
	}
	return parseAnswer(b)
}

// OpenOutcome returns the Outcome in a response, if it is this exchange's. sealedByEntry must
// report whether a reply has position 1's tag for the onion, which is all that authenticates it.
func (x *Exchange) OpenOutcome(response []byte, round uint64, sealedByEntry func(*onion.Reply) bool) (Outcome, error) {
	if len(response) != OutcomeSize || !x.MayAnswer(response) {
		return Outcome{}, ErrInvalid
	}
	body, share := response[:outcomeBody], response[outcomeBody]
	bound := x.withShare(share)
	o := Outcome{Round: round, Status: Replied, Shed: Everybody - share}
	aead16.XOR([]aead16.Message{{Key: x.Key, Nonce: bound.Nonce, Plain: body[1:], Sealed: o.Reply[:]}}, maskBlock)
	if sealedByEntry(&o.Reply) {
		return o, nil
	}

	b, err := bound.open(body, outcomeBody)
	if err != nil {
		return Outcome{}, err
	}
	o, err = parseDenial(round, b)
	o.Shed = Everybody - share
	return o, err
}

// must is for errors that only a bug of ours can cause.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

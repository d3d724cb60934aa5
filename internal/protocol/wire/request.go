package wire

import (
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// A Kind says what a request is for.
type Kind uint8

// The kinds of request.
const (
	Upload Kind = iota + 1 // a client's one onion for a round; sending it again, anywhere, is harmless
	Keys                   // a question for a round's keys, and a new ticket
	Claim                  // a question for the Outcome of an onion that was sent earlier
)

// A Request is what a client sends.
type Request struct {
	Kind  Kind
	Round uint64 // it travels as 32 bits
	Shard uint16 // of an Upload or a Claim: the shard of position 1 for which the onion was built
	// Onion belongs to an Upload. After ParseRequest it points into the parsed bytes.
	Onion *onion.Onion
	ID    onion.ID // of a Claim
}

// Size is the request's length, without padding.
func (r *Request) Size() int {
	if r.Kind == Claim {
		return ShortSize
	}
	return LongSize
}

func (r *Request) put(b []byte) {
	b[0] = byte(r.Kind)
	be.PutUint32(b[1:], uint32(r.Round))
	be.PutUint16(b[5:], r.Shard)
	switch body := b[requestFields:]; r.Kind {
	case Upload:
		copy(body, r.Onion[:])
	case Claim:
		copy(body, r.ID[:])
	default:
		clear(body)
	}
}

// TicketOf returns the ticket of a request, which must have a request's length.
func TicketOf(request []byte) ticket.Ticket { return ticket.Ticket(request) }

// NonceOf returns the nonce of a request, which must have a request's length.
func NonceOf(request []byte) Nonce { return Nonce(request[ticket.Size:]) }

// ParseRequest returns the fields of a request that Sealer.OpenRequests has found authentic.
func ParseRequest(request []byte) (Request, error) {
	b := request[requestHead:]
	r := Request{Kind: Kind(b[0]), Round: uint64(be.Uint32(b[1:])), Shard: be.Uint16(b[5:])}
	if r.Kind < Upload || r.Kind > Claim || len(request) != r.Size() {
		return Request{}, ErrInvalid
	}

	switch body := b[requestFields:]; r.Kind {
	case Upload:
		r.Onion = (*onion.Onion)(body)
	case Claim:
		r.ID = onion.ID(body)
	}
	return r, nil
}

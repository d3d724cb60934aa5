package wire

import "github.com/harborline/deaddrop/internal/protocol/onion"

// A datagram's source address may be forged, so a gateway must not send more bytes than it
// received, or it would amplify attacks on others. Each request is therefore padded to the total
// size of all its answers, with their IP and UDP headers. We say that it pays for them. A shorter
// datagram is ignored. Requests over TLS need no padding.
const (
	// UploadDatagram pays for Waiting, for Accepted with a Ticket and an Announce, and for an Outcome.
	UploadDatagram = 920
	// ClaimDatagram pays for Waiting and an Outcome.
	ClaimDatagram = 300
	// HedgeDatagram is a Claim that pays only for an Outcome, and so gets no Waiting.
	HedgeDatagram = 200
	// PollDatagram pays for a Ticket and an Announce.
	PollDatagram = 560
)

// A RequestKind says which frame a request holds.
type RequestKind byte

// The kinds of request.
const (
	UploadRequest RequestKind = kindUpload
	ClaimRequest  RequestKind = kindClaim
	PollRequest   RequestKind = kindPoll
)

// MinDatagram is the length of the shortest datagram that may carry a request of this kind.
func (k RequestKind) MinDatagram() int {
	switch k {
	case UploadRequest:
		return UploadDatagram
	case ClaimRequest:
		return HedgeDatagram
	default:
		return PollDatagram
	}
}

// A Request is an Upload, a Claim or a Poll, in a form that can be parsed without allocating.
type Request struct {
	Kind  RequestKind
	Round uint64
	Onion *onion.Onion // of an Upload; it points into the parsed bytes
	ID    onion.ID     // of a Claim
}

// ParseRequest returns the request at the start of b. Whatever follows it is padding.
func ParseRequest(b []byte) (Request, error) {
	kind, fields, _, err := split(b)
	r := Request{Kind: RequestKind(kind)}
	if err != nil || !fields.ReadUint64(&r.Round) {
		return Request{}, ErrMalformed
	}

	switch r.Kind {
	case UploadRequest:
		r.Onion = (*onion.Onion)(fields)
	case ClaimRequest:
		r.ID = onion.ID(fields)
	case PollRequest:
	default:
		return Request{}, ErrMalformed
	}
	return r, nil
}

package wire

import "github.com/harborline/deaddrop/internal/protocol/onion"

// A datagram's source address may be forged, so a gateway must not send more bytes than it
// received, or it would amplify attacks on others. Each request is therefore padded to pay
// for all its answers, with their IP and UDP headers. A shorter datagram is ignored. Requests
// over TLS need no padding.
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
	if len(b) < HeaderSize {
		return Request{}, ErrMalformed
	}
	size, err := checkHeader(b)
	if err != nil || len(b) < HeaderSize+size {
		return Request{}, ErrMalformed
	}

	fields := b[HeaderSize:]
	switch kind := RequestKind(b[0]); kind {
	case UploadRequest:
		return Request{Kind: kind, Round: be.Uint64(fields), Onion: (*onion.Onion)(fields[8:])}, nil
	case ClaimRequest:
		return Request{Kind: kind, Round: be.Uint64(fields), ID: onion.ID(fields[8:])}, nil
	case PollRequest:
		return Request{Kind: kind, Round: be.Uint64(fields)}, nil
	}
	return Request{}, ErrMalformed
}

package ticket

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
)

// A request goes from a client to a gateway, in a datagram or over TLS:
//
//	ticket ‖ request ID ‖ 16 random bytes ‖ encrypted (one frame ‖ padding)
//
// A response repeats the ID of the request that it answers:
//
//	request ID ‖ 16 random bytes ‖ encrypted (frames)
//
// The ID and the random bytes together are the nonce. The associated data names the
// direction and the gateway, so a request cannot be reflected, or shown to another
// gateway. A request's associated data also covers its ticket.
const (
	// RequestOverhead is what a request adds to its frame and its padding.
	RequestOverhead = Size + nonceSize + tagSize
	// ResponseOverhead is what a response adds to its frames.
	ResponseOverhead = nonceSize + tagSize
	// MaxSize is the longest request or response. A datagram of this size is not
	// fragmented on any common path.
	MaxSize = 1200
)

// A RequestID is chosen by the client, and lets it find the key of a response without
// trying each. A client should draw it at random, so that it links nothing.
type RequestID [8]byte

const (
	requestLabel  = "deaddrop/5 request"
	responseLabel = "deaddrop/5 response"
)

func associatedData(dst []byte, label string, gateway int) []byte {
	return binary.BigEndian.AppendUint16(append(dst, label...), uint16(gateway))
}

// appendNonce appends a request ID and random bytes.
func appendNonce(dst []byte, id RequestID) []byte {
	dst = append(dst, id[:]...)
	dst = append(dst, make([]byte, nonceSize-len(id))...)
	rand.Read(dst[len(dst)-(nonceSize-len(id)):])
	return dst
}

// AppendRequest appends a request to dst. If it would be shorter than padTo, it is padded
// to that length.
func AppendRequest(dst []byte, t *Ticket, key *ClientKey, gateway int, id RequestID, frame []byte, padTo int) []byte {
	buffer := newScratch()
	defer buffer.release()
	associated := append(associatedData(buffer[:0], requestLabel, gateway), t[:]...)
	padding := max(0, padTo-RequestOverhead-len(frame))

	dst = slices.Grow(dst, RequestOverhead+len(frame)+padding)
	dst = append(dst, t[:]...)
	dst = appendNonce(dst, id)
	nonce := dst[len(dst)-nonceSize:]

	padded := append(dst[len(dst):], frame...)
	padded = append(padded, make([]byte, padding)...)
	return seal((*[keySize]byte)(key), dst, nonce, padded, associated)
}

// TicketOf returns the ticket in a request, if the request has a possible length.
func TicketOf(request []byte) (*Ticket, error) {
	if len(request) <= RequestOverhead || len(request) > MaxSize {
		return nil, ErrInvalid
	}
	return (*Ticket)(request), nil
}

// OpenRequest decrypts a request in place. It returns the frame with its padding.
func OpenRequest(request []byte, key *ClientKey, gateway int) (RequestID, []byte, error) {
	t, err := TicketOf(request)
	if err != nil {
		return RequestID{}, nil, err
	}
	buffer := newScratch()
	defer buffer.release()
	associated := append(associatedData(buffer[:0], requestLabel, gateway), t[:]...)

	nonce := request[Size:][:nonceSize]
	ciphertext := request[Size+nonceSize:]
	padded, err := open((*[keySize]byte)(key), ciphertext[:0], nonce, ciphertext, associated)
	return RequestID(nonce), padded, err
}

// AppendResponse appends a response to dst.
func AppendResponse(dst []byte, key *ClientKey, gateway int, id RequestID, frames []byte) []byte {
	buffer := newScratch()
	defer buffer.release()
	associated := associatedData(buffer[:0], responseLabel, gateway)

	dst = appendNonce(dst, id)
	return seal((*[keySize]byte)(key), dst, dst[len(dst)-nonceSize:], frames, associated)
}

// RequestIDOf returns the ID that a response claims to answer, if the response has a
// possible length. Nothing has been authenticated yet.
func RequestIDOf(response []byte) (RequestID, error) {
	if len(response) <= ResponseOverhead || len(response) > MaxSize {
		return RequestID{}, ErrInvalid
	}
	return RequestID(response), nil
}

// OpenResponse decrypts a response in place, and returns its frames. A response that
// fails is destroyed.
func OpenResponse(response []byte, key *ClientKey, gateway int) ([]byte, error) {
	if _, err := RequestIDOf(response); err != nil {
		return nil, err
	}
	buffer := newScratch()
	defer buffer.release()
	associated := associatedData(buffer[:0], responseLabel, gateway)

	ciphertext := response[nonceSize:]
	return open((*[keySize]byte)(key), ciphertext[:0], response[:nonceSize], ciphertext, associated)
}

// Package wire is version 7 of the protocol between a client and a gateway. docs/protocol.md specifies it.
//
// A client sends a Request, which is long (an upload, or a question for a round's keys) or short (a claim).
// A long request gets an Answer. An upload and a claim each get an Outcome when the round has ended.
// The first ticket comes in a Welcome, after a handshake (handshake.go).
//
// Every message has one length and fixed fields, with integers big-endian, so its length is also its
// type. The same bytes travel in datagrams and on TLS connections (stream.go). The package has no
// socket, disk or clock, and decides nothing.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// ErrInvalid is a message that is malformed or fails authentication. It is never more
// specific, and must never be answered.
var ErrInvalid = errors.New("not authentic")

const (
	nonceSize = chacha20poly1305.NonceSize
	tagSize   = chacha20poly1305.Overhead

	requestHead    = ticket.Size + nonceSize
	requestFields  = 1 + 4 + 2 // kind, round, shard
	credentialSize = ticket.Size + len(ticket.ClientKey{})
	keysSize       = onion.Positions*(onion.KeySize+len(netconf.Signature{})) + 8
	outcomeBody    = 1 + onion.ReplySize
	keysEnd        = 5 + credentialSize + keysSize
	answerFields   = keysEnd + 1 // and the crowd
)

// The lengths of requests and their responses.
const (
	LongSize    = requestHead + requestFields + onion.Size + tagSize
	ShortSize   = requestHead + requestFields + len(onion.ID{}) + tagSize
	AnswerSize  = nonceSize + answerFields + tagSize
	OutcomeSize = outcomeBody + 1 // and the share
)

// A datagram's source address may be forged, so a gateway must not send more bytes than it
// received, or it would amplify attacks on others. Zeros therefore follow each request, up to the
// size of all its responses with their IP and UDP headers. We say that it pays for them.
const (
	ShortDatagram = OutcomeSize
	LongDatagram4 = AnswerSize + OutcomeSize + 20 + 8
	LongDatagram6 = AnswerSize + OutcomeSize + 40 + 8

	// MaxDatagram is the longest of all. It is not fragmented on any common path.
	MaxDatagram = HelloSize
)

// Pad adds the zeros that make a request a datagram for the given address.
func Pad(request []byte, to netip.Addr) []byte {
	size := LongDatagram6
	if len(request) == ShortSize {
		size = ShortDatagram
	} else if to.Unmap().Is4() {
		size = LongDatagram4
	}
	return append(request, make([]byte, size-len(request))...)
}

// Yielding is the first byte of a claim's padding if its client was never told that the onion was accepted. Such claims
// can be a whole crowd's, and wait apart from the others. The byte is not sealed, so that the kernel can sort them.
// It only gives a place away, and a gateway that ignores it still answers.
const Yielding = 1

// PadYielding is Pad for a claim that yields.
func PadYielding(claim []byte) []byte {
	datagram := Pad(claim, netip.Addr{})
	datagram[ShortSize] = Yielding
	return datagram
}

// Yields reports whether a datagram is a claim that yields.
func Yields(datagram []byte) bool {
	return len(datagram) == ShortDatagram && datagram[ShortSize] == Yielding
}

// Unpad returns the request in a datagram, or nil if the datagram's length is not that of a request
// that has paid. A client behind NAT64 pads for IPv6, and arrives over IPv4.
func Unpad(datagram []byte, from netip.Addr) []byte {
	switch n := len(datagram); {
	case n == ShortDatagram:
		return datagram[:ShortSize]
	case n == LongDatagram6 || (n == LongDatagram4 && from.Unmap().Is4()):
		return datagram[:LongSize]
	}
	return nil
}

// A Status is the first field of an Answer, and of an Outcome without a reply.
type Status uint8

// The statuses of an Outcome. Renew, Stalled and Elsewhere can be one too.
const (
	Replied     Status = iota + 1 // the round committed, with this onion in it
	Aborted                       // nobody got a reply
	NotIncluded                   // the round committed without this onion
	Expired                       // the round did or may have committed, and its replies are gone
	// Pending says that the round has not ended. A claim on a connection gets it at once, or Stalled or
	// Elsewhere in its place, and gets the real Outcome later. A datagram pays for only one Outcome.
	Pending
)

// The statuses of an Answer. No refusal is final, since the gateway may be stolen, and
// the network can replay an upload.
const (
	Ready      Status = iota + 16 // the request held no onion, and the gateway is taking uploads
	Accepted                      // the onion is synced in two zones; if the round commits, it is in it
	Entered                       // the onion is kept here, for a flood's draw or until a log takes it
	Full                          // the onion lost the draw, or there is no room for it
	Busy                          // the chain's draw is above the share
	Second                        // this chain has sent another onion for the round
	Elsewhere                     // this gateway cannot reach its position, or its logs are slow; try another
	Stalled                       // position 1's ledger has no majority; no gateway can do better
	OtherRound                    // another round is open; there is no ticket
	Renew                         // the chain has ended, and a handshake is due; there is no ticket
)

var statusNames = map[Status]string{
	Replied: "replied", Aborted: "aborted", NotIncluded: "not included", Expired: "expired", Pending: "pending",
	Ready: "ready", Accepted: "accepted", Entered: "entered", Full: "full", Busy: "busy", Second: "second onion",
	Elsewhere: "go elsewhere", Stalled: "stalled", OtherRound: "other round open", Renew: "renew",
}

func (s Status) String() string {
	if name, ok := statusNames[s]; ok {
		return name
	}
	return fmt.Sprintf("unknown (%d)", uint8(s))
}

// Ends reports whether s says how a round ended for an onion.
func (s Status) Ends() bool { return Replied <= s && s <= Expired }

// BringsTicket reports whether an Answer with this status has a Credential.
func (s Status) BringsTicket() bool { return Ready <= s && s <= Stalled }

var be = binary.BigEndian

// Package ticket lets any gateway recognise a client without remembering it.
//
// A ticket holds a little encrypted state. The key that protects the client's requests is not in it:
// that key is the ticket's HMAC under a key that only position 1 has, as with the time-limited
// credentials of TURN servers. A changed ticket gives a key that nobody has, so a ticket needs no
// tag, but its state means nothing until a request has authenticated under its key.
//
// The package has no socket, disk or clock, and decides nothing: whether a ticket is
// too old is the gateway's policy.
package ticket

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/netip"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	nonceSize = chacha20poly1305.NonceSize
	stateSize = 8 + 6 + 3 + 2 // serial, prefix, handshake, accepted

	// Size is the length of a ticket: its epoch, a nonce and the encrypted state.
	Size = 1 + nonceSize + stateSize
)

// A Ticket is opaque to the client. No two are alike, even with the same state.
type Ticket [Size]byte

// Epoch is the low byte of the number of the epoch that issued the ticket.
func (t *Ticket) Epoch() uint8 { return t[0] }

// A ClientKey protects the requests and responses of one client. Each ticket has its own.
type ClientKey [chacha20poly1305.KeySize]byte

// Format keeps the key out of logs.
func (ClientKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// A Credential is what a client needs to make requests.
type Credential struct {
	Ticket Ticket
	Key    ClientKey
}

// A Serial is the same in all the tickets of a chain, which are those that descend from one handshake.
type Serial uint64

// CycleRounds is the length of the cycle in which clients take turns under overload.
const CycleRounds = 8

// Draw is the chain's number in a round. A client takes part only if its draw is at most the gateways' share.
//
// This is stratified sampling. In each cycle the draw takes evenly spaced values in order, so a client's turn is
// a run of rounds, and a share of an eighth gives every client one. Each cycle begins at a new random
// value, or two partners might never be in one round. Chains begin their cycles in different rounds.
func (s Serial) Draw(round uint64) uint8 {
	round += uint64(s) % CycleRounds
	b := append(make([]byte, 0, 32), "deaddrop/7 draw"...)
	b = be.AppendUint64(be.AppendUint64(b, uint64(s)), round/CycleRounds)
	return sha256.Sum256(b)[0] + uint8(round*(256/CycleRounds))
}

// A Prefix is a block of IP addresses that counts as one source in a flood: an IPv4 /24
// or an IPv6 /40. An ordinary IPv6 allocation, a /32, is then 256 prefixes. With /48s it
// would be 65,536, which is enough to crowd out everybody else.
type Prefix uint64

// PrefixOf returns the prefix of an address, or zero if the address is not valid.
func PrefixOf(address netip.Addr) Prefix {
	if !address.IsValid() {
		return 0
	}
	b := address.As16()
	if address.Unmap().Is4() {
		return 4<<40 | Prefix(be.Uint32(b[12:])>>8)
	}
	return 6<<40 | Prefix(be.Uint64(b[:])>>24)
}

// State is what a ticket tells a gateway.
type State struct {
	Serial Serial
	// Prefix is where the handshake came from. Unlike the source of any other datagram, it
	// cannot have been forged.
	Prefix Prefix
	// Handshake is the round that was open at that handshake.
	Handshake uint64
	// Accepted is the last round in which an upload of this chain was accepted, or zero.
	// A round before Handshake, or over 65,534 rounds after it, is stored as zero.
	Accepted uint64
}

var be = binary.BigEndian

func (s *State) put(b []byte) {
	var accepted uint16
	if s.Accepted != 0 && s.Accepted-s.Handshake < math.MaxUint16 {
		accepted = uint16(s.Accepted-s.Handshake) + 1
	}
	be.PutUint64(b, uint64(s.Serial))
	be.PutUint64(b[8:], uint64(s.Prefix)<<16)
	be.PutUint32(b[14:], uint32(s.Handshake)<<8)
	be.PutUint16(b[17:], accepted)
}

// parseState takes the handshake to be the round nearest to open that has the stored 24 bits.
func parseState(b []byte, open uint64) State {
	ahead := int32(be.Uint32(b[14:])&^0xff-uint32(open)<<8) >> 8
	s := State{
		Serial:    Serial(be.Uint64(b)),
		Prefix:    Prefix(be.Uint64(b[8:]) >> 16),
		Handshake: open + uint64(ahead),
	}
	if accepted := be.Uint16(b[17:]); accepted != 0 {
		s.Accepted = s.Handshake + uint64(accepted) - 1
	}
	return s
}

// Package ticket lets any gateway recognise a client without remembering it.
//
// The design follows Network Time Security (RFC 8915). A client gets a ticket and a key
// over TLS. The ticket is that key and a little state, encrypted under a key that only
// position 1's gateways have. From then on the client sends its ticket with each
// request (request.go), and the gateway recovers the key from it.
//
// Everything is encrypted with XChaCha20-Poly1305 under a random nonce. Gateways are
// stateless, restart, and share keys with one another, so no counter could keep their
// nonces distinct; 128 or more random bits do.
//
// The package has no socket, disk or clock, and decides nothing: whether a ticket is
// too old is the gateway's policy.
package ticket

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	keySize   = chacha20poly1305.KeySize
	nonceSize = chacha20poly1305.NonceSizeX
	tagSize   = chacha20poly1305.Overhead

	contentsSize = keySize + len(Serial{}) + 4*8

	// Size is the length of a ticket.
	Size = len(KeyID{}) + nonceSize + contentsSize + tagSize
)

// ErrInvalid is a ticket, request or response that is malformed or fails authentication.
// It is never more specific, and must never be answered.
var ErrInvalid = errors.New("not authentic")

// A ClientKey protects the requests and responses of one client. Each ticket comes with a new one.
type ClientKey [keySize]byte

// Format keeps the key out of logs.
func (ClientKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// A Serial is the same in all the tickets that descend from one TLS handshake.
type Serial [16]byte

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
		return 4<<40 | Prefix(binary.BigEndian.Uint32(b[12:])>>8)
	}
	return 6<<40 | Prefix(binary.BigEndian.Uint64(b[:])>>24)
}

// Contents is what a ticket tells a gateway.
type Contents struct {
	Key    ClientKey
	Serial Serial
	// Prefix is where the TLS handshake came from. Unlike a datagram's source, it
	// cannot have been forged.
	Prefix Prefix
	// Handshake is the round that was open at that handshake.
	Handshake uint64
	// Issued is the round that was open when this ticket was made.
	Issued uint64
	// Accepted is the last round in which an upload with this serial was accepted, or zero.
	Accepted uint64
}

// A Ticket is sealed Contents. It is opaque to the client.
type Ticket [Size]byte

// A KeyID names the SealingKey of a ticket.
type KeyID [4]byte

// KeyID is the only part of a ticket that is not encrypted.
func (t *Ticket) KeyID() KeyID { return KeyID(t[:]) }

// A SealingKey is shared by position 1's gateways. Whoever has it can read and forge
// the requests of every client whose ticket it sealed.
type SealingKey struct {
	ID     KeyID
	Secret [keySize]byte
}

// Format keeps the key out of logs.
func (SealingKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Seal makes a ticket. No two are alike, even with the same contents.
func (k *SealingKey) Seal(c *Contents) Ticket {
	t := newScratch()
	defer t.release()
	nonce := t[len(k.ID):][:nonceSize]
	copy(t[:], k.ID[:])
	rand.Read(nonce)

	body := t[len(k.ID)+nonceSize:][:0]
	body = append(body, c.Key[:]...)
	body = append(body, c.Serial[:]...)
	body = binary.BigEndian.AppendUint64(body, uint64(c.Prefix))
	body = binary.BigEndian.AppendUint64(body, c.Handshake)
	body = binary.BigEndian.AppendUint64(body, c.Issued)
	body = binary.BigEndian.AppendUint64(body, c.Accepted)
	seal(&k.Secret, body[:0], nonce, body, t[:len(k.ID)])
	return Ticket(t[:])
}

// Open reverses Seal.
func (k *SealingKey) Open(t *Ticket) (c Contents, err error) {
	buffer := newScratch()
	defer buffer.release()
	nonce := t[len(k.ID):][:nonceSize]
	body, err := open(&k.Secret, buffer[:0], nonce, t[len(k.ID)+nonceSize:], t[:len(k.ID)])
	if err != nil {
		return Contents{}, err
	}

	body = body[copy(c.Key[:], body):]
	body = body[copy(c.Serial[:], body):]
	c.Prefix = Prefix(binary.BigEndian.Uint64(body))
	c.Handshake = binary.BigEndian.Uint64(body[8:])
	c.Issued = binary.BigEndian.Uint64(body[16:])
	c.Accepted = binary.BigEndian.Uint64(body[24:])
	return c, nil
}

// A scratch is a temporary buffer. Whatever is passed to a cipher.AEAD escapes to the heap,
// so a local array would be allocated on every call.
type scratch [len(requestLabel) + 2 + Size]byte

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func newScratch() *scratch { return scratches.Get().(*scratch) }

func (s *scratch) release() {
	clear(s[:])
	scratches.Put(s)
}

// seal and open each allocate 32 bytes, for the library's copy of the key.
func seal(key *[keySize]byte, dst, nonce, plaintext, associated []byte) []byte {
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // the key's length is fixed
	}
	return aead.Seal(dst, nonce, plaintext, associated)
}

func open(key *[keySize]byte, dst, nonce, ciphertext, associated []byte) ([]byte, error) {
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // the key's length is fixed
	}
	plaintext, err := aead.Open(dst, nonce, ciphertext, associated)
	if err != nil {
		return nil, ErrInvalid
	}
	return plaintext, nil
}

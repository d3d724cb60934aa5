// Package ticket lets any gateway recognise a client without remembering it.
//
// The design follows Network Time Security (RFC 8915). A client gets a ticket and a key
// over TLS. The ticket is that key and a little state, encrypted under a key that only
// position 1's gateways have. From then on the client sends its ticket with each
// datagram (datagram.go), and the gateway recovers the key from it.
//
// Everything is encrypted with XChaCha20-Poly1305 under a random nonce. Gateways are
// stateless, restart, and share keys with one another, so no counter could keep their
// nonces distinct; 128 or more random bits do.
//
// The package has no socket, disk or clock, and decides nothing: whether a ticket is
// too old, or earns a place in a round, is the gateway's policy.
package ticket

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	keySize     = chacha20poly1305.KeySize
	nonceSize   = chacha20poly1305.NonceSizeX
	tagSize     = chacha20poly1305.Overhead
	addressSize = 16 + 2

	contentsSize = keySize + len(Serial{}) + addressSize + 8 + 8 + 2

	// Size is the length of a ticket.
	Size = len(KeyID{}) + nonceSize + contentsSize + tagSize
)

// ErrInvalid is a ticket or a datagram that is malformed or fails authentication.
// It is never more specific, and must never be answered.
var ErrInvalid = errors.New("not authentic")

// A ClientKey protects the datagrams of one client. Each ticket comes with a new one.
type ClientKey [keySize]byte

// Format keeps the key out of logs.
func (ClientKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// A Serial is the same in all the tickets that one running client is given.
type Serial [16]byte

// An Address is an IP address and a port. Unlike netip.AddrPort it holds no pointer,
// so the garbage collector need not scan a table of millions.
type Address [addressSize]byte

// AddressOf drops any IPv6 zone.
func AddressOf(from netip.AddrPort) (a Address) {
	ip := from.Addr().As16()
	copy(a[:], ip[:])
	binary.BigEndian.PutUint16(a[len(ip):], from.Port())
	return a
}

// AddrPort reverses AddressOf.
func (a Address) AddrPort() netip.AddrPort {
	ip := netip.AddrFrom16([16]byte(a[:])).Unmap()
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[16:]))
}

// Contents is what a ticket tells a gateway.
type Contents struct {
	Key    ClientKey
	Serial Serial
	// Address is where the ticket was sent. A client that shows the ticket from there
	// has proved that it receives what is sent there.
	Address Address
	// Issued is the round that was open when the ticket was made.
	Issued uint64
	// Admitted is the last round in which the client had a reserved place, or zero.
	Admitted uint64
	// Home is the gateway that holds that place.
	Home uint16
}

// A Ticket is sealed Contents. It is opaque to the client.
type Ticket [Size]byte

// A KeyID names the SealingKey of a ticket.
type KeyID [4]byte

// KeyID is the only part of a ticket that is not encrypted.
func (t *Ticket) KeyID() KeyID { return KeyID(t[:]) }

// A SealingKey is shared by position 1's gateways. Whoever has it can read and forge
// the datagrams of every client whose ticket it sealed.
type SealingKey struct {
	ID     KeyID
	Secret [keySize]byte
}

// Format keeps the key out of logs.
func (SealingKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Seal makes a ticket. No two are alike, even with the same contents.
func (k *SealingKey) Seal(c *Contents) (t Ticket) {
	nonce := t[len(k.ID):][:nonceSize]
	copy(t[:], k.ID[:])
	rand.Read(nonce)

	body := t[len(k.ID)+nonceSize:][:0]
	body = append(body, c.Key[:]...)
	body = append(body, c.Serial[:]...)
	body = append(body, c.Address[:]...)
	body = binary.BigEndian.AppendUint64(body, c.Issued)
	body = binary.BigEndian.AppendUint64(body, c.Admitted)
	body = binary.BigEndian.AppendUint16(body, c.Home)
	seal(&k.Secret, body[:0], nonce, body, k.ID[:])
	return t
}

// Open reverses Seal.
func (k *SealingKey) Open(t *Ticket) (c Contents, err error) {
	var buffer [contentsSize]byte
	nonce := t[len(k.ID):][:nonceSize]
	body, err := open(&k.Secret, buffer[:0], nonce, t[len(k.ID)+nonceSize:], t[:len(k.ID)])
	if err != nil {
		return Contents{}, err
	}

	body = body[copy(c.Key[:], body):]
	body = body[copy(c.Serial[:], body):]
	body = body[copy(c.Address[:], body):]
	c.Issued = binary.BigEndian.Uint64(body)
	c.Admitted = binary.BigEndian.Uint64(body[8:])
	c.Home = binary.BigEndian.Uint16(body[16:])
	return c, nil
}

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

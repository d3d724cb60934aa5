package onion

import (
	"crypto/subtle"
	"fmt"
	"io"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/harborline/deaddrop/internal/crypto/aead16"
)

// On its way back a reply gets three layers of ChaCha20, but only two tags:
//
//	position 3   ChaCha20-Poly1305    its tag shows the client any change before position 1
//	position 2   ChaCha20 alone
//	position 1   ChaCha20-Poly1305    its tag shows the client any change by a gateway, or on the link
//
// A tag of position 2 would add nothing. No server can check one, and what an honest position
// sends is uniform whatever it was given, because its key stream is secret and is used once.

// A ReplyKey is exported from one layer's HPKE context. The ledger's replies record
// ensures that it encrypts only one plaintext, so the nonce can be zero.
type ReplyKey [chacha20poly1305.KeySize]byte

// Format keeps the key out of logs.
func (ReplyKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// textBlock is the block of the key stream at which ChaCha20-Poly1305 begins its text. Position 2 begins there too.
const textBlock = 1

// SealReplies adds a position's layer to inner(k) under keys[k], for each k in turn. It fills dst
// with replies of ReplySizeAt(position).
func SealReplies(dst []byte, position int, keys []ReplyKey, inner func(k int) []byte) {
	var messages [lanes]aead16.Message
	for first := 0; first < len(keys); first += lanes {
		n := min(lanes, len(keys)-first)
		for i := range n {
			m := &messages[i]
			k := first + i
			m.Key = keys[k]
			m.Plain = inner(k)
			m.Sealed = item(dst, ReplySizeAt(position), k)
		}
		// The answers lie all over memory. Fetched together, their cache misses overlap.
		for i := range n {
			m := &messages[i]
			m.Plain = m.Sealed[:copy(m.Sealed, m.Plain)]
		}
		if position == 2 {
			aead16.XOR(messages[:n], textBlock)
		} else {
			aead16.Seal(messages[:n])
		}
	}
	clear(messages[:])
}

// Sealed reports whether a reply has position 1's tag under k, which is the first of an onion's ReplyKeys.
func (k *ReplyKey) Sealed(reply *Reply) bool {
	var inner [ReplySize - TagSize]byte
	return k.open(inner[:], reply[:])
}

func (k *ReplyKey) open(dst, sealed []byte) bool {
	_, err := newAEAD(k[:]).Open(dst[:0], zeroNonce(), sealed, nil)
	return err == nil
}

func (k *ReplyKey) seal(inner []byte) []byte { return newAEAD(k[:]).Seal(nil, zeroNonce(), inner, nil) }

func (k *ReplyKey) xor(text []byte) {
	messages := []aead16.Message{{Key: *k, Plain: text, Sealed: text}}
	aead16.XOR(messages, textBlock)
	clear(messages)
}

// ReplyKeys are an onion's reply keys, in the order of the positions.
type ReplyKeys [Positions]ReplyKey

// Seal returns the reply that the three positions make of a body.
func (k *ReplyKeys) Seal(body Body) Reply {
	inner := k[2].seal(body[:])
	k[1].xor(inner)
	return Reply(k[0].seal(inner))
}

// Open removes the reply's three layers of encryption. It reports false if the reply is not the one
// that the chain made for this onion.
func (k *ReplyKeys) Open(reply Reply) (body Body, ok bool) {
	var inner [ReplySize - TagSize]byte
	if !k[0].open(inner[:], reply[:]) {
		return Body{}, false
	}
	k[1].xor(inner[:])
	if !k[2].open(body[:], inner[:]) {
		return Body{}, false
	}
	return body, true
}

// Version5ReplySize is the length of a reply from before version 6, which had position 2's tag as well.
const Version5ReplySize = ReplySize + TagSize

// ShortenVersion5 returns such a reply without position 2's tag. That needs no key. ReplyKeys.Convert does the rest.
func ShortenVersion5(old []byte) (short Reply) {
	copy(short[:], old[:ReplySize-TagSize])
	copy(short[ReplySize-TagSize:], old[ReplySize:])
	return short
}

// Convert turns the result of ShortenVersion5 into the reply that version 6 would have made. It
// reports false unless position 1 sealed the old reply.
func (k *ReplyKeys) Convert(short *Reply) (Reply, bool) {
	inner := append([]byte(nil), short[:ReplySize-TagSize]...)
	k[0].xor(inner)
	converted := Reply(k[0].seal(inner))

	k[1].xor(inner)
	want := ShortenVersion5(k[0].seal(k[1].seal(inner)))
	if subtle.ConstantTimeCompare(want[:], short[:]) != 1 {
		return Reply{}, false
	}
	return converted, true
}

func zeroNonce() []byte { return make([]byte, chacha20poly1305.NonceSize) }

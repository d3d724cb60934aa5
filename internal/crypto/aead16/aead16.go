// Package aead16 seals and opens up to sixteen short messages at once with
// ChaCha20-Poly1305, each under its own key.
//
// With AVX-512 it makes the sixteen key streams side by side, and allocates
// nothing. Otherwise, or with GODEBUG=cpu.avx512f=off, it calls
// x/crypto/chacha20poly1305 for each. The bytes are the same either way.
package aead16

import (
	"bytes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
	//lint:ignore SA1019 it is deprecated as easy to misuse; this is the use in RFC 8439
	"golang.org/x/crypto/poly1305"
)

const (
	// Lanes is the most messages in one call.
	Lanes = 16

	tagSize = chacha20poly1305.Overhead
	block   = 64
	maxWide = 4 * block // bytes of plaintext
	minWide = 4         // messages
)

// A Message is one plaintext and its sealed form, which is 16 bytes longer. The
// two may start at the same byte, and must not overlap otherwise.
type Message struct {
	Key           [chacha20poly1305.KeySize]byte
	Nonce         [chacha20poly1305.NonceSize]byte
	Plain, Sealed []byte
	Associated    []byte
}

// Seal fills each Sealed from its Plain.
func Seal(messages []Message) {
	if !wide(messages) {
		for _, m := range messages {
			aead, nonce := m.cipher()
			aead.Seal(m.Sealed[:0], nonce, m.Plain, m.Associated)
		}
		return
	}
	var s streams
	s.fill(messages)
	for i := range messages {
		m := &messages[i]
		n := subtle.XORBytes(m.Sealed, m.Plain, s[i][block:])
		poly1305.Sum((*[tagSize]byte)(m.Sealed[n:]), s.authenticated(m.Sealed[:n]), (*[32]byte)(s[i][:]))
	}
	clear(s[:])
}

// Open decrypts each Sealed into its Plain, and reports which messages were authentic.
// The Plain of any other message is filled with zeros.
func Open(messages []Message) (ok [Lanes]bool) {
	if !wide(messages) {
		for i, m := range messages {
			aead, nonce := m.cipher()
			_, err := aead.Open(m.Plain[:0], nonce, m.Sealed, m.Associated)
			ok[i] = err == nil
		}
		return ok
	}
	var s streams
	s.fill(messages)
	for i := range messages {
		m := &messages[i]
		text, tag := m.Sealed[:len(m.Plain)], m.Sealed[len(m.Plain):]
		ok[i] = poly1305.Verify((*[tagSize]byte)(tag), s.authenticated(text), (*[32]byte)(s[i][:]))
		if subtle.XORBytes(m.Plain, text, s[i][block:]); !ok[i] {
			clear(m.Plain)
		}
	}
	clear(s[:])
	return ok
}

// XOR applies ChaCha20 alone, with no tag, starting at block first of each key stream. Each Sealed is
// filled from its Plain, and has the same length. Seal's text starts at block 1.
func XOR(messages []Message, first uint32) {
	for i := range messages {
		m := &messages[i]
		c, err := chacha20.NewUnauthenticatedCipher(m.Key[:], m.Nonce[:])
		if err != nil {
			panic(err)
		}
		c.SetCounter(first)
		c.XORKeyStream(m.Sealed, m.Plain)
	}
}

// cipher copies the nonce. Otherwise escape analysis would move all of m to the heap.
func (m *Message) cipher() (cipher.AEAD, []byte) {
	aead, err := chacha20poly1305.New(m.Key[:])
	if err != nil {
		panic(err)
	}
	return aead, bytes.Clone(m.Nonce[:])
}

func wide(messages []Message) bool {
	fits := hasAVX512 && len(messages) >= minWide
	for i := range messages {
		n := len(messages[i].Plain)
		if len(messages[i].Sealed) != n+tagSize || i >= Lanes {
			panic("aead16: wrong length")
		}
		fits = fits && n <= maxWide && n == len(messages[0].Plain) && len(messages[i].Associated) == 0
	}
	return fits
}

// streams holds a key stream for each lane, followed by one scratch row. The first
// block of each stream is the Poly1305 key.
type streams [Lanes + 1][block + maxWide]byte

func (s *streams) fill(messages []Message) {
	var states [Lanes][block]byte
	for i := range messages {
		copy(states[i][:], "expand 32-byte k")
		*(*[32]byte)(states[i][16:]) = messages[i].Key
		*(*[12]byte)(states[i][52:]) = messages[i].Nonce
	}
	streams16(&s[0][0], len(s[0]), &states, 1+(len(messages[0].Plain)+block-1)/block)
	clear(states[:])
}

// authenticated returns the bytes that the tag covers. Every text in a batch has the
// same length, so the zero padding before the lengths is never overwritten.
func (s *streams) authenticated(text []byte) []byte {
	end := (copy(s[Lanes][:], text)+15)&^15 + 16
	binary.LittleEndian.PutUint64(s[Lanes][end-8:], uint64(len(text)))
	return s[Lanes][:end]
}

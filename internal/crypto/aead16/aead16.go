// Package aead16 seals and opens up to sixteen short messages at once with
// ChaCha20-Poly1305, each under its own key.
//
// With AVX-512 or AVX2 it makes the key streams side by side, and allocates nothing. Otherwise,
// and for a few messages or long ones, it calls x/crypto for each. The bytes are the same either way.
// GODEBUG=cpu.avx512f=off,cpu.avx2=off selects the slower implementations.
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

	// The assembly takes a call within these limits.
	minWide       = 4         // messages
	maxWide       = 6 * block // bytes of plaintext
	maxAssociated = 32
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
	if !wide(messages, tagSize) {
		for _, m := range messages {
			aead, nonce := m.cipher()
			aead.Seal(m.Sealed[:0], nonce, m.Plain, m.Associated)
		}
		return
	}
	var s streams
	s.fill(messages, 0, block)
	for i := range messages {
		m := &messages[i]
		n := subtle.XORBytes(m.Sealed, m.Plain, s[i][block:])
		poly1305.Sum((*[tagSize]byte)(m.Sealed[n:]), s.authenticated(m.Associated, m.Sealed[:n]), (*[32]byte)(s[i][:]))
	}
	clear(s[:])
}

// Open decrypts each Sealed into its Plain, and reports which messages were authentic.
// The Plain of any other message is filled with zeros.
func Open(messages []Message) (ok [Lanes]bool) {
	if !wide(messages, tagSize) {
		for i, m := range messages {
			aead, nonce := m.cipher()
			_, err := aead.Open(m.Plain[:0], nonce, m.Sealed, m.Associated)
			ok[i] = err == nil
		}
		return ok
	}
	var s streams
	s.fill(messages, 0, block)
	for i := range messages {
		m := &messages[i]
		text, tag := m.Sealed[:len(m.Plain)], m.Sealed[len(m.Plain):]
		ok[i] = poly1305.Verify((*[tagSize]byte)(tag), s.authenticated(m.Associated, text), (*[32]byte)(s[i][:]))
		subtle.XORBytes(m.Plain, text, s[i][block:])
		if !ok[i] {
			clear(m.Plain)
		}
	}
	clear(s[:])
	return ok
}

// XOR applies ChaCha20 alone, with no tag, starting at block first of each key stream. Each Sealed is
// filled from its Plain, and has the same length. Seal's text starts at block 1.
func XOR(messages []Message, first uint32) {
	if !wide(messages, 0) {
		for i := range messages {
			m := &messages[i]
			c, err := chacha20.NewUnauthenticatedCipher(m.Key[:], m.Nonce[:])
			if err != nil {
				panic(err)
			}
			c.SetCounter(first)
			c.XORKeyStream(m.Sealed, m.Plain)
		}
		return
	}
	var s streams
	s.fill(messages, first, 0)
	for i := range messages {
		subtle.XORBytes(messages[i].Sealed, messages[i].Plain, s[i][:])
	}
	clear(s[:])
}

// cipher copies the nonce. Otherwise escape analysis would move all of m to the heap.
func (m *Message) cipher() (cipher.AEAD, []byte) {
	aead, err := chacha20poly1305.New(m.Key[:])
	if err != nil {
		panic(err)
	}
	return aead, bytes.Clone(m.Nonce[:])
}

// wide reports whether the assembly takes the messages. Each Sealed must be longer than its Plain by overhead.
func wide(messages []Message, overhead int) bool {
	fits := hasVectors && len(messages) >= minWide
	for i := range messages {
		m := &messages[i]
		if len(m.Sealed) != len(m.Plain)+overhead || i >= Lanes {
			panic("aead16: wrong length")
		}
		fits = fits && len(m.Plain) <= maxWide && len(m.Associated) <= maxAssociated
	}
	return fits
}

// streams holds a key stream for each lane, followed by one scratch row. Block 0
// of a stream is the Poly1305 key.
type streams [Lanes + 1][block + maxWide]byte

// fill makes each stream from block first on, for the longest text and extra bytes more.
func (s *streams) fill(messages []Message, first uint32, extra int) {
	var states [Lanes][block]byte
	longest := 1
	for i := range messages {
		copy(states[i][:], "expand 32-byte k")
		*(*[32]byte)(states[i][16:]) = messages[i].Key
		binary.LittleEndian.PutUint32(states[i][48:], first)
		*(*[12]byte)(states[i][52:]) = messages[i].Nonce
		longest = max(longest, len(messages[i].Plain))
	}
	s.generate(&states, len(messages), (extra+longest+block-1)/block)
	clear(states[:])
}

// authenticated returns the bytes that the tag covers. Each part is padded with zeros to a multiple of 16.
func (s *streams) authenticated(associated, text []byte) []byte {
	row := s[Lanes][:]
	end := 0
	for _, part := range [...][]byte{associated, text} {
		*(*[16]byte)(row[end+len(part)&^15:]) = [16]byte{}
		end += (copy(row[end:], part) + 15) &^ 15
	}
	binary.LittleEndian.PutUint64(row[end:], uint64(len(associated)))
	binary.LittleEndian.PutUint64(row[end+8:], uint64(len(text)))
	return row[:end+16]
}

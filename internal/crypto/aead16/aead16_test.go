package aead16

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"
)

func TestEveryCountAndLength(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for length := range maxWide + 2 {
		for n := range Lanes + 1 {
			messages, plain, spoilt := make([]Message, n), make([][]byte, n), random.Uint64()
			for i := range messages {
				m := &messages[i]
				if m.Sealed, m.Plain = make([]byte, length+tagSize), make([]byte, length); i%2 == 0 {
					m.Plain = m.Sealed[:length]
				}
				random.Read(m.Key[:])
				random.Read(m.Nonce[:])
				random.Read(m.Plain)
				plain[i] = bytes.Clone(m.Plain)
			}
			Seal(messages)
			for i, m := range messages {
				aead, _ := chacha20poly1305.New(m.Key[:])
				if !bytes.Equal(m.Sealed, aead.Seal(nil, m.Nonce[:], plain[i], nil)) {
					t.Fatalf("message %d of %d, with %d bytes, differs from x/crypto", i, n, length)
				}
				if spoilt>>i&1 == 1 {
					m.Sealed[random.Uint64()%uint64(len(m.Sealed))] ^= 1 << (random.Uint64() % 8)
					clear(plain[i])
				}
			}
			ok := Open(messages)
			for i, m := range messages {
				if ok[i] != (spoilt>>i&1 == 0) || !bytes.Equal(m.Plain, plain[i]) {
					t.Fatalf("message %d of %d, with %d bytes: opened %v, to %x", i, n, length, ok[i], m.Plain)
				}
			}
		}
	}
}

func BenchmarkOpen208(b *testing.B) {
	messages := make([]Message, Lanes)
	for i := range messages {
		messages[i] = Message{Plain: make([]byte, 208), Sealed: make([]byte, 208+tagSize)}
	}
	Seal(messages)
	b.ReportAllocs()
	for i := 0; i < b.N; i += Lanes {
		Open(messages)
	}
}

package aead16

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"golang.org/x/crypto/chacha20"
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
				m.Associated = make([]byte, random.Uint64()%(maxAssociated+1)*uint64(length%3)/2+uint64(length%50/49))
				random.Read(m.Associated)
				random.Read(m.Key[:])
				random.Read(m.Nonce[:])
				random.Read(m.Plain)
				plain[i] = bytes.Clone(m.Plain)
			}
			Seal(messages)
			for i, m := range messages {
				aead, _ := chacha20poly1305.New(m.Key[:])
				if !bytes.Equal(m.Sealed, aead.Seal(nil, m.Nonce[:], plain[i], m.Associated)) {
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

func TestMessagesOfDifferentLengths(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for range 500 {
		first := random.Uint32N(100)
		tagged, bare := make([]Message, 1+random.IntN(Lanes)), []Message{}
		for i := range tagged {
			m := &tagged[i]
			m.Plain = make([]byte, random.IntN(maxWide+2))
			m.Sealed = make([]byte, len(m.Plain)+tagSize)
			m.Associated = make([]byte, random.IntN(maxAssociated+1))
			for _, b := range [][]byte{m.Key[:], m.Nonce[:], m.Plain, m.Associated} {
				source.Read(b)
			}
			bare = append(bare, Message{Key: m.Key, Nonce: m.Nonce, Plain: m.Plain, Sealed: make([]byte, len(m.Plain))})
		}

		Seal(tagged)
		XOR(bare, first)
		for i, m := range tagged {
			aead, _ := chacha20poly1305.New(m.Key[:])
			if !bytes.Equal(m.Sealed, aead.Seal(nil, m.Nonce[:], m.Plain, m.Associated)) {
				t.Fatalf("Seal: message %d of %d differs from x/crypto", i, len(tagged))
			}
			stream, _ := chacha20.NewUnauthenticatedCipher(m.Key[:], m.Nonce[:])
			stream.SetCounter(first)
			stream.XORKeyStream(bare[i].Sealed, bare[i].Sealed)
			if !bytes.Equal(bare[i].Sealed, m.Plain) {
				t.Fatalf("XOR: message %d of %d, from block %d, differs from x/crypto", i, len(bare), first)
			}
		}
	}
}

// BenchmarkMessage times one message, in calls of 1 and of 16.
func BenchmarkMessage(b *testing.B) {
	for _, c := range []struct {
		name                       string
		length, associated, growth int
		do                         func([]Message)
	}{
		{"layer", 208, 0, tagSize, Seal},
		{"answer", 365, 28, tagSize, Seal},
		{"mask", 128, 0, 0, func(m []Message) { XOR(m, 1) }},
	} {
		for _, n := range []int{1, Lanes} {
			b.Run(fmt.Sprint(c.name, "/", n), func(b *testing.B) {
				messages := make([]Message, n)
				for i := range messages {
					messages[i] = Message{Plain: make([]byte, c.length), Sealed: make([]byte, c.length+c.growth), Associated: make([]byte, c.associated)}
				}
				b.ReportAllocs()
				for i := 0; i < b.N; i += n {
					c.do(messages)
				}
			})
		}
	}
}

package hmac16

import (
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// compare shares the key if bit 0 of shared is set, and the message if bit 1 is.
func compare(t *testing.T, m *MAC, via path, random *rand.ChaCha8, n, length int, shared uint8) {
	keys, messages, got := make([][32]byte, n), make([][]byte, n), make([][32]byte, n)
	if shared&1 != 0 {
		keys = keys[:1]
	}
	if shared&2 != 0 {
		messages = messages[:1]
	}
	for i := range keys {
		random.Read(keys[i][:])
	}
	m.Key(keys...)
	for range 2 { // the second time, the pads are ready
		for i := range messages {
			messages[i] = make([]byte, length)
			random.Read(messages[i])
		}
		m.sum(got, messages, via)
		for i := range got {
			want := hmac.New(sha256.New, keys[i%len(keys)][:])
			if want.Write(messages[i%len(messages)]); got[i] != [32]byte(want.Sum(nil)) {
				t.Fatalf("path %d: message %d of %d, with %d bytes, differs from crypto/hmac", via, i, n, length)
			}
		}
	}
}

func TestEveryCountAndLength(t *testing.T) {
	effort.SkipUnlessFull(t)
	m, random := new(MAC), rand.NewChaCha8([32]byte{})
	for length := MaxMessage; length >= 0; length-- {
		for n := 1; n <= Lanes; n++ {
			for _, via := range paths() {
				compare(t, m, via, random, n, length, uint8(random.Uint64()))
			}
		}
	}
}

func BenchmarkSum208(b *testing.B) {
	var m MAC
	m.Key([32]byte{})
	sums, messages := make([][32]byte, Lanes), make([][]byte, Lanes)
	for i := range messages {
		messages[i] = make([]byte, 208)
	}
	for i := 0; i < b.N; i += Lanes {
		m.Sum(sums, messages...)
	}
}

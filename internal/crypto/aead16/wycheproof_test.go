package aead16

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/harborline/deaddrop/internal/crypto/wycheprooftest"
)

// batchWith puts a vector's key and nonce in one lane, and unrelated ones in the others.
func batchWith(v wycheprooftest.Vector, count, lane int) []Message {
	random := rand.NewChaCha8([32]byte{byte(lane)})
	messages := make([]Message, count)
	for i := range messages {
		m := &messages[i]
		m.Plain = make([]byte, len(v.Msg))
		m.Sealed = make([]byte, len(v.Msg)+tagSize)
		random.Read(m.Key[:])
		random.Read(m.Nonce[:])
		random.Read(m.Plain)
	}
	copy(messages[lane].Key[:], v.Key)
	copy(messages[lane].Nonce[:], v.IV)
	copy(messages[lane].Plain, v.Msg)
	messages[lane].Associated = v.AAD
	return messages
}

func TestWycheproof(t *testing.T) {
	used := 0
	for _, v := range wycheprooftest.Load(t, "chacha20_poly1305") {
		if len(v.IV) != chacha20poly1305.NonceSize {
			continue // the type of Nonce rules these out
		}
		sealed := slices.Concat(v.CT, v.Tag)
		genuine := v.Valid()
		used++

		for _, count := range []int{1, Lanes} { // one message never takes the assembly's path
			for lane := range count {
				messages := batchWith(v, count, lane)
				m := messages[lane]
				Seal(messages)
				if !bytes.HasPrefix(m.Sealed, v.CT) || bytes.Equal(m.Sealed, sealed) != genuine {
					t.Fatalf("vector %d, lane %d of %d: sealed to %x", v.ID, lane, count, m.Sealed)
				}

				want := make([]byte, len(v.Msg))
				if genuine {
					want = v.Msg
				}
				copy(m.Sealed, sealed)
				opened := Open(messages)
				if opened[lane] != genuine || !bytes.Equal(m.Plain, want) {
					t.Fatalf("vector %d, lane %d of %d: opened %v, to %x", v.ID, lane, count, opened[lane], m.Plain)
				}
			}
		}
	}

	if used < 200 {
		t.Errorf("only %d vectors were used", used)
	}
}

package hmac16

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/crypto/wycheprooftest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A slot is one lane of one path, in a full batch.
type slot struct {
	via  path
	lane int
	// One key or one message may serve all lanes, which the assembly reads differently.
	oneKey, oneMessage bool
}

func everySlot() (slots []slot) {
	for _, via := range paths() {
		for lane := range Lanes {
			slots = append(slots, slot{via, lane, false, false}, slot{via, lane, true, false}, slot{via, lane, false, true})
		}
	}
	return slots
}

// sum computes one HMAC in the slot, with unrelated work in the other lanes.
func (s slot) sum(key [32]byte, message []byte) [32]byte {
	random := rand.NewChaCha8(key)
	keys := make([][32]byte, Lanes)
	messages := make([][]byte, Lanes)
	for i := range Lanes {
		messages[i] = make([]byte, len(message))
		random.Read(messages[i])
		random.Read(keys[i][:])
	}
	keys[s.lane] = key
	messages[s.lane] = message
	if s.oneKey {
		keys = keys[s.lane:][:1]
	}
	if s.oneMessage {
		messages = messages[s.lane:][:1]
	}

	var m MAC
	var sums [Lanes][32]byte
	m.Key(keys...)
	m.sum(sums[:], messages, s.via)
	return sums[s.lane]
}

// equivalentKey applies RFC 2104: a short key is padded with zeros, and one longer than
// a block is hashed. A key of 33 to 64 bytes has no equivalent of 32.
func equivalentKey(key []byte) (equivalent [32]byte, ok bool) {
	if len(key) > block {
		return sha256.Sum256(key), true
	}
	copy(equivalent[:], key)
	return equivalent, len(key) <= len(equivalent)
}

func TestWycheproofHMAC(t *testing.T) {
	for _, v := range wycheprooftest.Load(t, "hmac_sha256") {
		key, ok := equivalentKey(v.Key)
		if !ok {
			t.Fatalf("vector %d has a key of %d bytes, which this test cannot use", v.ID, len(v.Key))
		}
		for _, s := range everySlot() {
			if got := s.sum(key, v.Msg); bytes.HasPrefix(got[:], v.Tag) != v.Valid() {
				t.Fatalf("vector %d, %+v: got %x, and the %s tag is %x", v.ID, s, got, v.Result, v.Tag)
			}
		}
	}
}

// The onion's key schedule is HKDF made of calls to this package, as here.
func TestWycheproofHKDF(t *testing.T) {
	effort.SkipUnlessFull(t)
	vectors := wycheprooftest.Load(t, "hkdf_sha256")
	used := 0
	for _, v := range vectors {
		salt, ok := equivalentKey(v.Salt)
		if !ok || !v.Valid() { // the invalid ones ask for too long an output, which is not this package's concern
			continue
		}
		used++

		for _, s := range everySlot() {
			pseudorandomKey := s.sum(salt, v.IKM)
			var output, previous []byte
			for counter := byte(1); len(output) < len(v.OKM); counter++ {
				next := s.sum(pseudorandomKey, slices.Concat(previous, v.Info, []byte{counter}))
				previous = next[:]
				output = append(output, previous...)
			}
			if !bytes.HasPrefix(output, v.OKM) {
				t.Fatalf("vector %d, %+v: got %.32x, want %.32x", v.ID, s, output, v.OKM)
			}
		}
	}

	t.Logf("%d of %d vectors fit", used, len(vectors))
	if used < len(vectors)/2 {
		t.Error("too few vectors were used")
	}
}

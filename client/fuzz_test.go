package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The bytes are tried as they are, and as the start of a record whose checksum
// is right.
func FuzzStore(f *testing.F) {
	n, _ := nt.Found()
	sound := &state{header{stateVersion, n.ID, 7, 3, 1}, []entry{{Round: 2, Outcome: Delivered}, {Round: 3, Talked: true}}}
	f.Add(bytes.TrimRight(sound.encode()[:binary.Size(record{})], "\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		padded := make([]byte, binary.Size(record{}))
		copy(padded, data)
		sum := sha256.Sum256(padded)
		for _, data := range [][]byte{data, append(padded, sum[:]...)} {
			s, err := loadState(&memoryStore{data: data}, n)
			if err != nil {
				continue
			}
			if again, err := loadState(&memoryStore{data: s.encode()}, n); err != nil || again.header != s.header || !slices.Equal(again.entries, s.entries) {
				t.Fatalf("it did not survive a save: %v", err)
			}
			if offset := offset(s.Phase, n.Period); offset < n.Period/2 || offset > n.Period*85/100 {
				t.Fatalf("its offset is %v", offset)
			}
			s.add(entry{Round: s.Spent + 1})
			for r, ok := s.oldest(); ok; r, ok = s.oldest() {
				_ = r.Outcome.String()
				s.reported(r)
			}
		}
	})
}

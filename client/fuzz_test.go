package client

import (
	"crypto/sha256"
	"slices"
	"testing"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The bytes are tried as they are, and followed by their correct checksum.
func FuzzStore(f *testing.F) {
	n, _ := nt.Found()
	sound := &state{header{stateVersion, n.ID, 7, 3, 1}, []entry{{Round: 2, Outcome: Delivered}, {Round: 3, Kind: talkKind}}}
	encoded := sound.encode()
	f.Add(encoded[:len(encoded)-sha256.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		sum := sha256.Sum256(data)
		for _, data := range [][]byte{data, slices.Concat(data, sum[:])} {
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

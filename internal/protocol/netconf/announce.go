package netconf

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A Signature is one position's attestation that its ledger holds a key set.
type Signature [ed25519.SignatureSize]byte

// An Announcement is a round's key set, signed by every position.
type Announcement struct {
	Keys       onion.KeySet
	Signatures [onion.Positions]Signature
}

func keySetMessage(set onion.KeySet) []byte {
	hash := set.Hash()
	return binary.BigEndian.AppendUint32(append([]byte("deaddrop announcement"), hash[:]...), set.Noise)
}

// SignKeys must be called only for a set that the position has logged.
func SignKeys(key ed25519.PrivateKey, set onion.KeySet) Signature {
	return Signature(ed25519.Sign(key, keySetMessage(set)))
}

// Signed reports whether a position signed this set.
func (n *Network) Signed(position int, set onion.KeySet, sig Signature) bool {
	return ed25519.Verify(ed25519.PublicKey(n.At(set.Round).Positions[position-1].SigningKey), keySetMessage(set), sig[:])
}

// SignedByEntry reports whether position 1 signed a message about a round. The signing key is that of the
// round's edition, or of a later one, because replicas need not keep a replaced key.
func (n *Network) SignedByEntry(round uint64, message []byte, sig Signature) bool {
	return slices.ContainsFunc(n.Since(round), func(e *Edition) bool {
		return ed25519.Verify(ed25519.PublicKey(e.Positions[0].SigningKey), message, sig[:])
	})
}

// Route verifies an announcement. An honest position signs one set a round, so
// every client that gets a route gets the same one.
func (n *Network) Route(a Announcement) (*onion.Route, error) {
	if a.Keys.Network != n.ID {
		return nil, errors.New("the announcement is for another network")
	}
	for i, sig := range a.Signatures {
		if !n.Signed(i+1, a.Keys, sig) {
			return nil, fmt.Errorf("position %d did not sign the announced keys", i+1)
		}
	}
	if _, err := noise.ForMean(int(a.Keys.Noise)); err != nil {
		return nil, fmt.Errorf("the announced %w", err)
	}
	return onion.NewRoute(a.Keys)
}

// NoteNoise takes the keys of a verified announcement, for a round in which the client may send. It
// remembers if the round has less noise than the known editions say. That happens if corrupt
// operators withhold an edition from a client, or give it one that the servers do not have.
func (n *Network) NoteNoise(set onion.KeySet) {
	lower(&n.announced, set.Noise)
	if int(set.Noise) < n.At(set.Round).Noise {
		lower(&n.unlisted, set.Noise)
	}
}

// lower keeps the least value that it is given. Zero stands for none.
func lower(least *atomic.Uint32, value uint32) {
	for {
		old := least.Load()
		if (old != 0 && old <= value) || least.CompareAndSwap(old, value) {
			return
		}
	}
}

// AnnouncedNoise is the lowest noise that NoteNoise has been given, or zero.
func (n *Network) AnnouncedNoise() int { return int(n.announced.Load()) }

// LeastNoise is the lowest noise among a round, all known later rounds, and all that NoteNoise has remembered.
func (n *Network) LeastNoise(round uint64) int {
	least := int(n.unlisted.Load())
	for _, e := range n.Since(round) {
		least = min(cmp.Or(least, e.Noise), e.Noise)
	}
	return least
}

package netconf

import (
	"crypto/ed25519"
	"errors"
	"fmt"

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
	return append([]byte("deaddrop announcement"), hash[:]...)
}

// SignKeys must be called only for a set that the position has logged.
func SignKeys(key ed25519.PrivateKey, set onion.KeySet) Signature {
	return Signature(ed25519.Sign(key, keySetMessage(set)))
}

// Signed reports whether a position signed this set.
func (n *Network) Signed(position int, set onion.KeySet, sig Signature) bool {
	return ed25519.Verify(ed25519.PublicKey(n.At(set.Round).Positions[position-1].SigningKey), keySetMessage(set), sig[:])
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
	return onion.NewRoute(a.Keys)
}

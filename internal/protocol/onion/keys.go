package onion

import (
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// MaxShards bounds the number of shards that a position may ask for.
const MaxShards = 512

// A PublicKey is a position's X25519 key for one round.
type PublicKey [KeySize]byte

// A PrivateKey opens one position's layer for one round.
type PrivateKey [32]byte

// Format keeps the key out of logs.
func (PrivateKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Public returns the key that clients seal to.
func (k *PrivateKey) Public() PublicKey {
	return PublicKey(must(ecdh.X25519().NewPrivateKey(k[:])).PublicKey().Bytes())
}

// Validate accepts only the canonical encoding of a point of prime order. On
// any other key two X25519 implementations may differ or fail, and a corrupt
// position could pick one that tells the servers' noise from clients' onions.
func (k PublicKey) Validate() error {
	u := must(new(field.Element).SetBytes(k[:]))
	if PublicKey(u.Bytes()) != k {
		return errors.New("round key is not canonical")
	}
	// The same point on the Edwards curve has y = (u-1)/(u+1).
	one := new(field.Element).One()
	y := new(field.Element).Add(u, one)
	y.Multiply(y.Invert(y), new(field.Element).Subtract(u, one))
	p, err := new(edwards25519.Point).SetBytes(y.Bytes())
	if err != nil {
		return errors.New("round key is not on the curve")
	}
	// The scalar -1 is the group order less one, so this sum is order × p.
	minusOne := must(edwards25519.NewScalar().SetCanonicalBytes(one.Bytes()))
	sum := new(edwards25519.Point).ScalarMult(minusOne.Negate(minusOne), p)
	if sum.Add(sum, p).Equal(edwards25519.NewIdentityPoint()) != 1 {
		return errors.New("round key does not have prime order")
	}
	return nil
}

// An Offer is one position's part of a key set.
type Offer struct {
	Key    PublicKey
	Shards uint16
}

// Validate checks an offer before anyone signs or uses it.
func (o Offer) Validate() error {
	if o.Shards < 1 || o.Shards > MaxShards {
		return fmt.Errorf("%d shards is not between 1 and %d", o.Shards, MaxShards)
	}
	return o.Key.Validate()
}

// A KeySet is everything that clients and positions must agree on for a round.
type KeySet struct {
	Network [32]byte
	Round   uint64
	Offers  [Positions]Offer
	// Noise is the mean noise of the edition under which the round runs. It is signed with the
	// keys, because a client's own edition may not be that one.
	Noise uint32
}

// Validate checks every offer.
func (s KeySet) Validate() error {
	for i, o := range s.Offers {
		if err := o.Validate(); err != nil {
			return fmt.Errorf("position %d: %w", i+1, err)
		}
	}
	return nil
}

// Hash covers the fields in order, with integers big-endian, except for Noise, on which no onion depends.
func (s KeySet) Hash() [32]byte {
	b := binary.BigEndian.AppendUint64(append([]byte("deaddrop key set"), s.Network[:]...), s.Round)
	return sha256.Sum256(must(binary.Append(b, binary.BigEndian, s.Offers)))
}

// Info is the HPKE info of a position's layer. It binds the whole set, so an
// onion made under any other set opens nowhere. Position 1's also binds the shard.
func (s KeySet) Info(position int, shard uint16) []byte {
	hash := s.Hash()
	round := binary.BigEndian.AppendUint64(nil, s.Round)
	info := slices.Concat([]byte("deaddrop onion"), s.Network[:], round, []byte{byte(position)}, hash[:])
	if position == 1 {
		info = binary.BigEndian.AppendUint16(info, shard)
	}
	return info
}

// Package price is the proof of work that a knock pays, so that a desk can serve it before a flood
// of unpaid ones.
//
// It is hashcash with SHA-256. A box has no room for a nonce, so the sender varies the box's
// ephemeral key instead, and what is hashed is the X25519 secret that the key shares with the desk's.
// A payment is therefore good for one note, one desk's dated key and one round. Only the sender and
// the desk can tell that a box is paid, and the desk checks it with one hash.
//
// A graphics card pays far faster than a laptop. journal/price.md has the figures, and says why the
// function is not memory-hard.
package price

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A Price is how many keys must be tried for one knock, on average. It is at least 1.
type Price uint64

// Full is the price on any network with room for about two million clients or more.
const Full Price = 1 << 24

// For returns the price on a network that takes so many uploads in a round. That capacity limits a
// flood, so a small network charges less. All three positions sign it, and no user can change it.
func For(capacity int) Price { return min(8*Price(capacity), Full) }

// A Bill is one knock that is to be paid for.
type Bill struct {
	Price Price
	Round uint64
	Note  [48]byte
}

// PaidBy reports whether a box that was sealed with this X25519 secret has paid. It takes the same
// time for every input.
func (b *Bill) PaidBy(shared *[32]byte) bool {
	const label = "deaddrop knock price"
	var buffer [len(label) + 8 + len(b.Note) + len(shared)]byte
	input := append(buffer[:0], label...)
	input = binary.BigEndian.AppendUint64(input, b.Round)
	input = append(input, b.Note[:]...)
	input = append(input, shared[:]...)

	sum := sha256.Sum256(input)
	return binary.BigEndian.Uint64(sum[:]) <= math.MaxUint64/uint64(b.Price)
}

// Step is how many keys one call of Try tries. They take under a millisecond.
const Step = 1024

// Try looks for an ephemeral private key that pays for a box to the public key to. Every call has
// the same chance, so no work is lost by going on with another bill.
//
// It starts at a random key and counts up, so that a try costs one point addition, as it does
// for an attacker.
func (b *Bill) Try(to [32]byte) (ephemeral [32]byte, found bool) {
	// X25519 ignores a private key's three lowest bits. The next ten count the tries.
	rand.Read(ephemeral[:])
	first := binary.LittleEndian.Uint16(ephemeral[:]) &^ (8*Step - 1)
	binary.LittleEndian.PutUint16(ephemeral[:], first)

	desk, err := edwardsPoint(to)
	if err != nil {
		return ephemeral, true // no private key gives this public key, so nobody checks the payment
	}
	scalar, _ := edwards25519.NewScalar().SetBytesWithClamping(ephemeral[:]) // the length is right
	start := new(edwards25519.Point).ScalarMult(scalar, desk)

	var secrets [Step]field.Element
	defer clear(secrets[:])
	walk(&secrets, start, desk.MultByCofactor(desk))
	for i := range secrets {
		if b.PaidBy((*[32]byte)(secrets[i].Bytes())) {
			binary.LittleEndian.PutUint16(ephemeral[:], first+8*uint16(i))
			return ephemeral, true
		}
	}
	return [32]byte{}, false
}

// edwardsPoint converts an X25519 public key u by y = (u-1)/(u+1). Either sign of x will do.
func edwardsPoint(key [32]byte) (*edwards25519.Point, error) {
	u, _ := new(field.Element).SetBytes(key[:]) // the length is right
	one := new(field.Element).One()
	y := new(field.Element).Subtract(u, one)
	y.Multiply(y, u.Invert(u.Add(u, one)))
	return new(edwards25519.Point).SetBytes(y.Bytes())
}

// walk sets u[i] to the X25519 form of point + i·stride, which is (Z+Y)/(Z-Y). All the divisions
// share one inversion, by Montgomery's trick. It changes point.
func walk(u *[Step]field.Element, point, stride *edwards25519.Point) {
	var divisors [Step]field.Element
	defer clear(divisors[:])

	product := new(field.Element).One()
	for i := range u {
		_, y, z, _ := point.ExtendedCoordinates()
		divisors[i].Subtract(z, y)
		u[i].Multiply(u[i].Add(z, y), product)
		product.Multiply(product, &divisors[i])
		point.Add(point, stride)
	}

	inverse := product.Invert(product)
	for i := Step - 1; i >= 0; i-- {
		u[i].Multiply(&u[i], inverse)
		inverse.Multiply(inverse, &divisors[i])
	}
}

package onion

import "github.com/harborline/deaddrop/internal/crypto/x25519"

// RehearsalBatch is the number of onions for which Rehearse is as efficient as opening many.
const RehearsalBatch = x25519.Batch

// Rehearse does the X25519 work of opening some onions, on zeros, so that a machine can be timed without a secret.
// X25519 takes the same time for every input.
func Rehearse(onions int) {
	points := make([][32]byte, onions)
	x25519.Mul(points, points, new([32]byte))
}

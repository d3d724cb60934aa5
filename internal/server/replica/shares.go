package replica

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// This is replicated secret sharing. A secret is the XOR of one part for each possible majority
// of the replicas, and each member of that majority stores the part. Any two majorities overlap, so
// a majority holds every part. A minority lacks the part of all the others, which looks random
// without the secret. The parts derive from the secret, so a replica that has lost its
// share can make the same one again.

const partSize = len(mix.Secret{})

// A sharing divides secrets among this number of replicas.
type sharing int

// patterns lists sets of replicas whose rotations give every majority exactly once.
func (n sharing) patterns() [][]int {
	if n == netconf.MinReplicas {
		return [][]int{{0, 1}}
	}
	return [][]int{{0, 1, 2}, {0, 1, 3}}
}

func (n sharing) parts() int { return len(n.patterns()) * int(n) }

// held lists the parts that make up a replica's share, in order.
func (n sharing) held(replica int) (parts []int) {
	for i, pattern := range n.patterns() {
		for _, offset := range pattern {
			parts = append(parts, i*int(n)+(replica+offset)%int(n))
		}
	}
	return parts
}

func (n sharing) shareSize() int { return len(n.held(0)) * partSize }

func (n sharing) share(secret *mix.Secret, replica int) []byte {
	parts := make([]mix.Secret, n.parts())
	defer clear(parts)
	last := &parts[len(parts)-1]
	*last = *secret
	for k := range len(parts) - 1 {
		part, err := hkdf.Key(sha256.New, secret[:], nil, fmt.Sprint("deaddrop share ", k), partSize)
		if err != nil {
			panic(err)
		}
		parts[k] = mix.Secret(part)
		subtle.XORBytes(last[:], last[:], part)
		clear(part)
	}

	share := make([]byte, 0, n.shareSize())
	for _, k := range n.held(replica) {
		share = append(share, parts[k][:]...)
	}
	return share
}

// combine returns the secret with this hash, if a majority of the shares make it.
// Missing shares are nil. It tries every majority, since a share may be wrong.
func (n sharing) combine(shares [][]byte, hash mix.Digest) (*mix.Secret, bool) {
	for _, pattern := range n.patterns() {
		for rotation := range int(n) {
			chosen := make([][]byte, n)
			for _, offset := range pattern {
				replica := (rotation + offset) % int(n)
				chosen[replica] = shares[replica]
			}

			secret := n.xorParts(chosen)
			if secret.Hash() == hash {
				return secret, true
			}
			clear(secret[:])
		}
	}
	return nil, false
}

// xorParts returns the XOR of the different parts that the shares hold.
func (n sharing) xorParts(shares [][]byte) *mix.Secret {
	sum := new(mix.Secret)
	seen := make([]bool, n.parts())
	for replica, share := range shares {
		if len(share) != n.shareSize() {
			continue
		}
		for i, part := range n.held(replica) {
			if !seen[part] {
				seen[part] = true
				subtle.XORBytes(sum[:], sum[:], share[i*partSize:][:partSize])
			}
		}
	}
	return sum
}

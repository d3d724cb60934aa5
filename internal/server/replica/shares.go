package replica

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// This is replicated secret sharing. A secret is the XOR of one part for each possible majority
// of the replicas, and each member of that majority stores the part. Any two majorities overlap, so
// a majority holds every part. A minority lacks the part of all the others, which looks random
// without the secret. The parts derive from the secret, so a replica that has lost its
// share can make the same one again.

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

func (n sharing) shareSize(secretSize int) int { return len(n.held(0)) * secretSize }

func (n sharing) share(secret []byte, replica int) []byte {
	parts := make([][]byte, n.parts())
	last := slices.Clone(secret)
	parts[len(parts)-1] = last
	for k := range len(parts) - 1 {
		var err error
		if parts[k], err = hkdf.Key(sha256.New, secret, nil, fmt.Sprint("deaddrop share ", k), len(secret)); err != nil {
			panic(err)
		}
		subtle.XORBytes(last, last, parts[k])
	}

	share := make([]byte, 0, n.shareSize(len(secret)))
	for _, k := range n.held(replica) {
		share = append(share, parts[k]...)
	}
	for _, part := range parts {
		clear(part)
	}
	return share
}

// collect returns the secret of the given size and hash. It makes calls that each answer with that secret, or with the
// share of the replica that is called.
func (n sharing) collect(ctx context.Context, client *rpc.Client, calls rpc.Broadcast, size int, hash mix.Digest) ([]byte, error) {
	var mu sync.Mutex
	var secret []byte
	shares := make([][]byte, n)
	for k, call := range calls.Calls {
		calls.Calls[k].Check = func(b []byte) error {
			mu.Lock()
			defer mu.Unlock()
			defer clear(b)
			switch {
			case secret != nil:
			case sha256.Sum256(b) == hash:
				secret = slices.Clone(b)
			case len(b) == n.shareSize(size):
				shares[call.To.Index] = slices.Clone(b)
				secret = n.combine(shares, size, hash)
			}
			if secret == nil {
				return errors.New("another share is needed")
			}
			return nil
		}
	}
	_, err := client.Broadcast(ctx, calls)

	mu.Lock()
	defer mu.Unlock()
	for _, share := range shares {
		clear(share)
	}
	return secret, err
}

// combine returns the secret with this hash if a majority of the shares make it, or else nil.
// Missing shares are nil. It tries every majority, since a share may be wrong.
func (n sharing) combine(shares [][]byte, size int, hash mix.Digest) []byte {
	for _, pattern := range n.patterns() {
		for rotation := range int(n) {
			chosen := make([][]byte, n)
			for _, offset := range pattern {
				replica := (rotation + offset) % int(n)
				chosen[replica] = shares[replica]
			}

			secret := n.xorParts(chosen, size)
			if sha256.Sum256(secret) == hash {
				return secret
			}
			clear(secret)
		}
	}
	return nil
}

// xorParts returns the XOR of the different parts that the shares hold.
func (n sharing) xorParts(shares [][]byte, size int) []byte {
	sum := make([]byte, size)
	seen := make([]bool, n.parts())
	for replica, share := range shares {
		if len(share) != n.shareSize(size) {
			continue
		}
		for i, part := range n.held(replica) {
			if !seen[part] {
				seen[part] = true
				subtle.XORBytes(sum, sum, share[i*size:][:size])
			}
		}
	}
	return sum
}

package replica

import (
	"bytes"
	"crypto/rand"
	"math/bits"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
)

// combine tries to make a secret from shares, given its hash.
func combine(n sharing, shares [][]byte, want *mix.Secret) (*mix.Secret, bool) {
	if got := n.combine(shares, len(want), want.Hash()); got != nil {
		return (*mix.Secret)(got), true
	}
	return nil, false
}

func TestAMajorityOfSharesAndNoFewerMakeTheSecret(t *testing.T) {
	secret := new(mix.Secret)
	rand.Read(secret[:])
	for _, n := range []sharing{netconf.MinReplicas, netconf.MaxReplicas} {
		if n.shareSize(len(secret)) > api.MaxSecretShare {
			t.Errorf("a share of %d bytes does not fit in a call", n.shareSize(len(secret)))
		}
		for set := range uint(1) << n {
			shares := make([][]byte, n)
			parts := map[mix.Secret]bool{}
			for k := range shares {
				if set>>k&1 == 1 {
					shares[k] = n.share(secret[:], k)
				}
				for part := range slices.Chunk(shares[k], len(secret)) {
					parts[mix.Secret(part)] = true
				}
				if bytes.Contains(shares[k], secret[:8]) {
					t.Errorf("share %d of %d shows the secret", k, n)
				}
			}

			majority := bits.OnesCount(set) >= netconf.Majority(int(n))
			if got, ok := combine(n, shares, secret); ok != majority || (ok && *got != *secret) {
				t.Errorf("shares %05b of %d: combined is %v", set, n, ok)
			}
			if (len(parts) == n.parts()) != majority {
				t.Errorf("shares %05b of %d hold %d of %d parts", set, n, len(parts), n.parts())
			}
		}
	}
}

func TestWrongSharesAreLeftOut(t *testing.T) {
	secret := &mix.Secret{1}
	n := sharing(netconf.MaxReplicas)
	for first := range int(n) {
		for second := range first {
			shares := make([][]byte, n)
			for k := range shares {
				shares[k] = n.share(secret[:], k)
			}
			rand.Read(shares[first])
			rand.Read(shares[second])
			if got, ok := combine(n, shares, secret); !ok || *got != *secret {
				t.Errorf("no secret when shares %d and %d are wrong", first, second)
			}
		}
	}
}

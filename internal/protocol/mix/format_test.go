package mix

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Promise: any machine replays a round exactly. The digest changes only with
// Format.
func TestTheBytesOfThisFormat(t *testing.T) {
	random, law := rand.NewChaCha8([32]byte{}), must(noise.ForMean(600))
	set, c := onion.KeySet{Round: 7}, new(chain)
	var secrets [onion.Positions]*Secret
	for i := range secrets {
		secrets[i] = must(NewSecret(law, random))
		set.Offers[i] = onion.Offer{Key: secrets[i].PublicKey(), Shards: 2}
	}
	c.route = must(onion.NewRoute(set))
	for i := range secrets {
		c.rounds[i] = must(NewRound(i+1, set, secrets[i], law))
	}
	inputs := make([][]byte, 2)
	for k := range 300 {
		o, _, _ := c.route.Wrap(new(core(k/2, k)), uint16(k%2), random)
		if k%11 == 0 {
			o[k%onion.Size] ^= 1
		} else if k%13 == 0 {
			clear(o[:onion.KeySize])
		}
		inputs[k%2] = append(inputs[k%2], slices.Repeat(o[:], 1+k%7/6)...)
	}
	all := slices.Concat(c.run(1, ShuffleKey{}, inputs)...)
	var key ShuffleKey
	for _, r := range c.rounds {
		_, cells, input := scatter(r, key, inputs)
		_, key, inputs = gather(r, cells, input)
		all = slices.Concat(all, slices.Concat(slices.Concat(cells...)...), key[:], slices.Concat(inputs...))
	}
	if got := fmt.Sprintf("%d %x", Format, sha256.Sum256(all)); got != "8 14cc5c34c9fad2e1578707f16c3b37fe232b31b8609b0d670c5366ae88f38dcf" {
		t.Errorf("got %s", got)
	}
}

package mix

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A corrupt neighbour can send most of a long batch, and then a short one.
func TestNoReplyKeyOutlivesAnInputThatShrank(t *testing.T) {
	const n, position = 100, 2
	c := newChain([3]int{2, 1, 2})
	ephemeral, input := make([]byte, n*2*onion.KeySize), make([]byte, n*onion.SizeAt(position))
	rand.Read(ephemeral)
	c.route.WrapBatch(input, position, make([]onion.Core, n), ephemeral, nil)

	s := c.rounds[position-1].NewShard(0)
	s.Peel(input)
	keys := s.keys[:cap(s.keys)]
	short := input[:onion.SizeAt(position)]
	p := must(s.Scatter(short, logOf(c.rounds[position-1], ShuffleKey{}, short)))
	s.Erase()
	p.Erase()
	if slices.ContainsFunc(keys, func(k onion.ReplyKey) bool { return k != onion.ReplyKey{} }) {
		t.Error("reply keys are left in memory")
	}
}

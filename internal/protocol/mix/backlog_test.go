package mix

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func TestHelpChangesNothing(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	r := c.rounds[0]
	ahead, valid := c.idle(3), c.idle(40)
	junk := make([]byte, 300*onion.Size)
	rand.Read(junk)
	// The helper's chunks have valid onions, copies, junk and a point of small order, and the last is not full.
	input := slices.Concat(ahead, bytes.Repeat(ahead[:onion.Size], minBacklog), valid[:20*onion.Size], junk, make([]byte, onion.Size), valid)

	peel := func(multiply func(products, points []byte) []byte) *Peeled {
		s := r.NewShard(0)
		s.Help = func(b *Backlog) func() {
			for points, put := b.Take(); points != nil; points, put = b.Take() {
				put(multiply(make([]byte, len(points)), points))
			}
			return func() {}
		}
		s.Peel(ahead)
		return must(s.Scatter(input, logOf(r, ShuffleKey{}, input)))
	}
	same := func(a, b *Peeled) bool {
		return slices.EqualFunc(a.Cells, b.Cells, bytes.Equal) && slices.Equal(a.keys, b.keys) && slices.Equal(a.places, b.places)
	}

	alone := must(r.NewShard(0).Scatter(input, logOf(r, ShuffleKey{}, input)))
	if !same(alone, peel(func(products, points []byte) []byte {
		r.Multiply(products, points, func() bool { return true })
		return products
	})) {
		t.Error("help changed the cells, reply keys or places")
	}
	if !same(alone, peel(func(products, _ []byte) []byte { return products[1:] })) {
		t.Error("an answer of the wrong length was used")
	}
	if same(alone, peel(func(products, _ []byte) []byte { return products })) {
		t.Error("the shard does not use its helpers' products")
	}
}

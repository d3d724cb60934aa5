package mix

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// parts takes input shards to the last position, and returns its cells and parts.
func (c *chain) parts(inputs [][]byte) (cells [][][]byte, parts [][]byte) {
	var buckets []*Bucket
	var key ShuffleKey
	for _, r := range c.rounds {
		var input Input
		_, cells, input = scatter(r, key, inputs)
		buckets, key, inputs = gather(r, cells, input)
	}
	for _, b := range buckets {
		parts = append(parts, b.Board)
	}
	return cells, parts
}

// Promise: every knock is on the board once, beside the fakes and nothing else. It
// meets no other, however few or many there are, and a flood spreads over the buckets.
func TestTheBoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, knocks := range []int{0, 1, 2, 3, 2000} {
		c := newChain([onion.Positions]int{2, 3, 4})
		cores := []onion.Core{core(1, 1), core(1, 2), core(2, 3)}
		for range knocks {
			var k onion.Core
			rand.Read(k[copy(k[:], new(c.route.Board())[:]):])
			cores = append(cores, k, k) // one box in two onions
		}
		input, ephemeral, keys := make([]byte, len(cores)*onion.Size), make([]byte, len(cores)*3*onion.KeySize), make([]onion.ReplyKeys, len(cores))
		rand.Read(ephemeral)
		c.route.WrapBatch(input, 1, cores, ephemeral, keys)
		inputs := [][]byte{input, input[len(input)-onion.Size:]}

		_, parts := c.parts(inputs)
		board, fakes := slices.Concat(parts...), 0
		for _, r := range c.rounds {
			fakes += int(r.counts.Knocks)
		}
		if len(board) != (knocks+fakes)*onion.BoxSize {
			t.Errorf("%d knocks and %d fakes made a board of %d", knocks, fakes, len(board)/onion.BoxSize)
		}
		if _, again := c.parts(inputs); !bytes.Equal(board, slices.Concat(again...)) {
			t.Error("a replay gave another board")
		}
		for j, part := range parts {
			if n := len(part) / onion.BoxSize; knocks == 2000 && (n < 350 || n > 650) { // 7.7 standard deviations
				t.Errorf("part %d has %d of %d knocks", j, n, knocks)
			}
		}
		for k, reply := range slices.Collect(slices.Chunk(c.run(1, ShuffleKey{}, inputs)[0], onion.ReplySize)) {
			var want onion.Body
			if k < 2 {
				want = onion.Body(cores[1-k][onion.MailboxSize:])
			}
			got, ok := keys[k].Open(onion.Reply(reply))
			if !ok || got != want || k >= 3 && !bytes.Contains(board, cores[k][onion.MailboxSize:]) {
				t.Fatalf("among %d knocks, onion %d got the wrong reply or is not on the board", knocks, k)
			}
		}
	}
}

// The sizes of the last position's cells follow from its input's length alone.
func TestKnocksDoNotShowInCells(t *testing.T) {
	effort.SkipUnlessFull(t)
	const n = 1000
	c := newChain([onion.Positions]int{1, 1, 4})
	var sizes [2][]int
	for knocks := range sizes {
		var upstream mixtest.Upstream
		var onions [][]byte
		for k := range 4 * n {
			content := randomCore()
			copy(content[:knocks*onion.MailboxSize], new(c.route.Board())[:])
			onions = append(onions, upstream.Draw(k%4, 4, func() []byte {
				o, _ := c.wrapAt(3, content)
				return o
			}))
		}
		_, cells, logged := scatter(c.rounds[2], ShuffleKey(upstream), upstream.Arrange(onions, 4))
		buckets, _, _ := gather(c.rounds[2], cells, logged)
		for j, b := range buckets {
			for _, cell := range append(column(cells, j), must(b.Return(nil))...) {
				sizes[knocks] = append(sizes[knocks], len(cell))
			}
		}
	}
	if !slices.Equal(sizes[0], sizes[1]) {
		t.Errorf("cells of %v bytes without knocks, and of %v with", sizes[0], sizes[1])
	}
}

package mix

import (
	"crypto/subtle"
	"encoding/binary"
	"sort"

	"golang.org/x/crypto/chacha20"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// makeNoise returns a shard's part of the noise, as it leaves the position.
//
// The position's noise onions are numbered from 0, and an onion's number decides its kind.
// Pairs and Knocks are the round's secret counts, and L and K are their public maximums:
//
//   - Those below 2×Pairs are pairs: 0 and 1 share a mailbox, 2 and 3 share another, and so on.
//   - Those from 2×L up to, but not including, 2×L+Knocks are fake knocks.
//   - All others are singles.
//
// The onions are dealt to the shards in turn, two at a time: 0 and 1 go to shard 0, 2 and 3
// to shard 1, and so on. So a pair is made in one shard, and pairs and knocks are spread
// evenly. How many onions a shard gets depends only on the public total, and the work is
// the same whatever the secret counts are.
func (r *Round) makeNoise(shard int) []byte {
	total := r.counts.Total()
	stride := 2 * r.Shards
	n := 2*(total/stride) + min(2, max(0, total%stride-2*shard))
	out := arena.Make[byte](r.Memory, n*r.resultSize())
	parallel(n, onion.Batch, func(from, to int) {
		var cores [onion.Batch]onion.Core
		var ephemeral [onion.Batch * (onion.Positions - 1) * onion.KeySize]byte
		var numbers [onion.Batch]int
		for i := range to - from {
			k := from + i
			numbers[i] = k/2*stride + 2*shard + k%2
			r.drawNoise(&cores[i], item(ephemeral[:], (onion.Positions-r.Position)*onion.KeySize, i), numbers[i])
		}
		r.drawKnocks(cores[:], numbers[:to-from])
		r.route.WrapBatch(out[from*r.resultSize():], r.Position+1, cores[:to-from], ephemeral[:], nil)
		clear(cores[:])
		clear(ephemeral[:])
	})
	return out
}

// drawNoise fills in one noise onion's core and private keys.
func (r *Round) drawNoise(core *onion.Core, ephemeral []byte, number int) {
	var own [onion.CoreSize + (onion.Positions-1)*onion.KeySize]byte
	var partner [onion.MailboxSize]byte
	r.noiseBytes(own[:], number)
	r.noiseBytes(partner[:], number&^1)
	paired := subtle.ConstantTimeLessOrEq(number+1, 2*int(r.counts.Pairs))
	subtle.ConstantTimeCopy(paired, own[:onion.MailboxSize], partner[:])
	*core = onion.Core(own[:])
	copy(ephemeral, own[onion.CoreSize:])
}

// drawKnocks turns some singles into fake knocks. numbers holds the cores' noise numbers, in
// increasing order. A box is made for each of the K onions that could be a knock, and is kept
// or discarded in constant time.
func (r *Round) drawKnocks(cores []onion.Core, numbers []int) {
	first := 2 * r.dist.L
	from := sort.SearchInts(numbers, first)
	to := sort.SearchInts(numbers, first+r.dist.K)
	if from == to {
		return
	}

	board := r.route.Board()
	boxes := make([]onion.Body, to-from)
	defer clear(boxes)
	for i := range boxes {
		boxes[i] = onion.Body(cores[from+i][onion.MailboxSize:])
	}
	onion.FakeBoxes(boxes)
	for i := range boxes {
		core := &cores[from+i]
		knocks := subtle.ConstantTimeLessOrEq(numbers[from+i]-first+1, int(r.counts.Knocks))
		subtle.ConstantTimeCopy(knocks, core[:onion.MailboxSize], board[:])
		subtle.ConstantTimeCopy(knocks, core[onion.MailboxSize:], boxes[i][:])
	}
}

// noiseBytes fills a zeroed buffer from the stream of one noise onion.
func (r *Round) noiseBytes(dst []byte, number int) {
	var nonce [chacha20.NonceSize]byte
	binary.BigEndian.PutUint64(nonce[4:], uint64(number))
	stream, err := chacha20.NewUnauthenticatedCipher(r.noiseKey[:], nonce[:])
	if err != nil {
		panic(err)
	}
	stream.XORKeyStream(dst, dst)
}

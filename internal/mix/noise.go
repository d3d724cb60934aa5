package mix

import (
	"crypto/subtle"
	"encoding/binary"

	"golang.org/x/crypto/chacha20"

	"github.com/harborline/deaddrop/internal/onion"
)

// makeNoise returns a shard's part of the noise, as it leaves the position.
//
// Noise onions are numbered across the position, and the first 2×Pairs of them
// share mailboxes two by two. They are dealt to the shards two at a time, so that
// every shard has its part of the pairs. How many a shard gets follows from the
// public total, and a pair costs the same work as two singles.
func (r *Round) makeNoise(shard int) []byte {
	total, lap := r.counts.Total(), 2*r.Shards
	n := 2*(total/lap) + min(2, max(0, total%lap-2*shard))
	out := make([]byte, n*r.resultSize())
	parallel(n, onion.Batch, func(from, to int) {
		var cores [onion.Batch]onion.Core
		var ephemeral [onion.Batch * (onion.Positions - 1) * onion.KeySize]byte
		for i := range to - from {
			k := from + i
			r.drawNoise(&cores[i], item(ephemeral[:], (onion.Positions-r.Position)*onion.KeySize, i), k/2*lap+2*shard+k%2)
		}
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

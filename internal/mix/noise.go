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
// share mailboxes two by two. A shard's range follows from the public total, and
// a pair costs the same work as two singles, so neither tells the split.
func (r *Round) makeNoise(shard int) []byte {
	total := int64(r.counts.Total())
	first := int(total * int64(shard) / int64(r.Shards))
	n := int(total*int64(shard+1)/int64(r.Shards)) - first
	out := make([]byte, n*r.resultSize())
	parallel(n, 64, func(from, to int) {
		for k := from; k < to; k++ {
			r.noiseOnion(item(out, r.resultSize(), k), first+k)
		}
	})
	return out
}

func (r *Round) noiseOnion(dst []byte, number int) {
	var own [onion.CoreSize + (onion.Positions-1)*onion.KeySize]byte
	var partner [onion.MailboxSize]byte
	r.noiseBytes(own[:], number)
	r.noiseBytes(partner[:], number&^1)
	paired := subtle.ConstantTimeLessOrEq(number+1, 2*int(r.counts.Pairs))
	subtle.ConstantTimeCopy(paired, own[:onion.MailboxSize], partner[:])
	r.route.WrapFrom(dst, r.Position+1, (*onion.Core)(own[:]), own[onion.CoreSize:])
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

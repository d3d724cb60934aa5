package privacy

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// sizes runs a position forward and back, and measures each piece except the output
// shards and the board, whose lengths are random and public.
func (tr *trial) sizes(inputs [][]byte) map[string]int {
	p, sizes := tr.forward(inputs), map[string]int{}
	back := make([][][]byte, len(inputs))
	for j, bucket := range p.buckets {
		for i, cell := range nt.Must(bucket.Return(randomBytes(seeded(j), bucket.RepliesSize()))) {
			back[i] = append(back[i], cell)
			sizes[fmt.Sprintf("cell %d to %d", i, j)] = len(p.peeled[i].Cells[j])
			sizes[fmt.Sprintf("back cell %d to %d", j, i)] = len(cell)
		}
	}
	for i, peeled := range p.peeled {
		sizes[fmt.Sprint("reply shard ", i)] = len(nt.Must(peeled.Replies(back[i], nt.Must(mix.Sources(back[i])))))
	}
	return sizes
}

// extremes returns the secrets with the fewest and the most pairs of many drawn,
// and those with the fewest and the most knocks.
func extremes(t *testing.T, distribution noise.Distribution) []*mix.Secret {
	random, byPairs, byKnocks := seeded(t.Name()), map[int]*mix.Secret{}, map[int]*mix.Secret{}
	for range 30 {
		secret := nt.Must(mix.NewSecret(distribution, random))
		n := newTrial(onion.Positions, 1, distribution, secret).noiseAmong(crowd{})
		byPairs[n.pairs], byKnocks[n.knocks] = secret, secret
	}
	pairs := slices.Sorted(maps.Keys(byPairs))
	fewest, most := pairs[0], pairs[len(pairs)-1]
	if most-fewest < distribution.L/10 { // by chance, under 1e-17
		t.Fatalf("30 secrets hold only %d to %d pairs", fewest, most)
	}
	knocks := slices.Sorted(maps.Keys(byKnocks))
	if len(knocks) < 2 {
		t.Fatalf("30 secrets all hold %d knocks", knocks[0])
	}
	return []*mix.Secret{byPairs[fewest], byPairs[most], byKnocks[knocks[0]], byKnocks[knocks[len(knocks)-1]]}
}

// Promise: inside a position, every length follows from the lengths of the input
// shards, whoever talks or knocks and however the noise is split.
func TestPiecesHaveTheSameSizesWhoeverTalks(t *testing.T) {
	effort.SkipUnlessFull(t)
	eachHonest(t, onion.Positions, func(t *testing.T, honest int) {
		const shards, n = 4, 96
		distribution, random := nt.Must(noise.ForMean(600)), seeded(t.Name())
		var want map[string]int
		for k, secret := range extremes(t, distribution) {
			tr := newTrial(honest, shards, distribution, secret)
			silent, talking := crowd{idle: n}.cores(tr.route, random), crowd{pairs: n / 2}.cores(tr.route, random)
			var together []onion.Core // so that partners enter by one shard
			for some := range slices.Chunk(talking, 2*shards) {
				for i := range some {
					together = append(together, some[i%shards*2+i/shards])
				}
			}
			hot := slices.Clone(silent)
			for i := range hot {
				clear(hot[i][:onion.MailboxSize])
			}
			one := tr.deal(silent[:1], random)[0]
			copies := slices.Repeat([][]byte{slices.Repeat(one, n/shards)}, shards)
			if honest > 1 { // there the bytes must differ, but what they open to need not
				inner := randomBytes(random, onion.SizeAt(honest+1))
				copies = tr.fill(n, func(int) []byte { return tr.seal(0, inner, random) })
			}
			for name, inputs := range map[string][][]byte{
				"nobody talks":            tr.deal(silent, random),
				"everybody talks":         tr.deal(talking, random),
				"everybody knocks":        tr.deal(crowd{knocks: n}.cores(tr.route, random), random),
				"partners share a shard":  tr.deal(together, random),
				"all use one mailbox":     tr.deal(hot, random),
				"all are copies of one":   copies,
				"none of the onions open": tr.fill(n, func(int) []byte { return randomBytes(random, len(one)) }),
			} {
				got := tr.sizes(inputs)
				if want == nil {
					want = got
				}
				for piece, size := range want {
					if got[piece] != size {
						t.Fatalf("%s has %d bytes when %s under secret %d, and %d otherwise", piece, got[piece], name, k, size)
					}
				}
			}
		}
	})
}

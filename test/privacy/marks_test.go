package privacy

import (
	"bytes"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Intake takes any bytes into any shard. If a copy of Alice's onion opened in another shard, her
// bucket would have more to merge than its public length predicts, and its time would show where she went.
func TestAnOnionThatIsCopiedIntoOtherShardsReachesNoBucketFromThem(t *testing.T) {
	t.Parallel()
	const shards = 4
	distribution, random := nt.Must(noise.ForMean(noise.MinMean)), seeded(t.Name())
	tr := newTrial(1, shards, distribution, nt.Must(mix.NewSecret(distribution, random)))
	inputs := tr.deal(crowd{pairs: shards}.cores(tr.route, random), random)

	for home := range shards {
		inner := randomBytes(random, onion.SizeAt(2))
		hers := tr.seal(home, inner, random)
		copied := make([][]byte, shards)
		for i := range copied {
			copied[i] = slices.Concat(inputs[i], hers)
		}
		for i, peeled := range tr.forward(copied).peeled {
			if got := bytes.Count(slices.Concat(peeled.Cells...), inner); (got == 1) != (i == home) || got > 1 {
				t.Errorf("an onion for shard %d is %d times in the cells of shard %d", home, got, i)
			}
		}
	}
}

// No server can check a reply, so a later position can put any mark on one, for an earlier position or a gateway
// to look for. Here the marks are as plain as can be: the replies to one bucket are all ones, and the others all zeros.
// An onion that does not open gets zeros too. What leaves the honest position must be uniform for each.
func TestAMarkOnAReplyDoesNotPassAnHonestPosition(t *testing.T) {
	eachHonest(t, 2, func(t *testing.T, honest int) {
		const shards, n = 2, 600
		distribution, random := nt.Must(noise.ForMean(noise.MinMean)), seeded(t.Name())
		tr := newTrial(honest, shards, distribution, nt.Must(mix.NewSecret(distribution, random)))

		inners := map[string][]byte{} // by onion
		inputs := tr.fill(n, func(k int) []byte {
			if k%3 == 0 {
				return randomBytes(random, onion.SizeAt(honest))
			}
			inner := randomBytes(random, onion.SizeAt(honest+1))
			o := tr.seal(k%shards, inner, random)
			inners[string(o)] = inner
			return o
		})

		p := tr.forward(inputs)
		back := make([][][]byte, shards) // by shard
		for j, bucket := range p.buckets {
			for i, cell := range nt.Must(bucket.Return(bytes.Repeat([]byte{byte(-j)}, bucket.RepliesSize()))) {
				back[i] = append(back[i], cell)
			}
		}

		bits, seen := tally{}, blocks{}
		for i, peeled := range p.peeled {
			replies := nt.Must(peeled.Replies(back[i], nt.Must(mix.Sources(back[0]))))
			for k, reply := range slices.Collect(slices.Chunk(replies, onion.ReplySizeAt(honest))) {
				kind := "did not open"
				if inner := inners[string(inputs[i][k*onion.SizeAt(honest):][:onion.SizeAt(honest)])]; inner != nil {
					kind = map[bool]string{false: "got zeros", true: "got ones"}[bytes.Contains(p.buckets[1].Output, inner)]
				}
				for bit := range 8 * len(reply) {
					bits.add(reply[bit/8]>>(bit%8)&1 == 1, 0.5, "bit %d of the reply to an onion that %s", bit, kind)
				}
				if seen.repeated([]sighting{{layers: [][]byte{reply}}}) {
					t.Fatalf("the reply to an onion that %s has 16 bytes that were seen before", kind)
				}
			}
		}
		if len(bits) != 3*8*onion.ReplySizeAt(honest) {
			t.Error("one kind of onion is missing")
		}
		bits.check(t)
	})
}

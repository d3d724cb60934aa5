package privacy

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/crypto/chacha20"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// The last position emits nothing but replies, in the order of its input, so
// only the first two have a permutation to recover.

var leastNoise = nt.Must(noise.ForMean(noise.MinMean))

// trace sends marked onions through, marks[i] into shard i, and finds each again.
// Position 2 accepts a shard in one order only, so entered is the marks in the order
// in which they went in.
func (tr *trial) trace(t *testing.T, marks [][][]byte, random *rand.ChaCha8) (found []sighting, entered []int, total int) {
	inputs := make([][]byte, len(marks))
	number := map[string]int{}
	for i, shard := range marks {
		var onions [][]byte
		for _, mark := range shard {
			o := tr.draw(i, func() []byte { return tr.seal(i, mark, random) })
			number[string(o)] = len(number)
			onions = append(onions, o)
		}
		for _, o := range tr.sort(onions) {
			inputs[i] = append(inputs[i], o...)
			entered = append(entered, number[string(o)])
		}
	}
	seen := map[string]sighting{}
	for _, s := range tr.output(inputs) {
		seen[string(s.layers[0])] = s
	}
	for _, mark := range slices.Concat(marks...) {
		s, ok := seen[string(mark)]
		if !ok {
			t.Fatal("an onion went in and did not come out")
		}
		found = append(found, s)
	}
	return found, entered, len(seen)
}

func newMarks(honest int, random *rand.ChaCha8, lengths ...int) [][][]byte {
	marks := make([][][]byte, len(lengths))
	for i, n := range lengths {
		for range n {
			marks[i] = append(marks[i], randomBytes(random, onion.SizeAt(honest+1)))
		}
	}
	return marks
}

// ranks gives each onion's place among these alone.
func ranks(found ...sighting) []int {
	r := make([]int, len(found))
	for i, a := range found {
		for _, b := range found {
			if b.place < a.place {
				r[i]++
			}
		}
	}
	return r
}

// Promise: the permutation is uniform over the whole position, and new each
// round. The same twelve onions enter by the same shards every time, and at
// position 1 in the same order.
func TestTheShuffleIsUniformAndNewEachRound(t *testing.T) {
	takesManySamples(t)
	eachHonest(t, 2, func(t *testing.T, honest int) {
		const shards, n = 3, 12
		random, y := seeded(t.Name()), tally{}
		marks := newMarks(honest, random, 4, 4, 4)
		var last []int
		for round := range samples(600) {
			tr := newTrial(honest, shards, leastNoise, nt.Must(mix.NewSecret(leastNoise, random)))
			found, _, total := tr.trace(t, marks, random)
			rank := ranks(found...)
			for i, a := range found {
				at := fraction(a.place, total, random)
				for k := range n {
					y.add(rank[i] == k, 1.0/n, "onion %d has rank %d", i, k)
					y.add(at < float64(k+1)/(n+1), float64(k+1)/(n+1), "onion %d is in the first %d/%d of the output", i, k+1, n+1)
				}
				for j := range shards {
					y.add(a.shard == j, 1.0/shards, "onion %d leaves by shard %d", i, j)
				}
				for k, b := range found[:i] {
					y.add(rank[k] < rank[i], 0.5, "onion %d is before %d", k, i)
					y.add(rank[k]+1 == rank[i], 1.0/n, "onion %d is just before %d", k, i)
					y.add(a.shard == b.shard, 1.0/shards, "onions %d and %d leave by one shard", k, i)
					if round%2 == 1 {
						y.add(rank[k] < rank[i] == (last[k] < last[i]), 0.5, "onions %d and %d keep the last round's order", k, i)
					}
				}
			}
			// Three onions from one shard, one from each shard, and two from one shard with one
			// from another.
			for _, who := range [][3]int{{0, 1, 2}, {5, 6, 7}, {0, 4, 8}, {3, 7, 11}, {2, 3, 4}} {
				got := ranks(found[who[0]], found[who[1]], found[who[2]])
				for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
					y.add(slices.Equal(got, order), 1.0/6, "onions %v leave in order %v", who, order)
				}
			}
			last = rank
		}
		y.check(t)
	})
}

// publicOrders are sort keys that an adversary could work out. No test can try
// them all; these are the ones that a slip in the code would give.
func publicOrders(keys onion.KeySet, honest int, plan mix.Digest) map[string]func([]byte) []byte {
	orders := map[string]func([]byte) []byte{
		"its bytes":   func(b []byte) []byte { return b },
		"its SHA-256": func(b []byte) []byte { sum := sha256.Sum256(b); return sum[:] },
	}
	for name, key := range map[string][32]byte{
		"zeros": {}, "the round key": keys.Offers[honest-1].Key, "the key set's hash": keys.Hash(), "the secret's hash": plan,
	} {
		orders["its HMAC under "+name] = func(b []byte) []byte { return mac(key[:], b) }
	}
	return orders
}

func mac(key, b []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write(b)
	return h.Sum(nil)
}

// One large round, in shards of very unequal lengths, shows biases that twelve
// onions cannot, and any order that follows from public values.
func TestTheShuffleOfALargeBatch(t *testing.T) {
	takesManySamples(t)
	eachHonest(t, 2, func(t *testing.T, honest int) {
		const parts = 8
		random, y, unit := seeded(t.Name()), tally{}, 500
		marks := newMarks(honest, random, 8*unit, 0, 4*unit, 2*unit, unit, unit, 1)
		secret := nt.Must(mix.NewSecret(leastNoise, random))
		tr := newTrial(honest, len(marks), leastNoise, secret)
		byMark, entered, total := tr.trace(t, marks, random)
		var found []sighting
		for _, mark := range entered {
			found = append(found, byMark[mark])
		}
		// Neighbours at the output, two by two, came in either order.
		byPlace := make([]int, len(found))
		for i, rank := range ranks(found...) {
			byPlace[rank] = i
		}
		for k := 1; k < len(byPlace); k += 2 {
			y.add(byPlace[k-1] < byPlace[k], 0.5, "neighbours at the output came in that order")
		}
		orders := publicOrders(tr.keys, honest, secret.Hash())
		for i, shard := range marks {
			mine := found[:len(shard)]
			found = found[len(shard):]
			for k, s := range mine {
				part := int(parts * fraction(s.place, total, random))
				for p := range parts {
					y.add(part == p, 1.0/parts, "shard %d leaves in part %d of the output", i, p)
					y.add(part == p, 1.0/parts, "part %d of a shard leaves in part %d of the output", parts*k/len(mine), p)
				}
				if k%2 == 0 {
					continue
				}
				// Neighbours at the input, two by two, so that the trials are independent.
				other := mine[k-1]
				before := other.place < s.place
				y.add(before, 0.5, "neighbours keep their order")
				y.add(other.shard == s.shard, 1/float64(len(marks)), "neighbours leave by one shard")
				for name, key := range orders {
					sorted := bytes.Compare(key(other.layers[0]), key(s.layers[0])) < 0
					y.add(before == sorted, 0.5, "an onion's place follows %s", name)
				}
			}
		}
		y.check(t)
	})
}

// A shuffle or noise keyed by a hash of public values would pass every test from
// outside, and hide nothing. So this test holds the secret, and checks that both
// derive from its seed. It must be updated whenever that derivation changes.
func TestTheOrderAndTheNoiseComeFromTheSeed(t *testing.T) {
	eachHonest(t, 2, func(t *testing.T, honest int) {
		secret := nt.Must(mix.NewSecret(leastNoise, seeded(t.Name())))
		key := func(purpose string) []byte {
			return nt.Must(hkdf.Expand(sha256.New, secret[:32], "deaddrop "+purpose, 32))
		}
		tr := newTrial(honest, 3, leastNoise, secret)
		output := tr.output(make([][]byte, 3))
		if !slices.IsSortedFunc(output, func(a, b sighting) int {
			return bytes.Compare(mac(key("shuffle"), a.layers[0]), mac(key("shuffle"), b.layers[0]))
		}) {
			t.Error("the output is not in order of its HMAC under the seed's shuffle key")
		}
		var first onion.Core
		nt.Must(chacha20.NewUnauthenticatedCipher(key("noise"), make([]byte, chacha20.NonceSize))).XORKeyStream(first[:], first[:])
		if !slices.ContainsFunc(slices.Concat(tr.unwrap(output)...), func(s sighting) bool { return s.core() == first }) {
			t.Error("no noise onion holds the start of the stream of the seed's noise key")
		}
	})
}

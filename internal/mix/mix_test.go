package mix

import (
	"bytes"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/noise"
	"github.com/harborline/deaddrop/internal/onion"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A chain is one round of all three positions, in memory.
type chain struct {
	route  *onion.Route
	rounds [onion.Positions]*Round
}

func newChain(shards [onion.Positions]int) *chain {
	law := must(noise.ForMean(noise.MinMean))
	set := onion.KeySet{Round: 7}
	var secrets [onion.Positions]*Secret
	for i := range secrets {
		secrets[i] = must(NewSecret(law, rand.Reader))
		set.Offers[i] = onion.Offer{Key: secrets[i].PublicKey(), Shards: uint16(shards[i])}
	}
	c := &chain{route: must(onion.NewRoute(set))}
	for i := range secrets {
		c.rounds[i] = must(NewRound(i+1, set, secrets[i], law))
	}
	return c
}

func column(rows [][][]byte, k int) (cells [][]byte) {
	for _, row := range rows {
		cells = append(cells, row[k])
	}
	return cells
}

func scatter(r *Round, inputs [][]byte) (peeled []*Peeled, cells [][][]byte, input Manifest) {
	for i, shard := range inputs {
		peeled = append(peeled, must(r.NewShard(i).Scatter(shard)))
		cells = append(cells, peeled[i].Cells)
	}
	return peeled, cells, must(Sources(column(cells, 0)))
}

func gather(r *Round, cells [][][]byte, input Manifest) (buckets []*Bucket, outputs [][]byte) {
	for j := range r.Buckets {
		buckets = append(buckets, must(r.Gather(column(cells, j), input)))
		outputs = append(outputs, buckets[j].Output)
	}
	return buckets, outputs
}

// run takes input shards through a position and those after it, and returns the
// reply shards.
func (c *chain) run(position int, inputs [][]byte) (replies [][]byte) {
	r := c.rounds[position-1]
	peeled, cells, input := scatter(r, inputs)
	buckets, outputs := gather(r, cells, input)
	answers := make([][]byte, r.Buckets)
	if !r.Last() {
		answers = c.run(position+1, outputs)
	}
	var back [][][]byte
	for j, b := range buckets {
		back = append(back, must(b.Return(answers[j])))
	}
	for i, p := range peeled {
		replies = append(replies, must(p.Replies(column(back, i), input, must(Sources(column(back, 0))))))
	}
	return replies
}

func core(mailbox, body int) (c onion.Core) {
	c[0], c[onion.MailboxSize] = byte(mailbox), byte(body)
	return c
}

// Promise: exactly two distinct bodies swap, every other mailbox gets empty
// replies, and every copy of an onion gets the reply, wherever it came in.
func TestMailboxRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var shards [onion.Positions]int
		for i := range shards {
			shards[i] = rapid.IntRange(1, 4).Draw(t, "shards")
		}
		c := newChain(shards)
		type upload struct {
			core   onion.Core
			keys   onion.ReplyKeys
			broken bool
		}
		inputs, uploads := make([][]byte, shards[0]), make([][]upload, shards[0])
		bodies := map[byte]map[onion.Body]bool{}
		for range rapid.IntRange(0, 20).Draw(t, "onions") {
			u := upload{core: core(rapid.IntRange(0, 5).Draw(t, "mailbox"), rapid.IntRange(0, 3).Draw(t, "body"))}
			o, keys, _ := c.route.Wrap(&u.core, rand.Reader)
			u.keys, u.broken = keys, rapid.IntRange(0, 9).Draw(t, "broken") == 0
			if u.broken {
				o[rapid.IntRange(0, onion.Size-1).Draw(t, "byte")] ^= 0x80
			} else {
				if bodies[u.core[0]] == nil {
					bodies[u.core[0]] = map[onion.Body]bool{}
				}
				bodies[u.core[0]][onion.Body(u.core[onion.MailboxSize:])] = true
			}
			for _, i := range rapid.SliceOfN(rapid.IntRange(0, shards[0]-1), 1, 3).Draw(t, "copies") {
				inputs[i], uploads[i] = append(inputs[i], o[:]...), append(uploads[i], u)
			}
		}
		for i, replies := range c.run(1, inputs) {
			if len(replies) != len(uploads[i])*onion.ReplySize {
				t.Fatalf("%d bytes of replies for %d onions", len(replies), len(uploads[i]))
			}
			for k, u := range uploads[i] {
				var want onion.Body
				for body := range bodies[u.core[0]] {
					if len(bodies[u.core[0]]) == 2 && body != onion.Body(u.core[onion.MailboxSize:]) {
						want = body
					}
				}
				got, ok := u.keys.Open(onion.Reply(item(replies, onion.ReplySize, k)))
				if ok == u.broken || ok && got != want {
					t.Fatalf("shard %d, onion %d: opened %v, body %x, want %x", i, k, ok, got, want)
				}
			}
		}
	})
}

// With position 2 corrupt, copies of one core reach the match in many shards.
func TestMatchFoldsAcrossShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newChain([3]int{1, 1, 3})
		inputs, keys, sent := make([][]byte, 3), make([][]onion.ReplyKey, 3), make([][]int, 3)
		distinct := map[int]bool{}
		for _, body := range rapid.SliceOfN(rapid.IntRange(1, 3), 1, 6).Draw(t, "bodies") {
			o, ephemeral, content := make([]byte, onion.SizeAt(3)), make([]byte, onion.KeySize), core(1, body)
			rand.Read(ephemeral)
			i := rapid.IntRange(0, 2).Draw(t, "shard")
			keys[i] = append(keys[i], c.route.WrapFrom(o, 3, &content, ephemeral)[2])
			inputs[i], sent[i], distinct[body] = append(inputs[i], o...), append(sent[i], body), true
		}
		for i, replies := range c.run(3, inputs) {
			for k, own := range sent[i] {
				var body onion.Body
				for other := range distinct {
					if len(distinct) == 2 && other != own {
						body[0] = byte(other)
					}
				}
				want := make([]byte, onion.ReplySizeAt(3))
				if keys[i][k].Seal(want, body[:]); !bytes.Equal(item(replies, len(want), k), want) {
					t.Fatalf("shard %d, onion %d: wrong reply", i, k)
				}
			}
		}
	})
}

func (c *chain) idle(n int) (onions []byte) {
	for range n {
		var content onion.Core
		rand.Read(content[:])
		o, _, _ := c.route.Wrap(&content, rand.Reader)
		onions = append(onions, o[:]...)
	}
	return onions
}

func TestPeelingAheadChangesNothing(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	input := c.idle(10)
	want := must(c.rounds[0].NewShard(0).Scatter(input)).Cells
	for name, ahead := range map[string][]byte{
		"a prefix": input[:4*onion.Size], "more": slices.Concat(input, c.idle(3)), "another log": c.idle(5),
	} {
		s := c.rounds[0].NewShard(0)
		s.Peel(ahead)
		if got := must(s.Scatter(input)).Cells; !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("after peeling %s, the cells differ", name)
		}
	}
}

func TestPeelingInPartsChangesNothing(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	some, others := c.idle(20), c.idle(20)
	input := slices.Concat(some, some[:7*onion.Size], make([]byte, onion.Size), others, some)
	want := must(c.rounds[0].NewShard(0).Scatter(input))
	s := c.rounds[0].NewShard(0)
	s.Peel(slices.Concat(others, some)) // the loser of a race
	for n := 0; n < len(input); n += 1000 {
		s.Peel(input[:n])
	}
	s.Peel(slices.Concat(input, others))
	got := must(s.Scatter(input))
	if !slices.EqualFunc(got.Cells, want.Cells, bytes.Equal) || !slices.Equal(got.keys, want.keys) || !slices.Equal(got.places, want.places) {
		t.Error("the cells, reply keys or places differ")
	}
}

// Work that is done for each copy would multiply what the position's timing says
// about the onion's content.
func TestCopiesAreSetAsideBeforeTheyAreOpened(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	s := c.rounds[0].NewShard(0)
	s.Peel(bytes.Repeat(c.idle(2), 500))
	if got, want := len(s.tagged()), 2+c.rounds[0].counts.Total(); got != want {
		t.Errorf("%d results were tagged, want %d", got, want)
	}
}

func TestEveryNoiseOnionLeavesWithNoClients(t *testing.T) {
	c := newChain([3]int{3, 2, 2})
	r := c.rounds[0]
	_, cells, input := scatter(r, make([][]byte, 3))
	_, outputs := gather(r, cells, input)
	if got := len(slices.Concat(outputs...)) / r.resultSize(); got != r.counts.Total() {
		t.Errorf("%d onions left, of %d drawn", got, r.counts.Total())
	}
}

func TestNothingLeavesForOtherBytesThanTheLoggedOnes(t *testing.T) {
	c := newChain([3]int{2, 2, 2})
	r, inputs := c.rounds[0], [][]byte{c.idle(5), c.idle(5)}
	peeled, cells, input := scatter(r, inputs)
	otherPeeled, otherCells, _ := scatter(r, [][]byte{inputs[0][onion.Size:], inputs[1]})
	if _, err := r.Gather(column(otherCells, 0), input); !errors.Is(err, ErrChanged) {
		t.Errorf("a batch without one onion: %v", err)
	}

	buckets, outputs := gather(r, cells, input)
	answers := c.run(2, outputs)
	back := [][][]byte{must(buckets[0].Return(answers[0])), must(buckets[1].Return(answers[1]))}
	replies := must(Sources(column(back, 0)))
	if _, err := otherPeeled[0].Replies(column(back, 0), input, replies); !errors.Is(err, ErrChanged) {
		t.Errorf("replies to a batch without one onion: %v", err)
	}
	answers[1][0] ^= 1
	back[1] = must(buckets[1].Return(answers[1]))
	if _, err := peeled[0].Replies(column(back, 0), input, replies); !errors.Is(err, ErrChanged) {
		t.Errorf("a changed reply: %v", err)
	}
}

// log2Tail is log2 of P(Binomial(n, p) > k), summed exactly.
func log2Tail(n, k int, p float64) float64 {
	lg := func(x int) float64 { v, _ := math.Lgamma(float64(x + 1)); return v }
	sum := 0.0
	for x := k + 1; x <= min(n, k+20000); x++ {
		sum += math.Exp(lg(n) - lg(x) - lg(n-x) + float64(x)*math.Log(p) + float64(n-x)*math.Log1p(-p))
	}
	return math.Log2(sum)
}

func TestOverflowIsUnder2ToTheMinus50(t *testing.T) {
	for _, shards := range []int{2, 3, 16, 32, 48, 64, 128, onion.MaxShards} {
		for _, total := range []int{100, 20_000, 2_600_000, 11_000_000} {
			for position, clump := range map[int]int{1: 1, 3: 2} {
				s, n := Shape{Position: position, Shards: shards, Buckets: shards}, total/shards
				if s.Slots(n) == n {
					continue
				}
				cell := log2Tail((n+clump-1)/clump, s.Slots(n)/clump, 1/float64(shards))
				if round := cell + math.Log2(float64(onion.Positions*shards*shards)); round > -50 {
					t.Errorf("%d onions, %d shards, clumps of %d: overflow 2^%.1f", total, shards, clump, round)
				}
				if total == 2_600_000 {
					t.Logf("%d shards, clumps of %d: %.0f%% padding", shards, clump, 100*(float64(s.Slots(n)*shards)/float64(n)-1))
				}
			}
		}
	}
}

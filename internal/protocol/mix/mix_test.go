package mix

import (
	"bytes"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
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
	dist := must(noise.ForMean(noise.MinMean))
	set := onion.KeySet{Round: 7}
	var secrets [onion.Positions]*Secret
	for i := range secrets {
		secrets[i] = must(NewSecret(dist, rand.Reader))
		set.Offers[i] = onion.Offer{Key: secrets[i].PublicKey(), Shards: uint16(shards[i])}
	}
	c := &chain{route: must(onion.NewRoute(set))}
	for i := range secrets {
		c.rounds[i] = must(NewRound(i+1, set, secrets[i], dist))
	}
	return c
}

func column(rows [][][]byte, k int) (cells [][]byte) {
	for _, row := range rows {
		cells = append(cells, row[k])
	}
	return cells
}

// logOf is the input record for shards of one part each.
func logOf(r *Round, upstream ShuffleKey, inputs ...[]byte) Input {
	logged := Input{UpstreamKey: upstream}
	for _, shard := range inputs {
		logged.Shards = append(logged.Shards, Manifest{SourceOf(shard, r.inputSize())})
	}
	return logged
}

func scatter(r *Round, upstream ShuffleKey, inputs [][]byte) (peeled []*Peeled, cells [][][]byte, logged Input) {
	logged = logOf(r, upstream, inputs...)
	for i, shard := range inputs {
		peeled = append(peeled, must(r.NewShard(i).Scatter(shard, logged)))
		cells = append(cells, peeled[i].Cells)
	}
	return peeled, cells, logged
}

// gather returns the outputs without the shuffle key that begins each.
func gather(r *Round, cells [][][]byte, logged Input) (buckets []*Bucket, key ShuffleKey, outputs [][]byte) {
	for j := range r.Buckets {
		bucket := must(r.Gather(column(cells, j), logged))
		buckets = append(buckets, bucket)
		n := copy(key[:], bucket.Output)
		outputs = append(outputs, bucket.Output[n:])
	}
	return buckets, key, outputs
}

// run takes input shards through a position and those after it, and returns the
// reply shards.
func (c *chain) run(position int, upstream ShuffleKey, inputs [][]byte) (replies [][]byte) {
	r := c.rounds[position-1]
	peeled, cells, input := scatter(r, upstream, inputs)
	return c.finish(r, peeled, cells, input)
}

// finish is the rest of run, after the scatter.
func (c *chain) finish(r *Round, peeled []*Peeled, cells [][][]byte, input Input) (replies [][]byte) {
	buckets, key, outputs := gather(r, cells, input)
	answers := make([][]byte, r.Buckets)
	if !r.Last() {
		answers = c.run(r.Position+1, key, outputs)
	}
	var back [][][]byte
	for j, b := range buckets {
		back = append(back, must(b.Return(answers[j])))
	}
	for i, p := range peeled {
		replies = append(replies, must(p.Replies(column(back, i), must(Sources(column(back, 0))))))
	}
	return replies
}

func core(mailbox, body int) (c onion.Core) {
	c[0], c[onion.MailboxSize] = byte(mailbox), byte(body)
	return c
}

// Promise: exactly two distinct bodies swap, every other mailbox gets empty
// replies, and every copy of an onion in its own shard gets the reply. One in another shard changes nothing.
func TestMailboxRule(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var shards [onion.Positions]int
		for i := range shards {
			shards[i] = rapid.IntRange(1, 4).Draw(t, "shards")
		}
		c := newChain(shards)
		type upload struct {
			core   onion.Core
			keys   onion.ReplyKeys
			broken bool
			shard  int
		}
		inputs, uploads := make([][]byte, shards[0]), make([][]upload, shards[0])
		bodies := map[byte]map[onion.Body]bool{}
		for range rapid.IntRange(0, 20).Draw(t, "onions") {
			u := upload{core: core(rapid.IntRange(0, 5).Draw(t, "mailbox"), rapid.IntRange(0, 3).Draw(t, "body"))}
			u.shard = rapid.IntRange(0, shards[0]-1).Draw(t, "shard")
			o, keys, _ := c.route.Wrap(&u.core, uint16(u.shard), rand.Reader)
			u.keys, u.broken = keys, rapid.IntRange(0, 9).Draw(t, "broken") == 0
			if u.broken {
				o[rapid.IntRange(0, onion.Size-1).Draw(t, "byte")] ^= 0x80
			} else {
				if bodies[u.core[0]] == nil {
					bodies[u.core[0]] = map[onion.Body]bool{}
				}
				bodies[u.core[0]][onion.Body(u.core[onion.MailboxSize:])] = true
			}
			for _, i := range append(rapid.SliceOfN(rapid.IntRange(0, shards[0]-1), 0, 3).Draw(t, "copies"), u.shard) {
				inputs[i], uploads[i] = append(inputs[i], o[:]...), append(uploads[i], u)
			}
		}
		for i, replies := range c.run(1, ShuffleKey{}, inputs) {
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
				if ok == (u.broken || i != u.shard) || ok && got != want {
					t.Fatalf("shard %d, onion %d: opened %v, body %x, want %x", i, k, ok, got, want)
				}
			}
		}
	})
}

// With position 2 corrupt, copies of one core reach the match in many shards.
func TestMatchDeduplicatesAcrossShards(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		c := newChain([3]int{1, 1, 3})
		var upstream mixtest.Upstream
		var onions [][]byte
		keys := map[string]onion.ReplyKey{}
		sent := map[string]int{}
		distinct := map[int]bool{}
		for _, body := range rapid.SliceOfN(rapid.IntRange(1, 3), 1, 6).Draw(t, "bodies") {
			o := upstream.Draw(rapid.IntRange(0, 2).Draw(t, "shard"), 3, func() []byte {
				o, key := c.wrapAt(3, core(1, body))
				keys[string(o)] = key
				return o
			})
			onions = append(onions, o)
			sent[string(o)] = body
			distinct[body] = true
		}
		inputs := upstream.Arrange(onions, 3)
		for i, replies := range c.run(3, ShuffleKey(upstream), inputs) {
			for k, o := range slices.Collect(slices.Chunk(inputs[i], onion.SizeAt(3))) {
				own := sent[string(o)]
				var body onion.Body
				for other := range distinct {
					if len(distinct) == 2 && other != own {
						body[0] = byte(other)
					}
				}
				want := make([]byte, onion.ReplySizeAt(3))
				onion.SealReplies(want, 3, []onion.ReplyKey{keys[string(o)]}, func(int) []byte { return body[:] })
				if !bytes.Equal(item(replies, len(want), k), want) {
					t.Fatalf("shard %d, onion %d: wrong reply", i, k)
				}
			}
		}
	})
}

// wrapAt wraps a core as it enters a position, with new ephemeral keys each time.
func (c *chain) wrapAt(position int, content onion.Core) ([]byte, onion.ReplyKey) {
	o := make([]byte, onion.SizeAt(position))
	ephemeral := make([]byte, onion.Positions*onion.KeySize)
	rand.Read(ephemeral)
	keys := c.route.WrapFrom(o, position, &content, ephemeral)
	return o, keys[position-1]
}

func (c *chain) idle(n int) []byte { return c.idleIn(0, n) }

func (c *chain) idleIn(shard uint16, n int) (onions []byte) {
	for range n {
		var content onion.Core
		rand.Read(content[:])
		o, _, _ := c.route.Wrap(&content, shard, rand.Reader)
		onions = append(onions, o[:]...)
	}
	return onions
}

func TestPeelingAheadChangesNothing(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	input := c.idle(10)
	want := must(c.rounds[0].NewShard(0).Scatter(input, logOf(c.rounds[0], ShuffleKey{}, input))).Cells
	for name, ahead := range map[string][]byte{
		"a prefix": input[:4*onion.Size], "more": slices.Concat(input, c.idle(3)), "another log": c.idle(5),
	} {
		s := c.rounds[0].NewShard(0)
		s.Peel(ahead)
		if got := must(s.Scatter(input, logOf(c.rounds[0], ShuffleKey{}, input))).Cells; !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("after peeling %s, the cells differ", name)
		}
	}
}

func TestPeelingInPartsChangesNothing(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	some, others := c.idle(20), c.idle(20)
	input := slices.Concat(some, some[:7*onion.Size], make([]byte, onion.Size), others, some)
	want := must(c.rounds[0].NewShard(0).Scatter(input, logOf(c.rounds[0], ShuffleKey{}, input)))
	s := c.rounds[0].NewShard(0)
	s.Peel(slices.Concat(others, some)) // an answer that finished second
	for n := 0; n < len(input); n += 1000 {
		s.Peel(input[:n])
	}
	s.Peel(slices.Concat(input, others))
	got := must(s.Scatter(input, logOf(c.rounds[0], ShuffleKey{}, input)))
	if !slices.EqualFunc(got.Cells, want.Cells, bytes.Equal) || !slices.Equal(got.keys, want.keys) || !slices.Equal(got.places, want.places) {
		t.Error("the cells, reply keys or places differ")
	}
}

// Work that is done for each copy would multiply what the position's timing says
// about the onion's content.
func TestDuplicatesAreRemovedBeforeTheyAreOpened(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	s := c.rounds[0].NewShard(0)
	s.Peel(bytes.Repeat(c.idle(2), 500))
	if got, want := len(s.tagged(wholeShard)), 2+c.rounds[0].counts.Total(); got != want {
		t.Errorf("%d results were tagged, want %d", got, want)
	}
}

func TestEveryNoiseOnionLeavesWithNoClients(t *testing.T) {
	c := newChain([3]int{3, 2, 2})
	r := c.rounds[0]
	_, cells, input := scatter(r, ShuffleKey{}, make([][]byte, 3))
	_, _, outputs := gather(r, cells, input)
	if got := len(slices.Concat(outputs...)) / r.resultSize(); got != r.counts.Total() {
		t.Errorf("%d onions left, of %d drawn", got, r.counts.Total())
	}
}

func TestNothingLeavesForOtherBytesThanTheLoggedOnes(t *testing.T) {
	c := newChain([3]int{2, 2, 2})
	r, inputs := c.rounds[0], [][]byte{c.idle(5), c.idleIn(1, 5)}
	peeled, cells, input := scatter(r, ShuffleKey{}, inputs)
	_, otherCells, _ := scatter(r, ShuffleKey{}, [][]byte{inputs[0][onion.Size:], inputs[1]})
	if _, err := r.Gather(column(otherCells, 0), input); !errors.Is(err, ErrChanged) {
		t.Errorf("a batch without one onion: %v", err)
	}

	if _, err := r.NewShard(0).Scatter(inputs[0][onion.Size:], input); !errors.Is(err, ErrChanged) {
		t.Errorf("the reply keys of a batch without one onion: %v", err)
	}

	buckets, key, outputs := gather(r, cells, input)
	answers := c.run(2, key, outputs)
	back := [][][]byte{must(buckets[0].Return(answers[0])), must(buckets[1].Return(answers[1]))}
	replies := must(Sources(column(back, 0)))
	answers[1][0] ^= 1
	back[1] = must(buckets[1].Return(answers[1]))
	if _, err := peeled[0].Replies(column(back, 0), replies); !errors.Is(err, ErrChanged) {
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
				half := log2Tail(n, s.Half().Slots(n), 1/float64(shards)) + math.Log2(float64(2*shards*shards))
				if position == 1 && half > -overflowBits {
					t.Errorf("%d onions in each part, %d shards: overflow 2^%.1f", total, shards, half)
				}
				if total == 2_600_000 {
					t.Logf("%d shards, clumps of %d: %.0f%% padding", shards, clump, 100*(float64(s.Slots(n)*shards)/float64(n)-1))
				}
			}
		}
	}
}

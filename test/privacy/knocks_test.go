package privacy

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// A real network's noise has 145 pairs for each knock. This noise is mostly knocks, so
// that a round is cheap.
var fewKnocks, manyKnocks = noise.Distribution{L: 2, K: 10, E: 2}, noise.Distribution{L: 2, K: 400, E: 2}

// knocks returns every knock that leaves the honest position, in order: in its output
// or, at the last position, on the board. total is the length of that output or board.
func (tr *trial) knocks(inputs [][]byte) (seen []sighting, total int) {
	if !tr.mixer.Last() {
		output := tr.output(inputs)
		return slices.DeleteFunc(slices.Concat(tr.unwrap(output)...), func(s sighting) bool { return !tr.onBoard(s) }), len(output)
	}
	mailbox := tr.route.Board()
	for j, bucket := range tr.forward(inputs).buckets {
		for box := range slices.Chunk(bucket.Board, onion.BoxSize) {
			seen = append(seen, sighting{[][]byte{slices.Concat(mailbox[:], box)}, j, len(seen)})
		}
	}
	return seen, len(seen)
}

func (s sighting) box() []byte { return s.layers[len(s.layers)-1][onion.MailboxSize:] }

// Promise: fake knocks follow their distribution at every position and every load,
// independently of the pairs and of the public total.
func TestFakeKnocksFollowTheirDistribution(t *testing.T) {
	takesManySamples(t)
	eachHonest(t, onion.Positions, func(t *testing.T, honest int) {
		random, y := seeded(t.Name()), tally{}
		loads := []crowd{{}, {knocks: 1}, {knocks: 6}, {idle: 1, pairs: 1, knocks: 1}}
		for round := range []int{samples(200), samples(200), 1500}[honest-1] {
			tr := newTrial(honest, 3, fewKnocks, nt.Must(mix.NewSecret(fewKnocks, random)))
			load := crowd{}
			if honest < onion.Positions || round%5 == 0 {
				load = loads[round%len(loads)]
			}
			y.addDraw(t, fewKnocks, tr.noiseAmong(load, t.Name(), round))
		}
		y.check(t)
	})
}

// Promise: a secret gives the same fake knocks whoever sends, even in a flood, and
// every shard has its part of them. This test is deterministic.
func TestFakeKnocksAreFixedByTheSecretAlone(t *testing.T) {
	eachHonest(t, onion.Positions, func(t *testing.T, honest int) {
		secret := nt.Must(mix.NewSecret(manyKnocks, seeded(t.Name())))
		want := newTrial(onion.Positions, 1, manyKnocks, secret).noiseAmong(crowd{})
		for k, load := range []crowd{{}, {knocks: 1}, {knocks: 200}, {idle: 20, pairs: 20, knocks: 20}} {
			tr := newTrial(honest, 2+k, manyKnocks, secret)
			if got := tr.noiseAmong(load, t.Name(), k); got != want || got.knocks == 0 {
				t.Errorf("among %+v the noise is %+v; with no clients, at the last position, it is %+v", load, got, want)
			}
		}
		if honest < onion.Positions {
			return
		}
		// All but the knocks of a shard are among the mailboxes that its cells hold.
		const shards = 4
		for i, peeled := range newTrial(honest, shards, manyKnocks, secret).forward(make([][]byte, shards)).peeled {
			others := len(pass{peeled: []*mix.Peeled{peeled}}.matched())
			if fair := (want.singles + want.pairs) / shards; others < fair-4 || others > fair+4 {
				t.Errorf("shard %d makes %d of the %d mailboxes that are not the board", i, others, want.singles+want.pairs)
			}
		}
	})
}

// Promise: nobody without the desk's key can tell a fake knock from a real one, at
// any later layer or on the board, even knowing the desk and the note.
func TestFakeKnocksLookLikeRealOnes(t *testing.T) {
	compareWithFakeKnocks(t, func(*onion.Core) {})
}

// Promise: nor can anybody tell a fake knock from a box of a tip. Every box here holds the
// same piece of the same tip, in another round.
func TestATipsBoxesLookLikeFakeKnocks(t *testing.T) {
	desk := nt.Must(convo.NewDesk(tipNetwork{}, "desk"))
	source := nt.Must(convo.KnockWithTip(tipNetwork{}, desk.Card(1), []byte("a tip"), 1))
	source.Compose(1)
	source.HandleResult(client.Result{Round: 1, Outcome: client.Posted, Talked: true})

	compareBoxesWithFakeKnocks(t, func(uint64) *convo.Conversation { return source })
}

// Promise: nor from a box of a post. Every box of one post here holds the same piece, which is mostly zeros.
func TestAPostsBoxesLookLikeFakeKnocks(t *testing.T) {
	desk := nt.Must(convo.NewDesk(tipNetwork{}, "desk"))
	source := nt.Must(convo.Knock(tipNetwork{}, desk.Card(1), 1))
	var cell table.Cell
	nt.Must(desk.Accept(source.Compose(1).Knock.Note, nil)).Cell(convo.Build{Issue: 1}, &cell)
	source.HandleResult(client.Result{Round: 1, Outcome: client.Posted, Talked: true})
	source.HandleCell(1, table.Salt{}, &cell)

	compareBoxesWithFakeKnocks(t, func(round uint64) *convo.Conversation {
		source.StartPost(convo.Post{}, round) // which does nothing until the last one has run out
		return source
	})
}

// compareBoxesWithFakeKnocks takes one box in each round after the first, and lets none reach a board.
func compareBoxesWithFakeKnocks(t *testing.T, sourceIn func(round uint64) *convo.Conversation) {
	var mu sync.Mutex
	round := uint64(1)
	compareWithFakeKnocks(t, func(core *onion.Core) {
		mu.Lock()
		defer mu.Unlock()
		round++
		source := sourceIn(round)
		copy(core[onion.MailboxSize+onion.KeySize:], source.Compose(round).Knock.Content[:]) // as a line does
		source.HandleResult(client.Result{Round: round, Outcome: client.Missed})
	})
}

// A tipNetwork has so short a period that one tip lasts for all the samples.
type tipNetwork struct{}

func (tipNetwork) ID() [32]byte          { return [32]byte{} }
func (tipNetwork) Period() time.Duration { return time.Second }

// compareWithFakeKnocks compares real knocks with fake ones, after changing each real one.
func compareWithFakeKnocks(t *testing.T, change func(*onion.Core)) {
	takesManySamples(t)
	eachHonest(t, onion.Positions, func(t *testing.T, honest int) {
		random, seen, repeats := seeded(t.Name()), blocks{}, 0
		profiles := map[bool]*profile{false: {traits: map[trait][]int{}}, true: {traits: map[trait][]int{}}}
		for range samples(5) {
			tr := newTrial(honest, 3, manyKnocks, nt.Must(mix.NewSecret(manyKnocks, random)))
			cores := crowd{knocks: manyKnocks.K / 2}.cores(tr.route, random)
			for i := range cores {
				change(&cores[i])
			}
			knocks, total := tr.knocks(tr.deal(cores, random))
			for _, s := range knocks {
				p := profiles[slices.Contains(cores, s.core())]
				p.add([]sighting{s}, total, random)
				p.note("box's key", "is canonical and of prime order", onion.PublicKey(s.box()).Validate() == nil)
				for key := range p.traits { // all of a round share it, so it tells only the round
					if key.field == "onion 1, mailbox" {
						delete(p.traits, key)
					}
				}
			}
			if seen.repeated(knocks) {
				repeats++
			}
		}
		if repeats > 0 {
			t.Errorf("in %d rounds a knock holds 16 bytes that were seen before", repeats)
		}
		if len(profiles[false].traits) == 0 || profiles[true].mailboxes != samples(5)*manyKnocks.K/2 {
			t.Fatalf("saw %d fake knocks and %d real ones", profiles[false].mailboxes, profiles[true].mailboxes)
		}
		failures, checks := differences(profiles[false], profiles[true])
		report(t, failures, checks)
	})
}

// post sends some boxes to the last position's board, and finds each again.
func (tr *trial) post(t *testing.T, boxes [][][]byte, name ...any) (found []sighting, total int) {
	random, mailbox, inputs := seeded(name...), tr.route.Board(), make([][]byte, len(boxes))
	for i, shard := range boxes {
		var onions [][]byte
		for _, box := range shard {
			onions = append(onions, tr.draw(i, func() []byte { return tr.seal(i, slices.Concat(mailbox[:], box), random) }))
		}
		inputs[i] = slices.Concat(tr.sort(onions)...)
	}
	board, total := tr.knocks(inputs)
	for _, box := range slices.Concat(boxes...) {
		k := slices.IndexFunc(board, func(s sighting) bool { return bytes.Equal(s.box(), box) })
		if k < 0 {
			t.Fatal("a knock is not on the board")
		}
		found = append(found, board[k])
	}
	return found, total
}

func newBoxes(shards, each int) (boxes [][][]byte) {
	for i := range shards {
		boxes = append(boxes, slices.Collect(slices.Chunk(randomBytes(seeded("boxes", i), each*onion.BoxSize), onion.BoxSize)))
	}
	return boxes
}

// Promise: the order of the board is uniform, among real and fake boxes alike, and
// new each round. The same six boxes enter by the same shards every time.
func TestTheBoardIsInANewOrderEachRound(t *testing.T) {
	takesManySamples(t)
	t.Parallel()
	const shards, n = 3, 6
	random, y, boxes := seeded(t.Name()), tally{}, newBoxes(shards, n/shards)
	var last []int
	for round := range samples(600) {
		tr := newTrial(onion.Positions, shards, fewKnocks, nt.Must(mix.NewSecret(fewKnocks, random)))
		found, total := tr.post(t, boxes, t.Name(), round)
		rank := ranks(found...)
		for i, a := range found {
			at := fraction(a.place, total, random)
			for k := range n {
				y.add(rank[i] == k, 1.0/n, "box %d has rank %d", i, k)
				y.add(at < float64(k+1)/(n+1), float64(k+1)/(n+1), "box %d is in the first %d/%d of the board", i, k+1, n+1)
			}
			for j := range shards {
				y.add(a.shard == j, 1.0/shards, "box %d is in part %d", i, j)
			}
			for k, b := range found[:i] {
				y.add(rank[k] < rank[i], 0.5, "box %d is before %d", k, i)
				y.add(a.shard == b.shard, 1.0/shards, "boxes %d and %d are in one part", k, i)
				if round%2 == 1 {
					y.add(rank[k] < rank[i] == (last[k] < last[i]), 0.5, "boxes %d and %d keep the last round's order", k, i)
				}
			}
		}
		last = rank
	}
	y.check(t)
}

// The board's mailbox is new each round, so an order by some public hash would pass
// the test above. This one holds the secret, and finds that the order follows from it.
func TestTheBoardsOrderComesFromTheSeed(t *testing.T) {
	t.Parallel()
	secret := nt.Must(mix.NewSecret(manyKnocks, seeded(t.Name())))
	key := nt.Must(hkdf.Expand(sha256.New, secret[:32], "deaddrop shuffle", 32))
	tr, random := newTrial(onion.Positions, 3, manyKnocks, secret), seeded(t.Name())
	board, _ := tr.knocks(tr.deal(crowd{knocks: 50}.cores(tr.route, random), random))
	if len(board) <= 50 || !slices.IsSortedFunc(board, func(a, b sighting) int { return bytes.Compare(mac(key, a.layers[0]), mac(key, b.layers[0])) }) {
		t.Errorf("the %d knocks are not in order of their HMAC under the seed's shuffle key", len(board))
	}
}

// Promise: copies of a knock leave as one, wherever they came in. Otherwise a
// thousand copies of Alice's onion would show, above any noise, whether she knocked.
func TestACopiedKnockAppearsOnce(t *testing.T) {
	eachHonest(t, onion.Positions, func(t *testing.T, honest int) {
		const shards = 4
		random := seeded(t.Name())
		tr := newTrial(honest, shards, fewKnocks, nt.Must(mix.NewSecret(fewKnocks, random)))
		fakes, _ := tr.knocks(make([][]byte, shards))
		core, inner := knock(tr.route, random), make([]byte, onion.SizeAt(honest+1))
		tr.route.WrapFrom(inner, honest+1, &core, randomBytes(random, onion.Positions*onion.KeySize))
		original, inputs := tr.seal(0, inner, random), make([][]byte, shards)
		for i := range inputs {
			rewrap := func() []byte { return tr.seal(i, inner, random) }
			onions := [][]byte{tr.draw(i, rewrap), tr.draw(i, rewrap)}
			if honest == 1 || upstream.ShardOf(original, shards) == i { // the others refuse it elsewhere
				onions = append(onions, slices.Repeat([][]byte{original}, 250)...)
			}
			inputs[i] = slices.Concat(tr.sort(onions)...)
		}
		all, _ := tr.knocks(inputs)
		others := slices.DeleteFunc(slices.Clone(all), func(s sighting) bool { return s.core() == core })
		if len(all) != len(fakes)+1 || len(others) != len(fakes) {
			t.Errorf("%d fakes and copies of one knock gave %d knocks, %d of them that one", len(fakes), len(all), len(all)-len(others))
		}
	})
}

// Promise: only the board's own mailbox is published.
func TestNoMailboxOneBitFromTheBoardIsPublished(t *testing.T) {
	t.Parallel()
	random := seeded(t.Name())
	tr := newTrial(onion.Positions, 1, fewKnocks, nt.Must(mix.NewSecret(fewKnocks, random)))
	var onions [][]byte
	for bit := range 8 * onion.MailboxSize {
		core := knock(tr.route, random)
		core[bit/8] ^= 1 << (bit % 8)
		onions = append(onions, tr.seal(0, core[:], random))
	}
	_, fakes := tr.knocks([][]byte{nil})
	if _, got := tr.knocks(upstream.Arrange(onions, 1)); got != fakes {
		t.Errorf("%d bodies of other mailboxes are on the board", got-fakes)
	}
}

package mix

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func randomOnions(n, size int) (onions [][]byte) {
	for range n {
		o := make([]byte, size)
		rand.Read(o)
		onions = append(onions, o)
	}
	return onions
}

func TestOnlyAShardInUpstreamsOrderIsScattered(t *testing.T) {
	effort.SkipUnlessFull(t)
	const n = 10_000 // so that the shard is checked in several chunks
	for position := 2; position <= onion.Positions; position++ {
		r := newChain([3]int{2, 2, 2}).rounds[position-1]
		size := r.inputSize()
		upstream := mixtest.Upstream{7}
		inputs := upstream.Arrange(randomOnions(n, size), 2)
		sound := slices.Collect(slices.Chunk(inputs[0], size))
		swapped := func(k int) [][]byte {
			onions := slices.Clone(sound)
			onions[k], onions[k+1] = onions[k+1], onions[k]
			return onions
		}

		for name, tc := range map[string]struct {
			onions [][]byte
			key    mixtest.Upstream
			want   error
		}{
			"in order":                {sound, upstream, nil},
			"empty":                   {nil, upstream, nil},
			"under another key":       {sound, mixtest.Upstream{8}, ErrUnsorted},
			"an onion twice":          {slices.Insert(slices.Clone(sound), 5, sound[5]), upstream, ErrUnsorted},
			"the first two swapped":   {swapped(0), upstream, ErrUnsorted},
			"swapped across chunks":   {swapped(4095), upstream, ErrUnsorted},
			"the last two swapped":    {swapped(len(sound) - 2), upstream, ErrUnsorted},
			"an onion of shard 1 too": {append(slices.Clone(sound), inputs[1][:size]), upstream, ErrUnsorted},
		} {
			shard := slices.Concat(tc.onions...)
			s := r.NewShard(0)
			for n := 0; n < len(shard); n += 2048 * size { // what passed as it arrived must not excuse the rest
				s.CheckOrder(shard[:n], ShuffleKey(upstream))
			}
			_, err := s.Scatter(shard, logOf(r, ShuffleKey(tc.key), shard, inputs[1]))
			if !errors.Is(err, tc.want) {
				t.Errorf("position %d, %s: got %v, want %v", position, name, err, tc.want)
			}
		}
	}
}

func TestAnOrderThatPassedCountsOnlyForItsKeyAndBytes(t *testing.T) {
	r := newChain([3]int{1, 1, 1}).rounds[1]
	upstream := mixtest.Upstream{7}
	sound := upstream.Arrange(randomOnions(50, r.inputSize()), 1)[0]
	repeated := slices.Clone(sound)
	copy(repeated, item(sound, r.inputSize(), 1))

	s := r.NewShard(0)
	if err := s.CheckOrder(sound, ShuffleKey(upstream)); err != nil {
		t.Fatal(err)
	}
	if s.CheckOrder(sound, ShuffleKey{8}) == nil || s.CheckOrder(repeated, ShuffleKey(upstream)) == nil {
		t.Error("another key or another input passed too")
	}
}

// A corrupt neighbour sends a sound start, and then copies of it.
func TestCopiesAfterASortedStartAreNotOpened(t *testing.T) {
	r := newChain([3]int{1, 1, 1}).rounds[1]
	upstream := mixtest.Upstream{7}
	sound := upstream.Arrange(randomOnions(3, r.inputSize()), 1)[0]

	s := r.NewShard(0)
	for copies := 1; copies <= 3; copies++ {
		input := slices.Repeat(sound, copies)
		s.CheckOrder(input, ShuffleKey(upstream))
		s.Peel(input)
		if want := slices.Repeat([]int32{0, 1, 2}, copies); !slices.Equal(s.original, want) {
			t.Errorf("the originals are %v, want %v", s.original, want)
		}
	}
}

func TestEachPartOfAShardMustBeTheLoggedOne(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	r := c.rounds[0]
	parts := [][]byte{c.idle(3), nil, c.idle(2)}
	logged := Input{Shards: make([]Manifest, 1)}
	for _, part := range parts {
		logged.Shards[0] = append(logged.Shards[0], SourceOf(part, onion.Size))
	}

	whole := slices.Concat(parts...)
	if _, err := r.NewShard(0).Scatter(whole, logged); err != nil {
		t.Fatal(err)
	}
	for k := range len(whole) / onion.Size {
		changed := slices.Clone(whole)
		changed[k*onion.Size] ^= 1
		if _, err := r.NewShard(0).Scatter(changed, logged); !errors.Is(err, ErrChanged) {
			t.Errorf("with onion %d changed: %v", k, err)
		}
	}
}

// The last position's tags stand for mailboxes, which must never leave it.
func TestTheLastPositionKeepsItsShuffleKey(t *testing.T) {
	r := newChain([3]int{1, 1, 1}).rounds[2]
	_, cells, logged := scatter(r, ShuffleKey{}, make([][]byte, 1))
	if bucket := must(r.Gather(column(cells, 0), logged)); bucket.Output != nil {
		t.Errorf("it has an output of %d bytes", len(bucket.Output))
	}
}

// A corrupt neighbour sends a sound start, and then another input that is not in order.
func TestAnUnsortedInputMayReplaceASortedOne(t *testing.T) {
	r := newChain([3]int{1, 1, 1}).rounds[1]
	upstream := mixtest.Upstream{7}
	sound := upstream.Arrange(randomOnions(3, r.inputSize()), 1)[0]

	s := r.NewShard(0)
	for _, input := range [][]byte{sound, slices.Repeat(item(sound, r.inputSize(), 2), 3)} {
		s.CheckOrder(input, ShuffleKey(upstream))
		s.Peel(input)
	}
	if want := []int32{0, 0, 0}; !slices.Equal(s.original, want) {
		t.Errorf("the originals are %v, want %v", s.original, want)
	}
}

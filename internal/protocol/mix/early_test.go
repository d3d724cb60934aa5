package mix

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// cutOf is the early record that gives each shard's early part so many onions.
func cutOf(inputs [][]byte, lengths ...int) (early Manifest) {
	for i, n := range lengths {
		early = append(early, SourceOf(inputs[i][:n*onion.Size], onion.Size))
	}
	return early
}

// scatterInParts is scatter for two parts. The rows of early cells come first.
func scatterInParts(r *Round, inputs [][]byte, early Manifest) (peeled []*Peeled, cells [][][]byte, logged Input) {
	logged = logOf(r, ShuffleKey{}, inputs...)
	logged.Early = early.Digest()
	cells = make([][][]byte, 2*len(inputs))
	for i, input := range inputs {
		s := r.NewShard(i)
		s.Peel(input[:len(input)/2])
		cells[i] = must(s.ScatterEarly(input, early))
		s.Peel(input[:len(input)/3])
		s.Peel(make([]byte, len(input))) // another log
		peeled = append(peeled, must(s.Scatter(input, logged)))
		cells[len(inputs)+i] = peeled[i].Cells
		s.Erase()
	}
	return peeled, cells, logged
}

// The inputs have pairs, copies, onions that do not open, and different onions with one result.
func TestTheCutChangesNoOutputAndNoReply(t *testing.T) {
	effort.SkipUnlessFull(t)
	property.Check(t, func(t *rapid.T) {
		c := newChain([3]int{rapid.IntRange(1, 3).Draw(t, "shards"), rapid.IntRange(1, 3).Draw(t, "buckets"), 1})
		r := c.rounds[0]
		r.Memory = new(arena.Pool).NewArena()
		inputs := make([][]byte, r.Shards)
		lengths := make([]int, r.Shards)
		for i := range inputs {
			n := rapid.IntRange(0, 10).Draw(t, "onions")
			for range n {
				content := core(rapid.IntRange(0, 2).Draw(t, "mailbox"), rapid.IntRange(0, 1).Draw(t, "body"))
				ephemeral := bytes.Repeat([]byte{9}, onion.Positions*onion.KeySize)
				ephemeral[rapid.SampledFrom([]int{1, 2, len(ephemeral) - 2, len(ephemeral) - 3}).Draw(t, "key")]++
				o, _, _ := c.route.Wrap(&content, uint16(i+rapid.IntRange(0, 7).Draw(t, "shard")/7), bytes.NewReader(ephemeral))
				inputs[i] = append(inputs[i], o[:]...)
			}
			lengths[i] = rapid.IntRange(0, n).Draw(t, "cut")
		}

		_, cells, logged := scatter(r, ShuffleKey{}, inputs)
		_, _, want := gather(r, cells, logged)
		peeled, cells, logged := scatterInParts(r, inputs, cutOf(inputs, lengths...))
		if _, _, got := gather(r, cells, logged); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatal("the outputs differ")
		}
		if !slices.EqualFunc(c.finish(r, peeled, cells, logged), c.run(1, ShuffleKey{}, inputs), bytes.Equal) {
			t.Fatal("the replies differ")
		}
	})
}

func usedIn(cells [][]byte) (used int) {
	for _, cell := range cells {
		used += usedSlots(cell)
	}
	return used
}

// If one part had no noise, the adversary could make Alice's onion the only one in its cells.
func TestEachPartOfEveryShardHasHalfOfItsNoise(t *testing.T) {
	for _, shards := range []int{1, 2, 3, 4, 8} {
		r := newChain([3]int{shards, 2, 2}).rounds[0]
		inputs := make([][]byte, shards)
		_, cells, _ := scatterInParts(r, inputs, cutOf(inputs, make([]int, shards)...))

		total := 0
		for i := range shards {
			early, late := usedIn(cells[i]), usedIn(cells[shards+i])
			if late == 0 || early < late || early > late+2 || early > r.Half().maxNoise {
				t.Errorf("shard %d of %d has %d noise onions in its early part, and %d in its late one", i, shards, early, late)
			}
			total += early + late
		}
		if total != r.counts.Total() {
			t.Errorf("%d shards have %d noise onions, of %d drawn", shards, total, r.counts.Total())
		}
	}
}

func TestAHalfHasRoomForTheMostNoise(t *testing.T) {
	early := 0
	for k := range 20 {
		if earlyPart.hasNoise(k) {
			early++
		}
		if room := (Shape{maxNoise: k + 1}).Half().maxNoise; room < max(early, k+1-early) {
			t.Errorf("%d of %d noise onions are early, and each part has room for %d", early, k+1, room)
		}
	}
}

// A second slot would double the weight of Alice's onion in its bucket.
func TestALateCopyOfAnEarlyOnionTakesNoSlot(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	r := c.rounds[0]
	inputs := [][]byte{bytes.Repeat(c.idle(3), 4)}
	_, cells, _ := scatterInParts(r, inputs, cutOf(inputs, 3))
	if got, want := usedIn(slices.Concat(cells...)), 3+r.counts.Total(); got != want {
		t.Errorf("%d slots are used, want %d", got, want)
	}
}

func TestThePartsSizesFollowFromTheirLengths(t *testing.T) {
	const early, late = 300, 120
	c := newChain([3]int{1, 8, 1})
	r := c.rounds[0]
	half := r.Half()
	for _, input := range [][]byte{c.idle(early + late), make([]byte, (early+late)*onion.Size)} {
		_, cells, logged := scatterInParts(r, [][]byte{input}, cutOf([][]byte{input}, early))
		buckets, _, _ := gather(r, cells, logged)
		for j, b := range buckets {
			got := [...]int{len(cells[0][j]), len(cells[1][j]), len(must(b.Return(make([]byte, b.RepliesSize())))[0])}
			want := [...]int{half.CellSize(early), half.CellSize(late), half.BackCellSize(early) + half.BackCellSize(late) - headerSize}
			if got != want || got[0] > r.CellSize(early) || got[2] > r.BackCellLimit(early+late) {
				t.Errorf("bucket %d has pieces of %v bytes, want %v, within their limits", j, got, want)
			}
		}
	}
}

// Each of these would be a second sort of the same onions, into other cells.
func TestAShardIsScatteredOnlyAsItsRecordsSay(t *testing.T) {
	c := newChain([3]int{1, 2, 2})
	r := c.rounds[0]
	input, other := c.idle(6), c.idle(6)
	early, otherCut := cutOf([][]byte{input}, 4), cutOf([][]byte{input}, 3)

	for name, wrong := range map[string][]byte{"too few onions": input[:3*onion.Size], "other onions": other} {
		if _, err := r.NewShard(0).ScatterEarly(wrong, early); !errors.Is(err, ErrChanged) {
			t.Errorf("an early part of %s: %v", name, err)
		}
	}

	for name, tc := range map[string]struct {
		scattered, named Manifest
		input            []byte
	}{
		"one part, where two are logged":        {nil, early, input},
		"two parts, where one is logged":        {early, nil, input},
		"another cut":                           {otherCut, early, input},
		"a log that was rolled back":            {early, early, input[:3*onion.Size]},
		"a log that was rolled back, and grown": {early, early, slices.Concat(input[:3*onion.Size], other)},
	} {
		s := r.NewShard(0)
		if tc.scattered != nil {
			must(s.ScatterEarly(input, tc.scattered))
			if _, err := s.ScatterEarly(input, early); err == nil {
				t.Errorf("%s: an early part was scattered twice", name)
			}
		}
		logged := logOf(r, ShuffleKey{}, tc.input)
		logged.Early = tc.named.Digest()
		if _, err := s.Scatter(tc.input, logged); !errors.Is(err, ErrChanged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// No output exists without both halves of the noise.
func TestABucketNeedsBothPartsOfTheLoggedCut(t *testing.T) {
	c := newChain([3]int{1, 1, 1})
	r := c.rounds[0]
	inputs := [][]byte{c.idle(6)}
	_, cells, logged := scatterInParts(r, inputs, cutOf(inputs, 3))
	_, otherCut, _ := scatterInParts(r, inputs, cutOf(inputs, 2))
	_, whole, _ := scatter(r, ShuffleKey{}, inputs)

	for name, rows := range map[string][][][]byte{
		"only the early part":       {cells[0]},
		"only the late part":        {cells[1]},
		"the early part twice":      {cells[0], cells[0]},
		"the late part twice":       {cells[1], cells[1]},
		"the shard in one part":     whole,
		"both parts of another cut": otherCut,
		"another cut's early part":  {otherCut[0], cells[1]},
		"another cut's late part":   {cells[0], otherCut[1]},
	} {
		if _, err := r.Gather(column(rows, 0), logged); !errors.Is(err, ErrChanged) && !errors.Is(err, errMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if must(cellSource(cells[1][0])) == must(cellSource(otherCut[1][0])) {
		t.Error("a late cell does not name its cut, so only its length could give it away")
	}
}

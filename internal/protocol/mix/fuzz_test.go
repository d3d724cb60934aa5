package mix

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A stage is one position of a sound round, whose pieces the fuzzer replaces.
type stage struct {
	*Round
	input      []byte
	logged     Input
	peeled     *Peeled
	bucket     *Bucket
	replies    []byte // from downstream
	cell, back []byte
}

// stages is the same in every process. Each position has one shard.
func stages() (all [onion.Positions]stage) {
	random, dist := rand.NewChaCha8([32]byte{}), noise.Distribution{L: 1, E: 1}
	set := onion.KeySet{Round: 7}
	var secrets [onion.Positions]*Secret
	for i := range secrets {
		secrets[i] = must(NewSecret(dist, random))
		set.Offers[i] = onion.Offer{Key: secrets[i].PublicKey(), Shards: 1}
	}
	var input, replies []byte
	var key ShuffleKey
	for body := range 2 {
		o, _, _ := must(onion.NewRoute(set)).Wrap(new(core(1, body)), 0, random)
		input = append(input, o[:]...)
	}
	for i := range all {
		s := &all[i]
		s.Round, s.input = must(NewRound(i+1, set, secrets[i], dist)), input
		s.logged = logOf(s.Round, key, input)
		s.peeled = must(s.NewShard(0).Scatter(input, s.logged))
		s.cell, s.bucket = s.peeled.Cells[0], must(s.Gather(s.peeled.Cells, s.logged))
		input = s.bucket.Output[copy(key[:], s.bucket.Output):]
	}
	for i := range slices.Backward(all[:]) {
		s := &all[i]
		back := must(s.bucket.Return(replies))
		s.replies, s.back = replies, back[0]
		replies = must(s.peeled.Replies(back, must(Sources(back))))
	}
	return all
}

// fuzzPiece starts from one sound piece of each position.
func fuzzPiece(f *testing.F, sound func(stage) []byte, try func(*testing.T, stage, []byte)) {
	all := stages()
	for i, s := range all {
		f.Add(uint8(i), sound(s))
	}
	f.Fuzz(func(t *testing.T, index uint8, piece []byte) { try(t, all[index%onion.Positions], piece) })
}

// Any whole onions in the right order get one reply each, and cells whose size tells
// nothing more. Anything else is refused.
func FuzzInputShard(f *testing.F) {
	fuzzPiece(f, func(s stage) []byte { return s.input }, func(t *testing.T, s stage, input []byte) {
		input = input[:min(len(input), 16*s.inputSize())]
		n := len(input) / s.inputSize()
		valid := len(input)%s.inputSize() == 0
		if valid && s.Position > 1 {
			onions := slices.Collect(slices.Chunk(input, s.inputSize()))
			sorted := mixtest.Upstream(s.logged.UpstreamKey).Arrange(onions, 1)[0]
			if _, err := s.NewShard(0).Scatter(input, logOf(s.Round, s.logged.UpstreamKey, input)); (err == nil) != bytes.Equal(input, sorted) {
				t.Fatalf("the order of %d onions: %v", n, err)
			}
			input = sorted
			n = len(input) / s.inputSize()
		}

		logged := logOf(s.Round, s.logged.UpstreamKey, input)
		shard := s.NewShard(0)
		shard.Peel(s.input) // an earlier version of the shard must leave no trace
		p, err := shard.Scatter(input, logged)
		if (err == nil) != valid {
			t.Fatalf("%d bytes: %v", len(input), err)
		} else if err != nil {
			return
		}
		if len(p.Cells[0]) != s.CellSize(n) || !bytes.Equal(p.Cells[0], must(s.NewShard(0).Scatter(input, logged)).Cells[0]) {
			t.Fatal("the cell has the wrong size, or does not replay")
		}
		b := must(s.Gather(p.Cells, logged))
		back := must(b.Return(make([]byte, b.RepliesSize())))
		if got := must(p.Replies(back, must(Sources(back)))); len(got) != n*onion.ReplySizeAt(s.Position) {
			t.Fatalf("%d bytes of replies for %d onions", len(got), n)
		}
	})
}

func FuzzCell(f *testing.F) {
	fuzzPiece(f, func(s stage) []byte { return s.cell }, func(t *testing.T, s stage, cell []byte) {
		cells := [][]byte{cell}
		named, _ := Sources(cells)
		if _, err := s.Gather(cells, s.logged); err == nil && named[0] != s.peeled.source {
			t.Fatal("a cell of another input was gathered")
		}
		// Give the cell a record of the length that it claims, so that any length is tried.
		if named == nil {
			return
		}
		logged := Input{Shards: []Manifest{named}}
		cells[0] = slices.Clone(cell)
		putHeader(cells[0], logged.Source(0), usedSlots(cell))
		if b, err := s.Gather(cells, logged); err == nil {
			if back := must(b.Return(make([]byte, b.RepliesSize()))); len(back[0]) != s.BackCellSize(named[0].Len) {
				t.Fatal("the back cell has the wrong size")
			}
		}
	})
}

func FuzzReplyShard(f *testing.F) {
	fuzzPiece(f, func(s stage) []byte { return s.replies }, func(t *testing.T, s stage, replies []byte) {
		back, err := s.bucket.Return(replies)
		if (err == nil) != (len(replies) == len(s.replies)) {
			t.Fatalf("%d bytes in place of %d: %v", len(replies), len(s.replies), err)
		} else if err != nil {
			return
		}
		_, err = s.peeled.Replies(back, must(Sources([][]byte{s.back})))
		if (err == nil) != bytes.Equal(replies, s.replies) {
			t.Fatalf("held against the replies record: %v", err)
		}
	})
}

func FuzzBackCell(f *testing.F) {
	fuzzPiece(f, func(s stage) []byte { return s.back }, func(t *testing.T, s stage, cell []byte) {
		named, _ := Sources([][]byte{cell})
		got, err := s.peeled.Replies([][]byte{cell}, named)
		if err == nil && (len(cell) != len(s.back) || len(got) != s.peeled.source.Len*onion.ReplySizeAt(s.Position)) {
			t.Fatalf("a back cell of %d bytes gave %d bytes of replies", len(cell), len(got))
		}
	})
}

package mix

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// openShard returns a shard of n random onions, as if all of them had opened.
func openShard(r *Round, index, n int) *Shard {
	s := r.NewShard(index)
	input := make([]byte, n*r.inputSize())
	rand.Read(input)
	s.Peel(input)
	rand.Read(s.results)
	s.opened = slices.Repeat([]bool{true}, n)
	r.tag(s.tags, s.results, func(int) bool { return true })
	return s
}

// BenchmarkSteps times the steps between the transfers, for one of 30 machines with 10,000,000 clients.
func BenchmarkSteps(b *testing.B) {
	const onions, machines = 333_000, 30
	for position := 1; position <= onion.Positions; position++ {
		b.Run(fmt.Sprint("position", position), func(b *testing.B) {
			spread := newChain([3]int{1, 1, 1}).rounds[position-1]
			spread.Buckets = machines
			shard := openShard(spread, 0, onions)
			source := logOf(spread, ShuffleKey{}, shard.input).Source(0)

			collect := newChain([3]int{machines, machines, machines}).rounds[position-1]
			collect.Buckets = 1
			var cells, back [][]byte
			var logged Input
			for i := range machines {
				s := openShard(collect, i, onions/machines)
				logged.Shards = append(logged.Shards, Manifest{SourceOf(s.input, collect.inputSize())})
				cells = append(cells, must(s.scatter(s.input, logged.Source(i))).Cells[0])
				back = append(back, slices.Repeat([]byte{1}, spread.BackCellSize(onions)))
				putHeader(back[i], Source{}, 0)
			}
			replies := slices.Repeat([]byte{1}, must(collect.Gather(cells, logged)).RepliesSize())

			took := map[string][]float64{}
			timed := func(name string, step func()) { took[name] = append(took[name], nanoseconds(step)) }
			var pool arena.Pool
			for b.Loop() {
				again := *shard
				again.memory = pool.NewArena()
				collect.Memory = again.memory

				var peeled *Peeled
				var bucket *Bucket
				timed("1-scatter", func() { peeled = must(again.scatter(again.input, source)) })
				timed("2-gather", func() { bucket = must(collect.Gather(cells, logged)) })
				timed("3-return", func() { must(bucket.Return(replies)) })
				timed("4-replies", func() { must(peeled.Replies(back, must(Sources(back)))) })
				again.memory.Release()
			}
			for name, times := range took {
				b.ReportMetric(median(times)/float64(time.Millisecond), name+"-ms")
			}
		})
	}
}

package mix

import (
	"crypto/rand"
	"fmt"
	mrand "math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// The steps of the last position that touch mailboxes. The worker follows each with the jitter.
var lastSteps = [...]string{"scatter", "match", "replies"}

// A lastPosition is an honest position 3 with one shard and one bucket, whose input is already
// open. It can run its steps again and again on the same memory, with other mailboxes.
type lastPosition struct {
	round *Round
	shard *Shard
	alone []byte // the results when nobody shares a mailbox
	input Input
}

// newLastPosition makes a shard that visits the given number of mailboxes, with its noise, as
// long as nobody talks.
func newLastPosition(size int) *lastPosition {
	r := newChain([onion.Positions]int{1, 1, 1}).rounds[onion.Positions-1]
	r.counts = noise.Counts{Pairs: 25, Singles: 10}
	noiseMailboxes := int(r.counts.Pairs + r.counts.Singles)
	shard := r.NewShard(0)

	// The onions do not open. The test supplies what opening them would have given.
	input := make([]byte, (size-noiseMailboxes)*r.inputSize())
	rand.Read(input)
	shard.Peel(input)
	rand.Read(shard.results)
	shard.opened = slices.Repeat([]bool{true}, len(shard.opened))
	r.tag(shard.tags, shard.results, func(int) bool { return true })
	return &lastPosition{round: r, shard: shard, alone: slices.Clone(shard.results), input: logOf(r, ShuffleKey{}, input)}
}

// setCouples decides whether each of some couples of onions, from onion first on, shares a mailbox.
func (p *lastPosition) setCouples(first, couples int, talk bool) {
	results := p.shard.results[first*onion.CoreSize:][:2*couples*onion.CoreSize]
	copy(results, p.alone[first*onion.CoreSize:])
	for couple := range slices.Chunk(results, 2*onion.CoreSize) {
		if talk {
			copy(couple[onion.CoreSize:], couple[:onion.MailboxSize])
		}
	}
	p.round.tag(p.shard.tags[first:][:2*couples], results, func(int) bool { return true })
}

// run takes the shard through lastSteps, and returns what measure says of each.
func (p *lastPosition) run(measure func(step func()) float64) (cost [len(lastSteps)]float64) {
	shard := *p.shard
	var peeled *Peeled
	var back [][]byte
	cost[0] = measure(func() { peeled = must(shard.scatter(shard.input, p.input.Source(0))) })
	cost[1] = measure(func() { back = must(must(p.round.Gather(peeled.Cells, p.input)).Return(nil)) })
	cost[2] = measure(func() { must(peeled.Answer(back)) })
	return cost
}

func bytesAllocated(step func()) float64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	step()
	runtime.ReadMemStats(&after)
	return float64(after.TotalAlloc - before.TotalAlloc)
}

func skipIfRacing(t *testing.T) {
	if bubble.Racing {
		t.Skip("under the race detector, runs of the same input differ by a few bytes")
	}
}

// leastAllocated leaves out what the runtime happens to allocate meanwhile.
func (p *lastPosition) leastAllocated() [len(lastSteps)]float64 {
	least := p.run(bytesAllocated)
	for range 10 {
		for step, bytes := range p.run(bytesAllocated) {
			least[step] = min(least[step], bytes)
		}
	}
	return least
}

// A table that is sized by a secret count changes its size, and so the step's time by as much as
// a millisecond, when one pair takes that count past a threshold. Position 2 can add onions of
// its own until the count is at the threshold.
func TestNoSizeDependsOnWhoSharesAMailbox(t *testing.T) {
	effort.SkipUnlessFull(t)
	skipIfRacing(t)
	for _, size := range []int{1023, 1024, 1025, 1500, 4096} {
		p := newLastPosition(size)
		apart := p.leastAllocated()
		for _, couples := range []int{1, 400} {
			p.setCouples(0, couples, true)
			if talking := p.leastAllocated(); talking != apart {
				t.Errorf("%d mailboxes: steps %v allocate %v bytes, but %v with %d pairs", size, lastSteps, apart, talking, couples)
			}
		}
	}
}

// How full a bucket's cells are is secret too.
func TestNoSizeDependsOnHowFullACellIs(t *testing.T) {
	skipIfRacing(t)
	p := newLastPosition(1024)
	full := p.leastAllocated()[1]
	p.shard.opened[0] = false
	if lessFull := p.leastAllocated()[1]; lessFull != full {
		t.Errorf("a bucket allocates %v bytes, but %v with one more onion in a cell of the same size", lessFull, full)
	}
}

func nanoseconds(step func()) float64 {
	start := time.Now()
	step()
	return float64(time.Since(start))
}

// pairEffects times each step with and without pairs, in random order. It returns each step's
// median time, the median effect of one pair, and half the width of its 95% interval.
func (p *lastPosition) pairEffects(couples int, duration time.Duration) (took, effect, margin [len(lastSteps)]float64) {
	var times, differences [len(lastSteps)][]float64
	for until := time.Now().Add(duration); time.Now().Before(until); {
		var cost [2][len(lastSteps)]float64
		first := mrand.N(len(p.shard.tags) - 2*couples) // tags are new in every round
		for _, talk := range mrand.Perm(2) {
			p.setCouples(first, couples, talk == 1)
			runtime.GC()
			cost[talk] = p.run(nanoseconds)
		}
		p.setCouples(first, couples, false)
		for step := range lastSteps {
			times[step] = append(times[step], cost[0][step])
			differences[step] = append(differences[step], (cost[1][step]-cost[0][step])/float64(couples))
		}
	}

	for step, d := range differences {
		took[step] = median(times[step])
		effect[step], margin[step] = medianAndMargin(d)
	}
	return took, effect, margin
}

// How much does one pair change the time of each of the last position's steps? With one pair,
// the measurement finds thresholds, but at the larger sizes it resolves only microseconds. With
// many pairs it resolves the average effect of one. The sizes include powers of two.
func TestLeakOfOnePair(t *testing.T) {
	sizes := []int{128, 256, 1000, 1 << 10, 1<<10 + 1, 1 << 12, 1 << 14, 43_000, 1 << 16, 1<<16 + 1, 175_000, 1 << 18}
	each := time.Until(measuring(t)) / time.Duration(2*len(sizes))
	for _, size := range sizes {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			p := newLastPosition(size)
			for _, couples := range []int{1, size / 8} {
				took, effect, margin := p.pairEffects(couples, each)
				for step, name := range lastSteps {
					t.Logf("%5d pairs: %-8s takes %6.0f µs; a pair adds %+8.0f ± %6.0f ns",
						couples, name, took[step]/1000, effect[step], margin[step])
				}
			}
		})
	}
}

package mix

import (
	"crypto/rand"
	"flag"
	"fmt"
	"math"
	mrand "math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// These are measurements, not checks: they time the mix as an adversary would, and
// print what it learns. docs/privacy.md has the results.
//
//	go test ./internal/protocol/mix -run Leak -v -cpu 1 -timeout 0 -leak 10m
var leakFor = flag.Duration("leak", 0, "how long to run each timing measurement; they are skipped if zero")

const (
	leakShards = 60
	leakLooks  = 5 // how many times the adversary times each bucket
)

// A placement is how many times the adversary puts each target onion in the input.
type placement struct {
	name             string
	shards, perShard int
	only             part // the part that has the targets
}

// placements lists the worst that the rules allow at a position, and two that they
// forbid, to show that the measurement can see a leak.
func placements(position int) []placement {
	allowed := placement{"allowed: once", 1, 1, wholeShard}
	if position == 1 {
		allowed = placement{"allowed: 60 times in its assigned shard", 1, 60, wholeShard}
	}
	all := []placement{{"forbidden: in all 60 shards", leakShards, 1, wholeShard}, {"forbidden: in two shards", 2, 1, wholeShard}, allowed}
	if position == 1 {
		all = append(all, placement{"allowed: alone in the early part", 1, 60, earlyPart}, placement{"allowed: alone in the late part", 1, 60, latePart})
	}
	return all
}

// A scattered round is ready to be gathered.
type scattered struct {
	cells  [][][]byte
	logged Input
}

// scatterTargets drops everyone but the targets. It deals the shards without
// Scatter's checks, since those would refuse the forbidden placements. The targets name shard 0, so every shard opens as that one.
func scatterTargets(r *Round, noiseOnly []*Shard, targets [][]byte, p placement) (s scattered) {
	inputs := make([][]byte, leakShards)
	for _, o := range targets {
		assigned := mixtest.Upstream{}.ShardOf(o, leakShards)
		for k := range p.shards {
			i := (assigned + k) % leakShards
			inputs[i] = append(inputs[i], slices.Repeat(o, p.perShard)...)
		}
	}
	s.logged = logOf(r, ShuffleKey{}, inputs...)
	var early Manifest
	for i := 0; i < leakShards && p.only != wholeShard; i++ {
		early = append(early, SourceOf(map[part][]byte{earlyPart: inputs[i]}[p.only], onion.Size))
	}
	s.logged.Early = early.Digest()

	var late [][][]byte
	for i, made := range noiseOnly {
		shard := &Shard{round: r, index: i, opener: noiseOnly[0].opener, Digester: new(Digester), noise: made.noise, noiseTags: made.noiseTags}
		if early != nil {
			s.cells = append(s.cells, must(shard.ScatterEarly(inputs[i], early)))
		}
		late = append(late, must(shard.scatter(inputs[i], s.logged.Source(i))).Cells)
	}
	s.cells = append(s.cells, late...)
	return s
}

func noiseShards(r *Round) (shards []*Shard) {
	for i := range leakShards {
		shards = append(shards, r.NewShard(i))
	}
	return shards
}

// timeBuckets returns the least time that each bucket of each round took to gather.
func timeBuckets(r *Round, rounds []scattered) (took [][leakShards]float64, outputs [leakShards][]byte) {
	took = make([][leakShards]float64, len(rounds))
	received := make([][]byte, 2*leakShards)
	for range leakLooks {
		runtime.GC()
		for _, at := range mrand.Perm(len(rounds) * leakShards) {
			k, j := at/leakShards, at%leakShards
			for i, cell := range column(rounds[k].cells, j) {
				received[i] = append(received[i][:0], cell...)
			}
			start := time.Now()
			bucket := must(r.Gather(received[:len(rounds[k].cells)], rounds[k].logged))
			if d := float64(time.Since(start)); took[k][j] == 0 || d < took[k][j] {
				took[k][j] = d
			}
			outputs[j] = bucket.Output
		}
	}
	return took, outputs
}

// leakRound has an honest position, and the later positions' private key.
func leakRound(position int, dist noise.Distribution) (*Round, *onion.PrivateKey) {
	secret := must(NewSecret(dist, rand.Reader))
	corrupt := new(onion.PrivateKey)
	rand.Read(corrupt[:])
	set := onion.KeySet{Round: 7}
	for i := range set.Offers {
		set.Offers[i] = onion.Offer{Key: corrupt.Public(), Shards: leakShards}
	}
	set.Offers[position-1].Key = secret.PublicKey()
	return must(NewRound(position, set, secret, dist)), corrupt
}

// A bucketView is what the adversary knows of one round's buckets.
type bucketView struct {
	talking        bool // only to score the statistic, which never sees it
	onions, paired [leakShards]float64
	took           [][leakShards]float64 // by placement
}

func observeRound(position int, dist noise.Distribution) (v bucketView) {
	r, corrupt := leakRound(position, dist)
	v.talking = mrand.N(2) == 1
	var cores [2]onion.Core
	rand.Read(cores[0][:])
	rand.Read(cores[1][:])
	if v.talking {
		copy(cores[1][:], cores[0][:onion.MailboxSize])
	}
	c := chain{route: r.route}
	alice, _ := c.wrapAt(position, cores[0])
	bob, _ := c.wrapAt(position, cores[1])

	made := noiseShards(r)
	var rounds []scattered
	for _, p := range placements(position) {
		rounds = append(rounds, scatterTargets(r, made, [][]byte{alice, bob}, p))
	}
	var outputs [leakShards][]byte
	v.took, outputs = timeBuckets(r, rounds)

	// The later positions open the output, and count each bucket's onions that have a partner.
	visits := map[[onion.MailboxSize]byte][]int{}
	for j, output := range outputs {
		onions := output[OutputHeaderSize:]
		n := len(onions) / r.resultSize()
		for p := position + 1; p <= onion.Positions; p++ {
			inner := make([]byte, n*onion.SizeAt(p+1))
			must(r.route.Opener(p, corrupt)).OpenBatch(inner, onions, make([]onion.ReplyKey, n), slices.Repeat([]bool{true}, n))
			onions = inner
		}
		v.onions[j] = float64(n)
		for core := range slices.Chunk(onions, onion.CoreSize) {
			mailbox := [onion.MailboxSize]byte(core)
			visits[mailbox] = append(visits[mailbox], j)
		}
	}
	for mailbox, buckets := range visits {
		if len(buckets) == 2 && mailbox != r.board {
			v.paired[buckets[0]]++
			v.paired[buckets[1]]++
		}
	}
	return v
}

// score is high if the buckets that were slow for their length hold more paired
// onions than their share. slope is how a bucket's time grows with its length.
func (v bucketView) score(placement int, slope float64) (score float64) {
	meanOnions, _ := meanAndDeviation(v.onions[:])
	meanPaired, _ := meanAndDeviation(v.paired[:])
	share := meanPaired / meanOnions

	var excess, weights [leakShards]float64
	typical := median(v.took[placement][:])
	for j, took := range v.took[placement] {
		excess[j] = took/typical - slope*(v.onions[j]/meanOnions-1)
	}
	sorted := slices.Sorted(slices.Values(excess[:]))
	for j := range weights {
		rank, _ := slices.BinarySearch(sorted, excess[j])
		weights[j] = math.Pow(float64(rank)/(leakShards-1), 6)
	}
	meanWeight, _ := meanAndDeviation(weights[:])
	for j, weight := range weights {
		score += (weight - meanWeight) * (v.paired[j] - share*v.onions[j])
	}
	return score / math.Sqrt(meanOnions*share*(1-share))
}

// fitSlope regresses buckets' relative times on their relative lengths.
func fitSlope(views []bucketView, placement int) float64 {
	var xy, xx float64
	for _, v := range views {
		meanOnions, _ := meanAndDeviation(v.onions[:])
		typical := median(v.took[placement][:])
		for j, took := range v.took[placement] {
			x := v.onions[j]/meanOnions - 1
			xy += x * (min(took/typical, 2) - 1)
			xx += x * x
		}
	}
	return xy / xx
}

func median(x []float64) float64 { return slices.Sorted(slices.Values(x))[len(x)/2] }

// medianAndMargin also returns half the width of the median's 95% interval.
func medianAndMargin(x []float64) (middle, margin float64) {
	x = slices.Sorted(slices.Values(x))
	reach := min(int(math.Sqrt(float64(len(x)))), (len(x)-1)/2)
	return median(x), (x[len(x)/2+reach] - x[len(x)/2-reach]) / 2
}

func meanAndDeviation(x []float64) (mean, deviation float64) {
	for _, v := range x {
		mean += v / float64(len(x))
	}
	for _, v := range x {
		deviation += (v - mean) * (v - mean) / float64(len(x))
	}
	return mean, math.Sqrt(deviation)
}

func measuring(t *testing.T) (until time.Time) {
	if *leakFor == 0 {
		t.Skip("a measurement; run it with -leak")
	}
	percent := debug.SetGCPercent(-1)
	t.Cleanup(func() { debug.SetGCPercent(percent) })
	return time.Now().Add(*leakFor)
}

// Do the buckets' times, with what the later positions see in them, tell whether
// Alice and Bob talk?
func TestLeakOfBucketTimes(t *testing.T) {
	for position := 1; position < onion.Positions; position++ {
		t.Run(fmt.Sprint("position", position), func(t *testing.T) {
			dist := must(noise.ForMean(3000))
			var views []bucketView
			for until := measuring(t); time.Now().Before(until); {
				views = append(views, observeRound(position, dist))
			}

			t.Logf("%d rounds; the noise itself lets through %.4f standard deviations a round", len(views), math.Sqrt(42)/float64(dist.L))
			for k, p := range placements(position) {
				slope := fitSlope(views, k)
				scores := map[bool][]float64{}
				for _, v := range views {
					scores[v.talking] = append(scores[v.talking], v.score(k, slope))
				}
				talking, deviation := meanAndDeviation(scores[true])
				apart, _ := meanAndDeviation(scores[false])
				shift := (talking - apart) / deviation
				standardError := math.Sqrt(1/float64(len(scores[true])) + 1/float64(len(scores[false])))
				t.Logf("%-38s %+.4f ± %.4f standard deviations a round (z = %.1f)", p.name, shift, 2*standardError, shift/standardError)
			}
		})
	}
}

// Does the time of either part's scatter tell whether Alice, alone in it, went to its fullest cell or to its emptiest?
// Run it with several processors too, since they share out the cells.
func TestLeakOfScatterTimes(t *testing.T) {
	until := measuring(t)
	differences := map[part][]float64{}
	for time.Now().Before(until) {
		r, _ := leakRound(1, must(noise.ForMean(300_000)))
		r.Memory = new(arena.Pool).NewArena()
		s := openShard(r, 0, 1)
		runtime.GC()

		for _, p := range []part{earlyPart, latePart} {
			var used []int
			for _, cell := range must(s.distribute(p, Source{})) {
				used = append(used, usedSlots(cell))
			}
			buckets := [...]int{slices.Index(used, slices.Min(used)), slices.Index(used, slices.Max(used))}

			for range 50 {
				var took [2]float64
				for _, k := range mrand.Perm(2) {
					for s.tags[0].bucket(r.Buckets) != buckets[k] {
						s.tags[0].hi = mrand.Uint64()
					}
					var cells [][]byte
					took[k] = nanoseconds(func() { cells = must(s.distribute(p, Source{})) })
					for j := range cells {
						arena.Free(r.Memory, &cells[j])
					}
				}
				differences[p] = append(differences[p], took[1]-took[0])
			}
		}
	}

	for p, name := range map[part]string{earlyPart: "early", latePart: "late"} {
		effect, margin := medianAndMargin(differences[p])
		t.Logf("%-5s part, %d trials: the fullest cell adds %+.0f ± %.0f ns", name, len(differences[p]), effect, margin)
	}
}

// How much longer does the last position take to match a bucket if two onions in it
// share a mailbox? One noise pair costs the same as a pair that is in the input once.
func TestLeakOfMatchTimes(t *testing.T) {
	const couples = 20 * leakShards // many in each bucket, to resolve the effect of one
	until := measuring(t)
	all := placements(onion.Positions)
	extra := make([][]float64, len(all))
	for time.Now().Before(until) {
		r, _ := leakRound(onion.Positions, must(noise.ForMean(300_000)))
		c := chain{route: r.route}
		var talking, apart [][]byte
		for range couples {
			// Both stories put two onions in one bucket, so its length is the same.
			alice := randomCore()
			bob := randomCore()
			for bucketOf(r, bob) != bucketOf(r, alice) {
				bob = randomCore()
			}
			hers, _ := c.wrapAt(onion.Positions, alice)
			his, _ := c.wrapAt(onion.Positions, bob)
			apart = append(apart, hers, his)
			copy(bob[:], alice[:onion.MailboxSize])
			his, _ = c.wrapAt(onion.Positions, bob)
			talking = append(talking, hers, his)
		}

		made := noiseShards(r)
		for k, p := range all {
			took, _ := timeBuckets(r, []scattered{scatterTargets(r, made, talking, p), scatterTargets(r, made, apart, p)})
			for j := range leakShards {
				extra[k] = append(extra[k], (took[0][j]-took[1][j])*leakShards/couples)
			}
		}
	}
	for k, p := range all {
		mean, deviation := meanAndDeviation(extra[k])
		t.Logf("%-28s a pair adds %+.0f ± %.0f ns (%d buckets)", p.name, mean, 2*deviation/math.Sqrt(float64(len(extra[k]))), len(extra[k]))
	}
}

func randomCore() (core onion.Core) {
	rand.Read(core[:])
	return core
}

func bucketOf(r *Round, core onion.Core) int {
	var tags [1]tag
	r.tag(tags[:], core[:], func(int) bool { return true })
	return tags[0].bucket(r.Buckets)
}

// The adversary repeats a tag of its own. Does the sort take longer if Alice's is next to it?
func TestLeakOfRepeatedTags(t *testing.T) {
	const repeats, others = 280_000, 5000
	until := measuring(t)
	repeated := tag{mrand.Uint64(), mrand.Uint64()}
	entries := slices.Repeat([]entry{{tag: repeated}}, 1+repeats)
	for range others {
		entries = append(entries, entry{tag: tag{mrand.Uint64(), mrand.Uint64()}})
	}
	for k := range entries {
		entries[k].index = int32(k)
	}

	var took [2][]float64
	for time.Now().Before(until) {
		for _, k := range mrand.Perm(len(took)) {
			input := slices.Clone(entries)
			input[0].tag = tag{repeated.hi + [...]uint64{1 << 63, 1 << 30}[k], mrand.Uint64()}
			runtime.GC()
			start := time.Now()
			sortByTag(nil, input)
			took[k] = append(took[k], float64(time.Since(start).Microseconds()))
		}
	}
	t.Logf("%d sorts each: %.0f µs with her tag far away, %.0f µs with it next door", len(took[0]), median(took[0]), median(took[1]))
}

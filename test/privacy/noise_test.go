package privacy

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/oracle"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A census is how many mailboxes had one access, two, and more; and apart
// from those, how many knocks there were.
type census struct{ singles, pairs, crowds, knocks int }

func (c census) total() int { return c.singles + 2*c.pairs + c.knocks }

func (c *census) add(accesses int) {
	switch accesses {
	case 1:
		c.singles++
	case 2:
		c.pairs++
	default:
		c.crowds++
	}
}

// noiseAmong counts the mailboxes that the honest position adds to a crowd's.
func (tr *trial) noiseAmong(c crowd, name ...any) (n census) {
	random := seeded(name...)
	inputs := tr.deal(c.cores(tr.route, random), random)
	if tr.mixer.Last() {
		p := tr.forward(inputs)
		for _, accesses := range p.matched() {
			n.add(accesses)
		}
		for _, bucket := range p.buckets {
			n.knocks += len(bucket.Board) / onion.BoxSize
		}
	} else {
		for _, mailbox := range tr.unwrap(tr.output(inputs)) {
			if tr.onBoard(mailbox[0]) {
				n.knocks = len(mailbox)
			} else {
				n.add(len(mailbox))
			}
		}
	}
	n.singles -= c.idle
	n.pairs -= c.pairs
	n.knocks -= c.knocks
	return n
}

// matched counts the accesses to each mailbox but the board at the last position.
// That noise never leaves it, so this alone reads cells, as the worker that matches does.
func (p pass) matched() map[string]int {
	const header, tag, slot, knockMark = sha256.Size + 4 + 4, 16, 16 + onion.BodySize + 1, 2
	accesses := map[string]int{}
	for _, peeled := range p.peeled {
		for _, cell := range peeled.Cells {
			for k := range int(binary.BigEndian.Uint32(cell[header-4:])) {
				if s := cell[header+k*slot:][:slot]; s[slot-1] != knockMark {
					accesses[string(s[:tag])]++
				}
			}
		}
	}
	return accesses
}

// samplerCDF is the sampler's cumulative distribution on 0 to n, derived from its
// definition: three of the seven distinct integers lie below the median, and three
// above.
func samplerCDF(n, k int) (p float64) {
	for x := range k + 1 {
		p += math.Exp(logChoose(x+3, 3) + logChoose(n-x+3, 3) - logChoose(n+7, 7))
	}
	return p
}

// addDraw tallies one round's noise against the distribution. The pairs, the knocks
// and the extra singles are independent samples, from 0 to L, K and E.
func (y tally) addDraw(t *testing.T, distribution noise.Distribution, n census) {
	extra := n.total() - distribution.Min()
	if n.crowds != 0 || n.pairs < 0 || n.pairs > distribution.L || n.knocks < 0 || n.knocks > distribution.K || extra < 0 || extra > distribution.E {
		t.Fatalf("the distribution %+v cannot draw %+v", distribution, n)
	}
	for p := range distribution.L + 1 {
		few := samplerCDF(distribution.L, p)
		for k := range distribution.K + 1 {
			for e := range distribution.E + 1 {
				if p < distribution.L || k < distribution.K || e < distribution.E {
					y.add(n.pairs <= p && n.knocks <= k && extra <= e, few*samplerCDF(distribution.K, k)*samplerCDF(distribution.E, e),
						"at most %d pairs, %d knocks and %d extra singles", p, k, e)
				}
			}
		}
	}
}

var loads = []crowd{{}, {idle: 1}, {idle: 12}, {pairs: 6}}

// Promise: the noise that is visible at the mailboxes follows its distribution at
// every load. Rounds are cheapest at the last position, so it gets the most samples.
// The next test shows that the other two positions add the same counts.
func TestNoiseFollowsItsDistribution(t *testing.T) {
	takesManySamples(t)
	eachHonest(t, onion.Positions, func(t *testing.T, honest int) {
		random, y := seeded(t.Name()), tally{}
		for round := range []int{samples(150), samples(250), 3000}[honest-1] {
			tr := newTrial(honest, 3, leastNoise, nt.Must(mix.NewSecret(leastNoise, random)))
			load := crowd{}
			if honest < onion.Positions || round%5 == 0 {
				load = loads[round%len(loads)]
			}
			y.addDraw(t, leastNoise, tr.noiseAmong(load, t.Name(), round))
		}
		y.check(t)
	})
}

// Promise: noise is independent of load. A secret is drawn before any client sends,
// and it gives the same counts whoever sends, at any position and in any number of
// shards. This test is deterministic.
func TestNoiseIsFixedByTheSecretAlone(t *testing.T) {
	effort.SkipUnlessFull(t)
	eachHonest(t, onion.Positions, func(t *testing.T, honest int) {
		random := seeded(t.Name())
		for round := range samples(5) {
			secret := nt.Must(mix.NewSecret(leastNoise, random))
			want := newTrial(onion.Positions, 3, leastNoise, secret).noiseAmong(crowd{})
			if err := oracle.Noise(leastNoise, noise.MinMean, 1, oracle.Input{}, want.total()); err != nil {
				t.Fatalf("with no clients: %v", err)
			}
			for k, load := range append([]crowd{{idle: 100, pairs: 100}}, loads...) {
				tr := newTrial(honest, 1+(round+k)%7, leastNoise, secret)
				if got := tr.noiseAmong(load, t.Name(), round, k); got != want {
					t.Errorf("among %+v the noise is %+v; with no clients, at the last position, it is %+v", load, got, want)
				}
			}
		}
	})
}

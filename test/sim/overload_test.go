package sim

// With flags, these tests measure other overloads:
//
//	go test ./test/sim -tags full -run Overload -v -loads 1,1.25,1.5,2,3,10   # a sweep, which checks only safety
//	go test ./test/sim -tags full -run Overload -v -loads 2 -cold             # the shortage is there from the start

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

var (
	loads        = flag.String("loads", "", "the multiples of what the machines can carry, for the tests of overload")
	coldStart    = flag.Bool("cold", false, "the clients in the tests of overload have no tickets when it begins")
	crowdSize    = flag.Int("crowd", 900, "the simulated clients in the tests of overload")
	shortageEnds = flag.Int("recovery", 0, "the rounds that the tests of overload run after the shortage")
)

const (
	// A shortage begins after a calm round's outcomes have left, and before the next one's uploads.
	firstShort   = firstCharged + 1
	shortageFrom = firstCharged*period + 13*time.Second
	shortRounds  = 6
	fullMachine  = 333_000 // the clients of each of thirty machines, out of ten million
	forever      = 1000 * period
)

// Each gateway has cores of its own, which carry all clients at a load of 1.
func TestBugGatewaysCarryWhatFitsInAnOverload(t *testing.T) {
	const enoughCores = 0.7
	testOverload(t, "3,10", func(c *crowd, load float64) fault {
		c.budget.gatewayCores = c.budget.cores
		return fault{what: "throttle", factor: load * c.budget.cores / enoughCores}
	})
}

// Position 1's links carry all clients at a load of 1. The paces fit those links, and the cores are no limit.
func TestBugLinksCarryWhatFitsInAnOverload(t *testing.T) {
	const enoughMbit = 525
	testOverload(t, "10", func(c *crowd, load float64) fault {
		c.budget.cores = 8
		c.budget.paceDatagrams = 50_000
		c.budget.paceWrites = 5_300
		return fault{what: "narrow", factor: load * c.budget.mbit / enoughMbit}
	})
}

// testOverload applies a shortage to every gateway's machine. A load of 10 misses the targets widely in every run.
// A load of 3 must keep those on time. It meets the one on the share in about one run of five, so it has a lower limit.
func testOverload(t *testing.T, usualLoads string, shortage func(c *crowd, load float64) fault) {
	eachLoad(t, usualLoads, func(t *testing.T, load float64) {
		c := newShortCrowd()
		if *coldStart {
			c.visit = func(int) (first, last int) { return firstShort, c.rounds }
			c.budget.from = (firstShort - 2) * period // as the first client arrives
		}
		f := shortage(&c, load)
		f.at = shortageFrom
		f.until = forever
		if *coldStart {
			f.at = c.budget.from
		}
		if *shortageEnds > 0 {
			f.until = shortageFrom + shortRounds*period
		}
		for k := range c.machines[0] {
			f.who = append(f.who, netconf.ID{Position: 1, Role: netconf.Gateway, Index: k})
		}
		c.faults = []fault{f}

		rounds := c.run(t)[firstShort:][:shortRounds]
		missed := checkOverload(rounds, load)
		if *loads != "" {
			t.Log("limits that were missed:", missed)
			return
		}
		if load > 3 {
			knownbug.FailsWith(t, missed)
			return
		}
		t.Log("limits that were missed:", missed)
		if slices.ContainsFunc(rounds, figures.keepsClientsWaiting) {
			t.Error("a round aborted, or kept a reply for over two periods, or an outcome for over four")
		}
		if share := meanShare(rounds[3:]); share < 1.0/3/load {
			t.Errorf("from the fourth round on, %.0f%% got in, which is under a third of what fits", 100*share)
		}
	})
}

func meanShare(rounds []figures) (mean float64) {
	for _, f := range rounds {
		mean += f.share() / float64(len(rounds))
	}
	return mean
}

// eachLoad runs a test for each of its usual loads, or for those of the flag.
func eachLoad(t *testing.T, usualLoads string, test func(t *testing.T, load float64)) {
	skipLargeCrowd(t)
	for name := range strings.SplitSeq(cmp.Or(*loads, usualLoads), ",") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load, err := strconv.ParseFloat(name, 64)
			if err != nil {
				t.Fatal(err)
			}
			test(t, load)
		})
	}
}

// newShortCrowd returns a crowd that lasts through a shortage, and waits for its outcomes.
func newShortCrowd() crowd {
	c := newCrowd(3, *crowdSize, fullMachine)
	c.rounds = firstShort + shortRounds - 1 + *shortageEnds
	c.linger = 4
	return c
}

// skipLargeCrowd leaves the race detector to TestABudgetChargesACalmRound, since it makes a crowd ten times slower.
func skipLargeCrowd(t *testing.T) {
	effort.SkipUnlessFull(t)
	if effort.Racing {
		t.Skip("it would take minutes with the race detector")
	}
}

// checkOverload holds the rounds of a shortage to the targets for a load of up to 3.
func checkOverload(rounds []figures, load float64) error {
	var missed []error
	for k, f := range rounds {
		miss := func(what string) { missed = append(missed, fmt.Errorf("round %d %s", f.round, what)) }
		if k >= 2 && !f.committed {
			miss("aborted")
		}
		if f.unanswered > 0 || f.latency > 2*period {
			miss("kept a reply for over two periods")
		}
		if f.untold > 0 || f.slowest > 4*period {
			miss("kept an outcome for over four periods")
		}
		if k >= 3 && (f.share() < 2.0/3/load || f.late(15*time.Second)) {
			miss("did not carry two thirds of what fits within 15 s")
		}
	}
	return errors.Join(missed...)
}

package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// runRounds uploads two thirds of the way through each.
func (c *realClient) runRounds(n int) {
	for range n {
		c.runRound(c.net.RoundAt(c.now())+1, period*2/3)
	}
}

// docs/scripts.md: clockWrong is true if, "according to the gateways, this machine's clock has been
// wrong for two and a half rounds". The clock jumps while the line runs. Either the line gets replies
// again, or the user must be told why it does not.
func TestAClockThatCostsEveryRoundIsReported(t *testing.T) {
	effort.SkipUnlessFull(t)
	var unreported []time.Duration
	for jump := -3 * period; jump <= 4*period; jump += 3 * time.Second {
		withFixture(t, 1, 1000, func(f *fixture) {
			c := f.newRealClient(f.start(0))
			if c.runRounds(5); len(c.latency) == 0 {
				t.Fatal("a correct clock got no reply")
			}

			c.runUntil(f.net.Opens(f.net.RoundAt(time.Now()) + 1).Add(period / 6))
			c.ahead = jump
			c.runRounds(5)
			clear(c.latency)
			c.runRounds(10)
			if len(c.latency) == 0 && !c.machine.Status(c.now()).ClockWrong {
				unreported = append(unreported, jump)
			}
		})
	}
	if len(unreported) > 0 {
		t.Errorf("these jumps of the clock cost every round, and are not reported: %v", unreported)
	}
}

package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A NAT must not delay an outcome, whether or not the first copy is lost, and must cost no
// datagram beyond the upload and the hedged claim.
func TestANATDelaysNoOutcome(t *testing.T) {
	effort.SkipUnlessFull(t)
	const earliest, latest = period * 50 / 100, period * 85 / 100 // of a line's uploads
	for _, timeout := range []time.Duration{0, 30 * time.Second, 20 * time.Second} {
		for _, offset := range []time.Duration{earliest, latest} {
			for _, slower := range []time.Duration{0, 3500 * time.Millisecond} {
				for _, lossy := range []bool{false, true} {
					name := fmt.Sprintf("timeout=%v,upload=%v,commit=%v,lossy=%v", timeout, offset, commitTime+slower, lossy)
					t.Run(name, func(t *testing.T) {
						withFixture(t, 2, 1000, func(f *fixture) {
							f.slower = slower
							testNAT(f, timeout, offset, lossy)
						})
					})
				}
			}
		}
	}
}

func testNAT(f *fixture, timeout, offset time.Duration, lossy bool) {
	c := f.newRealClient(f.start(0), f.start(1))
	c.lossy = lossy
	c.nat.timeout = timeout

	const first, last = 1, 8
	for round := uint64(1); round <= last+1; round++ {
		c.runRound(round, offset)
		if round == first {
			c.sent = 0
		}
	}

	var worst time.Duration
	for round := uint64(first); round <= last; round++ {
		if c.latency[round] == 0 {
			f.Fatalf("round %d got no reply", round)
		}
		worst = max(worst, c.latency[round]-commitTime-f.slower)
	}
	sent := float64(c.sent) / (last - first + 1)
	f.Logf("at most %v late; %.2f datagrams in each round", worst, sent)

	if worst > 300*time.Millisecond {
		f.Errorf("an outcome came %v after its round had committed", worst)
	}
	if sent > 2 {
		f.Errorf("the client sent %.2f datagrams in each round", sent)
	}
}

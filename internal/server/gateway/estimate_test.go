package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A model is a gateway whose clients all together take one core on average.
type model struct {
	estimate estimate
	// peak is the part of that work which has to be done in the window for uploads. The higher it is, the sooner they wait.
	peak   float64
	shares []uint8 // of each round so far, and of the next two
}

const (
	modelPeriod  = 30 * time.Second
	modelEnough  = 20 // cores
	modelClients = 100_000
	// uploadWindow is the part of the period in which first uploads come.
	uploadWindow = 0.35
)

func newModel(peak float64) *model {
	return &model{peak: peak, shares: slices.Repeat([]uint8{wire.Everybody}, ticket.BlockRounds+1)}
}

// run plays rounds with so many cores. It returns the mean part of the clients that took part in the last eight,
// and the longest wait in those.
func (m *model) run(rounds int, cores float64) (goodput float64, worst time.Duration) {
	const fixed, silent = 0.03, 0.07 // the cost without any client, and of one that is silent
	for left := rounds; left > 0; left-- {
		recent := m.shares[len(m.shares)-ticket.BlockRounds-1 : len(m.shares)-1]
		share := recent[len(recent)-1]
		var present float64
		for _, earlier := range recent {
			present += fraction(min(earlier, share)) / ticket.BlockRounds
		}

		work := fixed + silent + (1-fixed-silent)*present
		lag := time.Duration(max(m.peak*present/cores-uploadWindow, 0) * float64(modelPeriod))
		seen := measurement{share: share, used: min(work, cores), cores: cores, probed: cores, enough: modelEnough}
		seen.peak = min(2*m.peak*present, cores)
		seen.taken = int(modelClients * min(present, cores/2/m.peak))
		if lag > modelPeriod*15/100 {
			seen.strain = fellShort
		} else if lag > behindAfter {
			seen.strain = stretched
		}
		m.estimate.probed(cores, modelEnough)
		m.estimate.update(seen)
		m.shares = append(m.shares, m.estimate.share(modelEnough))

		if left <= 8 {
			goodput += present / 8
			worst = max(worst, lag)
		}
	}
	return goodput, worst
}

func TestTheEstimateSettlesJustBelowWhatMakesUploadsWait(t *testing.T) {
	for _, peak := range []float64{0.45, 0.6, 0.9} {
		for _, cores := range []float64{1, 2.0 / 3, 1.0 / 3} {
			m := newModel(peak)
			m.run(4, 10)
			goodput, lag := m.run(24, cores)
			most := min(uploadWindow*cores/peak, (0.85*cores-0.1)/0.9)
			if goodput < 0.85*most || lag > 2*tolerableLag(modelPeriod) {
				t.Errorf("peak %v, %.2f cores: %.2f of the clients took part, of %.2f, and waited %v", peak, cores, goodput, most, lag)
			}

			m.run(2, 10)
			if share := m.shares[len(m.shares)-1]; share != wire.Everybody {
				t.Errorf("peak %v, %.2f cores: two rounds after the overload, the share is %d", peak, cores, share)
			}
		}
	}
}

// It has never seen a round without queues, so it does not know what a client costs.
func TestAGatewayThatStartsOverloadedFindsItsShare(t *testing.T) {
	goodput, lag := newModel(0.45).run(24, 1.0/3)
	if goodput < 0.15 || lag > 2*tolerableLag(modelPeriod) {
		t.Errorf("%.2f of the clients took part, and waited %v", goodput, lag)
	}
}

// Strangers take all the processor time, and keep uploads waiting for ever.
func TestAFloodCannotPushTheEstimateBelowItsFloor(t *testing.T) {
	var e estimate
	for range 100 {
		e.update(measurement{share: e.share(modelEnough), strain: fellShort, used: 10, cores: 10, probed: 10, enough: modelEnough})
		if share := e.share(modelEnough); fraction(share) < 0.5 {
			t.Fatalf("with half the cores that its quota needs, the share is %d", share)
		}
	}
}

// All clients make their handshakes when a gateway starts. That is no reason to shed any, however long it keeps uploads waiting.
func TestHandshakesAreNotTakenForWhatClientsCost(t *testing.T) {
	var e estimate
	storm := measurement{share: wire.Everybody, strain: fellShort, taken: 1000, handshakes: modelClients, used: 5, cores: 5, probed: 5, enough: modelEnough}
	e.update(storm)
	if share := e.share(modelEnough); share != wire.Everybody {
		t.Errorf("after the handshakes, the share is %d", share)
	}

	for range arrivalRounds {
		e.update(storm)
	}
	if e.share(modelEnough) == wire.Everybody {
		t.Error("handshakes that never end hid an overload")
	}
}

// The rounds that the gateway measured had hardly any clients.
func TestAGatewayThatWasIdleFindsItsShare(t *testing.T) {
	m := newModel(0.45)
	for range 4 {
		m.estimate.update(measurement{share: wire.Everybody, used: 0.001, enough: modelEnough})
	}
	if goodput, lag := m.run(32, 1.0/3); goodput < 0.15 || lag > 2*tolerableLag(modelPeriod) {
		t.Errorf("%.2f of the clients took part, and waited %v", goodput, lag)
	}
}

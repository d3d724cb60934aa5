package overload

import (
	"math"
	"testing"
	"time"
)

// A gateway's clients all together take one core on average.
type gateway struct {
	Controller
	// peak is the part of that work which has to be done in the window for uploads. The higher it is, the sooner they wait.
	peak    float64
	crowd   float64 // as a multiple of the usual clients
	present float64
}

const (
	period       = 30 * time.Second
	enough       = 20 // cores
	usualClients = 100_000
	// uploadWindow is the part of the period in which first uploads come.
	uploadWindow = 0.35
	longestWait  = period / 10
)

func newGateway(peak float64) *gateway { return &gateway{peak: peak, crowd: 1, present: 1} }

// run plays rounds with so many cores. It returns the mean part of the clients that took part in the last eight,
// and the longest wait in those.
func (g *gateway) run(rounds int, cores float64) (goodput float64, worst time.Duration) {
	const fixed, silent = 0.03, 0.07 // the cost without any client, and of one that is silent
	for left := rounds; left > 0; left-- {
		g.Controller = g.Probed(cores, enough)
		g.present = min(g.Share(), g.present+returning)
		uploads := g.crowd * g.present

		work := fixed + silent*g.crowd + (1-fixed-silent)*uploads
		lag := time.Duration(max(g.peak*uploads/cores-uploadWindow, 0) * float64(period))
		r := Round{Share: g.Share(), Capacity: usualClients, Got: cores, Probed: cores, Enough: enough}
		r.Used = min(max(work, 2*g.peak*uploads), cores)
		r.Taken = int(usualClients * min(uploads, cores/2/g.peak))
		r.Confirmed = r.Taken
		r.Before = Mixing{Commit: 0.1, Finish: 0.1}
		if lag > period*15/100 {
			r.Queue = LastingQueue
		} else if lag > 100*time.Millisecond {
			r.Queue = PassingQueue
		}
		g.Controller = g.Next(r)

		if left <= 8 {
			goodput += g.present / 8
			worst = max(worst, lag)
		}
	}
	return goodput, worst
}

func TestTheShareSettlesJustBelowWhatMakesUploadsWait(t *testing.T) {
	for _, peak := range []float64{0.45, 0.6, 0.9} {
		for _, cores := range []float64{1, 2.0 / 3, 1.0 / 3} {
			g := newGateway(peak)
			g.run(4, 10)
			goodput, lag := g.run(24, cores)
			most := min(uploadWindow*cores/peak, (0.85*cores-0.1)/0.9)
			if goodput < 0.85*most || lag > longestWait {
				t.Errorf("peak %v, %.2f cores: %.2f of the clients took part, of %.2f, and waited %v", peak, cores, goodput, most, lag)
			}

			g.run(2, 10)
			if g.Share() != 1 {
				t.Errorf("peak %v, %.2f cores: two rounds after the overload, the share is %.2f", peak, cores, g.Share())
			}
		}
	}
}

// With cores to spare, the calm round used far more than its uploads needed.
func TestAnIntakeThatNearlyFittedKeepsMostClients(t *testing.T) {
	c := Controller{}.Next(Round{Share: 1, Taken: usualClients, Confirmed: usualClients, Used: 1.6, Enough: enough})
	const confirmed = usualClients * 9 / 10
	c = c.Next(Round{Share: 1, Taken: confirmed, Confirmed: confirmed, Queue: LastingQueue, Used: 1, Got: 1, Probed: 1, Enough: enough})
	if c.Share() < 0.55 || c.Share() > gentleCut {
		t.Errorf("nine tenths got in, and the share is %.2f", c.Share())
	}
}

// It has never seen a round without queues, so it does not know how many clients it has.
func TestAGatewayThatStartsOverloadedFindsItsShare(t *testing.T) {
	goodput, lag := newGateway(0.45).run(24, 1.0/3)
	if goodput < 0.15 || lag > longestWait {
		t.Errorf("%.2f of the clients took part, and waited %v", goodput, lag)
	}
}

// The rounds that the gateway measured had hardly any clients.
func TestAGatewayThatWasIdleFindsItsShare(t *testing.T) {
	g := newGateway(0.45)
	g.crowd = 0.001
	g.run(4, 1.0/3)
	g.crowd = 1
	if goodput, lag := g.run(32, 1.0/3); goodput < 0.15 || lag > longestWait {
		t.Errorf("%.2f of the clients took part, and waited %v", goodput, lag)
	}
}

// P94. The cores never change, so no probe can end this overload.
func TestEverybodyIsBackSoonAfterASurge(t *testing.T) {
	for _, surge := range []float64{3, 10, 20} {
		g := newGateway(0.45)
		g.run(4, 2)
		g.crowd = surge
		g.run(10, 2)
		during := g.Share()

		g.crowd = 1
		g.run(10, 2)
		if during > 2/surge || g.present != 1 {
			t.Errorf("the share was %.2f with %v times the clients, and ten rounds later %.2f took part", during, surge, g.present)
		}
	}
}

// Strangers take all the processor time, and keep uploads waiting for ever.
func TestAFloodCannotPushTheShareBelowItsFloor(t *testing.T) {
	for _, r := range []Round{{}, {Taken: usualClients, Capacity: usualClients, LogsLag: true, LogsLate: true}} {
		r.Queue = LastingQueue
		r.Used, r.Got, r.Probed = 10, 10, 10
		r.Enough = enough

		var c Controller
		for range 100 {
			r.Share = c.Share()
			c = c.Next(r)
			if c.Share() < 0.5 || math.IsNaN(c.Share()) {
				t.Fatalf("with half the cores that its quota needs and %d uploads, the share is %.2f", r.Taken, c.Share())
			}
		}
	}
}

// All clients make their handshakes when a gateway starts. That is no reason to shed any, however long it keeps uploads waiting.
func TestHandshakesAreNotTakenForWhatClientsCost(t *testing.T) {
	storm := Round{Share: 1, Queue: LastingQueue, Taken: 1000, Handshakes: usualClients, Used: 5, Got: 5, Probed: 5, Enough: enough}
	c := Controller{}.Next(storm)
	if c.Share() != 1 {
		t.Errorf("after the handshakes, the share is %.2f", c.Share())
	}
	if c.Next(storm).Share() == 1 {
		t.Error("handshakes that never end hid an overload")
	}
}

// A gateway with a tenth of its need must go on proving its denials. Its probes can be half too high, from time that it had saved up.
func TestARoughProbeDoesNotEndAnOverload(t *testing.T) {
	calm := Round{Share: 1, Taken: usualClients, Confirmed: usualClients, Used: 1, Enough: enough}
	for _, queue := range []Queue{NoQueue, PassingQueue, LastingQueue} {
		c := Controller{}.Next(calm)
		c.Cores = 0.16 // as found during the uploads
		c = c.Next(Round{Share: 1, Queue: queue, Got: 0.1, Used: 0.1, Probed: 0.16, Enough: enough})
		if c.Cores == 0 || c.Probed(0.25, enough).Cores == 0 {
			t.Errorf("with a queue of the length %d, the gateway no longer counts as overloaded", queue)
		}
	}
}

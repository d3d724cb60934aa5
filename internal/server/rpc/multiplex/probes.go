package multiplex

import (
	"sync/atomic"
	"time"
)

// TCP finds a lost packet when a later one is acknowledged, which takes one round trip. The end of
// an answer has no later packet, and nor has a retransmission of it. Their loss is found only by
// timers, which on a long link cost from three round trips to most of a second.
//
// So a piece that passes between positions is followed by loss probes: Padding frames, which are sent
// one at a time. Their times depend only on when the connection's answers end.
const (
	// lossProbes is their number. They begin when the kernel has taken the answer, and must outlast both
	// the sending of its buffer, which takes up to a quarter of a second, and a few round trips of repair.
	lossProbes        = 16
	lossProbeInterval = 40 * time.Millisecond
)

// A prober sends one connection's loss probes.
type prober struct {
	out  *sender
	left atomic.Int64
}

// restart begins the series again.
func (p *prober) restart() {
	if p.left.Swap(lossProbes) == 0 {
		go p.run()
	}
}

func (p *prober) run() {
	for more := true; more; more = p.left.Add(-1) > 0 {
		time.Sleep(lossProbeInterval)
		if p.out.isIdle() { // any other frame does as well
			p.out.send(bareFrame(Padding, 0))
		}
	}
}

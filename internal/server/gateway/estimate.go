package gateway

import (
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The share that a gateway can carry is the processor time that it could have, over what all its clients would take,
// times the part of its time that it can use without queues. Uploads come in a third of the period, so that part is well
// under 1. The first two are measured, and the third is corrected by how long uploads wait.
//
// Strangers can make uploads wait, and can make clients seem costly, but they cannot take cores away. So the share has a
// floor, which follows from the cores and the gateway's quota alone. If the cores are enough for the quota, the floor is Everybody.

const (
	// quotaCost is the processor time in each period that counts as enough for one place of a quota. A datagram client
	// takes about a tenth of it. The margin is for slower processors, and for the day when all clients use TLS.
	quotaCost = 120 * time.Microsecond

	// These are the usable part of the time: at first, at most and at least.
	usualUsable = 0.72
	mostUsable  = 0.85
	leastUsable = 0.1
	// usableRise is its growth in each round without a queue.
	usableRise = 1.03

	// baseCost is the part of the time for all clients that it takes to have none: the gateway's own calls, and the silent clients' requests.
	baseCost = 0.1

	// costLife is for how many rounds a measurement of the cost is believed.
	costLife = 4

	// uploadWindow is the part of the period in which clients upload.
	uploadWindow = 0.35
)

// tolerableLag is the longest wait of an upload that makes few clients repeat theirs.
func tolerableLag(period time.Duration) time.Duration { return max(period/20, 2*behindAfter) }

// probeTime spans at least one period of the kernel's bandwidth control, which hands out processor time every 100 ms.
func probeTime(period time.Duration) time.Duration { return max(period/30, 200*time.Millisecond) }

// A measurement describes one round at one gateway.
type measurement struct {
	share uint8         // that its clients went by
	used  time.Duration // processor time
	lag   time.Duration // the longest wait of an upload
	cores float64       // that the gateway could have had; zero if there was no reason to find out
	quota int
}

// An estimate turns measurements into shares. It has no clock.
type estimate struct {
	period time.Duration
	cost   float64 // the cores that all clients would take on average; zero until it is known
	usable float64
	// recent holds the shares of the last rounds. A silent client hears of a higher share within so many.
	recent [ticket.BlockRounds]float64
	// settled counts the rounds in a row whose share was no higher than the estimate.
	settled int
	// queued counts the rounds since cost was measured.
	queued int
}

func newEstimate(period time.Duration) *estimate {
	e := &estimate{period: period, usable: usualUsable, queued: costLife}
	for k := range e.recent {
		e.recent[k] = 1
	}
	return e
}

// fraction is the part of all clients that a share lets in.
func fraction(share uint8) float64 { return (float64(share) + 1) / (wire.Everybody + 1) }

// work is the part of the time for all clients that a part of them takes.
func work(part float64) float64 { return baseCost + (1-baseCost)*part }

// update takes a round, and returns the share that the gateway can carry.
func (e *estimate) update(m measurement) uint8 {
	copy(e.recent[1:], e.recent[:])
	e.recent[0] = fraction(m.share)
	var present float64 // the part of the clients that took part
	for _, share := range e.recent {
		present += min(share, e.recent[0]) / float64(len(e.recent))
	}

	e.settled++
	if m.cores > 0 && e.recent[0] > 1.1*fraction(e.share(m.cores, m.quota)) {
		e.settled = 0
	}

	// A round with queues is full of repeats, so it does not show what clients cost. Its queues
	// count against the estimate only if it and the round before, whose backlog it had, kept to that.
	// They then show that less of the time is usable, unless the cost is out of date.
	tolerable := tolerableLag(e.period)
	e.queued++
	if m.lag <= tolerable {
		e.queued = 0
	}
	if m.lag <= tolerable || e.cost == 0 {
		e.cost = m.used.Seconds() / e.period.Seconds() / work(present)
	}
	switch {
	case m.lag <= tolerable/2:
		e.usable = min(e.usable*usableRise, mostUsable)
	case m.lag > tolerable && e.settled >= 2:
		excess := (m.lag - tolerable/2).Seconds() / (uploadWindow * e.period.Seconds())
		cut := work(present/min(1+excess, 2)) / work(present)
		if e.queued <= costLife {
			e.usable = max(e.usable*cut, leastUsable)
		} else {
			e.cost /= cut
		}
		e.settled = 0
	}

	if m.cores == 0 || m.cores >= enoughCores(m.quota, e.period) {
		e.usable = usualUsable
		return wire.Everybody
	}
	return e.share(m.cores, m.quota)
}

func enoughCores(quota int, period time.Duration) float64 {
	return float64(quota) * quotaCost.Seconds() / period.Seconds()
}

// share is what the gateway can carry on so many cores.
func (e *estimate) share(cores float64, quota int) uint8 {
	if e.cost == 0 {
		return wire.Everybody
	}
	part := max((e.usable*cores/e.cost-baseCost)/(1-baseCost), cores/enoughCores(quota, e.period))
	return uint8(min(max(part*(wire.Everybody+1)-1, 0), wire.Everybody))
}

package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A gateway can carry the share at which it uses a certain part of the processor time that it could have. It finds that
// share by Newton's method, from the last round that had no queues. Uploads come in a third of the period,
// so the usable part is under 1, and it is corrected by how long they wait.
//
// Strangers can make uploads wait, and can make clients seem costly, but they cannot take cores away. So the share has a
// floor, which follows from the cores and the gateway's quota alone. If the cores are enough for the quota, the floor is Everybody.

const (
	// quotaCost is the processor time in each period that counts as enough for one place of a quota. A datagram client
	// takes a sixth of it or less. The margin is for slower processors, and for the day when all clients use TLS.
	quotaCost = 120 * time.Microsecond
	// smallQuota is in places for each second of the period. So few clients cost little beside the
	// gateway's own calls, and shedding them would not help.
	smallQuota = 1000

	// These are the usable part of the time: at first, at most and at least.
	usualUsable = 0.8
	mostUsable  = 0.9
	leastUsable = 0.1
	// usableRise is its growth in each round without a queue.
	usableRise = 1.03

	// hedgeCost is how much more clients cost when everybody is let in, since they then send hedged claims.
	hedgeCost = 1.4
	// backlogShare is the part of its estimate that a gateway asks for after each round with a backlog. Each client that was
	// left out must claim at two gateways, and the share takes a round to act, so the estimate itself would never clear that.
	backlogShare = 0.65
	// mostBacklogs limits those cuts. Later backlogs are of claims, which no share lessens, and a low share is slow to undo.
	mostBacklogs = 2
	// costLife is for how many rounds a measurement of the cost is believed.
	costLife = 4
	// uploadWindow is the part of the period in which clients upload.
	uploadWindow = 0.35

	// shortProbe spans two periods of the kernel's bandwidth control, which hands out processor time every 100 ms.
	shortProbe = 200 * time.Millisecond
)

// longProbe is for a gateway that is known to be short of time. It uses only time that would be idle.
func longProbe(period time.Duration) time.Duration { return min(period/5, time.Second) }

// tolerableLag is the longest wait of an upload that makes few clients repeat theirs.
func tolerableLag(period time.Duration) time.Duration { return max(period/20, 2*behindAfter) }

// enoughCores is what a gateway needs for the floor to be Everybody.
func enoughCores(quota int, period time.Duration) float64 {
	if float64(quota) < smallQuota*period.Seconds() {
		return math.SmallestNonzeroFloat64
	}
	return float64(quota) * quotaCost.Seconds() / period.Seconds()
}

// fraction is the part of all clients that a share lets in.
func fraction(share uint8) float64 { return (float64(share) + 1) / (wire.Everybody + 1) }

func shareOf(fraction float64) uint8 {
	return uint8(min(max(fraction*(wire.Everybody+1)-1, 0), wire.Everybody))
}

// A measurement describes one round at one gateway.
type measurement struct {
	share uint8         // that its clients went by
	used  time.Duration // processor time
	lag   time.Duration // the longest wait of an upload
	cores float64       // that the gateway could have had; zero if there was no reason to find out
	quota int

	asked      uint8 // the share that the gateway last asked for
	handshakes int
}

// An estimate turns measurements into shares. It has no clock, and counts processor time in cores.
type estimate struct {
	period time.Duration
	cores  float64 // a moving average of the probes, during an overload
	usable float64

	// In the last round without queues, this part of the clients took so many cores. All of them would take slope more than none.
	present, cost, slope float64
	queued               int       // rounds since then
	full                 []float64 // the costs of the last three such rounds that had all clients
	backlogs             int       // rounds in a row that have ended with one
	storms               int       // rounds in a row in which handshakes took much of the time

	// recent holds the shares of the last rounds. A silent client hears of a higher share within about so many.
	recent [ticket.BlockRounds]float64
	// settled counts the rounds in a row whose share was no higher than the estimate.
	settled int
}

func newEstimate(period time.Duration) *estimate {
	e := &estimate{period: period, usable: usualUsable, queued: costLife}
	for k := range e.recent {
		e.recent[k] = 1
	}
	return e
}

// update takes a round, and returns the share that the gateway can carry.
func (e *estimate) update(m measurement) uint8 {
	// A probe is short, and so it is rough, but a large change must act at once.
	grew := e.cores > 0 && m.cores >= 1.25*e.cores
	if m.cores > 0.8*e.cores && !grew && e.cores > 0 {
		m.cores = (m.cores + e.cores) / 2
	}
	e.cores = m.cores

	copy(e.recent[1:], e.recent[:])
	e.recent[0] = fraction(m.share)
	var present float64
	for _, share := range e.recent {
		present += min(share, e.recent[0]) / float64(len(e.recent))
	}

	// A round with queues is full of repeats, so it does not show what clients cost.
	tolerable := tolerableLag(e.period)
	e.queued++
	if m.lag <= tolerable {
		e.queued = 0
	}
	e.storms++
	if time.Duration(m.handshakes)*helloCost < m.used/10 {
		e.storms = 0
	}
	switch cost := m.used.Seconds() / e.period.Seconds(); {
	case e.storms > 0 && e.storms <= costLife: // nor does one in which clients arrive, as they all do after a start
	case m.lag <= tolerable || e.cost == 0:
		e.noteCost(present, cost)
	case e.queued > costLife && present == 1: // there are more clients than there were
		e.full = nil
		e.noteCost(present, cost)
	}

	e.backlogs++
	if m.lag <= 3*tolerable {
		e.backlogs = 0
	}
	if m.cores == 0 || m.cores >= enoughCores(m.quota, e.period) {
		e.usable = usualUsable
		e.cores = 0
		e.backlogs = 0
		return wire.Everybody
	}
	e.noteLag(present, m)

	share := e.share(m.cores, m.quota, e.backlogs)
	if e.queued == 1 && !grew { // more clients would prolong the queues that have just begun
		share = min(share, max(m.asked, shareOf(m.cores/enoughCores(m.quota, e.period))))
	}
	return share
}

func (e *estimate) noteCost(present, cost float64) {
	if present == 1 {
		// One round may seem cheap because its work has spilt into the next, and another dear because of handshakes.
		e.full = append(e.full[max(len(e.full)-2, 0):], cost)
		cost = slices.Sorted(slices.Values(e.full))[(len(e.full)-1)/2]
		e.slope = cost
	}
	e.present = present
	e.cost = cost
	e.slope = max(e.slope, cost)
}

// noteLag corrects the estimate. A round's queues count against it only if that round and the one before, whose
// backlog it had, kept to it. They then show that less of the time is usable, unless the cost is out of date.
func (e *estimate) noteLag(present float64, m measurement) {
	e.settled++
	if e.recent[0] > 1.1*fraction(e.share(m.cores, m.quota, 0)) {
		e.settled = 0
	}

	switch tolerable := tolerableLag(e.period); {
	case m.lag <= tolerable/2:
		e.usable = min(e.usable*usableRise, mostUsable)
	case m.lag > tolerable && e.settled >= 2:
		e.settled = 0
		excess := (m.lag - tolerable/2).Seconds() / (uploadWindow * e.period.Seconds())
		tooMuch := e.slope * present * (1 - 1/min(1+excess, 2))
		if e.queued <= costLife {
			e.usable = max(e.usable-tooMuch/m.cores, leastUsable)
		} else {
			e.cost += tooMuch
		}
	}
}

// share is what the gateway can carry on so many cores, while it also catches up with so many rounds of backlog.
func (e *estimate) share(cores float64, quota int, backlogs int) uint8 {
	if e.cost == 0 {
		return wire.Everybody
	}

	part := e.present + (e.usable*cores-e.cost)/e.slope
	part *= math.Pow(backlogShare, float64(min(backlogs, mostBacklogs)))
	if e.recent[0] < 1 && part < hedgeCost {
		part = min(part, fraction(wire.Everybody-1))
	}
	return shareOf(max(part, cores/enoughCores(quota, e.period)))
}

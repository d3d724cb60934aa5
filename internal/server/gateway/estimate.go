package gateway

import (
	"math"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A gateway learns what its clients cost from rounds without queues, and how many cores it has from rounds with them.
// It can carry the share at which they take a fixed part of those cores.
//
//   - It begins to ask for fewer clients only after it has fallen short: uploads were still queueing at a deadline.
//   - While it goes on falling short, it asks for fewer still, so that it can tell those whom it has left out.
//   - If a probe finds far more cores, the share grows with them at once.
//
// Strangers can make uploads wait, but they cannot take cores away. So the share has a floor, which follows from the
// cores and the gateway's quota alone. If the cores are enough for the quota, the floor is Everybody.

const (
	// quotaCost is the processor time in each period that counts as enough for one place of a quota. A datagram client
	// takes a sixth of it or less. The margin is for slower processors, and for the day when all clients use TLS.
	quotaCost = 120 * time.Microsecond
	// smallQuota is in places for each second of the period. So few clients cost little beside the
	// gateway's own calls, and shedding them would not help.
	smallQuota = 1000

	// usable is the part of a period that a gateway plans to work. It has little to do between the uploads and the commit.
	usable = 0.8
	// peakWeight lets it work a little more than that in the half in which clients upload.
	peakWeight = 0.9
	// baseCost is about what a gateway needs when all its clients are silent, as a part of what it needs when none is.
	// An error in it changes only how soon the share settles.
	baseCost = 0.12

	// debtCut multiplies the share for as long as queues last, which leaves time for the claims of those who were left out.
	debtCut = 0.85
	// lastingCut multiplies it for good, in each round that falls short once queues have lasted for debtRounds.
	// A new share takes two rounds to act, and one that is too low takes six to undo.
	lastingCut = 0.9
	debtRounds = 3

	// creep is the growth of the cores that a gateway takes itself to have, in each round without queues.
	creep = 1.01
	// shrink multiplies the share in a round whose queues ended in time. It is also the most by which the number of clients
	// is taken to fall in a round while some are silent, since those may only have been slow to come back.
	shrink = 0.97
	// farMore is how many times those cores a probe must find. A probe is short, and so it is rough.
	farMore = 1.5
	// hedgeCost is how much more clients cost when everybody is let in, since they then send hedged claims.
	hedgeCost = 1.2
	// arrivalRounds is for how many rounds in a row new clients' handshakes excuse falling short.
	arrivalRounds = 4
)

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

// A strain says how a gateway coped with a round's uploads.
type strain int

const (
	atEase    strain = iota
	stretched        // they queued, but not until the deadline
	fellShort
)

// A measurement describes one round's intake at one gateway. Processor time is in cores.
type measurement struct {
	share       uint8 // the position's, when the uploads began
	strain      strain
	taken       int // uploads
	unconfirmed int // of those, at the deadline
	handshakes  int
	used        float64 // on average
	peak        float64 // the same, in the upload time
	cores       float64 // while uploads queued
	probed      float64 // what the gateway could have had at the deadline, if it has only just fallen short
	enough      float64 // see enoughCores
}

// An estimate turns measurements into shares. It has no clock.
type estimate struct {
	// These are zero unless the gateway asks for fewer clients.
	cores   float64 // that it has
	carried float64 // the part of the clients that those can serve
	short   int     // rounds in a row that had queues

	clients  float64 // how many would upload here if everybody were let in
	cost     float64 // the cores that they would take; zero if that is not known
	arrivals int     // rounds in a row with many handshakes
	// shed has the part that was left out of each of the last rounds, the latest first.
	shed [ticket.BlockRounds]float64
}

// present is about the part of the clients that took part in the latest round. A silent client
// takes about a block of rounds to hear of a higher share.
func (e *estimate) present() (part float64) {
	for _, shed := range e.shed {
		part += (1 - max(shed, e.shed[0])) / float64(len(e.shed))
	}
	return part
}

func (e *estimate) update(m measurement) {
	before := e.present()
	copy(e.shed[1:], e.shed[:])
	e.shed[0] = 1 - fraction(m.share)

	// Those who took part in the round before have not heard of a lower share.
	taken := float64(max(m.taken, 1))
	clients := taken / max(e.present(), before)
	e.arrivals++
	if m.handshakes <= m.taken/10 || e.cores > 0 {
		e.arrivals = 0
	}
	arriving := e.arrivals > 0 && e.arrivals <= arrivalRounds

	switch {
	case arriving:
	case m.strain == atEase:
		if e.present() < 1 {
			clients = max(clients, shrink*e.clients)
		}
		e.clients = clients
		e.cost = max(m.used, peakWeight*m.peak) / workOf(taken/clients)
		e.cores *= creep
		e.carried = max(e.carried, e.capacity())
		e.short = 0
	case m.strain == stretched:
		e.queued(max(m.cores, m.peak)) // a short queue may have met only the gaps between the gateway's turns on a core
		e.carried *= shrink
		if e.cores > 0 {
			e.short++
		}
	case m.probed < min(farMore*m.cores, m.enough):
		e.cut(m.cores, taken/max(clients, e.clients))
	}
	e.endIfEnough(m.enough)
}

// workOf is the part of the full cost that a part of the clients makes, and partFor is the reverse.
func workOf(part float64) float64  { return baseCost + (1-baseCost)*part }
func partFor(work float64) float64 { return max((work-baseCost)/(1-baseCost), 0) }

// capacity is the part of the clients for which the cores are enough, by what they last cost.
func (e *estimate) capacity() float64 {
	if e.cost == 0 {
		return e.carried
	}
	return partFor(usable * e.cores / e.cost)
}

// rescale takes another number of cores, and changes the share to match.
func (e *estimate) rescale(cores float64) {
	if e.carried > 0 {
		e.carried = partFor(workOf(e.carried) * cores / e.cores)
	}
	e.cores = cores
}

// cut follows a round in which the gateway fell short, and took the given part of its clients.
func (e *estimate) cut(cores, taken float64) {
	if e.cores == 0 {
		e.cores = cores
		// Its clients may have become more, or dearer. But a round that is full of claims takes far fewer than it could.
		e.carried = usable * max(taken, usable)
		e.carried = min(e.carried, e.capacity())
	}
	e.rescale(cores)
	e.short++
	if e.short > debtRounds {
		e.carried *= lastingCut
	}
}

// queued takes the cores that a gateway has had while uploads waited. It does nothing unless the gateway asks for fewer clients.
func (e *estimate) queued(cores float64) {
	if cores < e.cores {
		e.rescale(cores)
	}
}

// probed takes the cores that a gateway could have had. The same holds.
func (e *estimate) probed(cores, enough float64) {
	if e.cores > 0 && cores >= min(farMore*e.cores, enough) {
		e.rescale(cores)
		e.carried = max(e.carried, e.capacity())
		e.short = 0
		e.endIfEnough(enough)
	}
}

func (e *estimate) endIfEnough(enough float64) {
	if e.cores >= enough || e.carried >= hedgeCost {
		e.cores = 0
		e.carried = 0
		e.short = 0
	}
}

// share is what the gateway asks for.
func (e *estimate) share(enough float64) uint8 {
	if e.cores == 0 {
		return wire.Everybody
	}
	part := e.carried
	if e.short > 0 {
		part *= debtCut
	}
	return min(shareOf(max(part, e.cores/enough)), ticket.HighestDraw)
}

package gateway

import (
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// The servers' connections slow down when a link is full, but clients that hear nothing ask more often, and then dial.
// Their handshakes would take the whole link from the rounds and the ledger, and keep it. So a gateway watches the queue
// of its machine's link. While that is congested, it tells clients to ask less (load.announced), and
// begins handshakes only as far as the link has room (handleDatagrams, sparingListener).
//
// It cannot see the queue of what comes in, and that fills first: the hedged claims arrive beside the last uploads, and
// starve the intake logs. But the Answers to the first uploads show how wide the link is, in time to call those claims off.

const (
	// The link is busy while the sockets have more than busyUnsent, which is about 15 datagrams.
	busyUnsent = maxUnsent / 8
	// It is congested once it has been busy for congestedPart of about the last half period, and for congestedPeriods afterwards.
	congestedPart    = 0.3
	congestedPeriods = 2

	// A link is narrow if it would be busy for narrowPart of the upload time with the Answers alone. The uploads, their copies
	// and the hedged claims need three to four times as much. It must have been found busy narrowLooks times.
	narrowPart  = 0.2
	narrowLooks = 8

	// A congested link begins no handshake by datagram while it has more than handshakeQueue unsent.
	handshakeQueue = 2 * busyUnsent
	// Beyond keysQueue, requests for keys go unanswered too. Their Answers could keep the queue so long that each came
	// after its client had missed the round, and all would ask again in the next. Outcomes alone stay below it.
	keysQueue = 2 * maxUnsent
)

// A linkState is safe for concurrent use.
type linkState struct {
	congested atomic.Bool
	narrow    atomic.Bool   // in this upload time or the last
	busyLooks atomic.Uint64 // counts the times that the link was found busy
}

// watchLink runs until the gateway stops.
func (g *Gateway) watchLink() {
	if len(g.Sockets) == 0 {
		return
	}
	if _, ok := g.Sockets[0].(bufferingSocket); !ok {
		return
	}

	l := &g.load.link
	weight := min(2*float64(longReadPause)/float64(g.Net.Period), 0.05)
	var busy float64 // a moving average
	var until time.Time
	// It looks between the readers' passes, when a wide link has sent their responses.
	for sleep.UntilTick(g.ctx, longReadPause) {
		busy *= 1 - weight
		if g.unsent() > 0 && sleep.For(g.ctx, paceInterval) && g.unsent() > busyUnsent {
			busy += weight
			l.busyLooks.Add(1)
		}
		if busy > congestedPart {
			until = time.Now().Add(congestedPeriods * g.Net.Period)
		}
		// One narrow link is a reason for its clients to hedge, so that counts only if most gateways are under strain.
		l.congested.Store(time.Now().Before(until) || (l.narrow.Load() && g.load.positionIsStrained()))
		g.Relay.SetLinkCongested(l.congested.Load())
	}
}

// isNarrow takes the times that a link was found busy since the uploads began, and the part of those that have been answered.
func isNarrow(busyLooks uint64, elapsed time.Duration, answered float64) bool {
	return busyLooks >= narrowLooks && float64(busyLooks)*float64(longReadPause) > narrowPart*answered*float64(elapsed)
}

// isJammed reports whether the position's links are congested, and an eighth of this gateway's part of the capacity waits for the
// intake logs. A client that got no Answer would repeat its upload five times and then dial, so a refusal costs the link far less.
func (g *Gateway) isJammed(round uint64) bool {
	waiting := int(g.unconfirmed.Load())
	return waiting >= congestingUploads && g.load.link.congested.Load() && g.load.positionIsStrained() && waiting*lateOneIn >= g.capacity(round)
}

// linkQueue returns the unsent bytes if the link is congested, and otherwise zero.
func (g *Gateway) linkQueue() int {
	if !g.load.link.congested.Load() {
		return 0
	}
	return g.unsent()
}

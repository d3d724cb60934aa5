package gateway

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/sleep"
)

// A round's outcomes all become known at once, and each is one packet. A gateway can send
// them faster than its machine's network interface takes them, and the interface then drops
// the excess without telling the sender. So each transport's outcomes can be given a pace.
// A batch's receipts come at once too, and share the datagrams' pace (intake.go). Other
// answers need none, since they leave at the rate at which requests arrive.

// A delivery is an outcome and where to send it.
type delivery struct {
	to      *route
	outcome *wire.Outcome
}

// paceInterval is the longest time whose packets may be sent together.
const paceInterval = 5 * time.Millisecond

// newPace returns a limiter that can grant step packets at once. A rate of zero is no limit.
func newPace(perSecond, step int) *rate.Limiter {
	if perSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(perSecond), step+perSecond/int(time.Second/paceInterval))
}

func (g *Gateway) sendOnStreams(deliveries []delivery) {
	out := g.newOutbox()
	defer out.release()

	for _, d := range deliveries {
		if g.streamPace.Wait(g.ctx) != nil {
			return
		}
		out.reply(d.to, *d.outcome)
	}
}

// sendFirstCopies sends outcomes by datagram, ahead of any repeats.
func (g *Gateway) sendFirstCopies(deliveries []delivery) {
	g.firstCopies.Add(1)
	defer g.firstCopies.Add(-1)

	for batch := range slices.Chunk(deliveries, batchSize) {
		g.sendPaced(batch)
	}
}

// sendRepeats sends outcomes again to the addresses that are proved. It uses only the part
// of the pace that first copies leave, since nearly every repeat is unnecessary.
func (g *Gateway) sendRepeats(deliveries []delivery) {
	proved := slices.DeleteFunc(deliveries, func(d delivery) bool { return !d.to.proved })
	for batch := range slices.Chunk(proved, batchSize) {
		for g.Datagrams > 0 && g.firstCopies.Load() > 0 && g.ctx.Err() == nil {
			sleep.For(g.ctx, paceInterval)
		}
		g.sendPaced(batch)
	}
}

// sendPaced sends at most batchSize datagrams, when their turn comes.
func (g *Gateway) sendPaced(batch []delivery) {
	if g.datagramPace.WaitN(g.ctx, len(batch)) != nil {
		return
	}

	out := g.newOutbox()
	defer out.release()
	for _, d := range batch {
		out.reply(d.to, *d.outcome)
	}
}

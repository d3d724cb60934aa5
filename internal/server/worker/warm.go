package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A worker is the first backup worker for some shards and buckets. Computing those in every round would double
// the cost of mixing, so it only keeps the connections that it would need at full speed, and waits to be asked.

// warmForRoster prepares the connections that the roster calls for. If the round has started by then,
// there is time only for those between first choices. Most are warm already.
func (r *Round) warmForRoster(shape mix.Shape) {
	orders := func(position int) []netconf.Order {
		orders, _ := r.orders(position).Wait(r.Ctx)
		return orders
	}
	if start := r.Net.Start(r.Number); r.Net.RosterDue(r.Number).Before(start) {
		r.warmConnections(shape, orders, 2, start)
	} else {
		r.warmConnections(shape, orders, 1, r.Net.Deadline(r.Number))
	}
}

// warmConnections prepares this worker's connections to other positions, among the first few choices for each piece.
// With two choices, it has all that it needs if one worker of each position fails. It gives up at a time.
func (r *Round) warmConnections(shape mix.Shape, ordersOf func(position int) []netconf.Order, choices int, until time.Time) {
	ctx, cancel := r.Clock.Until(r.Ctx, until)
	defer cancel()

	size := min(r.Edition.Capacity/shape.Shards*onion.SizeAt(shape.Position), api.MaxFiller)
	filler := api.Filler.CallUpTo(size, size, nil)
	own := ordersOf(shape.Position)
	var calls sync.WaitGroup
	warm := func(position, pieces int) {
		theirs := ordersOf(position)
		for piece := range min(pieces, len(own), len(theirs)) {
			if !slices.Contains(own[piece].First(choices), r.Self) {
				continue
			}
			for _, source := range theirs[piece].First(choices) {
				calls.Go(func() {
					discarded := r.Pool.NewArena()
					defer discarded.Release()
					call := filler.At(source)
					call.Memory = ReceiveInto(discarded)
					r.Client.Warm(ctx, call)
				})
			}
		}
	}

	if shape.Position > 1 {
		warm(shape.Position-1, shape.Shards)
	}
	if !shape.Last() {
		warm(shape.Position+1, shape.Buckets)
	}
	calls.Wait()
}

// filler is never written, so the operating system gives it no memory.
var filler [api.MaxFiller]byte

// fillerPerPeriod is how many bytes of filler each neighbouring position may ask for in a period.
// That warms every connection to a worker that is the first choice for 8 pieces and the second for 8 more, each with
// two callers, or for a quarter as many if they ask in stripes. A connection that is refused only starts more slowly.
const fillerPerPeriod = 32 * api.MaxFiller

func newFillerHandler(period time.Duration) api.Handler[int] {
	var limiters [onion.Positions]*rate.Limiter
	for i := range limiters {
		limiters[i] = rate.NewLimiter(rate.Limit(fillerPerPeriod/period.Seconds()), fillerPerPeriod)
	}
	return func(_ context.Context, req rpc.Request, size int) ([]byte, error) {
		if size > len(filler) {
			return nil, rpc.ErrBadRequest
		}
		if !limiters[req.From.Position-1].AllowN(time.Now(), size) {
			return nil, rpc.ErrUnavailable
		}
		return filler[:size], nil
	}
}

package worker

import (
	"context"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Each position logs a roster of its working workers for each round, and every order of workers derives from that.

func (w *Worker) serveRollCall(ctx context.Context, _ rpc.Request, number uint64) ([]byte, error) {
	r, err := w.Round(number)
	if err != nil {
		return nil, err
	}
	if _, err := r.shape().Wait(ctx); err != nil {
		return nil, rpc.ErrConflict
	}
	return nil, nil
}

func (w *Worker) serveWorking(ctx context.Context, _ rpc.Request, number uint64) ([]byte, error) {
	r, err := w.Round(number)
	if err != nil {
		return nil, err
	}
	roster, err := Fetch(r, record.Roster).Wait(ctx)
	return record.Roster.Encode(roster), err
}

// orders returns the order of each of a position's pieces.
func (r *Round) orders(position int) *Future[[]netconf.Order] {
	return Once(r, Step{Name: "orders", Index: position}, func() ([]netconf.Order, error) {
		roster, err := r.roster(position)
		if err == nil {
			r.lastRosters[position-1].Store(&roster)
		}
		return r.Edition.Orders(position, roster.At(position)), err
	})
}

// roster returns this position's roster, or what another position says that its own is. That answer decides only which
// of the other's workers is asked first, so a wrong one costs only time, and the last one will do if none comes in time.
func (r *Round) roster(position int) (record.Working, error) {
	if position == r.Self.Position {
		return Fetch(r, record.Roster).Wait(r.Ctx)
	}
	if err := r.Clock.SleepUntil(r.Ctx, r.Net.RosterDue(r.Number)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Ctx, max(r.Net.Start(r.Number).Sub(r.Clock.Now()), r.Net.AssignTimeout()))
	defer cancel()

	expected := r.expectedOrders(position)
	calls := api.Working.Call(r.Number, nil).Each(expected[r.Self.Index%len(expected)])
	answer, err := r.Client.First(ctx, rpc.Hedge{Calls: calls, Eager: true, Once: true})
	if err != nil {
		return r.lastRoster(position), nil
	}
	roster, _ := record.Roster.Decode(answer)
	return roster, nil
}

// lastRoster is the latest that this worker has learnt of a position, or nothing.
func (w *Worker) lastRoster(position int) record.Working {
	if roster := w.lastRosters[position-1].Load(); roster != nil {
		return *roster
	}
	return nil
}

// expectedOrders are a position's orders if its roster stays the same.
func (r *Round) expectedOrders(position int) []netconf.Order {
	return r.Edition.Orders(position, r.lastRoster(position).At(position))
}

// order is the order in which a position's workers are asked for a bucket's pieces or, at positions 2 and 3,
// for a shard's. It is not cut short for another position, whose roster this worker may have wrong.
func (r *Round) order(position, piece int) ([]netconf.ID, error) {
	orders, err := r.orders(position).Wait(r.Ctx)
	switch {
	case err != nil:
		return nil, err
	case position == r.Self.Position:
		return orders[piece].Allowed(), nil
	default:
		return orders[piece], nil
	}
}

// ShardOrder is the order in which this position's workers are asked for a shard's pieces.
func (r *Round) ShardOrder(i int) ([]netconf.ID, error) {
	if r.Self.Position > 1 {
		return r.order(r.Self.Position, i)
	}

	orders, err := Once(r, Step{Name: "shard orders"}, func() ([]netconf.Order, error) {
		// The intake record fits this worker's edition only if the round's shape does.
		if _, err := r.shape().Wait(r.Ctx); err != nil {
			return nil, err
		}
		assignment, err := Fetch(r, record.Intake).Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		roster, err := Fetch(r, record.Roster).Wait(r.Ctx)
		return assignment.Orders(r.Edition, roster.At(1)), err
	}).Wait(r.Ctx)
	if err != nil {
		return nil, err
	}
	return orders[i], nil
}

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
		if position != r.Self.Position {
			return r.Edition.Orders(position, r.askRoster(position).At(position)), nil
		}
		roster, err := Fetch(r, record.Roster).Wait(r.Ctx)
		return r.Edition.Orders(position, roster.At(position)), err
	})
}

// askRoster returns what another position says its roster is, or nothing if it has not said in time. The answer
// decides only which of that position's workers is asked first, so a wrong or missing one costs only time.
func (r *Round) askRoster(position int) record.Working {
	ctx, cancel := context.WithTimeout(r.Ctx, max(r.Net.Start(r.Number).Sub(r.Clock.Now()), r.Net.AssignTimeout()))
	defer cancel()

	usual := r.Edition.Orders(position, nil)
	calls := api.Working.Call(r.Number, nil).Each(usual[r.Self.Index%len(usual)])
	answer, _ := r.Client.First(ctx, rpc.Hedge{Calls: calls, Eager: true, Once: true})
	roster, _ := record.Roster.Decode(answer)
	return roster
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

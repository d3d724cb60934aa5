package worker

import (
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// order is the order in which a position's workers are asked for a bucket's pieces or, at
// positions 2 and 3, for a shard's.
func (r *Round) order(position, piece int) ([]netconf.ID, error) {
	orders, err := Once(r, Step{Name: "orders", Index: position}, func() ([]netconf.Order, error) {
		return r.Edition.Orders(position, nil), nil
	}).Wait(r.Ctx)
	if err != nil {
		return nil, err
	}
	return orders[piece].Allowed(), nil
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
		return assignment.Orders(r.Edition, nil), err
	}).Wait(r.Ctx)
	if err != nil {
		return nil, err
	}
	return orders[i], nil
}

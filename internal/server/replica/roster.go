package replica

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// callRoll makes the roster: the workers that answer now, can take part in the round, are not outliers, and are not too slow.
func (r round) callRoll(ctx context.Context) (record.Working, error) {
	if err := r.clock.SleepUntil(ctx, r.Net.RollCall(r.number)); err != nil {
		return nil, err
	}

	news := r.monitor.news()
	edition := r.Net.Located(r.number)
	workers := edition.Serving(r.Self.Position, netconf.Worker)
	calling, cancel := context.WithTimeout(ctx, r.Net.AssignTimeout())
	defer cancel()
	_, errs := r.Client.BroadcastAll(calling, api.RollCall.Call(r.number, nil).Each(workers))
	ratings := r.lastRatings(ctx)

	roster := chooseRoster(edition, workers, errs, news)
	slow := tooSlow(ratings, roster.At(r.Self.Position), edition.Positions[r.Self.Position-1].Shards, edition.Pieces(r.Self.Position))
	if ctx.Err() == nil {
		r.reportRatings(ratings)
	}
	return slices.DeleteFunc(roster, func(index int) bool { return slices.Contains(slow, index) }), ctx.Err()
}

// lastRatings returns nothing if this replica has not begun the round of the last probe.
func (r round) lastRatings(ctx context.Context) []rating {
	ctx, cancel := context.WithTimeout(ctx, r.Net.AssignTimeout())
	defer cancel()
	return round{r.Replica, r.Net.LastProbed(r.number)}.verdict(ctx).ratings
}

// chooseRoster is given the result of each worker's roll call.
//
// If over half are missing, and not all from one zone, the roster has them too. The fault may then be this replica's,
// or a moment's overload, and a round that was given to the remaining few would probably overwhelm them.
func chooseRoster(e *netconf.Edition, workers []netconf.ID, errs []error, news api.Bulletin) record.Working {
	var eligible, working record.Working
	var missing []netconf.ID
	for k, id := range workers {
		if errors.Is(errs[k], rpc.ErrConflict) {
			continue
		}
		eligible = append(eligible, id.Index)
		if errs[k] == nil && news.On(id) < api.CannotMix {
			working = append(working, id.Index)
		} else {
			missing = append(missing, id)
		}
	}

	if len(missing) > len(working) && e.SpansZones(missing) {
		return eligible
	}
	return working
}

// working waits for the roster, and returns the workers on it.
func (r round) working(ctx context.Context) ([]netconf.ID, error) {
	roster, err := wait(ctx, r.Replica, record.Roster, r.number)
	return roster.At(r.Self.Position), err
}

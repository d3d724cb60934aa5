package operator

import (
	"fmt"

	"github.com/harborline/deaddrop/internal/ops/layout"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// checkShards refuses a draft whose workers would spend a round on their calls, now or after the loss of a zone or a machine.
//
// In each step a worker makes a call to another for each pair of its own shard and the other's bucket, and a connection
// carries only so many at once. The rest wait for their turns.
func checkShards(d netconf.Configuration) error {
	for i, p := range d.Positions {
		buckets := d.Positions[min(i+1, len(d.Positions)-1)].Shards
		workers := max(layout.Of(i+1, p).WorkersAfterALoss(), 2) // a lone worker calls nobody
		each := func(pieces int) int { return (pieces + workers - 1) / workers }

		if calls := each(p.Shards) * each(buckets); calls >= multiplex.MaxCalls {
			return fmt.Errorf("position %d: its %d shards feed %d, so if %d workers are left, each needs over %d calls at once to another, "+
				"and the limit is %d; lower shards in this position or the next, or add workers", i+1, p.Shards, buckets, workers, calls, multiplex.MaxCalls)
		}
	}
	return nil
}

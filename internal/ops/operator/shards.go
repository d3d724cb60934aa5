package operator

import (
	"fmt"

	"github.com/harborline/deaddrop/internal/ops/layout"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// checkShards refuses a draft whose workers would block each other's calls, now or after the loss of a zone or a machine.
//
// From a round's start, a worker has a call open to another for each pair of its own shard and the other's bucket. Those
// are answered only after the calls for cells, which share their connection, and so must find room on it.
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
